package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
)

const (
	// sessionTimeout is the silence after which a session and its queue are dropped.
	sessionTimeout = time.Minute
	// maxInlineUDPBytes is the most that Send encrypts and transmits over UDP
	// itself. The session's goroutine takes more, so that peers proceed in parallel.
	maxInlineUDPBytes = 8 << 10
	// maxPacketsPerAcknowledgement keeps several acknowledgements within the
	// range of one bitmap, so that losing some is harmless.
	maxPacketsPerAcknowledgement = 32
	keyExportLabel               = "EXPORTER-steadykv-datagram-v1"
)

var errSessionTimeout = fmt.Errorf("no traffic from the peer for %v", sessionTimeout)

// session connects a channel to sockets, a timer and the Handler. It lasts until
// either member restarts, sessionTimeout passes or monitorTrust ends it, and so outlives TCP
// connections. Locks are taken in the order link.deliveryMutex, packetMutex, mutex.
type session struct {
	transport *Transport
	link      *link
	ctx       context.Context
	cancel    context.CancelCauseFunc
	timer     *time.Timer
	wake      chan struct{}
	startedAt time.Duration
	// updateTunnel sets these.
	hasCutTCP, needsTunnel atomic.Bool

	// Guarded by link.deliveryMutex.
	decoder     packetCodec
	reassembler reassembler

	// partialReceiptUntil is partialProgressPeriod after the last payload if that left a message incomplete, and otherwise 0.
	partialReceiptUntil atomic.Int64

	// packetMutex makes packets leave in the order of their numbers.
	packetMutex sync.Mutex
	encoder     packetCodec
	batch       packetBatch
	payload     [][]byte

	mutex               sync.Mutex
	channel             *channel
	connection          *connection         // nil while there is none
	peerCertificates    []*x509.Certificate // of the latest connection, if that used TLS
	udpSocket           *udpSocket          // nil while there is no route for UDP
	udpAddress          netip.AddrPort
	timerDeadline       time.Duration
	tcpIdleAt           time.Duration // the last updateTunnel at which no TCP ping was due or unanswered
	unacknowledgedCount int           // packets received since the last flush
}

// newSession derives the packet keys from stream if that uses TLS.
func newSession(l *link, stream net.Conn, localToken, remoteToken uint64, isDialer bool) (*session, error) {
	t := l.transport
	s := &session{
		transport: t,
		link:      l,
		wake:      make(chan struct{}, 1),
		decoder:   packetCodec{token: localToken},
		encoder:   packetCodec{token: remoteToken},
		startedAt: t.getTime(),
		channel:   newChannel(t.getTime(), t.config.MaxQueuedBytes),
	}
	if secured, ok := stream.(*tls.Conn); ok {
		state := secured.ConnectionState()
		keys, err := state.ExportKeyingMaterial(keyExportLabel, nil, 2*keyBytes)
		if err != nil {
			return nil, fmt.Errorf("export datagram keys: %w", err)
		}
		sendKey, receiveKey := keys[:keyBytes], keys[keyBytes:]
		if !isDialer {
			sendKey, receiveKey = receiveKey, sendKey
		}
		if err := errors.Join(s.encoder.setKey(sendKey), s.decoder.setKey(receiveKey)); err != nil {
			return nil, err
		}
	}
	s.reassembler.deliver = func(message *pool.Buffer) { l.handler.HandleMessage(l.peer, message) }
	s.timer = time.NewTimer(0)
	s.ctx, s.cancel = context.WithCancelCause(l.ctx)
	return s, nil
}

// attachConnection makes c the session's TCP connection.
func (s *session) attachConnection(c *connection, isDialer bool) {
	t := s.transport
	s.mutex.Lock()
	if s.connection != nil {
		s.connection.socket.Close()
	}
	s.connection = c
	if secured, ok := c.stream.(*tls.Conn); ok {
		s.peerCertificates = secured.ConnectionState().PeerCertificates
	}
	s.channel.attachConnection(t.getTime(), c.socket.getMaxSegmentSize())
	if isDialer {
		// The acceptor learns the address from the first authenticated packet.
		s.udpAddress = getAddress(c.socket.RemoteAddr())
		s.udpSocket = t.ensureUDPSocket(getAddress(c.socket.LocalAddr()).Addr())
	}
	s.mutex.Unlock()

	t.tasks.Go(func() { s.runWriter(c) })
	t.tasks.Go(func() {
		defer context.AfterFunc(s.ctx, func() { c.socket.Close() })()
		err := s.readFrames(c.stream)
		t.reportCorruption(c.socket, err)
		c.socket.Close()
		s.mutex.Lock()
		isCurrent := s.connection == c
		if isCurrent {
			// The peer is down until a packet or a new connection shows otherwise.
			s.connection = nil
			s.channel.path.lastContact = min(s.channel.path.lastContact, t.getTime()-inactivityTimeout)
		}
		s.mutex.Unlock()
		if isCurrent && s.ctx.Err() == nil {
			s.link.logger.Info("lost the connection to a peer", "error", err)
			wait.Notify(s.link.wake)
		}
	})
}

