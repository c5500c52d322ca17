//go:build !linux

package transport

import (
	"errors"
	"net/netip"
	"strconv"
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

type packetReader struct{ buffer [receiveBufferBytes]byte }

func newPacketReader() *packetReader { return &packetReader{} }

func (r *packetReader) readBatch(descriptor uintptr, handle func(source netip.AddrPort, data []byte)) bool {
	count, source, err := unix.Recvfrom(int(descriptor), r.buffer[:], 0)
	switch source := source.(type) {
	case *unix.SockaddrInet4:
		handle(netip.AddrPortFrom(netip.AddrFrom4(source.Addr), uint16(source.Port)), r.buffer[:count])
	case *unix.SockaddrInet6:
		address := netip.AddrFrom16(source.Addr).Unmap()
		if source.ZoneId != 0 {
			address = address.WithZone(strconv.Itoa(int(source.ZoneId)))
		}
		handle(netip.AddrPortFrom(address, uint16(source.Port)), r.buffer[:count])
	}
	return !errors.Is(err, unix.EAGAIN)
}
