package scenario

import (
	"maps"
	"testing"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

func TestOverloadResultSeparatesRejectionsAndRecovery(t *testing.T) {
	phase := &load.Result{
		WriteSeconds: []latency.Summary{{Count: 220, FailedCount: 110}, {Count: 180, FailedCount: 90}, {Count: 50, FailedCount: 1}},
		Errors:       map[string]int64{"write: etcdserver: too many requests": 198, "read: etcdserver: too many requests": 7, "write: timeout": 3},
	}
	for stepCapacity, expectedCapacity := range map[float64]float64{80: 100, 120: 120} {
		result := newOverloadResult(phase, 2, stepCapacity)
		if result.OfferedRate != 200 || result.ServedRate != 100 || result.Capacity != expectedCapacity || result.RejectedCount != 205 ||
			!maps.Equal(result.OtherErrors, map[string]int64{"write: timeout": 3}) || len(result.RecoverySeconds) != 1 {
			t.Errorf("stepCapacity=%v: result is %+v", stepCapacity, result)
		}
	}
}