// run drives the channel's timers until the session ends.
func (s *session) run() {
	defer s.timer.Stop()
	reporter := linkReporter{loggedMode: ModeUDP}
	for {
		select {
		case <-s.timer.C:
		case <-s.wake:
		case <-s.ctx.Done():
			return
		}
		s.mutex.Lock()
		now, hasTunnelChanged := s.transport.getTime(), false
		if now >= s.timerDeadline {
			s.timerDeadline = never
		}
		if now >= s.channel.nextKeepalive {
			s.channel.fallback.isSparse = s.link.isSparse.Load()
			s.samplePath(now)
			hasTunnelChanged = s.updateTunnel(now)
		}
		s.channel.tick(now)
		s.flushFrames()
		stats, inactivity := s.channel.getStats(now), now-s.channel.path.lastContact
		needsConnection := stats.Mode == ModeDown || s.channel.isTCPUnresponsive(now)
		s.mutex.Unlock()
		for s.flushPackets() {
		}
		reporter.report(now, s.link, stats)
		if hasTunnelChanged {
			s.link.logger.Warn("the direct path to a peer changed", "is_one_way", s.needsTunnel.Load())
		}
		if inactivity > sessionTimeout {
			s.cancel(errSessionTimeout)
		} else if needsConnection {
			wait.Notify(s.link.wake)
		}
	}
}

// samplePath passes TCP's losses to the channel, and the path MTU to the link. It requires s.mutex.
func (s *session) samplePath(now time.Duration) {
	if s.connection != nil {
		s.connection.socket.control(func(descriptor int) {
			if sample, ok := sampleTCP(descriptor); ok {
				s.channel.observeTCPRetransmissions(now, sample.retransmissions)
			}
		})
	}
	if size := &s.channel.size; size.probeBytes == 0 && size.finishedAt != 0 {
		limit := 0
		if size.packetBytes < size.ceiling {
			limit = size.getTCPSegmentLimit()
		}
		s.link.sessionSegmentLimit.Store(int32(limit))
	}
}

// armTimer requires s.mutex. It never postpones the timer: an early wake-up
// every few milliseconds costs less than resetting it for every message.
func (s *session) armTimer(now time.Duration) {
	if deadline := s.channel.getDeadline(); deadline < s.timerDeadline {
		s.timerDeadline = deadline
		s.timer.Reset(deadline - now)
	}
}

func (s *session) send(parts [][]byte) bool {
	if size := wire.CountBytes(parts); size > MaxMessageBytes {
		s.transport.logLimiter.Do(func() {
			s.link.logger.Error("a message is too large for a peer", "bytes", size, "max_bytes", MaxMessageBytes)
		})
		return false
	}
	s.mutex.Lock()
	now := s.transport.getTime()
	if !s.channel.enqueue(now, parts) {
		s.mutex.Unlock()
		return false
	}
	if !s.channel.path.isDegraded {
		s.armTimer(now)
		s.flushFrames()
		s.mutex.Unlock()
		return true
	}
	isSmall := s.channel.getUnsentBytes() <= maxInlineUDPBytes
	s.mutex.Unlock()
	if !isSmall || s.flushPackets() {
		wait.Notify(s.wake)
	}
	return true
}

func (s *session) sendDatagram(message []byte) bool {
	s.packetMutex.Lock()
	defer s.packetMutex.Unlock()
	s.mutex.Lock()
	now := s.transport.getTime()
	usesUDP, usesTCP := s.channel.routeDatagram(now, len(message))
	if s.udpSocket == nil || !usesUDP {
		defer s.mutex.Unlock()
		return s.sendUnsequencedFrame(flagDatagram, message)
	}
	if usesTCP {
		s.sendUnsequencedFrame(flagDatagram, message)
		now = s.transport.getTime()
	}
	p := s.channel.newPacket(now, kindDatagram, nil)
	socket, address := s.udpSocket, s.udpAddress
	s.mutex.Unlock()
	s.batch.add(&s.encoder, &p, message)
	s.transmitBatch(socket, address)
	return true
}

