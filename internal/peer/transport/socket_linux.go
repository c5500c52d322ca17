package transport

import (
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Every option here is an optimization that an older kernel, or a process
// without privileges, may reject. Errors are therefore ignored.

// These options exist from Linux 6.15.
const (
	tcpRTOMaxMilliseconds        = 44 // TCP_RTO_MAX_MS
	tcpRTOMinMicroseconds        = 45 // TCP_RTO_MIN_US
	tcpDelayedACKMaxMicroseconds = 46 // TCP_DELACK_MAX_US
)

// shortenRetransmissions lets a connection recover soon after a period of loss.
func shortenRetransmissions(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, tcpRTOMaxMilliseconds, 1000)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, tcpRTOMinMicroseconds, 5000)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, tcpDelayedACKMaxMicroseconds, 5000)
}

// tolerateLoss selects BBR, which keeps its throughput under random loss.
func tolerateLoss(descriptor int) {
	_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// disablePacing selects a congestion controller that sends at once, in case the
// system's default is BBR. Its pacing and periodic probing add latency, and it
// reached only 33 MB/s without segmentation offload (journal/peer-transport.md).
func disablePacing(descriptor int) {
	if unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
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
		retransmissions:   info.Total_retrans - min(info.Dsack_dups, info.Total_retrans),
	}, true
}

// The sockets are non-blocking, so the calls below need not inform the Go
// scheduler. Doing so would wake its monitor thread, which costs more than they do.

func readAvailable(descriptor int, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// writeVectors returns the number of bytes written, which is 0 after an error.
func writeVectors(descriptor int, buffers [][]byte) int {
	vectors := make([]unix.Iovec, 0, 16)
	for _, buffer := range buffers {
		vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
		vector.SetLen(len(buffer))
		vectors = append(vectors, vector)
	}
	count, _, errno := unix.RawSyscall(unix.SYS_WRITEV, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(vectors))), uintptr(len(vectors)))
	if errno != 0 {
		return 0
	}
	return int(count)
}
