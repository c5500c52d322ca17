package health

import (
	"iter"
	"time"
)

// AdmitUnlisted makes the Monitor exchange probes with id, which SetMembers omits, until id is unresponsive.
// A member that has missed membership changes can thus relay for the added members, and use them as
// relays. An unlisted peer affects no health status or status. It is ignored if a probe has no space for its link.
func (m *Monitor) AdmitUnlisted(now time.Duration, id uint64) {
	linkCount := 0
	for p := range m.listLinkedPeers() {
		if m.isReportedToAll(p) {
			linkCount++
		}
	}
	if id != m.config.ID && !m.HasLink(id) && linkCount < maxProbeLinks {
		m.unlisted = append(m.unlisted, &peer{Member: Member{ID: id}, contactTime: now, probeGap: m.getProbeGap(Member{})})
	}
}

// HasLink reports whether the Monitor exchanges probes with id.
func (m *Monitor) HasLink(id uint64) bool { return m.findLinkedPeer(id) != nil }

// ListUnlisted yields the IDs of the unlisted peers.
func (m *Monitor) ListUnlisted() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, p := range m.unlisted {
			if !yield(p.ID) {
				return
			}
		}
	}
}

// listLinkedPeers yields the members, and then the unlisted peers.
func (m *Monitor) listLinkedPeers() iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		for _, peers := range [...][]*peer{m.peers, m.unlisted} {
			for _, p := range peers {
				if !yield(p) {
					return
				}
			}
		}
	}
}

func (m *Monitor) findLinkedPeer(id uint64) *peer {
	for p := range m.listLinkedPeers() {
		if p.ID == id {
			return p
		}
	}
	return nil
}
