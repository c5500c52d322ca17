package sim

import (
	"errors"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/storage"
)

// fault is one kind of fault. inject reports whether its preconditions held.
type fault struct {
	name   string
	inject func(*host) bool
}

const (
	membershipFault    = "membership change"
	transferResetFault = "transfer reset"
	corruptionFault    = "corrupt file"
	segmentLossFault   = "short or missing segment"
)

func listFaults() []fault {
	return []fault{
		{"crash", (*host).injectCrash},
		{"crash at a disk operation", (*host).injectCrashPoint},
		{"graceful restart", (*host).injectGracefulRestart},
		{"power loss", (*host).injectPowerLoss},
		{"power loss of several", func(h *host) bool { return h.injectOnEach(0.5, (*host).injectPowerLoss) }},
		{"power loss of all", func(h *host) bool { return h.injectOnEach(1, (*host).injectPowerLoss) }},
		{"pause", (*host).injectPause},
		{"starved goroutine", (*host).injectStarvation},
		{"CPU congestion", (*host).injectCongestion},
		{"clock jump", (*host).injectClockJump},
		{"isolation", (*host).injectIsolation},
		{"one-way isolation", (*host).injectOneWayIsolation},
		{"partition", (*host).injectPartition},
		{"single-link partition", (*host).injectLinkPartition},
		{"degraded links", (*host).injectDegradedLinks},
		{"damaged packets", (*host).injectPacketCorruption},
		{"stalled channels", (*host).injectChannelStall},
		{"link reset", (*host).injectLinkReset},
		{"disk stall", (*host).injectDiskStall},
		{"full disk", (*host).injectFullDisk},
		{"failed sync", (*host).injectFailedSync},
		{"failed sync on all", func(h *host) bool { return h.injectOnEach(1, (*host).injectFailedSync) }},
		{"transient errors", (*host).injectTransientErrors},
		{"transient errors on all", (*host).injectSharedTransientErrors},
		{corruptionFault, (*host).injectCorruption},
		{segmentLossFault, (*host).injectSegmentLoss},
		{"different damaged values on all", (*host).injectValueCorruption},
		{"one value damaged on all", (*host).injectValueLoss},
		{"wiped disk", (*host).injectErasure},
		{"rolled-back disk", (*host).injectRollback},
		{"rolled-back disks of several", (*host).injectSeveralRollbacks},
		{"copy limit change", (*host).injectCopyLimitChange},
		{"clean reboot", (*host).injectCleanReboot},
		{"moved volume", (*host).injectVolumeMove},
		{"moved volumes of all", func(h *host) bool { return h.injectOnEach(1, (*host).injectVolumeMove) }},
		{"replaced machine returns", (*host).injectMachineReplacement},
		{"cold copy of all", (*host).injectColdCopy},
		{"handoff", (*host).injectHandoff},
		{"placement change", (*host).injectPlacementChange},
		{transferResetFault, (*host).injectTransferReset},
		{membershipFault, (*host).injectMembershipChange},
	}
}

type faultState struct {
	// enabled is the run's random subset of listFaults, with repetitions.
	enabled   []fault
	isStopped bool
	// changesMembership says whether enabled has membershipFault.
	changesMembership bool
	// changeDeadlines has, for each requested change, the time after which it cannot be appended.
	changeDeadlines []time.Duration
	// isPermanent makes drawEnd return a time after the end of the run.
	isPermanent bool
	values      valueCorruption
}

func (s *simulation) startFaults() {
	probability := choose(s, 0.15, 0.4, 1)
	for _, candidate := range listFaults() {
		if s.drawBool(probability) {
			s.faults.enabled = append(s.faults.enabled, slices.Repeat([]fault{candidate}, choose(s, 1, 1, 4))...)
			s.faults.changesMembership = s.faults.changesMembership || candidate.name == membershipFault
		}
	}
	s.repeat(s.parameters.faultInterval, func() bool {
		target := choose(s, s.hosts...)
		if leader := s.findLeader(); leader != nil && s.drawBool(0.3) {
			target = leader.host
		}
		target.injectRandomFault()
		return !s.faults.isStopped
	})
}

func (h *host) injectRandomFault() bool {
	if h.faults.isStopped || len(h.faults.enabled) == 0 || h.isRemoved {
		return false
	}
	chosen := choose(h.simulation, h.faults.enabled...)
	if !chosen.inject(h) {
		return false
	}
	h.logger.Warn("injected a fault", "member", h.id, "fault", chosen.name)
	h.count("fault: " + chosen.name)
	return true
}

// triggerFault sometimes injects a fault on one of targets while activity is in progress.
func (s *simulation) triggerFault(activity string, targets ...*host) {
	if s.drawBool(s.parameters.triggerProbability) {
		s.schedule(s.drawLatency(2*s.parameters.syncLatency), func() {
			if choose(s, targets...).injectRandomFault() {
				s.count("fault during " + activity)
			}
		})
	}
}

