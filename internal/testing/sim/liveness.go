package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

const (
	// progressTimeout bounds each wait for progress after the faults have ended.
	progressTimeout = 10 * time.Second
	// steadyPeriod is how long a majority must go on answering while a minority stays faulty.
	steadyPeriod = 300 * time.Millisecond
)

// healFaults ends every fault except lost and corrupt data.
func (s *simulation) healFaults() {
	s.faults.isStopped, s.faults.isPermanent = true, false
	for _, h := range s.hosts {
		if p := h.process; p != nil && s.now < h.pausedUntil {
			for i := range p.clockGaps {
				p.clockGaps[i].end = min(p.clockGaps[i].end, s.now)
			}
		}
		h.failsNextSync, h.transient = false, transientFault{}
		h.downUntil, h.pausedUntil, h.stalledUntil, h.crashCountdown = 0, 0, 0, 0
		h.disk.SetCapacity(0)
		for _, peer := range s.hosts {
			l := h.getLink(peer.id)
			l.blockedUntil, l.channelStalledUntil, l.degradedUntil = 0, 0, 0
		}
	}
}

// checkMajorityLiveness requires writes and reads to succeed while a minority stays faulty.
func (s *simulation) checkMajorityLiveness() {
	s.healFaults()
	// A request that is still being repeated could change which members are a majority.
	s.runUntil("requests end", progressTimeout, func() string {
		if slices.ContainsFunc(s.hosts, func(h *host) bool { return h.process != nil && h.process.pendingChangeCount > 0 }) {
			return "a membership change has no answer"
		}
		return ""
	})
	s.faults.isPermanent = true
	isFaulty := map[uint64]bool{}
	lacksMajority := func(configuration *raft.Configuration) bool {
		return countVoters(configuration, func(id uint64) bool { return isFaulty[id] || s.getHost(id).corruption.isPresent() }) > (configuration.CountVoters()-1)/2
	}
	for _, index := range s.random.Perm(len(s.hosts)) {
		h := s.hosts[index]
		isFaulty[h.id] = true
		if slices.ContainsFunc(s.oracle.listPossibleConfigurations(), lacksMajority) {
			delete(isFaulty, h.id)
		} else {
			permanent := choose(s, listPermanentFaults()...)
			s.logger.Warn("the member stays faulty", "member", h.id, "fault", permanent.name)
			s.count("faulty minority: " + permanent.name)
			permanent.inject(h)
		}
	}
	// A leader can still append a change whose request has timed out. If the faulty
	// members are no minority of the result, the phase starts again.
	isMinorityObsolete := func() bool {
		return len(isFaulty) > 0 && slices.ContainsFunc(s.oracle.listPossibleConfigurations(), lacksMajority)
	}
	isExempt := func() bool {
		return s.acceptDisksIfSafe() || s.isBlockedByStaleLogBesideCopy(isFaulty) || isMinorityObsolete() ||
			s.waitsForLostValue(isFaulty) || s.isCompareResultLost()
	}
	for range 2 {
		start := s.now
		s.runUntil("majority liveness", progressTimeout, func() string {
			s.stopBlockingMembers(isFaulty)
			if min(s.workload.lastWriteAt, s.workload.lastReadAt) > start || isExempt() {
				return ""
			}
			return "no write or no read has succeeded"
		})
		if isMinorityObsolete() {
			s.count("faulty minority selected again")
			s.checkMajorityLiveness()
			return
		}
		s.runFor(steadyPeriod)
	}
	s.checkProxyLiveness(isExempt)
}

// stopBlockingMembers acts as the operator who stops a faulty member that status names for its longer log.
// That loses no acknowledged write unless a disk is old, which the members cannot know.
func (s *simulation) stopBlockingMembers(isFaulty map[uint64]bool) {
	if slices.ContainsFunc(s.hosts, func(h *host) bool { return h.corruption.isUndetected }) {
		return
	}
	for _, h := range s.hosts {
		if id := h.findBlockingMember(isFaulty); isFaulty[id] {
			blocking := s.getHost(id)
			blocking.killProcess()
			blocking.downUntil = max(blocking.downUntil, s.now+progressTimeout)
		}
	}
}

