package transport

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
)

// A session needs both directions of its link, and so does a relay of package replica. If only one
// direction of each link works, a session's UDP packets take the missing one through a third member:
//
//	kindTunnelRequest  destination uint64 | packet of the sender's session with destination
//	kindTunneled       packet of one of the receiver's sessions
//
// The hop can neither read nor change the inner packet.

const (
	// maxTunnelPackets bounds the packets that await runTunnel. Further ones count as lost.
	maxTunnelPackets = 1024
	// tunnelOverheadBytes is what a kindTunnelRequest adds to a packet.
	tunnelOverheadBytes = dataOverheadBytes
)

// tunnelPacket is the payload of an outer packet for hop. If hop is nil, it is a received inner packet.
type tunnelPacket struct {
	hop     *session
	kind    packetKind
	payload []byte
}

// updateTunnel starts tunneling when the peer's packets arrive and none of this member's does. The
// tunnel hides the state of the direct path, so it lasts until TCP answers a ping. It requires s.mutex.
func (s *session) updateTunnel(now time.Duration) (hasChanged bool) {
	c := s.channel
	if s.connection != nil && !c.isTCPPingDue && c.tcpPingSentAt == never {
		s.tcpIdleAt = now
	}
	s.hasCutTCP.Store(now-max(s.startedAt, s.tcpIdleAt, c.tcpPongAt) > inactivityTimeout)
	isOneWay := now-c.path.lastContact < inactivityTimeout/2 && !c.path.isUDPConfirmed(now)
	needsTunnel := s.hasCutTCP.Load() && (isOneWay || s.needsTunnel.Load())
	return s.needsTunnel.Swap(needsTunnel) != needsTunnel
}

// tunnelBatch copies s.batch to every other peer whose link is cut too. A peer with
// a working link relays whole messages instead. It requires s.packetMutex.
func (s *session) tunnelBatch() {
	for _, hop := range s.transport.listSessions() {
		if hop.link == s.link || !hop.hasCutTCP.Load() {
			continue
		}
		data := s.batch.data
		for _, size := range s.batch.sizes {
			payload := binary.LittleEndian.AppendUint64(make([]byte, 0, 8+size), s.link.peer)
			s.transport.queueTunnelPacket(tunnelPacket{hop, kindTunnelRequest, append(payload, data[:size]...)})
			data = data[size:]
		}
	}
}

func (t *Transport) listSessions() (sessions []*session) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, l := range t.links {
		if s := l.getSession(); s != nil {
			sessions = append(sessions, s)
		}
	}
	return sessions
}

// handleTunnelPayload does not retain payload.
func (t *Transport) handleTunnelPayload(kind packetKind, payload []byte) {
	if kind == kindTunneled {
		t.queueTunnelPacket(tunnelPacket{payload: slices.Clone(payload)})
		return
	}
	reader := wire.NewReader(payload)
	if l := t.getLink(reader.Uint64()); l != nil && reader.Err() == nil {
		if destination := l.getSession(); destination != nil {
			t.queueTunnelPacket(tunnelPacket{destination, kindTunneled, slices.Clone(reader.Raw(reader.Remaining()))})
		}
	}
}

func (t *Transport) queueTunnelPacket(queued tunnelPacket) {
	select {
	case t.tunnelPackets <- queued:
	default:
	}
}

// runTunnel is a goroutine of its own, so that no caller holds the locks of two sessions.
func (t *Transport) runTunnel() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case queued := <-t.tunnelPackets:
			if queued.hop != nil {
				queued.hop.sendOuterPacket(queued.kind, queued.payload)
			} else if s := t.findSession(readToken(queued.payload)); s != nil && s.handlePacket(nil, netip.AddrPort{}, queued.payload) {
				s.respond()
				s.link.handler.FinishDelivery()
			}
		}
	}
}

// sendOuterPacket uses only the direct path, so that no packet can loop.
func (s *session) sendOuterPacket(kind packetKind, payload []byte) {
	if len(payload) > maxPacketBytes+tunnelOverheadBytes {
		return
	}
	s.packetMutex.Lock()
	defer s.packetMutex.Unlock()
	s.mutex.Lock()
	p := s.channel.newPacket(s.transport.getTime(), kind, nil)
	socket, address := s.udpSocket, s.udpAddress
	s.mutex.Unlock()
	s.batch.add(&s.encoder, &p, payload)
	s.transmitDirectly(socket, address)
}
