package transport

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// One recvmmsg call fills up to receiveBatchSize buffers.
	receiveBatchSize   = 32
	controlBufferBytes = 64
)

// configureUDP enlarges the buffers beyond the system's limit where permitted,
// forbids fragments, enables receive offload, and reports whether segmentation offload is available.
func configureUDP(descriptor int) (canSegment bool) {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, udpBufferBytes)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, udpBufferBytes)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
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

// socketAddress is a sockaddr_in or sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

func encodeAddress(address netip.AddrPort, isIPv4 bool) (encoded socketAddress) {
	binary.BigEndian.PutUint16(encoded[2:], address.Port())
	if isIPv4 {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET)
		copy(encoded[4:], address.Addr().AsSlice())
		return encoded
	}
	binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET6)
	*(*[16]byte)(encoded[8:]) = address.Addr().As16()
	if zone := address.Addr().Zone(); zone != "" {
		index, err := strconv.Atoi(zone)
		if err != nil {
			if device, err := net.InterfaceByName(zone); err == nil {
				index = device.Index
			}
		}
		binary.NativeEndian.PutUint32(encoded[24:], uint32(index))
	}
	return encoded
}

func (a *socketAddress) decode() netip.AddrPort {
	address := netip.AddrFrom16([16]byte(a[8:])).Unmap()
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		address = netip.AddrFrom4([4]byte(a[4:]))
	} else if index := binary.NativeEndian.Uint32(a[24:]); index != 0 {
		address = address.WithZone(strconv.Itoa(int(index)))
	}
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(a[2:]))
}

// sendPackets sends data, split into packets of segmentSize, without blocking.
// Like the calls in socket_linux.go, it bypasses the Go scheduler.
func (u *udpSocket) sendPackets(address netip.AddrPort, data []byte, segmentSize int) (err error) {
	_ = u.raw.Control(func(descriptor uintptr) {
		name := encodeAddress(address, u.address.Is4())
		vector := unix.Iovec{Base: &data[0]}
		vector.SetLen(len(data))
		header := unix.Msghdr{Name: &name[0], Namelen: uint32(len(name)), Iov: &vector, Iovlen: 1}
		if len(data) > segmentSize {
			control := encodeSegmentSize(segmentSize)
			header.Control = &control[0]
			header.SetControllen(len(control))
		}
		if _, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&header)), 0); errno != 0 {
			err = errno
		}
	})
	return err
}

// receiveHeader is struct mmsghdr.
type receiveHeader struct {
	unix.Msghdr
	length uint32
}

type receiveSlot struct {
	vector  unix.Iovec
	control [controlBufferBytes]byte
	source  socketAddress
	data    []byte
}

// packetReader receives batches of packets from one socket.
type packetReader struct {
	headers [receiveBatchSize]receiveHeader
	slots   [receiveBatchSize]receiveSlot
}

func newPacketReader() *packetReader {
	r := &packetReader{}
	for index := range r.slots {
		slot := &r.slots[index]
		slot.data = make([]byte, receiveBufferBytes)
		slot.vector = unix.Iovec{Base: &slot.data[0], Len: receiveBufferBytes}
		r.resetHeader(index)
	}
	return r
}

func (r *packetReader) resetHeader(index int) {
	slot := &r.slots[index]
	r.headers[index].Msghdr = unix.Msghdr{
		Name: &slot.source[0], Namelen: uint32(len(slot.source)), Iov: &slot.vector, Iovlen: 1,
		Control: &slot.control[0], Controllen: controlBufferBytes,
	}
}

// readBatch passes the available packets of descriptor to handle, without blocking.
// It returns false if there were none. Another error is transient for UDP.
func (r *packetReader) readBatch(descriptor uintptr, handle func(source netip.AddrPort, data []byte)) bool {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&r.headers)), receiveBatchSize, 0, 0, 0)
	if errno != 0 {
		return errno != unix.EAGAIN
	}
	for index := range int(count) {
		slot, header := &r.slots[index], &r.headers[index]
		source, size := slot.source.decode(), decodeSegmentSize(slot.control[:header.Controllen])
		if size <= 0 {
			size = receiveBufferBytes
		}
		for data := range slices.Chunk(slot.data[:header.length], size) {
			handle(source, data)
		}
		r.resetHeader(index)
	}
	return true
}