// isBlockedByStaleLogBesideCopy reports whether the healthy voters are a majority but no quorum, and only an
// undetected old copy keeps stopBlockingMembers from stopping a faulty member with an old disk and a longer log.
func (s *simulation) isBlockedByStaleLogBesideCopy(isFaulty map[uint64]bool) bool {
	countHealthyVoters := func(maxStatus raft.DiskStatus) int {
		return countVoters(s.oracle.configuration, func(id uint64) bool {
			p := s.getHost(id).process
			return !isFaulty[id] && p != nil && p.status.DiskStatus <= maxStatus
		})
	}
	majority, diskCount := s.oracle.configuration.CountVoters()/2+1, countHealthyVoters(raft.DiskUnverified)
	return countHealthyVoters(raft.DiskVerified) < majority && diskCount >= majority && diskCount < countRequiredDisks(s.oracle.configuration) &&
		slices.ContainsFunc(s.hosts, func(h *host) bool { return h.corruption.isUndetected }) &&
		slices.ContainsFunc(s.hosts, func(h *host) bool {
			return isFaulty[h.id] && h.findBlockingMember(isFaulty) == h.id && h.process.status.Recovery == raft.RecoveryAcceptOld && s.now >= h.pausedUntil
		})
}

// findBlockingMember returns the member whose longer log keeps h from recovering with unverified disks, or 0.
func (h *host) findBlockingMember(isFaulty map[uint64]bool) uint64 {
	p := h.process
	hasWholeLog := func(other *process) bool {
		return other != nil && other != p && !isFaulty[other.id] && other.status.WriteEnd.Compare(p.status.WriteEnd) >= 0
	}
	switch {
	case p == nil:
		return 0
	case p.status.Recovery == raft.RecoveryAcceptUnverified:
		return p.status.BlockingMember
	case p.status.Recovery == raft.RecoveryAcceptOld && h.corruption.isLost && !h.corruption.isColdCopy && !slices.ContainsFunc(h.listMembers(), hasWholeLog):
		return h.id
	default:
		return 0
	}
}

func listPermanentFaults() []fault {
	return []fault{
		{"crash", (*host).injectCrash}, {"pause", (*host).injectPause}, {"isolation", (*host).injectIsolation},
		{"one-way isolation", (*host).injectOneWayIsolation}, {"single-link partition", (*host).injectLinkPartition},
		{"degraded links", (*host).injectDegradedLinks}, {"stalled channels", (*host).injectChannelStall},
		{"disk stall", (*host).injectDiskStall}, {"full disk", (*host).injectFullDisk}, {"transient errors", (*host).injectTransientErrors},
	}
}

// checkConvergence heals every member and requires all of them to catch up under
// load. It then stops the load, and checks the final state of each.
func (s *simulation) checkConvergence() {
	s.healFaults()
	start := s.now
	s.runUntil("full liveness", progressTimeout, func() string {
		// With intact disks, even a full power loss needs no operator.
		if slices.ContainsFunc(s.hosts, func(h *host) bool { return h.corruption.isPresent() }) || s.faults.changesMembership {
			s.acceptDisksIfSafe()
		}
		if s.isCompareResultLost() {
			return ""
		}
		if min(s.workload.lastWriteAt, s.workload.lastReadAt) <= start {
			return "no write or no read has succeeded"
		}
		return s.findMemberViolation(func(p *process) bool { return p.isServing() && p.machine.Store().HasCompleteHistory() }, "does not serve or lacks history")
	})
	if s.isCompareResultLost() {
		s.confirmCompareResultIsLost()
		return
	}
	s.workload.isStopped = true
	s.runUntil("full liveness", progressTimeout, func() string {
		return cmp.Or(s.findFinalViolation(), s.findMemberViolation((*process).canConfirmLostValues, "cannot ask every peer for a lost value"))
	})
	for _, p := range s.listMembers() {
		p.checkHistory()
	}
	s.runUntil("values are repaired", progressTimeout, func() string {
		return cmp.Or(s.findMemberViolation((*process).hasRepairedValues, "has damaged values"), s.findFinalViolation())
	})
	for _, p := range s.listMembers() {
		p.checkDiskUsage()
	}
}

// listMembers returns the process, or nil, of each member of the committed configuration.
func (s *simulation) listMembers() (members []*process) {
	for _, member := range s.oracle.configuration.Members {
		members = append(members, s.getHost(member.ID).process)
	}
	return members
}

func (p *process) isServing() bool {
	decision, _ := p.replica.GetDecision()
	return decision.Mode < routing.ModeForward && p.status.IsPromoted && p.status.DiskStatus == raft.DiskVerified
}

