package watch

import "testing"

func TestReserveAdmitsOnlyWatchesWithAStartRevision(t *testing.T) {
	const maxWatchCount = 100
	_, first := newTestStream(Config{MaxWatcherBytes: maxWatchCount * (watcherOverheadBytes + 1)})
	hub := first.hub
	for _, step := range []struct {
		isOpen                       bool
		startRevision, expectedCount int64
	}{{false, 2, maxWatchCount}, {true, 0, maxWatchCount}, {true, 2, 2 * maxWatchCount}, {false, 2, 2 * maxWatchCount}} {
		hub.SetReserveOpen(step.isOpen)
		for range 3 * maxWatchCount {
			hub.NewStream(nil).Create(newRequest("a", step.startRevision))
		}
		if count := hub.watcherCount.Load(); count != step.expectedCount {
			t.Errorf("%+v: the hub has %d watches", step, count)
		}
	}
}
