package watch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/base/wait"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

type channelConsumer chan struct{}

func (c channelConsumer) Wake() { wait.Notify(c) }

// addWatchedStream returns a stream with a watch of the key "a" and an empty queue.
func addWatchedStream(hub *Hub) *Stream {
	stream := hub.NewStream(make(channelConsumer, 1))
	stream.Create(&pb.WatchCreateRequest{Key: []byte("a")})
	<-stream.consumer.(channelConsumer)
	drainStream(stream)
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
				stream.SetSenderIdle(false)
				if receiveNext(t, stream, &pb.WatchResponse{}) {
					deliveredCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		source.write(nil, "a")
		runSteps(t, hub)
		time.Sleep(fanOutDuration)
		synctest.Wait()
		if count := deliveredCount.Load(); count != senderCount {
			t.Errorf("%d senders received the event, expected %d", count, senderCount)
		}
	})
}

// startSender runs the consumer of stream until the test ends, and adds its responses to count.
func startSender(t *testing.T, stream *Stream, count *atomic.Int64) {
	wakes := stream.consumer.(channelConsumer)
	go func() {
		for {
			stream.SetSenderIdle(true)
			select {
			case <-wakes:
			case <-t.Context().Done():
				return
			}
			for stream.SetSenderIdle(false); receiveNext(t, stream, &pb.WatchResponse{}); {
				count.Add(1)
			}
		}
	}()
}

func TestFanOutIsPacedAndDelaysNoOtherResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount = 7000
		source := newFakeSource()
		hub := NewHub(Config{Source: source})
		var otherCount, narrowCount, progressCount atomic.Int64
		// The streams that were created first are the last of a fan-out.
		narrow, requesting, closed := addWatchedStream(hub), addWatchedStream(hub), addWatchedStream(hub)
		narrow.Create(newRequest("narrow", 0))
		drainStream(narrow)
		startSender(t, narrow, &narrowCount)
		startSender(t, requesting, &progressCount)
		closed.SetSenderIdle(true)
		for range streamCount {
			startSender(t, addWatchedStream(hub), &otherCount)
		}
		synctest.Wait()
		source.write(testValue, "a")
		runSteps(t, hub)
		synctest.Wait()
		if narrowCount.Load()+progressCount.Load() != 0 {
			t.Fatal("the last streams got the fan-out without a delay")
		}
		source.write(testValue, "narrow")
		runSteps(t, hub)
		requesting.RequestProgress()
		closed.Close()
		synctest.Wait()
		if narrowCount.Load() != 2 || progressCount.Load() != 2 {
			t.Errorf("narrowCount=%d progressCount=%d, expected 2 responses each at once", narrowCount.Load(), progressCount.Load())
		}
		time.Sleep(fanOutDuration / 2)
		synctest.Wait()
		if otherCount.Load() < streamCount*4/10 || otherCount.Load() > streamCount*6/10 {
			t.Errorf("%d of %d streams have the event after half of fanOutDuration", otherCount.Load(), streamCount)
		}
		time.Sleep(fanOutDuration * 6 / 10)
		synctest.Wait()
		if otherCount.Load() != streamCount {
			t.Errorf("%d of %d streams have the event after fanOutDuration", otherCount.Load(), streamCount)
		}
	})
}