// findLeader returns the running leader of the highest term, or nil.
func (s *simulation) findLeader() (leader *process) {
	for _, h := range s.hosts {
		if p := h.process; p != nil && p.status.Role == raft.RoleLeader && (leader == nil || p.status.Term > leader.status.Term) {
			leader = p
		}
	}
	return leader
}

// drawEnd returns the time at which a fault that starts now ends.
func (s *simulation) drawEnd() time.Duration {
	if s.faults.isPermanent {
		return s.now + time.Hour
	}
	return s.now + s.drawDuration(s.parameters.maxFaultLength/choose[time.Duration](s, 1, 1, 4, 40))
}

func (s *simulation) injectOnEach(probability float64, inject func(*host) bool) bool {
	for _, h := range s.hosts {
		if s.drawBool(probability) {
			inject(h)
		}
	}
	return true
}

func (h *host) injectCrash() bool {
	h.killProcess()
	h.downUntil = h.drawEnd()
	return true
}

// injectCongestion toggles the report of CPU congestion, which lengthens timeouts and
// thresholds. healFaults leaves it, so that the liveness checks also run with those.
func (h *host) injectCongestion() bool {
	if h.process == nil {
		return false
	}
	h.process.replica.UpdateEnvironment(func(environment *replica.Environment) { environment.IsCPUCongested = !environment.IsCPUCongested })
	return true
}

func (h *host) injectCrashPoint() bool {
	h.crashCountdown = 1 + h.random.IntN(choose(h.simulation, 4, 30))
	if h.drawBool(0.3) {
		h.killProcess() // The crash point is then in recovery.
	}
	return true
}

func (h *host) injectPowerLoss() bool {
	h.losePower()
	h.downUntil = h.now + h.drawDuration(300*time.Millisecond)
	return true
}

// injectPause stops the process. Its clock stops too in a suspended virtual machine.
func (h *host) injectPause() bool {
	p := h.process
	if p == nil || h.now < h.pausedUntil {
		return false
	}
	h.pausedUntil = h.drawEnd()
	p.clockGaps = append(p.clockGaps, clockGap{h.now, h.pausedUntil})
	p.isClockStopped = h.drawBool(0.3)
	if p.isClockStopped {
		h.workload.order.recordClockFault(h.pausedUntil)
	}
	return true
}

// injectStarvation stops one task while the others run.
func (h *host) injectStarvation() bool {
	p := h.process
	if p != nil {
		choose(h.simulation, &p.applier, &p.applier, &p.writer, &p.maintenance, &p.dispatcher, &p.replayer, &p.receiver, &p.sender).starvedUntil = h.drawEnd()
	}
	return p != nil
}

// injectClockJump moves the clock forward. Members read only a monotonic clock.
func (h *host) injectClockJump() bool {
	p := h.process
	if p == nil {
		return false
	}
	p.clockOffset += h.drawDuration(choose(h.simulation, 100*time.Millisecond, 3*time.Second, time.Hour))
	p.clockGaps = append(p.clockGaps, clockGap{h.now, h.now})
	h.workload.order.recordClockFault(h.now)
	return true
}

// blockLinks blocks each link for which isBlocked returns true.
func (s *simulation) blockLinks(isBlocked func(from, to *host) bool) bool {
	end := s.drawEnd()
	for _, from := range s.hosts {
		for _, to := range s.hosts {
			if l := from.getLink(to.id); from != to && isBlocked(from, to) {
				l.blockedUntil = max(l.blockedUntil, end)
			}
		}
	}
	return len(s.hosts) > 1
}

func (h *host) injectIsolation() bool {
	return h.blockLinks(func(from, to *host) bool { return from == h || to == h })
}

func (h *host) injectOneWayIsolation() bool {
	isOutgoing := h.drawBool(0.5)
	return h.blockLinks(func(from, to *host) bool { return isOutgoing && from == h || !isOutgoing && to == h })
}

func (h *host) injectPartition() bool {
	sides := h.random.Uint64()
	return h.blockLinks(func(from, to *host) bool { return sides>>from.id&1 != sides>>to.id&1 })
}

func (h *host) injectLinkPartition() bool {
	peer, isSymmetric := choose(h.simulation, h.hosts...), h.drawBool(0.5)
	return h.blockLinks(func(from, to *host) bool { return from == h && to == peer || isSymmetric && from == peer && to == h })
}

// injectDegradedLinks adds loss, duplication, reordering and delay to the links of h.
func (h *host) injectDegradedLinks() bool {
	s := h.simulation
	h.degradeLinks(s.drawEnd(), choose(s, 0.05, 0.3, 0.7), choose(s, 0, 0.2), choose[time.Duration](s, 0, 0, 30, 150)*time.Millisecond)
	return len(s.hosts) > 1
}

