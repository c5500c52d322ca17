package transport

import (
	"testing"
	"time"
)

func TestOnlyContinuousReplacementsIndicateDuplicate(t *testing.T) {
	for interval, expected := range map[time.Duration]bool{maxRedialInterval: true, 2 * maxReplacementInterval: false} {
		var series replacementSeries
		now := time.Now()
		for range 2 * minDuplicateReplacements {
			now = now.Add(interval)
			series.recordReplacement(now)
		}
		if actual := series.indicatesDuplicate(now); actual != expected {
			t.Errorf("interval=%v: indicatesDuplicate=%t, expected %t", interval, actual, expected)
		}
		if series.indicatesDuplicate(now.Add(2 * maxReplacementInterval)) {
			t.Errorf("interval=%v: the report outlasts the replacements", interval)
		}
	}
}
