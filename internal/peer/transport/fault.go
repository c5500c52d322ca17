package transport

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

type direction int

const (
	inbound direction = iota
	outbound
)

const (
	// maxShaperQueueDelay is the queue at an injected bandwidth cap.
	maxShaperQueueDelay = 50 * time.Millisecond
	// maxDelayedPackets bounds the packets held in each direction.
	maxDelayedPackets = 1 << 15
	// maxDelayedWrites bounds the writes held for one TCP connection.
	maxDelayedWrites = 1 << 10
	// An injected loss stalls TCP for Linux's minimum retransmission timeout.
	injectedTCPStall  = 200 * time.Millisecond
	injectedTCPPacket = 1448
	// shaperBurst lets a stream make up for sleeping longer than it asked to.
	shaperBurst = 4 * time.Millisecond
)

var errBlocked = errors.New("blocked by an injected link fault")

type delayedPacket struct {
	due    time.Time
	action func()
}

// shaper applies a LinkFault. Without one, it costs an atomic load.
type shaper struct {
	ctx      context.Context
	hasFault atomic.Bool

	mutex     sync.Mutex
	fault     LinkFault
	changed   chan struct{} // closed when fault is replaced
	isInBurst [2]bool
	idleAt    [2]time.Time // when the capped link has sent its backlog
	delayed   [2]chan delayedPacket
}

// SetFault replaces the injected link fault.
func (t *Transport) SetFault(fault LinkFault) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.shaper
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed != nil {
		close(s.changed)
	}
	s.fault, s.changed, s.idleAt = fault, make(chan struct{}), [2]time.Time{}
	if s.delayed[inbound] == nil && t.ctx.Err() == nil {
		for index := range s.delayed {
			queue := make(chan delayedPacket, maxDelayedPackets)
			s.delayed[index] = queue
			t.tasks.Go(func() { releasePackets(queue, s.ctx.Done()) })
		}
	}
	s.hasFault.Store(fault.LossIn > 0 || fault.LossOut > 0 || fault.Delay > 0 || fault.BytesPerSecond > 0 ||
		fault.CorruptionIn > 0 || fault.CorruptionOut > 0 || len(fault.BlockedIn) > 0 || len(fault.BlockedOut) > 0)
}

func releasePackets(queue chan delayedPacket, stop <-chan struct{}) {
	for {
		select {
		case delayed := <-queue:
			if wait := time.Until(delayed.due); wait > 0 && !sleepUnless(wait, stop, nil) {
				return
			}
			delayed.action()
		case <-stop:
			return
		}
	}
}

// sleepUnless waits for duration or interrupt. It returns false once stop is closed.
func sleepUnless(duration time.Duration, stop, interrupt <-chan struct{}) bool {
	select {
	case <-stop:
		return false
	case <-interrupt:
	case <-time.After(duration):
	}
	return true
}

func (s *shaper) isActive() bool { return s != nil && s.hasFault.Load() }

// linkEffect is the part of a LinkFault for one peer and direction.
type linkEffect struct {
	isBlocked        bool
	loss, corruption float64
	delay            time.Duration
	bytesPerSecond   int64
}

func (f *LinkFault) getEffect(way direction, peer uint64) linkEffect {
	effect, blocked := linkEffect{loss: f.LossIn, corruption: f.CorruptionIn, bytesPerSecond: f.BytesPerSecond}, f.BlockedIn
	if way == outbound {
		effect.loss, effect.corruption, effect.delay, blocked = f.LossOut, f.CorruptionOut, f.Delay, f.BlockedOut
	}
	if len(f.Peers) > 0 && !slices.Contains(f.Peers, peer) {
		effect = linkEffect{}
	}
	effect.isBlocked = effect.loss >= 1 || slices.Contains(blocked, peer) || slices.Contains(blocked, 0)
	return effect
}

func (s *shaper) isBlocked(way direction, peer uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fault.getEffect(way, peer).isBlocked
}

// getLossProbability is the Gilbert model with mean loss and burstLength.
func getLossProbability(loss, burstLength float64, wasPreviousLost bool) float64 {
	switch {
	case burstLength <= 1 || loss <= 0:
		return loss
	case wasPreviousLost:
		return 1 - 1/burstLength
	}
	return loss / (burstLength * (1 - loss))
}

// drawLoss reports whether the next packet is lost. It requires s.mutex.
func (s *shaper) drawLoss(way direction, loss float64) bool {
	s.isInBurst[way] = rand.Float64() < getLossProbability(loss, s.fault.BurstLength, s.isInBurst[way])
	return s.isInBurst[way]
}

// reserveBandwidth returns the time until size bytes have passed the cap. It requires s.mutex.
func (s *shaper) reserveBandwidth(way direction, effect linkEffect, size int) time.Duration {
	if effect.bytesPerSecond <= 0 {
		return 0
	}
	if earliest := time.Now().Add(-shaperBurst); s.idleAt[way].Before(earliest) {
		s.idleAt[way] = earliest
	}
	s.idleAt[way] = s.idleAt[way].Add(time.Duration(size) * time.Second / time.Duration(effect.bytesPerSecond))
	return max(time.Until(s.idleAt[way]), 0)
}

