package watch

import (
	"math/rand/v2"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestLargeRevisionDelaysOnlyItsWideWatchesAndSurvivesCompaction(t *testing.T) {
	source, wide := newTestStream(Config{MaxStepChanges: 2})
	hub, keys := wide.hub, strings.Split("abcdefghijkl", "")
	wide.Create(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("z")})
	hub.NewStream(nil).Create(newRequest("l", 0))
	source.write(testValue, "a")
	source.write(nil, keys...)
	source.write(testValue, "l")
	source.write(testValue, "z")
	for hub.Dispatch() {
	}
	if stats := hub.Stats(); stats.Events != 3 {
		t.Errorf("the dispatcher queued %d events, expected 1 for the wide watch and 2 for the narrow one", stats.Events)
	}
	source.compact(source.Revision())
	if count := countEvents(receiveAll(t, wide)); count != len(keys)+2 || hub.Stats().Watchers != 2 || source.retainedRevision != source.Revision()+1 {
		t.Errorf("eventCount=%d retainedRevision=%d stats=%+v, expected %d events", count, source.retainedRevision, hub.Stats(), len(keys)+2)
	}
}

func TestLargeRevisionsMatchLinearScan(t *testing.T) {
	deferredCount := 0
	for seed := range uint64(60) {
		random, source := rand.New(rand.NewPCG(seed, 0)), newFakeSource()
		hub := NewHub(Config{Source: source, MaxStepChanges: 1 + random.IntN(3), MaxStreamBytes: 2000 << random.IntN(8)})
		client := newModelClient(source, hub, map[string]int{})
		for range 300 {
			switch random.IntN(10) {
			case 0:
				source.write(testValue, strings.Split("abcdefghijkl", "")[random.IntN(6):]...)
			case 1:
				writeRandom(random, source)
				source.compact(source.Revision() - random.Int64N(30))
			case 2, 3, 4:
				hub.Dispatch()
				deferredCount += len(hub.retainedRevisions)
			case 5, 6:
				if _, err := hub.Replay(t.Context()); err != nil {
					t.Fatal(err)
				}
			case 7:
				client.sendRandom(random)
			default:
				for i := random.IntN(12); i >= 0 && client.receive(t); i-- {
				}
			}
		}
		client.checkComplete(t)
		client.stream.Close()
		if checkEmpty(t, hub); t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
	if deferredCount < 100 {
		t.Errorf("only %d deferrals were checked", deferredCount)
	}
}
