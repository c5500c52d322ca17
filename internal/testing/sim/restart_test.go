package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

func TestBareMajorityRecoversFromCleanRebootsWithoutOperator(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		runScripted(t, memberCount, func(s *simulation) {
			s.faults.isPermanent = true
			for _, h := range s.hosts[:memberCount/2] {
				h.injectCrash()
			}
			for _, h := range s.hosts[memberCount/2:] {
				stopped := h.process
				h.injectCleanReboot()
				s.waitUntil("the rebooted member serves", func() bool { return h.process != nil && h.process != stopped && h.process.isServing() })
			}
		})
	}
}

// runScripted requires convergence without the operator.
func TestVolumesReturnToOutdatedMarkers(t *testing.T) {
	runScripted(t, 3, func(s *simulation) {
		s.injectOnEach(1, (*host).injectVolumeMove)
		s.runFor(2 * time.Second)
		s.injectOnEach(1, (*host).injectVolumeMove)
	})
}

// The copy has stored no list. Its only generation is the nonce of its data directory.
func TestOperatorRecoversPowerLossBesideCopyWithFirstGeneration(t *testing.T) {
	result := runScenario(1, Options{}, func(s *simulation) {
		s.parameters.initialMemberCount, s.parameters.holdProbability = 3, 0
		s.foundCluster()
		copied := s.hosts[0]
		backup := copied.disk.Clone()
		s.waitUntil("the entry that raises the cluster version is durable", func() bool {
			status := copied.process.status
			return status.Configuration.GetVersion() == version.MaxCluster && copied.synced.lastIndex == status.LastIndex
		})
		s.injectOnEach(1, (*host).injectPowerLoss)
		s.waitUntil("the rebooted member is promoted", func() bool { return copied.process != nil && copied.process.status.IsPromoted })
		copied.replaceDisk(backup, corruption{isLost: true, isUndetected: true})
		s.injectOnEach(1, (*host).injectPowerLoss)
		s.startWorkload()
		s.checkConvergence()
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	if result.Counters["operator accepted disks"] == 0 {
		t.Errorf("the operator accepted no disk: %v", result.Counters)
	}
}

// The uncommitted write makes the leader's log the longest, so old disks elect no other member.
func TestOperatorStopsMemberWhoseEntriesReachNoQuorum(t *testing.T) {
	counters := runScripted(t, 3, func(s *simulation) {
		stalled := s.findLeader().host
		for _, peer := range s.hosts {
			stalled.getLink(peer.id).channelStalledUntil = s.now + time.Hour
		}
		stalled.proposeHashCheck()
		s.runFor(50 * time.Millisecond)
		stalled.injectColdCopy()
		s.waitUntil("the operator has stopped a member", func() bool { return s.counters["operator stopped a member"] > 0 })
		stoppedAt := s.now
		s.waitUntil("a write has succeeded", func() bool { return s.workload.lastWriteAt > stoppedAt })
	})
	if count := counters["operator stopped a member"]; count != 1 {
		t.Errorf("the operator stopped %d members, expected 1", count)
	}
}

// Status names the command only in the schedules in which the peers do not notice the hung disk.
func TestOperatorLosesNoWriteOfMemberWithHungDisk(t *testing.T) {
	acceptedCount := 0
	for seed := uint64(1); seed <= 8; seed++ {
		acceptedCount += runOperatorBesideHungDisk(t, seed)["operator accepted disks beside a copy"]
	}
	if acceptedCount == 0 {
		t.Error("the operator accepted no disk")
	}
}

func runOperatorBesideHungDisk(t *testing.T, seed uint64) map[string]int {
	return runSeeded(t, seed, 3, func(*parameters) {}, func(s *simulation) {
		copied, lagging, current := s.hosts[0], s.hosts[1], s.hosts[2]
		backup := copied.disk.Clone()
		lagging.killProcess()
		lagging.downUntil = s.now + 3*time.Second
		s.runFor(2 * time.Second)
		copied.replaceDisk(backup, corruption{isLost: true, isUndetected: true})
		copied.injectPowerLoss()
		current.stalledUntil = s.now + 10*time.Second
		for s.now < current.stalledUntil {
			s.runFor(500 * time.Millisecond)
			if lagging.process != nil && lagging.process.status.Recovery.NeedsOperator() {
				lagging.process.acceptDisksBesideCopy()
			}
		}
	})
}
