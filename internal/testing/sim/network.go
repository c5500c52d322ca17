package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/consensus/raft"
)

const (
	// maxQueuedMessages bounds a sequenced channel, beyond which Send fails.
	maxQueuedMessages = 256
	// retransmissionDelay is what each loss adds to a sequenced message.
	retransmissionDelay = 5 * time.Millisecond
	// maxReorderDelay bounds the delay of a datagram that is reordered or duplicated.
	maxReorderDelay = time.Second
)

// link is one direction between two hosts.
type link struct {
	// blockedUntil applies to all packets, and channelStalledUntil to sequenced messages.
	blockedUntil, channelStalledUntil time.Duration
	// The probabilities and extraDelay apply before degradedUntil.
	degradedUntil                       time.Duration
	lossProbability, reorderProbability float64
	extraDelay                          time.Duration
	// corruptionProbability applies to each message before corruptedUntil.
	corruptedUntil        time.Duration
	corruptionProbability float64

	// queue is the sequenced channel. isDelivering is set while an event will deliver its head.
	queue        []sequencedMessage
	isDelivering bool
}

type sequencedMessage struct {
	data              []byte
	sentAt, arrivesAt time.Duration
}

func (h *host) getLink(to uint64) *link { return &h.links[h.id-1][to-1] }

// canExchange reports whether packets pass in both directions and peer can answer them.
func (h *host) canExchange(peer *host) bool {
	return h.now >= max(h.getLink(peer.id).blockedUntil, peer.getLink(h.id).blockedUntil, peer.pausedUntil)
}

// hasSession reports whether both members run and one of them has the other's address.
func (h *host) hasSession(peer *host) bool {
	return h.process != nil && peer.process != nil && (h.process.mayDial(peer.id) || peer.process.mayDial(h.id))
}

func (p *process) mayDial(id uint64) bool {
	return p.knownPeers&(1<<id) != 0 && !slices.Contains(p.unlinkedIDs, id)
}

// SetTopology implements replica.Network.
func (p *process) SetTopology(unlinkedIDs, _ []uint64) { p.unlinkedIDs = unlinkedIDs }

// canCall reports whether p can open a connection to peer, for which it needs the address.
func (p *process) canCall(peer *host) bool {
	return p.knownPeers&(1<<peer.id) != 0 && peer.process != nil && p.canExchange(peer)
}

// SetConfiguration implements replica.Network.
func (p *process) SetConfiguration(configuration *raft.Configuration) {
	for _, member := range configuration.Members {
		p.knownPeers |= 1 << member.ID
	}
}

// GetUnacknowledgedAge implements replica.Network.
func (p *process) GetUnacknowledgedAge(peer uint64) time.Duration {
	if queue := p.getLink(peer).queue; len(queue) > 0 {
		return p.now - queue[0].sentAt
	}
	return 0
}

// HasPartialProgress implements replica.Network. Simulated messages arrive whole.
func (p *process) HasPartialProgress(uint64) bool { return false }

// HasPartialReceipt implements replica.Network.
func (p *process) HasPartialReceipt(uint64) bool { return false }

// DiscardUnsent implements replica.Network. A random prefix of the queue is in transit.
func (p *process) DiscardUnsent(peer uint64) {
	l := p.getLink(peer)
	l.queue = l.queue[:p.random.IntN(len(l.queue)+1)]
}

// SendDatagram implements replica.Network. A delayed datagram can reach a later
// incarnation, which is more than the transport permits.
func (p *process) SendDatagram(to uint64, message []byte) {
	p.addToDigest(xxhash.Sum64(message))
	p.checkDatagram(message)
	l, peer := p.getLink(to), p.getHost(to)
	if p.now < l.blockedUntil || !p.hasSession(peer) || p.drawCorruption(to) {
		return
	}
	delay := p.networkInterface.queueDatagram(p.now) + p.drawLatency(p.parameters.linkLatency)
	if p.now < l.degradedUntil {
		if p.drawBool(l.reorderProbability) {
			p.count("datagram duplicated or reordered")
			p.deliverDatagram(peer, message, p.drawDuration(maxReorderDelay))
		}
		if p.drawBool(l.lossProbability) {
			return
		}
		delay += l.extraDelay
	}
	p.deliverDatagram(peer, message, delay)
}

func (h *host) deliverDatagram(peer *host, message []byte, delay time.Duration) {
	message = bytes.Clone(message)
	h.schedule(delay, func() {
		if receiver := peer.process; receiver != nil {
			receiver.replica.HandleMessage(h.id, pool.Clone(message))
			receiver.finishStep()
		}
	})
}

// Send implements replica.Network.
func (p *process) Send(to uint64, parts ...[]byte) bool {
	l, peer := p.getLink(to), p.getHost(to)
	if len(l.queue) >= maxQueuedMessages || !p.hasSession(peer) {
		return false
	}
	message := sequencedMessage{slices.Concat(parts...), p.now, p.now + p.drawLatency(p.parameters.linkLatency)}
	message.arrivesAt += p.networkInterface.queueMessage(p.now, len(message.data))
	p.addToDigest(xxhash.Sum64(message.data))
	if p.now < l.degradedUntil {
		for message.arrivesAt += l.extraDelay; p.drawBool(l.lossProbability); {
			message.arrivesAt += retransmissionDelay
		}
	}
	if p.drawCorruption(to) && !p.corruptBatch(message.data) {
		message.arrivesAt += retransmissionDelay
	}
	l.queue = append(l.queue, message)
	if !l.isDelivering {
		p.deliverSequenced(peer)
	}
	return true
}

// deliverSequenced delivers the messages that have arrived, and schedules itself for the rest.
func (h *host) deliverSequenced(peer *host) {
	l := h.getLink(peer.id)
	heldUntil := max(l.blockedUntil, l.channelStalledUntil, peer.getReceiveTime())
	for len(l.queue) > 0 && h.now >= max(l.queue[0].arrivesAt, heldUntil) {
		peer.process.replica.HandleMessage(h.id, pool.Clone(l.queue[0].data))
		peer.networkInterface.countReceived(h.now, len(l.queue[0].data))
		l.queue, heldUntil = l.queue[1:], max(heldUntil, peer.getReceiveTime())
		peer.process.finishStep()
	}
	l.isDelivering = len(l.queue) > 0
	if l.isDelivering {
		delay := max(l.queue[0].arrivesAt, min(heldUntil, h.now+retryInterval)) - h.now
		h.schedule(delay, func() { h.deliverSequenced(peer) })
	}
}

// breakLinks drops the messages to a process that has ended, and a suffix of those from it.
func (h *host) breakLinks() {
	for _, peer := range h.hosts {
		outgoing := h.getLink(peer.id)
		outgoing.queue, peer.getLink(h.id).queue = outgoing.queue[:h.random.IntN(len(outgoing.queue)+1)], nil
	}
}

func (h *host) connectLinks() {
	for _, peer := range h.hosts {
		if peer != h {
			h.resetSession(peer)
		}
	}
}

// resetSession drops the sequenced messages between h and peer, and tells both.
func (h *host) resetSession(peer *host) {
	for _, pair := range [][2]*host{{h, peer}, {peer, h}} {
		pair[0].getLink(pair[1].id).queue = nil
		if p := pair[0].process; p != nil {
			p.replica.HandleReset(pair[1].id)
			p.finishStep()
		}
	}
}
