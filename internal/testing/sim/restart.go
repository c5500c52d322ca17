package sim

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/storage"
)

// replacedMachine is a member's former machine, which was stopped and not rebooted.
type replacedMachine struct {
	disk   *vfs.Memory
	marker storage.MarkerValue
	synced syncedState
}

func (h *host) injectGracefulRestart() bool { return h.stopCleanly(func() {}) }

func (h *host) injectCleanReboot() bool { return h.stopCleanly(func() { h.injectPowerLoss() }) }

// stopCleanly does what SIGTERM does, and calls afterStop unless the process ends in another way first.
func (h *host) stopCleanly(afterStop func()) bool {
	p := h.process
	if p == nil {
		return false
	}
	p.resign()
	var awaitStop func()
	awaitStop = func() {
		p.replica.BeginStop()
		if p.status.IsStopped {
			p.stopGracefully()
			afterStop()
		} else {
			h.schedule(replica.TickInterval, func() { p.runLater(awaitStop) })
		}
	}
	h.schedule(h.drawDuration(50*time.Millisecond), func() { p.runLater(awaitStop) })
	return true
}

// injectVolumeMove moves the disk between two machines, each of which keeps its marker.
func (h *host) injectVolumeMove() bool {
	h.killProcess()
	// A backup would be restored together with its marker.
	h.marker, h.otherMarker, h.backup, h.synced.isMarked = h.otherMarker, h.marker, nil, false
	return true
}

// injectMachineReplacement replaces h by an empty machine, and lets the old one return later.
func (h *host) injectMachineReplacement() bool {
	if h.replaced != nil || h.corruption.isPresent() || !h.toleratesReplacedMachine() {
		return false
	}
	h.killProcess()
	h.replaced = &replacedMachine{h.disk, h.marker, h.synced}
	h.installMachine(&replacedMachine{disk: vfs.NewMemory()}, corruption{isLost: true})
	h.schedule(h.drawDuration(2*time.Second), func() {
		if old := h.replaced; h.toleratesReplacedMachine() && !h.faults.isStopped && !h.isRemoved {
			h.killProcess()
			h.installMachine(old, corruption{isLost: true, isMismatched: !h.corruption.isLost})
		}
		h.replaced = nil
	})
	return true
}

func (h *host) installMachine(machine *replacedMachine, result corruption) {
	h.installDisk(machine.disk)
	h.marker, h.otherMarker, h.backup, h.synced, h.corruption = machine.marker, storage.MarkerValue{}, nil, machine.synced, result
}

// toleratesReplacedMachine reports whether the cluster never had fewer than three voters.
func (h *host) toleratesReplacedMachine() bool {
	isSmall := func(entry *appendedEntry) bool { return entry.configuration.CountVoters() < 3 }
	return !slices.ContainsFunc(h.oracle.configurations, isSmall) && h.canLoseData(false)
}

// injectColdCopy makes every disk stale, as restoring all from one cold copy does.
// The oracle cannot forget commits, so the run that the markers record had no clients.
func (h *host) injectColdCopy() bool {
	s := h.simulation
	if s.faults.changesMembership || slices.ContainsFunc(s.hosts, func(other *host) bool {
		return other.corruption.isPresent() || other.synced.lastIndex == 0
	}) {
		return false
	}
	for _, other := range s.hosts {
		other.killProcess()
		other.marker, other.corruption = storage.MarkerValue{Term: math.MaxUint64}, corruption{isLost: true, isColdCopy: true}
	}
	s.repeat(200*time.Millisecond, func() bool {
		s.acceptDisksIfSafe()
		return slices.ContainsFunc(s.hosts, func(other *host) bool { return other.corruption.isColdCopy })
	})
	return true
}

// acceptDisksIfSafe acts as the operator whom status asks to accept disks, and who
// knows that no write is lost by it. The command reaches only the member that gets it and the
// voters of its configuration. It reports whether the operator had to reject unverified disks.
func (s *simulation) acceptDisksIfSafe() (isRejected bool) {
	for _, h := range s.hosts {
		p := h.process
		if p == nil || s.now < h.pausedUntil {
			continue
		}
		mayBeOld := func(other *host) bool {
			return (other.corruption.isUndetected || other.corruption.isCorrupt && other.process == nil) &&
				(other == h || p.status.Configuration.IsVoter(other.id))
		}
		lacksData := func(other *host) bool {
			return other.corruption.isCorrupt || other.corruption.isLost && !other.corruption.isColdCopy
		}
		comparesAllLogs := p.status.Configuration.CountVoters() == 2 || s.isBlockedOnlyByStaleLog()
		switch action := p.status.Recovery; {
		case action == raft.RecoveryAcceptUnverified && slices.ContainsFunc(s.hosts, mayBeOld) && !s.isBlockedOnlyByMismatchedCopy():
			// The command must lose no write of a running voter, even if that voter is too faulty to lead.
			isRejected = true
			if s.faults.isStopped && !s.faults.changesMembership || s.isHealed() {
				p.acceptDisksBesideCopy()
			}
		case action == raft.RecoveryAcceptUnverified:
			s.count("operator accepted disks")
			p.replica.AcceptUnverifiedDisks()
		case action == raft.RecoveryAcceptOld && (comparesAllLogs || !slices.ContainsFunc(s.hosts, lacksData)):
			s.count("operator accepted old disks")
			p.replica.AcceptUnverifiedDisks()
		case action == raft.RecoveryStopMember:
			s.count("operator stopped a member")
			p.stopGracefully()
			h.downUntil = s.now + progressTimeout/2
		}
	}
	return isRejected
}

