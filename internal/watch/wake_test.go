package watch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"steadykv/internal/wait"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

type channelConsumer chan struct{}

func (c channelConsumer) Wake() { wait.Notify(c) }

// addWatchedStream returns a stream with a watch of the key "a" and an empty queue.
func addWatchedStream(hub *Hub) *Stream {
	stream := hub.NewStream(make(channelConsumer, 1))
	stream.Create(&pb.WatchCreateRequest{Key: []byte("a")})
	<-stream.consumer.(channelConsumer)
	drainStream(stream, &pb.WatchResponse{})
	return stream
}

func TestFanOutWakesOneGroupAtFirst(t *testing.T) {
	source := newFakeSource()
	hub := NewHub(Config{Source: source})
	for range 10 * maxWokenSenders {
		addWatchedStream(hub).SetSenderIdle(true)
	}
	source.write(nil, "a")
	runSteps(t, hub)
	wokenCount := 0
	for _, stream := range hub.streams {
		wokenCount += len(stream.consumer.(channelConsumer))
	}
	if wokenCount == 0 || wokenCount > maxWokenSenders {
		t.Errorf("%d senders were woken, expected 1 to %d", wokenCount, maxWokenSenders)
	}
}

func TestFanOutReachesWaitingSendersBesideBlockedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senderCount = 10 * maxWokenSenders
		source := newFakeSource()
		hub := NewHub(Config{Source: source})
		var deliveredCount atomic.Int64
		for range senderCount {
			addWatchedStream(hub) // Its sender never becomes idle.
			stream := addWatchedStream(hub)
			go func() {
				stream.SetSenderIdle(true)
				<-stream.consumer.(channelConsumer)
				if stream.SetSenderIdle(false); stream.Next(&pb.WatchResponse{}) {
					deliveredCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		source.write(nil, "a")
		runSteps(t, hub)
		synctest.Wait()
		if count := deliveredCount.Load(); count != senderCount {
			t.Errorf("%d senders received the event, expected %d", count, senderCount)
		}
	})
}
