package sim

import (
	"bytes"
	"encoding/binary"

	"steadykv.example/steadykv/internal/kv/state"
)

// The transport turns a damaged packet into a lost one. Batches and catch-up messages
// also have end-to-end checksums, so their damage is delivered, as if it had occurred
// in a buffer outside the transport.

// batchIncarnationOffset is the position of the incarnation in a batch with a checksum.
const batchIncarnationOffset = 1 + 4 + 8

// catchUpDamageProbability is high, because a catch-up message has many packets.
const catchUpDamageProbability = 0.5

func (h *host) injectPacketDamage() bool {
	end, probability := h.drawEnd(), choose(h.simulation, 0.02, 0.3)
	for _, peer := range h.hosts {
		for _, l := range []*link{h.getLink(peer.id), peer.getLink(h.id)} {
			l.damagedUntil, l.damageProbability = end, probability
		}
	}
	return len(h.hosts) > 1
}

func (h *host) isLinkDamaging(to uint64) bool {
	return h.now < h.getLink(to).damagedUntil && !h.faults.isStopped
}

func (h *host) drawDamage(to uint64) bool {
	return h.isLinkDamaging(to) && h.drawBool(h.getLink(to).damageProbability)
}

func (s *simulation) invertRandomBit(data []byte) {
	data[s.random.IntN(len(data))] ^= 1 << s.random.IntN(8)
}

// damageBatch damages a batch with a checksum in message. It returns false if message
// has none that a running process proposed.
func (s *simulation) damageBatch(message []byte) bool {
	for _, proposer := range s.hosts {
		if proposer.process == nil {
			continue
		}
		incarnation := binary.LittleEndian.AppendUint64(nil, proposer.process.incarnation)
		data := message[max(bytes.LastIndex(message, incarnation)-batchIncarnationOffset, 0):]
		header, err := state.DecodeBatchHeader(data)
		if err != nil || !header.HasChecksum {
			continue
		}
		if batch := state.AppendBatch(nil, header, splitBatch(header, data)); bytes.HasPrefix(data, batch) {
			s.count("batch damaged in transit")
			s.invertRandomBit(data[:len(batch)])
			return true
		}
	}
	return false
}

// transmitCatchUpMessage returns message as the member to receives it.
func (h *host) transmitCatchUpMessage(to uint64, message []byte) []byte {
	if h.isLinkDamaging(to) && h.drawBool(catchUpDamageProbability) {
		h.count("catch-up message damaged in transit")
		message = bytes.Clone(message)
		h.invertRandomBit(message)
	}
	return message
}
