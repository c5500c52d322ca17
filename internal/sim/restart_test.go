package sim

import (
	"testing"
	"time"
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
