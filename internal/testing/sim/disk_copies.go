package sim

import (
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/storage"
)

// selectCopyLimit founds the cluster with each limit in turn, unless its version may be held at one that has none.
func (s *simulation) selectCopyLimit(seed uint64) {
	if s.parameters.holdProbability == 0 {
		limits := []raft.CopyLimit{raft.AnyCopies, raft.NewCopyLimit(1), raft.AnyCopies, raft.NewCopyLimit(0), raft.AnyCopies}
		s.parameters.initialCopyLimit = &limits[seed%uint64(len(limits))]
	}
}

// getToleratedCopyCount returns the lowest limit that any disk of the run can have. Cluster version 3 has the limit 1.
func (s *simulation) getToleratedCopyCount() int {
	if limit := s.parameters.initialCopyLimit; limit != nil {
		return limit.GetCount()
	}
	return 1
}

// injectCopyLimitChange asks h for another limit that covers the faults of the run. The members get it at different times.
func (h *host) injectCopyLimitChange() bool {
	p := h.process
	change := raft.Change{Type: raft.ChangeCopyLimit, CopyLimit: choose(h.simulation, raft.AnyCopies, raft.NewCopyLimit(0), raft.NewCopyLimit(1), raft.NewCopyLimit(2))}
	// With at most maxVoters + 1 voters, a limit of 2 needs all of them.
	if p == nil || change.CopyLimit.GetCount() < min(h.getToleratedCopyCount(), 2) || change.Validate(h.oracle.configuration) != nil {
		return false
	}
	p.replica.ChangeMembership(change, newCallback(p, func(_ replica.Response, err error) {
		if err == nil {
			h.count("copy limit changed")
		}
	}))
	p.finishStep()
	return true
}

// injectSeveralRollbacks lets h and a bare majority commit. After a power loss, as many
// of the others as the rules tolerate return with earlier disks, and h returns last.
func (h *host) injectSeveralRollbacks() bool {
	s, configuration := h.simulation, h.oracle.configuration
	others := slices.DeleteFunc(slices.Clone(s.hosts), func(other *host) bool { return other == h || !configuration.IsVoter(other.id) })
	isUnfit := func(other *host) bool {
		return other.process == nil || other.corruption.isPresent() || other.process.status.CommittedConfiguration.CountVoters() < 3
	}
	if len(others) < 2 || slices.ContainsFunc(others, isUnfit) {
		return false
	}
	const commitDuration = 600 * time.Millisecond
	lagging, copied := others[:len(others)/2], others[len(others)/2:]
	for _, other := range lagging {
		other.killProcess()
		other.downUntil = s.now + commitDuration + time.Millisecond
	}
	backups := make([]*vfs.Memory, len(copied))
	for index, other := range copied {
		backups[index] = other.disk.Clone()
		other.backup = backups[index]
	}
	s.schedule(commitDuration, func() {
		if s.faults.isStopped {
			return
		}
		s.injectOnEach(1, (*host).injectPowerLoss)
		h.downUntil = s.now + 2*commitDuration
		restoredCount := 0
		for index, other := range copied {
			// A moved volume or a replaced machine has dropped its backup.
			if other.backup == backups[index] && other.canLoseData(true) {
				other.replaceDisk(other.backup.Clone(), corruption{isLost: true, isUndetected: true})
				other.marker, other.downUntil = storage.MarkerValue{}, s.now
				restoredCount++
			}
		}
		if restoredCount > 1 {
			s.count("two disks rolled back")
		}
	})
	return true
}

// countRequiredDisks returns how many voters of configuration are a quorum if too few of their disks are verified.
func countRequiredDisks(configuration *raft.Configuration) int {
	voterCount := configuration.CountVoters()
	return min(voterCount, voterCount/2+1+configuration.GetCopyLimit().GetCount())
}