// acceptDisksBesideCopy runs the command as its program does, if a running voter has every committed entry.
func (p *process) acceptDisksBesideCopy() {
	var longest raft.LogEnd
	for _, other := range p.listMembers() {
		if other != nil && !other.status.IsImporting && other.status.WriteEnd.Compare(longest) > 0 {
			longest = other.status.WriteEnd
		}
	}
	// An entry can be committed before any member has applied it, also by the voters of a pending change.
	voterCount := p.oracle.configuration.CountVoters()
	for _, possible := range p.oracle.listPossibleConfigurations() {
		voterCount = min(voterCount, possible.CountVoters())
	}
	for _, entry := range p.oracle.appended {
		if bits.OnesCount(entry.syncedBy) > voterCount/2 && longest.Compare(raft.LogEnd{Index: entry.index, Term: entry.term}) < 0 {
			return
		}
	}
	if p.replica.AcceptDisksForLog(longest) == nil {
		p.count("operator accepted disks beside a copy")
	}
}

// isHealed reports whether every member runs without a fault.
func (s *simulation) isHealed() bool {
	return s.faults.isStopped && !s.faults.isPermanent && !slices.Contains(s.listMembers(), nil)
}

// isBlockedOnlyByStaleLog reports whether every member runs without a fault, only stale disks have the longest log,
// and the other disks are no quorum.
func (s *simulation) isBlockedOnlyByStaleLog() bool {
	isStale := map[uint64]bool{}
	for _, h := range s.hosts {
		isStale[h.id] = h.process != nil && h.process.status.DiskStatus == raft.DiskStale
	}
	return s.isHealed() && slices.ContainsFunc(s.hosts, func(h *host) bool {
		return h.findBlockingMember(isStale) == h.id && !s.hasQuorumWithoutStaleDisks(h.process.status.Configuration)
	})
}

// hasQuorumWithoutStaleDisks reports whether the running voters of configuration need no operator.
func (s *simulation) hasQuorumWithoutStaleDisks(configuration *raft.Configuration) bool {
	countDisks := func(maxStatus raft.DiskStatus) int {
		return countVoters(configuration, func(id uint64) bool {
			// A corrupted disk can be mismatched, which its own status does not show.
			h := s.getHost(id)
			return h.process != nil && !h.corruption.isPresent() && h.process.status.DiskStatus <= maxStatus
		})
	}
	majority := configuration.CountVoters()/2 + 1
	return countDisks(raft.DiskVerified) >= majority || countDisks(raft.DiskUnverified) >= countRequiredDisks(configuration)
}

// isBlockedOnlyByMismatchedCopy reports whether every member runs without a fault, one of them on a
// mismatched copy. Unlike any other copy, that does not complete the quorum after a power loss.
func (s *simulation) isBlockedOnlyByMismatchedCopy() bool {
	if !s.isHealed() {
		return false
	}
	for _, h := range s.hosts {
		if !h.corruption.isUndetected || h.process == nil {
			continue
		}
		generations := h.synced.hardState.Generations
		if len(generations) == 0 {
			generations = []uint64{readNonce(h.process.storage)}
		}
		isMismatched := func(configuration *raft.Configuration) bool {
			member := configuration.FindMember(h.id)
			return member != nil && member.Generation != 0 && !slices.Contains(generations, member.Generation)
		}
		if slices.ContainsFunc(s.oracle.listPossibleConfigurations(), isMismatched) {
			return true
		}
	}
	return false
}

// checkStopToken checks that no marker verifies a disk that has a token.
func (p *process) checkStopToken(restored raft.Restored) {
	p.hasToken = restored.HardState.StopToken.Value != 0
	if !p.hasToken {
		return
	}
	p.count("start with a token")
	if restored.DiskStatus == raft.DiskVerified {
		p.fail("one proof per disk", "member %d has a token and a matching marker", p.id)
	}
}

// observeDiskStatus follows each step of p's consensus loop.
func (p *process) observeDiskStatus(previous raft.Status) {
	if p.status.Failure != nil {
		p.fail("no spurious failure", "member %d stops: %v", p.id, p.status.Failure)
	}
	if p.hasToken && !p.status.IsPromoted && p.status.DiskStatus < previous.DiskStatus {
		p.count("token verified a disk")
	}
	if p.corruption.isMismatched && p.status.DiskStatus == raft.DiskStale {
		p.count("replaced disk became stale")
		p.corruption.isMismatched = false
	} else if p.corruption.isMismatched && p.status.IsPromoted {
		p.fail("replaced disk is not trusted", "member %d was promoted with a replaced disk that never became stale", p.id)
	}
}
