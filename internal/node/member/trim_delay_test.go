package member

import (
	"testing"
	"time"
)

func TestTrimDelayStaysWithinTwoWindowsOfFrequentCompactions(t *testing.T) {
	var delay trimDelay
	for revision := range int64(100) {
		age := time.Duration(revision-delay.update(time.Duration(revision)*time.Second, revision)) * time.Second
		if revision > 30 && (age < repeatWindow || age > 2*repeatWindow) {
			t.Fatalf("at second %d, the released compaction is %v old", revision, age)
		}
	}
}
