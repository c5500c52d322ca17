package transport

import (
	"net/netip"
	"slices"
	"sync"
)

// maxPendingBatches bounds the work of ReceivePending for each socket.
const maxPendingBatches = 4

// receiver passes the packets of one UDP socket to their sessions.
type receiver struct {
	transport *Transport
	socket    *udpSocket

	// mutex is held from reading a batch until it is handled, which keeps packets in order.
	mutex      sync.Mutex
	reader     *packetReader
	responders []*session
}

// ReceivePending handles the UDP packets that have arrived, on the calling goroutine
// and without blocking. While goroutines queue for a processor, a caller that judges
// its peers' silence would otherwise measure that queue. The Handler runs during the call.
func (t *Transport) ReceivePending() {
	for _, r := range t.receivers {
		r.receivePending()
	}
	for index := range t.dialerSockets.receivers {
		if r := t.dialerSockets.receivers[index].Load(); r != nil {
			r.receivePending()
		}
	}
}

func (r *receiver) receivePending() {
	if r.mutex.TryLock() {
		_ = r.socket.raw.Control(func(descriptor uintptr) { // It fails only after Close.
			for count := 0; count < maxPendingBatches && r.receiveBatch(descriptor); {
				count++
			}
		})
		r.mutex.Unlock()
	}
}

// run returns once the Transport is closed.
func (r *receiver) run() {
	tryReceive := func(descriptor uintptr) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.receiveBatch(descriptor)
	}
	for r.transport.ctx.Err() == nil {
		if waitForTurn := r.transport.config.WaitForTurn; waitForTurn != nil {
			waitForTurn(r.transport.ctx.Done())
		}
		_ = r.socket.raw.Read(tryReceive) // It fails only after Close.
	}
}

// receiveBatch requires r.mutex. It returns false if the socket was empty.
func (r *receiver) receiveBatch(descriptor uintptr) bool {
	hasPackets := r.reader.readBatch(descriptor, r.handlePacket)
	for _, s := range r.responders {
		s.respond()
	}
	if len(r.responders) > 0 {
		r.responders[0].link.handler.FinishDelivery()
	}
	clear(r.responders)
	r.responders = r.responders[:0]
	return hasPackets
}

func (r *receiver) handlePacket(source netip.AddrPort, data []byte) {
	t := r.transport
	s := t.findSession(readToken(data))
	switch {
	case s == nil:
		t.metrics.rejectedPackets.Inc()
	case t.shaper.isActive() && t.shaper.interceptPacket(s, r.socket, source, data):
	case s.handlePacket(r.socket, source, data) && !slices.Contains(r.responders, s):
		r.responders = append(r.responders, s)
	}
}
