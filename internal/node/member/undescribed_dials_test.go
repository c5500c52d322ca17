package member

import (
	"testing"
	"time"
)

func TestOnlyContinuedDialsWithoutDescriptionCount(t *testing.T) {
	dials := undescribedDials{}
	// Two bursts follow pauses, and then the peer redials twice a second.
	for _, milliseconds := range []time.Duration{13_000, 13_001, 13_002, 40_000, 40_001, 40_500, 41_000} {
		if actual, expected := dials.observeDial(1, milliseconds*time.Millisecond), milliseconds == 41_000; actual != expected {
			t.Errorf("observeDial at %d ms returned %t, expected %t", milliseconds, actual, expected)
		}
	}
	if dials.observeDial(2, 41*time.Second) {
		t.Error("the first dial of another peer counts")
	}
}
