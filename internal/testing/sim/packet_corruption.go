package sim

import (
	"bytes"
	"encoding/binary"

	"steadykv.example/steadykv/internal/kv/state"
)

// The transport turns a corrupted packet into a lost one. Batches and catch-up messages
// also have end-to-end checksums, so their corruption is delivered, as if it had occurred
// in a buffer outside the transport.

// batchIncarnationOffset is the position of the incarnation in a batch with a checksum.
const batchIncarnationOffset = 1 + 4 + 8

// catchUpCorruptionProbability is high, because a catch-up message has many packets.
const catchUpCorruptionProbability = 0.5

func (h *host) injectPacketCorruption() bool {
	end, probability := h.drawEnd(), choose(h.simulation, 0.02, 0.3)
	for _, peer := range h.hosts {
		for _, l := range []*link{h.getLink(peer.id), peer.getLink(h.id)} {
			l.corruptedUntil, l.corruptionProbability = end, probability
		}
	}
	return len(h.hosts) > 1
}

func (h *host) isLinkCorrupting(to uint64) bool {
	return h.now < h.getLink(to).corruptedUntil && !h.faults.isStopped
}

func (h *host) drawCorruption(to uint64) bool {
	return h.isLinkCorrupting(to) && h.drawBool(h.getLink(to).corruptionProbability)
}

func (s *simulation) invertRandomBit(data []byte) {
	data[s.random.IntN(len(data))] ^= 1 << s.random.IntN(8)
}

// corruptBatch corrupts a batch with a checksum in message. It returns false if message
// has none that a running process proposed.
func (s *simulation) corruptBatch(message []byte) bool {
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
	if h.isLinkCorrupting(to) && h.drawBool(catchUpCorruptionProbability) {
		h.count("catch-up message damaged in transit")
		message = bytes.Clone(message)
		h.invertRandomBit(message)
	}
	return message
}
