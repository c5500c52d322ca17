package sim

import (
	"time"

	"steadykv.example/steadykv/internal/node/replica"
)

// enableForwarding lets followers forward entries of any size, at any rate. A leader begins at the
// first queue on its links, or at once. The default thresholds are beyond a simulated load.
func (s *simulation) enableForwarding() {
	s.parameters.forwarding = replica.ForwardingConfig{
		MinEntryBytes: choose(s, 1, 1, 100), MinBytesPerSecond: 1, MaxEgressDelay: choose(s, -time.Minute, -time.Minute, time.Nanosecond),
	}
}

// countForwarding adds the counters of the running processes.
func (s *simulation) countForwarding() {
	for _, h := range s.hosts {
		if h.process != nil {
			counters := h.process.replica.GetStatus().Forwarding
			s.counters["entry forwarded by a follower"] += int(counters.Forwarded)
			s.counters["reference resolved"] += int(counters.Resolved)
			s.counters["late copy supplied by the leader"] += int(counters.Supplied)
		}
	}
}
