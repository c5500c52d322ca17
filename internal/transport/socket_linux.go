package transport

import (
	"encoding/binary"
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Every option here is an optimization that an older kernel, or a process
// without privileges, may refuse. Errors are therefore ignored.

// tcpRTOMaxMilliseconds is TCP_RTO_MAX_MS, from Linux 6.15.
const tcpRTOMaxMilliseconds = 44

// shortenRetransmissions lets a connection recover soon after a period of loss.
func shortenRetransmissions(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, tcpRTOMaxMilliseconds, 1000)
}

// tolerateLoss selects BBR, which keeps its throughput under random loss.
func tolerateLoss(descriptor int) {
	_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

func setUnsentLimit(descriptor, size int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size)
}

func setPacingRate(descriptor int, bytesPerSecond float64) {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(min(bytesPerSecond, math.MaxInt32)))
}

func sampleTCP(descriptor int) (tcpSample, bool) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return tcpSample{}, false
	}
	return tcpSample{
		roundTrip:         time.Duration(info.Rtt) * time.Microsecond,
		minRoundTrip:      time.Duration(info.Min_rtt) * time.Microsecond,
		acknowledgedBytes: info.Bytes_acked,
	}, true
}

// configureUDP enlarges the buffers beyond the system's limit where permitted,
// enables receive offload, and reports whether segmentation offload is available.
func configureUDP(descriptor int) (canSegment bool) {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, udpBufferBytes)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, udpBufferBytes)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	_, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_SEGMENT)
	return err == nil
}

// encodeSegmentSize returns the control message that splits a send into packets of size.
func encodeSegmentSize(size int) []byte {
	control := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(size))
	return control
}

// decodeSegmentSize returns the size of the packets that the kernel coalesced
// into one receive, or 0 if it did not.
func decodeSegmentSize(control []byte) int {
	if len(control) < unix.CmsgLen(4) {
		return 0
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	if err != nil || header.Level != unix.IPPROTO_UDP || header.Type != unix.UDP_GRO || len(data) < 4 {
		return 0
	}
	return int(binary.NativeEndian.Uint32(data))
}
