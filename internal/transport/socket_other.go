//go:build !linux

package transport

import (
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// Other systems run without the optimizations of socket_linux.go and udp_linux.go.

func shortenRetransmissions(int)      {}
func disablePacing(int)               {}
func tolerateLoss(int)                {}
func setUnsentLimit(int, int)         {}
func setPacingRate(int, float64)      {}
func sampleTCP(int) (tcpSample, bool) { return tcpSample{}, false }
func configureUDP(int) bool           { return false }

func readAvailable(descriptor int, buffer []byte) (int, error) { return unix.Read(descriptor, buffer) }

// writeVectors returns the number of bytes written, which is 0 after an error.
func writeVectors(descriptor int, buffers [][]byte) int {
	count, _ := unix.SendmsgBuffers(descriptor, buffers, nil, nil, 0)
	return max(count, 0)
}

// maxSendWait bounds a send on a full socket, after which the packet is lost.
const maxSendWait = time.Millisecond

func (u *udpSocket) sendPackets(address netip.AddrPort, data []byte, _ int) error {
	err := u.conn.SetWriteDeadline(time.Now().Add(maxSendWait))
	if err == nil {
		_, err = u.conn.WriteToUDPAddrPort(data, address)
	}
	return err
}

type packetReader struct {
	socket *udpSocket
	buffer []byte
}

func newPacketReader(socket *udpSocket) *packetReader {
	return &packetReader{socket: socket, buffer: make([]byte, receiveBufferBytes)}
}

func (r *packetReader) readBatch(handle func(source netip.AddrPort, data []byte)) {
	if count, source, err := r.socket.conn.ReadFromUDPAddrPort(r.buffer); err == nil {
		handle(source, r.buffer[:count])
	}
}
