package frontend

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the data that waits in the kernel behind the congestion
// window. A GOAWAY or a response overtakes only what gRPC has not written yet.
const maxUnsentBytes = 128 << 10

// minRetransmissionTimeout replaces the 200 ms default, in Linux 6.15 and later. It exceeds the 40 ms by which Linux delays
// an acknowledgement. A socket's timeout follows it only over many round trips, so it cannot wait for the first loss.
const minRetransmissionTimeout = 45 * time.Millisecond

const optionMinTimeoutMicroseconds = 45 // TCP_RTO_MIN_US

// maxKernelTick is the coarsest resolution of the times in TCP_INFO.
const maxKernelTick = 10 * time.Millisecond

// configureListener sets the options that accepted TCP sockets inherit. They are optimizations, so errors are ignored.
func configureListener(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, optionMinTimeoutMicroseconds, int(minRetransmissionTimeout.Microseconds()))
		// With under four segments in flight, the exponential backoff begins only at the seventh timeout.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}

// enableBBR replaces CUBIC or Reno, which take every lost packet for congestion, and deliver a few KB/s under
// 30% loss. Errors are ignored, because the kernel may lack BBR or not allow it.
func enableBBR(raw descriptorOwner) {
	_ = raw.Control(func(descriptor uintptr) {
		if name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "cubic" || name == "reno" {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		}
	})
}

// limitRetransmissionBackoff caps the socket's retransmission timeout at the least
// that Linux allows. The cap alone would make the kernel abandon the connection after
// seconds, without telling the client, so TCP_USER_TIMEOUT restores the usual 15 minutes.
func limitRetransmissionBackoff(raw descriptorOwner) {
	const optionMaxTimeoutMilliseconds, maxTimeoutMilliseconds = 44, 1000 // TCP_RTO_MAX_MS
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, optionMaxTimeoutMilliseconds, maxTimeoutMilliseconds)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int((15 * time.Minute).Milliseconds()))
	})
}

// readLinkSample returns false for a socket that is closed or is not TCP.
func readLinkSample(raw descriptorOwner) (sample linkSample, ok bool) {
	err := raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		ok = err == nil
		if !ok {
			return
		}
		inactivity := time.Duration(min(info.Last_ack_recv, info.Last_data_sent)) * time.Millisecond
		roundTrip := time.Duration(info.Rtt) * time.Microsecond
		minRoundTrip := time.Duration(info.Min_rtt) * time.Microsecond
		sample = linkSample{
			segmentCount:      info.Data_segs_in + info.Data_segs_out,
			lossCount:         info.Total_retrans + info.Rcv_ooopack,
			acknowledgedBytes: int64(info.Bytes_acked),
			minRoundTrip:      minRoundTrip,
			isStalled:         info.Unacked > 0 && (info.Retransmits > 0 || inactivity > maxAddedDelay+2*minRoundTrip),
			isDelayed:         roundTrip > maxAddedDelay+2*minRoundTrip,
		}
	})
	return sample, ok && err == nil
}

// readActivity returns false for a socket that is closed or is not TCP.
func readActivity(raw descriptorOwner) (activity socketActivity, ok bool) {
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			activity, ok = socketActivity{
				sinceSent:            time.Duration(info.Last_data_sent)*time.Millisecond + maxKernelTick,
				sinceReceived:        time.Duration(info.Last_data_recv)*time.Millisecond + maxKernelTick,
				receivedSegmentCount: info.Data_segs_in,
				hasUndeliveredData:   info.Unacked > 0 || info.Notsent_bytes > 0,
			}, true
		}
	})
	return activity, ok
}

// countUnacknowledgedBytes returns 0 for a socket that is closed.
func countUnacknowledgedBytes(raw descriptorOwner) (queuedBytes int) {
	_ = raw.Control(func(descriptor uintptr) { queuedBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	return queuedBytes
}

// countUnreadBytes returns the length of the data that waits in the socket with descriptor.
func countUnreadBytes(descriptor int) int {
	byteCount, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ) // It fails only for a listener.
	return byteCount
}

// readNetworkIdentity returns a string that is equal for processes that share a loopback interface.
func readNetworkIdentity() string {
	hostname, _ := os.Hostname()
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/net")
	return hostname + string(bootID) + namespace
}

// isClosedByPeer reports whether the peer has closed its half of the socket, even behind unread data.
func isClosedByPeer(raw descriptorOwner) (isClosed bool) {
	_ = raw.Control(func(descriptor uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		isClosed = readyCount > 0
	})
	return isClosed
}
