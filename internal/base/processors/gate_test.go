package processors

import (
	"testing"
	"time"
)

func TestGateBlocksUntilTheCauseOfItsClosingEnds(t *testing.T) {
	var gate Gate
	done := make(chan struct{})
	expireDeadline := func() { gate.OpenUntil(time.Now().Add(-time.Millisecond)) }
	if gate.IsClosed() || gate.WasLateWithin(time.Hour) {
		t.Fatal("the zero Gate is closed or was late")
	}
	for i, step := range []struct{ closeGate, endWait func() }{
		{expireDeadline, func() { gate.OpenUntil(time.Now().Add(time.Hour)) }},
		{expireDeadline, func() { gate.OpenUntil(time.Time{}) }},
		{gate.AddHold, gate.ReleaseHold},
		{gate.AddHold, func() { close(done) }},
	} {
		step.closeGate()
		returned := make(chan struct{})
		go func() {
			defer close(returned)
			gate.WaitUntilOpen(done)
		}()
		select {
		case <-returned:
			t.Fatalf("step %d: WaitUntilOpen returned while the gate was closed", i)
		case <-time.After(20 * time.Millisecond):
		}
		step.endWait()
		<-returned
		if !gate.WasLateWithin(time.Hour) || gate.WasLateWithin(0) {
			t.Errorf("step %d: WasLateWithin must be true for an hour and false for 0", i)
		}
	}
}
