package fairness

import (
	"testing"
	"testing/synctest"
	"time"
)

// A caller clears its Call as soon as it has the result. See bug 930.
func TestGateRecordsARejectionBeforeItWakesTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, source := NewGate(nil), new(Source)
		call := &Call{Class: Class{Key: []byte("/key"), Cost: CallCost}, Source: source}
		waiting := newWaiter(call.Cost)
		waiting.result = make(chan error)
		waiting.arrival = arrival{call: call, arrivalElement: gate.arrivals.PushBack(waiting)}
		gate.queue.add(new(NewFlow(call.Class)), waiting)
		gate.countWaiting(source, 1)
		go gate.rejectOldest(time.Now().Add(time.Second))
		synctest.Wait()
		if source.floodedAt.Load() == 0 {
			t.Error("floodedAt=0 when the result is sent, expected the time of the rejection")
		}
		if err := <-waiting.result; err == nil {
			t.Error("the call was admitted, expected a rejection")
		}
	})
}