// flushPackets transmits one batch of the UDP packets that are due, and reports
// whether there may be more.
func (s *session) flushPackets() (hasMore bool) {
	s.packetMutex.Lock()
	defer s.packetMutex.Unlock()
	s.mutex.Lock()
	now := s.transport.getTime()
	for hasMore = true; hasMore && s.batch.hasSpace(s.channel.size.packetBytes); {
		var p packet
		var length int
		p, length, hasMore = s.channel.takePacket(now)
		if hasMore {
			s.payload = s.channel.appendPayload(s.payload[:0], &s.encoder, &p, length)
			s.batch.add(&s.encoder, &p, s.payload...)
			clear(s.payload)
		}
	}
	s.unacknowledgedCount = 0
	s.armTimer(now)
	socket, address := s.udpSocket, s.udpAddress
	s.mutex.Unlock()
	s.transmitBatch(socket, address)
	return hasMore
}

// transmitBatch requires s.packetMutex.
func (s *session) transmitBatch(socket *udpSocket, address netip.AddrPort) {
	if s.needsTunnel.Load() && len(s.batch.sizes) > 0 {
		s.tunnelBatch()
	}
	s.transmitDirectly(socket, address)
}

// transmitDirectly requires s.packetMutex.
func (s *session) transmitDirectly(socket *udpSocket, address netip.AddrPort) {
	if socket != nil && len(s.batch.sizes) > 0 {
		s.link.metrics.sentBytes.Add(float64(len(s.batch.data)))
		s.transport.shaper.sendBatch(s.link.peer, socket, address, &s.batch)
	}
	s.batch.reset()
}

// handlePacket processes data from source. If it returns true, the caller must
// call respond, which it may postpone to the end of its batch. socket is nil for a tunneled packet.
func (s *session) handlePacket(socket *udpSocket, source netip.AddrPort, data []byte) (needsResponse bool) {
	s.link.deliveryMutex.Lock()
	defer s.link.deliveryMutex.Unlock()
	p, payload, ok := s.decoder.decodePacket(data)
	if ok {
		s.mutex.Lock()
		ok = s.channel.handlePacket(s.transport.getTime(), &p)
		if ok {
			s.unacknowledgedCount++
			if p.number == s.channel.replay.largest && socket != nil {
				s.udpSocket, s.udpAddress = socket, source
			}
		}
		isOverdue := s.unacknowledgedCount >= maxPacketsPerAcknowledgement
		s.mutex.Unlock()
		if ok && isOverdue {
			defer s.respond()
		}
	}
	if !ok {
		s.transport.metrics.rejectedPackets.Inc()
		return false
	}
	s.link.metrics.receivedBytes.Add(float64(len(data)))
	switch p.kind {
	case kindDatagram, kindData:
		s.deliverPayload(p.kind == kindDatagram, p.offset, payload)
	case kindTunnelRequest, kindTunneled:
		s.transport.handleTunnelPayload(p.kind, payload)
	}
	return true
}

// respond transmits the acknowledgements and data that received packets made due.
func (s *session) respond() {
	if s.flushPackets() {
		wait.Notify(s.wake)
	}
}

// deliverPayload requires s.link.deliveryMutex.
func (s *session) deliverPayload(isDatagram bool, offset uint64, payload []byte) {
	if len(payload) == 0 || s.ctx.Err() != nil {
		return
	}
	if isDatagram {
		s.link.handler.HandleMessage(s.link.peer, pool.Clone(payload))
		return
	}
	// Publishing the offset first lets the handler's reply acknowledge the message.
	s.publishOffset(offset, offset+uint64(len(payload)))
	if err := s.reassembler.add(offset, payload); err != nil {
		s.cancel(err)
	}
	s.publishOffset(0, s.reassembler.offset)
	s.recordPartialReceipt()
}

// recordPartialReceipt follows each sequenced payload, and requires s.link.deliveryMutex.
func (s *session) recordPartialReceipt() {
	var deadline time.Duration
	if s.reassembler.message != nil || len(s.reassembler.pending) > 0 {
		deadline = s.transport.getTime() + partialProgressPeriod
	}
	s.partialReceiptUntil.Store(int64(deadline))
}

// publishOffset records that the stream's range [start, end) has arrived.
func (s *session) publishOffset(start, end uint64) {
	s.mutex.Lock()
	if start <= s.channel.receivedOffset {
		s.channel.receivedOffset = max(s.channel.receivedOffset, end)
	}
	s.mutex.Unlock()
}

// getStats also reports whether the session has a working TCP connection.
func (s *session) getStats() (stats LinkStats, isConnected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.transport.getTime()
	stats = s.channel.getStats(now)
	return stats, s.connection != nil && !s.channel.isTCPUnresponsive(now)
}

// getUDPRoundTrip returns the latest sample, or never if UDP does not work.
func (s *session) getUDPRoundTrip() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.channel.path.isUDPConfirmed(s.transport.getTime()) {
		return never
	}
	return s.channel.detector.roundTrip.latest
}
