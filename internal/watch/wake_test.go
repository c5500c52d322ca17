package watch

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func takeReady(stream *Stream) bool {
	select {
	case <-stream.Ready():
		return true
	default:
		return false
	}
}

func TestFanOutWakesEverySenderInBoundedGroups(t *testing.T) {
	const streamCount = 10 * maxWokenSenders
	source, response := newFakeSource(), &pb.WatchResponse{}
	hub := NewHub(Config{Source: source})
	addStream := func() *Stream {
		stream := hub.NewStream()
		stream.Create(&pb.WatchCreateRequest{Key: []byte("a")})
		takeReady(stream)
		stream.Next(response)
		return stream
	}
	// The senders of the other half never return from sending the "created" response.
	waiting := map[*Stream]bool{}
	for range streamCount {
		addStream()
		stream := addStream()
		drainStream(stream, response)
		waiting[stream] = true
	}
	source.write(nil, "a")
	runSteps(t, hub)
	for len(waiting) > 0 {
		var woken []*Stream
		for stream := range waiting {
			if takeReady(stream) {
				woken = append(woken, stream)
			}
		}
		if len(woken) == 0 || len(woken) > maxWokenSenders {
			t.Fatalf("%d of %d waiting senders are ready, expected 1 to %d", len(woken), len(waiting), maxWokenSenders)
		}
		for i, stream := range woken {
			if delete(waiting, stream); i%2 == 0 {
				stream.Close()
			} else if !stream.Next(response) || len(response.Events) != 1 {
				t.Fatalf("response=%v, expected one event", response)
			}
		}
	}
}
