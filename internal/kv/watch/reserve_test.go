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

func TestLeakIntoTheReserveLeavesMemoryForOthers(t *testing.T) {
	const maxWatchCount = 100
	_, leaking := newTestStream(Config{MaxWatcherBytes: maxWatchCount * (watcherOverheadBytes + 1)})
	hub := leaking.hub
	hub.SetReserveOpen(true)
	for range 3 * maxWatchCount {
		leaking.Create(newRequest("a", 2))
	}
	if count := hub.watcherCount.Load(); count <= maxWatchCount {
		t.Fatalf("the stream has %d watches, expected over %d with the reserve", count, maxWatchCount)
	}
	for _, isOpen := range []bool{true, false} {
		hub.SetReserveOpen(isOpen)
		other := hub.NewStream(nil)
		other.Create(newRequest("a", 0))
		other.Create(newRequest("a", 2))
		expectResponses(t, other, "0@1 created", "1@1 created")
		other.Close()
	}
	leaking.Close()
	if watcherBytes, reserveBytes := hub.watcherBytes.Load(), hub.reserveBytes.Load(); watcherBytes != 0 || reserveBytes != 0 {
		t.Errorf("watcherBytes=%d and reserveBytes=%d without a stream, expected 0", watcherBytes, reserveBytes)
	}
}

func TestTryCreateQueuesNoRejectionForMemory(t *testing.T) {
	_, stream := newTestStream(Config{MaxWatcherBytes: watcherOverheadBytes + 1})
	stream.hub.NewStream(nil).Create(newRequest("a", 2))
	for _, isOpen := range []bool{false, true} {
		stream.hub.SetReserveOpen(isOpen)
		if stream.TryCreate(newRequest("a", 2)) != isOpen {
			t.Fatalf("TryCreate returned %v with isOpen=%v", !isOpen, isOpen)
		}
	}
	expectResponses(t, stream, "0@1 created")
}
