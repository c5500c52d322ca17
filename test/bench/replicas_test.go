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
