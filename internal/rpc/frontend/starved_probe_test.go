package frontend

import (
	"testing"
	"time"
)

func TestStarvedServerDoesNotPostponeTheFirstProbe(t *testing.T) {
	f := newDrainFixture(t, false)
	f.drained.timing.firstHold = 200 * time.Millisecond
	f.drained.monitor.punctualTime.Store(new(time.Now().Add(-time.Minute)))
	f.connect(f.drained, f.peer)
	f.startDrain()
	f.waitUntil("the first trial has ended", func() bool { return f.drained.CountDrainedConnections() == 2 })
}
