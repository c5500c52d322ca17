package transport

import (
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	udpBufferBytes = 8 << 20
	// A batch stays within the kernel's limits for one segmented send.
	maxBatchBytes      = 65000
	maxBatchPackets    = 64
	receiveBufferBytes = 64 << 10
)

// packetBatch holds consecutive encoded packets for one destination.
type packetBatch struct {
	data  []byte
	sizes []int
}

func (b *packetBatch) hasSpace(size int) bool {
	return len(b.sizes) < maxBatchPackets && len(b.data)+size <= maxBatchBytes
}

func (b *packetBatch) add(encoder *packetCodec, p *packet, payload ...[]byte) {
	start := len(b.data)
	b.data = encoder.appendPacket(b.data, p, payload...)
	b.sizes = append(b.sizes, len(b.data)-start)
}

func (b *packetBatch) reset() { b.data, b.sizes = b.data[:0], b.sizes[:0] }

// udpSocket is the UDP side of one listener. All sessions share it.
type udpSocket struct {
	conn       *net.UDPConn
	raw        syscall.RawConn
	address    netip.Addr
	canSegment atomic.Bool
}

func listenUDP(address netip.AddrPort) (*udpSocket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	socket := &udpSocket{conn: conn, address: getAddress(conn.LocalAddr()).Addr()}
	// The system may grant less, which costs only retransmissions.
	_, _ = conn.SetReadBuffer(udpBufferBytes), conn.SetWriteBuffer(udpBufferBytes)
	if socket.raw, err = conn.SyscallConn(); err == nil {
		err = socket.raw.Control(func(descriptor uintptr) { socket.canSegment.Store(configureUDP(int(descriptor))) })
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return socket, nil
}

// selectUDPSocket returns the socket that best matches the local address of a
// TCP connection, or nil if none can reach that connection's peer.
func (t *Transport) selectUDPSocket(local netip.Addr) (best *udpSocket) {
	for _, socket := range t.udpSockets {
		isDualStack := socket.address == netip.IPv6Unspecified()
		switch {
		case socket.address.Is4() != local.Is4() && !isDualStack:
		case socket.address == local || socket.address.IsUnspecified():
			return socket
		case socket.address.IsLoopback() == local.IsLoopback():
			best = socket
		}
	}
	return best
}

// sendBatch never blocks. A packet that the kernel rejects is lost like any other.
func (u *udpSocket) sendBatch(address netip.AddrPort, batch *packetBatch) {
	for data, sizes := batch.data, batch.sizes; len(sizes) > 0; {
		// One call sends packets of equal size, and then one that may be shorter.
		count, length := 1, sizes[0]
		for u.canSegment.Load() && count < len(sizes) && sizes[count-1] == sizes[0] && sizes[count] <= sizes[0] {
			count, length = count+1, length+sizes[count]
		}
		err := u.sendPackets(address, data[:length], sizes[0])
		if count > 1 && (errors.Is(err, unix.EIO) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EMSGSIZE)) {
			// If one packet fails too, it exceeds the device's MTU. Otherwise the device lacks checksum offload.
			if u.sendPackets(address, data[:sizes[0]], sizes[0]) == nil {
				u.canSegment.Store(false)
				count, length = 1, sizes[0]
			}
		}
		data, sizes = data[length:], sizes[count:]
	}
}
