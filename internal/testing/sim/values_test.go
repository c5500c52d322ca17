package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// valueSeedDivisor scales -seeds for TestCorruptedValuesUnderRandomFaults.
const valueSeedDivisor = 8

// submitCompares compares the current value of every key, and replaces it.
func (p *process) submitCompares() {
	for _, current := range p.oracle.model.readRange([]byte(firstKey), []byte(endKey), p.oracle.model.revision) {
		put := p.drawPut(current.Key)
		p.submitTxnRequest(&pb.TxnRequest{
			Compare: []*pb.Compare{{Key: current.Key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: current.Value}}},
			Success: []*pb.RequestOp{newPutOperation(put)},
		})
	}
	p.finishStep()
}

// runValueCorruptionScenario corrupts values, which members that still have them in memory then compare.
func runValueCorruptionScenario(s *simulation) {
	p := &s.parameters
	p.keyCount, p.maxValueBytes, p.raft.MaxLogBytes, p.storage.MinReplayBytes = 48, 300, 8<<20, int64(p.storage.SegmentBytes)
	s.foundCluster()
	s.startWorkload()
	s.runFor(3 * time.Second)
	choose(s, (*host).injectValueCorruption, (*host).injectValueLoss)(s.hosts[0])
	// The members that are down return after the others have compacted those values.
	if s.drawBool(0.5) {
		for _, h := range s.hosts {
			h.downUntil = 0
		}
		s.hosts[0].killProcess()
		s.hosts[0].downUntil = s.now + 2*time.Second
		s.runFor(time.Second)
	}
	if leader := s.findLeader(); leader != nil {
		leader.submitCompares()
		s.runFor(500 * time.Millisecond)
		if s.drawBool(0.5) {
			leader.submitCompaction(s.oracle.model.revision)
		}
	}
	s.startFaults()
	s.faults.enabled = slices.DeleteFunc(s.faults.enabled, func(enabled fault) bool { return enabled.name == membershipFault })
	s.faults.changesMembership = false
	s.runFor(p.faultDuration)
	s.checkMajorityLiveness()
	s.checkConvergence()
}

// The seeds of TestSeeds seldom meet the preconditions of these faults.
func TestCorruptedValuesUnderRandomFaults(t *testing.T) { checkCorruptedValues(t, false) }

func TestCorruptedValuesUnderRandomFaultsWithoutCompareHints(t *testing.T) {
	checkCorruptedValues(t, true)
}

func checkCorruptedValues(t *testing.T, omitsCompareHints bool) {
	t.Parallel()
	totals := map[string]int{}
	for seed := *firstSeed; seed <= *firstSeed+*seedCount/valueSeedDivisor; seed++ {
		var options Options
		if *isTraced {
			options.Trace = t.Output()
		}
		result := runScenario(seed, options, func(s *simulation) {
			s.parameters.omitsCompareHints = omitsCompareHints
			runValueCorruptionScenario(s)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		for name, count := range result.Counters {
			totals[name] += count
		}
	}
	for _, name := range []string{"value repaired", "read of a lost value", "write refused for a value", "watch canceled for a lost value"} {
		t.Logf("%10d %s", totals[name], name)
		if totals[name] == 0 && *seedCount >= defaultSeedCount {
			t.Errorf("%q did not occur", name)
		}
	}
}

// blockAppliers returns when each of followers waits for a corrupted value that its peers have compacted.
func (s *simulation) blockAppliers(leader *process, followers []*host) {
	s.waitUntil("a current value can be damaged", func() bool {
		_, values := s.listCorruptibleValues()
		current := s.oracle.model.readRange([]byte(firstKey), []byte(endKey), s.oracle.model.revision)
		return slices.ContainsFunc(current, func(keyValue *mvccpb.KeyValue) bool { return containsValue(values, keyValue.Value) })
	})
	// No client may replace that value before it is compared.
	s.workload.isPaused = true
	segments, values := s.listCorruptibleValues()
	s.faults.values.repairable = values
	for _, h := range followers {
		for _, value := range values {
			s.corruptValue(segments[h.id-1], value)
		}
		h.killProcess()
		if err := h.startProcess(nil); err != nil {
			s.fail("scenario", "member %d cannot start: %v", h.id, err)
		}
		// The leader compacts the values before this member asks for them.
		h.process.maintenance.starvedUntil, h.process.applier.starvedUntil = s.now+3*time.Second, s.now+3*time.Second
		h.process.machine.Store().SetPeers(nil)
		s.waitUntil("the member is promoted", func() bool { return h.process.status.IsPromoted })
	}
	// An applier needs the value only for a compare without a valid hint.
	s.parameters.omitsCompareHints = true
	leader.submitCompares()
	s.workload.isPaused = false
	s.runFor(500 * time.Millisecond)
	leader.submitCompaction(s.oracle.model.revision)
	s.runFor(500 * time.Millisecond)
	for _, h := range followers {
		h.process.machine.Store().SetPeers(valuePeers{h.process})
		s.waitUntil("the applier waits", func() bool { return h.process.replica.Applier().GetBlockedEntry().Cause != nil })
	}
}

// Two of three appliers wait, so every commit needs the acknowledgement of one of them.
func TestBlockedAppliersAcknowledgeAndThenImport(t *testing.T) {
	keepLog := func(p *parameters) { p.keyCount, p.raft.MaxLogBytes = 48, 8<<20 }
	counters := runConfigured(t, 3, keepLog, func(s *simulation) {
		leader := s.findLeader()
		s.blockAppliers(leader, slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == leader.host }))
		blockedAt := s.now
		s.runFor(500 * time.Millisecond)
		if s.workload.lastWriteAt <= blockedAt {
			s.fail("scenario", "no write succeeds while the appliers wait")
		}
	})
	if counters["import instead of a value"] != 2 {
		t.Errorf("%d members imported, expected 2", counters["import instead of a value"])
	}
}

func TestBlockedApplierDoesNotPreventAnImportForATrimmedLog(t *testing.T) {
	runConfigured(t, 3, func(p *parameters) { p.keyCount, p.raft.MaxLogBytes = 48, 64<<10 }, func(s *simulation) {
		leader, follower := s.findLeader(), s.findFollower()
		s.blockAppliers(leader, []*host{follower})
		const pause = 8 * time.Second // The leader trims its log meanwhile.
		s.cutLink(follower, leader.host, pause)
		follower.pauseFor(pause)
		s.runFor(pause - time.Millisecond)
		follower.resetSession(leader.host)
		s.waitUntil("the follower needs an import", func() bool { return follower.process.status.NeedsSnapshot })
		if follower.process.replica.Applier().GetBlockedEntry().Cause == nil {
			s.fail("scenario", "the applier of member %d no longer waits", follower.id)
		}
	})
}

// A member is promoted before its backfill ends. Of two members, the other then has the only copy of the history.
func TestSegmentLossDuringBackfillLeavesOneCopy(t *testing.T) {
	for _, initialMemberCount := range []int{2, 3} {
		runScripted(t, initialMemberCount, func(s *simulation) {
			erased := s.hosts[1]
			if !erased.injectErasure() {
				s.fail("scenario", "member %d cannot be wiped", erased.id)
			}
			s.waitUntilRepaired(erased)
			s.count("fault: " + segmentLossFault)
			isInjected := s.hosts[0].injectSegmentLoss()
			s.runFor(5 * time.Second)
			if isInjected != (initialMemberCount == 3) {
				s.fail("scenario", "isInjected=%t with %d members", isInjected, initialMemberCount)
			}
		})
	}
}