func (h *host) degradeLinks(end time.Duration, loss, reordering float64, delay time.Duration) {
	for _, peer := range h.hosts {
		for _, l := range []*link{h.getLink(peer.id), peer.getLink(h.id)} {
			l.degradedUntil, l.lossProbability, l.reorderProbability, l.extraDelay = end, loss, reordering, delay
		}
	}
}

// injectChannelStall holds the sequenced messages from h, to h or both, while datagrams pass.
func (h *host) injectChannelStall() bool {
	end, direction := h.drawEnd(), h.random.IntN(3)
	for _, peer := range h.hosts {
		if direction != 0 {
			h.getLink(peer.id).channelStalledUntil = end
		}
		if direction != 1 {
			peer.getLink(h.id).channelStalledUntil = end
		}
	}
	return len(h.hosts) > 1
}

func (h *host) injectLinkReset() bool {
	peer := choose(h.simulation, h.hosts...)
	if peer != h {
		h.resetSession(peer)
	}
	return peer != h
}

func (h *host) injectDiskStall() bool {
	h.stalledUntil = h.drawEnd()
	return true
}

func (h *host) injectFullDisk() bool {
	disk := h.disk
	disk.SetCapacity(1 + disk.Stats().UsedBytes + h.random.Int64N(int64(h.parameters.storage.SegmentBytes)))
	h.schedule(h.drawEnd()-h.now, func() { disk.SetCapacity(0) })
	return true
}

// canLoseData reports whether the restart rules promise to survive the loss of h's
// data: a majority keeps its own, and no more members than the copy limit are unaware of their loss.
func (h *host) canLoseData(mayBeUndetected bool) bool {
	if h.faults.values.isPresent() {
		return false
	}
	isOtherCorrupted := slices.ContainsFunc(h.hosts, func(other *host) bool { return other != h && other.corruption.isPresent() })
	if count := h.countOpenChanges(); count > 0 && (isOtherCorrupted || h.oracle.configuration.CountVoters()-count < 3) {
		return false
	}
	unawareOthers := slices.DeleteFunc(slices.Clone(h.hosts), func(other *host) bool {
		return other == h || !other.corruption.isUndetected && !other.corruption.isCorrupt
	})
	if mayBeUndetected && len(unawareOthers) >= h.getToleratedCopyCount() {
		return false
	}
	return !slices.ContainsFunc(h.oracle.listPossibleConfigurations(), func(configuration *raft.Configuration) bool {
		toleratedCount := (configuration.CountVoters() - 1) / 2
		if configuration.CountVoters() == 2 && !h.faults.changesMembership {
			toleratedCount = 1
		}
		return countVoters(configuration, func(id uint64) bool { return id == h.id || h.getHost(id).corruption.isPresent() }) > toleratedCount
	})
}

// injectCorruption changes one byte. If it is in the log's last frame, recovery
// sees a torn tail, and only the marker can reveal the loss.
func (h *host) injectCorruption() bool {
	if h.corruption.isCorrupt || !h.canLoseData(true) {
		return false
	}
	path, offset := h.disk.CorruptRandomByte(h.random)
	h.logger.Info("corrupted a byte", "member", h.id, "path", path, "offset", offset)
	h.recordLossOfOnlyCopy(path, offset)
	h.corruption.isCorrupt = true
	if h.drawBool(0.5) {
		h.injectCrash()
	}
	return true
}

func (h *host) injectErasure() bool {
	if !h.canLoseData(false) {
		return false
	}
	h.replaceDisk(vfs.NewMemory(), corruption{isLost: true})
	return true
}

// injectRollback alternates between copying the disk and restoring the copy.
func (h *host) injectRollback() bool {
	if h.backup == nil || h.drawBool(0.2) {
		// A copy from the time of a single voter would be a cluster of its own.
		if h.process != nil && !h.corruption.isCorrupt && h.process.status.CommittedConfiguration.CountVoters() > 1 {
			h.backup = h.disk.Clone()
		}
		return false
	}
	if !h.canLoseData(true) {
		return false
	}
	h.replaceDisk(h.backup.Clone(), corruption{isLost: true, isUndetected: true})
	return true
}

func (h *host) replaceDisk(disk *vfs.Memory, result corruption) {
	h.injectCrash()
	h.installDisk(disk)
	h.corruption = result
	if h.drawBool(0.5) {
		h.marker = storage.MarkerValue{}
	}
}

func (h *host) injectHandoff() bool {
	leader := h.findLeader()
	if leader == nil || h.now < leader.pausedUntil {
		return false
	}
	defer leader.finishStep()
	return leader.replica.HandOff(choose(h.simulation, 0, h.id), "the simulator asked for it")
}

func (h *host) injectTransferReset() bool {
	if h.process == nil || h.process.catchUp.transfer == nil {
		return false
	}
	h.process.abortTransfer(errors.New("the connection was reset"))
	return true
}
