package bench_test

import (
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// The command fails unless each replica ends with the voters' hash.
func TestReplicasMeasuresThreePhases(t *testing.T) {
	t.Parallel()
	results, _ := runBench[struct {
		BytesRatio  float64 `json:"bytes_ratio"`
		JoinSeconds float64 `json:"join_seconds"`
	}](t, "replicas --members=3 --replicas=2 --joining=1", "--duration=1s", "--server="+harness.BuildSteadykv(t))
	if len(results) != 3 || results[1].JoinSeconds == 0 || results[2].BytesRatio == 0 {
		t.Errorf("results=%+v, expected three, the second with a join", results)
	}
}

func TestReplicaCapacityAddsTheRatesOfAllReplicas(t *testing.T) {
	t.Parallel()
	results, _ := runBench[struct {
		Kind         string
		Rate, Growth float64
	}](t, "replica-capacity --members=1 --replicas=1,2 --keys=2000 --start-rate=500 --max-rate=500 --step-duration=1s --latency-limit=1m", "--server="+harness.BuildSteadykv(t))
	if len(results) != 4 || results[2].Kind != "reads" || results[2].Growth <= 1 || results[3].Kind != "deliveries" || results[3].Rate == 0 {
		t.Errorf("results=%+v, expected reads and deliveries of one replica, and then more reads and deliveries of two", results)
	}
}

func TestFleetOfThePackageOutlastsAThirdOfTheReplicas(t *testing.T) {
	t.Parallel()
	results, _ := runBench[fleetResult](t, "fleet --members=3 --replicas=3 --zones=1,1,1 --package --agent-zones=zone0 --windows=kill-replicas,freeze-replicas", "--server="+harness.BuildSteadykv(t))
	requireFleetActivity(t, results)
	for _, result := range results {
		if w := result.Window; w.Writes.Failed+w.Reads.Failed > 0 || len(w.Members) != 6 {
			t.Errorf("window=%+v, expected no failed call, and the metrics of 6 members", w)
		}
	}
}
