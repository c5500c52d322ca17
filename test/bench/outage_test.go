package bench_test

import (
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// The killed member has about 15 writes in flight.
func TestKillReportsItsBrokenCallsAndResumedStreams(t *testing.T) {
	t.Parallel()
	type killRun struct {
		KilledCalls int `json:"killed_calls"`
		Result      struct {
			Outage struct {
				BrokenCalls map[string]int `json:"broken_calls"`
				Resumptions struct{ Count int }
			}
		}
	}
	for _, clientFlag := range []string{"--lean-client=true", "--lean-client=false"} {
		runs, _ := runBench[killRun](t, "faults --members=3 --faults=kill --roles=follower --cooldown=0s --agents=60 "+clientFlag,
			"--warmup=1s", "--duration=3s", "--write-rate=2000", "--baseline-fsync", "--server="+harness.BuildSteadykv(t))
		outage := runs[0].Result.Outage
		if len(outage.BrokenCalls) != 1 || runs[0].KilledCalls == 0 || outage.Resumptions.Count == 0 {
			t.Errorf("%s: run=%+v, expected resumed streams, and broken calls only on the killed member", clientFlag, runs[0])
		}
	}
}