// corruptPacket inverts one bit of data with the given probability.
func corruptPacket(data []byte, probability float64) {
	if rand.Float64() < probability {
		data[rand.IntN(len(data))] ^= 1 << rand.IntN(8)
	}
}

// corruptStream applies the fault's corruption to data of a TCP connection, in place.
func (s *shaper) corruptStream(way direction, peer uint64, data []byte) {
	s.mutex.Lock()
	probability := s.fault.getEffect(way, peer).corruption
	s.mutex.Unlock()
	for packet := range slices.Chunk(data, injectedTCPPacket) {
		corruptPacket(packet, probability)
	}
}

// shapePacket may corrupt data in place, and returns false if it passes at once.
// Otherwise it drops data, or passes a copy to release later.
func (s *shaper) shapePacket(way direction, peer uint64, data []byte, release func([]byte)) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	effect := s.fault.getEffect(way, peer)
	if effect.isBlocked || effect.loss > 0 && s.drawLoss(way, effect.loss) ||
		effect.bytesPerSecond > 0 && time.Until(s.idleAt[way]) > maxShaperQueueDelay {
		return true
	}
	corruptPacket(data, effect.corruption)
	if effect.delay <= 0 && effect.bytesPerSecond <= 0 {
		return false
	}
	held := slices.Clone(data)
	due := time.Now().Add(s.reserveBandwidth(way, effect, len(data)) + effect.delay)
	select {
	case s.delayed[way] <- delayedPacket{due, func() { release(held) }}:
	default:
	}
	return true
}

// interceptPacket reports whether it dropped or postponed a received packet.
func (s *shaper) interceptPacket(receiver *session, socket *udpSocket, source netip.AddrPort, data []byte) bool {
	return s.shapePacket(inbound, receiver.link.peer, data, func(data []byte) {
		if receiver.handlePacket(socket, source, data) {
			receiver.respond()
			receiver.link.handler.FinishDelivery()
		}
	})
}

// sendBatch sends the packets of batch that the fault allows. It modifies batch.
func (s *shaper) sendBatch(peer uint64, socket *udpSocket, address netip.AddrPort, batch *packetBatch) {
	if s.isActive() {
		release := func(data []byte) { socket.sendBatch(address, &packetBatch{data, []int{len(data)}}) }
		data, sizes := batch.data, batch.sizes
		batch.reset()
		for _, size := range sizes {
			if !s.shapePacket(outbound, peer, data[:size], release) {
				batch.data, batch.sizes = append(batch.data, data[:size]...), append(batch.sizes, size)
			}
			data = data[size:]
		}
	}
	socket.sendBatch(address, batch)
}

// delayStream holds size bytes of a TCP connection for as long as the fault's loss or
// cap would. It returns false if the socket was closed meanwhile.
func (s *shaper) delayStream(way direction, socket *peerSocket, size int) bool {
	s.mutex.Lock()
	effect := s.fault.getEffect(way, socket.peer)
	for ; effect.isBlocked; effect = s.fault.getEffect(way, socket.peer) {
		changed := s.changed
		s.mutex.Unlock()
		if !sleepUnless(never, socket.closed, changed) {
			return false
		}
		s.mutex.Lock()
	}
	wait, changed := s.reserveBandwidth(way, effect, size), s.changed
	s.mutex.Unlock()
	if rand.Float64() >= math.Pow(1-effect.loss, math.Ceil(float64(size)/injectedTCPPacket)) {
		wait += injectedTCPStall
	}
	return wait == 0 || sleepUnless(wait, socket.closed, changed)
}

// delayLine postpones the writes to a TCP connection, in order, without limiting their rate.
type delayLine struct {
	start  sync.Once
	writes chan delayedPacket
	length atomic.Int64
}

// postponeWrite returns false if data can be written at once. Otherwise it writes a copy later.
func (s *shaper) postponeWrite(socket *peerSocket, data []byte) bool {
	line, delay := &socket.delayLine, time.Duration(0)
	if s.isActive() {
		s.mutex.Lock()
		delay = s.fault.getEffect(outbound, socket.peer).delay
		s.mutex.Unlock()
	}
	if delay == 0 && line.length.Load() == 0 {
		return false
	}
	line.start.Do(func() {
		line.writes = make(chan delayedPacket, maxDelayedWrites)
		go releasePackets(line.writes, socket.closed)
	})
	line.length.Add(1)
	held := slices.Clone(data)
	write := func() {
		if _, err := socket.Conn.Write(held); err != nil {
			socket.Close()
		}
		line.length.Add(-1)
	}
	select {
	case line.writes <- delayedPacket{time.Now().Add(delay), write}:
	case <-socket.closed:
	}
	return true
}
