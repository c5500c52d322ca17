package sim

import (
	"testing"
	"time"

	"steadykv/internal/version"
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

// After the second power loss no member knows that cluster version 2 is committed, so the
// copy never stores its list. Its only generation is the nonce of its data directory.
func TestOperatorRecoversPowerLossBesideCopyWithFirstGeneration(t *testing.T) {
	result := runScenario(1, Options{}, func(s *simulation) {
		s.parameters.founderCount, s.parameters.holdProbability = 3, 0
		s.foundCluster()
		copied := s.hosts[0]
		backup := copied.disk.Clone()
		s.waitUntil("the entry that raises the cluster version is durable", func() bool {
			status := copied.process.status
			return status.Configuration.GetVersion() == version.Cluster2 && copied.synced.lastIndex == status.LastIndex
		})
		s.injectOnEach(1, (*host).injectPowerLoss)
		s.waitUntil("the rebooted member is promoted", func() bool { return copied.process != nil && copied.process.status.IsPromoted })
		copied.replaceDisk(backup, damage{isLost: true, isUndetected: true})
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
