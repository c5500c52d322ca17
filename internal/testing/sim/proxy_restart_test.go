package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

// runProxyRestarts is a random run at the latest cluster version, in which each proxy has the ID that getID returns.
func runProxyRestarts(seed uint64, getID func(proxyIndex int) uint64) Result {
	return runScenario(seed, newTestOptions(), func(s *simulation) {
		s.configureProxies()
		s.parameters.holdProbability = 0
		s.foundCluster()
		s.waitUntil("the cluster has its latest version", s.hasLatestVersion)
		for index, x := range s.workload.proxies {
			x.id = getID(index)
			s.repeat(300*time.Millisecond, func() bool {
				// The copies in the links stay there.
				x.exitedAt, x.proxyProcess = s.now, new(proxyProcess)
				return !s.faults.isStopped
			})
		}
		s.startWorkload()
		s.startFaults()
		s.runFor(s.parameters.faultDuration)
		s.checkMajorityLiveness()
		s.checkConvergence()
	})
}

func (s *simulation) hasLatestVersion() bool {
	for _, h := range s.hosts {
		if h.process == nil || h.process.machine == nil || h.process.machine.ClusterVersion() != version.MaxCluster {
			return false
		}
	}
	return true
}

func TestAbandonedWritesStayInOrderAcrossRestartsOfProxies(t *testing.T) {
	t.Parallel()
	const seedCount = 8
	for name, getID := range map[string]func(int) uint64{
		"distinct IDs": func(proxyIndex int) uint64 { return uint64(proxyIndex) + 1 },
		"one ID":       func(int) uint64 { return 1 },
	} {
		endedCount := 0
		for seed := range uint64(seedCount) {
			result := runProxyRestarts(seed, getID)
			if result.Violation != nil {
				t.Errorf("%s, seed %d: %v", name, seed, result.Violation)
			}
			endedCount += result.Counters["proxied write ended by a restart"]
		}
		if endedCount == 0 {
			t.Errorf("%s: no restart ended a write", name)
		}
	}
	for seed := range uint64(seedCount) {
		if violation := runProxyRestarts(seed, func(int) uint64 { return 0 }).Violation; violation != nil && violation.Property == "abandoned write order" {
			return
		}
	}
	t.Error("no write of a proxy without an ID overtook one of its successor")
}