func (s *simulation) findMemberViolation(isReady func(*process) bool, problem string) string {
	for i, p := range s.listMembers() {
		if p == nil || !isReady(p) {
			return fmt.Sprintf("member %d %s", s.oracle.configuration.Members[i].ID, problem)
		}
	}
	return ""
}

func (s *simulation) findFinalViolation() string {
	if count := len(s.oracle.model.leases); count > 0 {
		return fmt.Sprintf("%d abandoned leases have not expired", count)
	}
	for _, client := range s.workload.watchers {
		if client.server == nil {
			return "a watch client has no stream"
		} else if !client.isCurrent() {
			return fmt.Sprintf("the watches %+v on member %d lack events: %+v", client.watches, client.server.id, client.server.hub.Stats())
		}
	}
	return s.findMemberViolation(func(p *process) bool {
		return p.isServing() && p.machine.Applied().Index == s.oracle.getLastIndex() && p.machine.Store().HasCompleteHistory() &&
			p.pendingRequestCount == 0 && p.storage.GetActivity().UnsyncedBytes == 0 && !p.maintenance.hasWork
	}, "lacks entries or history, or has unanswered requests or unfinished maintenance")
}

// isSettled reports whether maintenance has waited for nothing else: no write,
// apply, dispatch or transfer holds back a checkpoint or a trim.
func (p *process) isSettled() bool {
	store := p.machine.Store()
	return p.storage.GetActivity().UnsyncedBytes == 0 && p.status.LastIndex <= p.machine.Applied().Index+1 &&
		store.Stats().TrimmedRevision == store.CompactRevision() && p.storage.GetQuarantineReason() == ""
}

// checkDiskUsage bounds an idle member's files by what its policy permits: the
// retained versions in segments that are at least half live, the log since the
// checkpoint, entries that were unapplied at the checkpoint, garbage that is not
// worth a checkpoint yet, and a few free segments.
func (p *process) checkDiskUsage() {
	const (
		versionOverheadBytes = 128
		checkpointFactor     = 11
		spareSegmentCount    = 6
	)
	config, stats, store := p.parameters.storage, p.storage.Stats(), p.machine.Store()
	var liveBytes int64
	m := &p.oracle.model
	for _, version := range m.readRange([]byte(firstKey), []byte(endKey), store.CompactRevision()-1) {
		liveBytes += int64(len(version.Value) + versionOverheadBytes)
	}
	for _, event := range m.listEvents([]byte(firstKey), []byte(endKey), store.CompactRevision(), m.revision) {
		liveBytes += int64(len(event.Kv.Value) + versionOverheadBytes)
	}
	limit := 2*liveBytes + p.peakBacklogBytes + 2*config.MinReplayBytes + checkpointFactor*stats.CheckpointBytes + spareSegmentCount*int64(config.SegmentBytes)
	// A corrupted value keeps its segment, which a large value may have made oversized.
	corruptedCount, _ := p.storage.CountCorruptedValues()
	limit += corruptedCount * int64(config.SegmentBytes+16*p.parameters.maxValueBytes)
	if config.PoolHorizon == 0 {
		limit += stats.FreeBytes // the default keeps free files while the log is written
	}
	if usedBytes := p.disk.Stats().UsedBytes; usedBytes > limit {
		p.fail("bounded disk", "member %d uses %d bytes for %d live bytes, expected at most %d: %+v", p.id, usedBytes, liveBytes, limit, stats)
	}
}

func (s *simulation) describeCluster() string {
	var text strings.Builder
	fmt.Fprintf(&text, "applied index %d, configuration %+v\n", s.oracle.getLastIndex(), *s.oracle.configuration)
	for _, h := range s.hosts {
		fmt.Fprintf(&text, "member %d: damage=%+v is_removed=%t", h.id, h.corruption, h.isRemoved)
		if p := h.process; p != nil {
			status := p.replica.GetStatus()
			fmt.Fprintf(&text, " mode=%s (%s) applied=%d complete_history=%t pending_requests=%d\n\t%+v", status.Mode, status.ModeReason,
				status.AppliedIndex, p.machine.Store().HasCompleteHistory(), p.pendingRequestCount, status.Raft)
			fmt.Fprintf(&text, "\n\tlatest configuration %+v", *status.Raft.Configuration)
		}
		text.WriteByte('\n')
	}
	return text.String()
}
