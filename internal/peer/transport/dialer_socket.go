package transport

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

// maxDialerSockets bounds the local addresses that get a socket of dialerSockets.
const maxDialerSockets = 8

// dialerSockets are the UDP sockets for peers of an address family on which this member does not listen.
// Each has an ephemeral port, which the peer learns from the first packet.
type dialerSockets struct {
	// mutex serializes the additions to receivers.
	mutex     sync.Mutex
	receivers [maxDialerSockets]atomic.Pointer[receiver]
}

// ensureUDPSocket returns the socket for a session that was dialed from local, or nil. It binds one if no listener has that family.
func (t *Transport) ensureUDPSocket(local netip.Addr) *udpSocket {
	hasFamily := func(socket *udpSocket) bool { return socket.address.Is4() == local.Is4() }
	if socket := t.selectUDPSocket(local); socket != nil || len(t.udpSockets) == 0 || slices.ContainsFunc(t.udpSockets, hasFamily) {
		return socket
	}
	t.dialerSockets.mutex.Lock()
	defer t.dialerSockets.mutex.Unlock()
	for index := range t.dialerSockets.receivers {
		slot := &t.dialerSockets.receivers[index]
		if r := slot.Load(); r == nil {
			return t.bindDialerSocket(local, slot)
		} else if r.socket.address == local {
			return r.socket
		}
	}
	return nil
}

// bindDialerSocket stores the receiver of a new socket in slot. The socket closes with the Transport.
func (t *Transport) bindDialerSocket(local netip.Addr, slot *atomic.Pointer[receiver]) *udpSocket {
	socket, err := listenUDP(netip.AddrPortFrom(local, 0))
	if err != nil {
		t.logger.Warn("cannot bind a UDP port for a peer of another address family", "error", err)
		return nil
	}
	r := &receiver{transport: t, socket: socket, reader: newPacketReader()}
	slot.Store(r)
	context.AfterFunc(t.ctx, func() { socket.conn.Close() })
	t.tasks.Go(r.run)
	return socket
}
