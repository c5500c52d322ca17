package scenario

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/bench/latency"
)

func TestRecoveryEndsAfterTheLastBadSecond(t *testing.T) {
	const baselineP99 = 80
	good, slow, failed := latency.Summary{P99: 2 * baselineP99}, latency.Summary{P99: 2*baselineP99 + 1}, latency.Summary{FailedCount: 1}
	for expected, seconds := range map[string][]latency.Summary{"0": {good, good}, "1": {slow, good}, "2": {good, failed, good}, "over 1": {good, slow}} {
		if actual := formatRecovery(seconds, baselineP99); actual != expected {
			t.Errorf("seconds=%+v: recovery is %q, expected %q", seconds, actual, expected)
		}
	}
}
