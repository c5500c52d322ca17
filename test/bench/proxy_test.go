package bench_test

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
)

type proxiedResult struct {
	phaseResult
	Proxies             load.ProxyCounters
	WatchStreamRestarts int `json:"watch_stream_restarts"`
}

func (r proxiedResult) requireMaskedFault(t *testing.T) {
	if r.Writes.Count == 0 || r.Proxies.Calls == 0 || r.WatchStreamRestarts != 0 {
		t.Errorf("result=%+v, expected writes through proxies and no restarted watch stream", r)
	}
}

func TestFaultsRunThroughProxies(t *testing.T) {
	t.Parallel()
	binary := harness.BuildSteadykv(t)
	runs, _ := runBench[struct{ Result proxiedResult }](t, "faults --members=3 --network=loopback --faults=kill:follower --cooldown=0s --proxies=2", "--server="+binary, "--proxy="+binary)
	runs[0].Result.requireMaskedFault(t)
}

func TestFleetRunsThroughSidecars(t *testing.T) {
	t.Parallel()
	results, _ := runBench[struct{ Window proxiedResult }](t, "fleet --members=3 --sidecars --windows=kill:follower", "--server="+harness.BuildSteadykv(t))
	results[0].Window.requireMaskedFault(t)
}

func TestFleetRunsWithThePackage(t *testing.T) {
	t.Parallel()
	results, _ := runBench[struct{ Window proxiedResult }](t, "fleet --members=3 --package --windows=kill:follower", "--server="+harness.BuildSteadykv(t))
	results[0].Window.requireMaskedFault(t)
}

func TestFaultsRunWithThePackage(t *testing.T) {
	t.Parallel()
	runs, _ := runBench[struct{ Result proxiedResult }](t, "faults --members=3 --network=loopback --faults=kill:follower --cooldown=0s --package", "--server="+harness.BuildSteadykv(t))
	runs[0].Result.requireMaskedFault(t)
}
