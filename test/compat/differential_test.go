package compat

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
)

var (
	seedCount      = flag.Uint64("seeds", 4, "number of random sequences for etcd 3.7, with seeds from 1")
	olderSeedCount = flag.Uint64("older-seeds", 1, "the same for each older release, and through a proxy")
	stepCount      = flag.Int("steps", 3000, "requests in each random sequence")
)

const (
	maxWatchCount = 16
	// permanentWatchID is a watch of all keys. Without one, a stream would get no progress.
	permanentWatchID = 0
	// longTTL is in seconds. No lease expires during a test.
	longTTL = 100_000
)

func TestRandomSequencesMatchEtcd(t *testing.T) { runForEachRelease(t, compareRandomSequences) }

func compareRandomSequences(t *testing.T, release harness.EtcdRelease) {
	count := *seedCount
	if release != harness.Etcd37 || usesProxy(t) {
		count = *olderSeedCount
	}
	for i := range count {
		t.Run(fmt.Sprintf("seed=%d", i+1), func(t *testing.T) {
			t.Parallel()
			s := startSequence(startServerPair(t, release), i+1)
			for range *stepCount {
				s.runStep()
			}
			s.compareEvents()
			t.Logf("compared %d requests (%d errors) and %d events, up to revision %d", s.requestCount, s.errorCount, s.eventCount, s.revision)
			if s.eventCount == 0 || s.errorCount == 0 || s.errorCount > s.requestCount/2 {
				t.Error("the sequence has no events, no errors or mostly errors")
			}
		})
	}
}

// sequence is the state of one random sequence.
type sequence struct {
	*serverPair
	generator
	etcdWatches, steadykvWatches *watchStream
	// watchIDs lists the active watches, except the permanent one.
	watchIDs               []int64
	maxStartRevision       int64
	errorCount, eventCount int
	// rewritingRevisions holds the revisions that change one key twice. A
	// compaction at one of them corrupts etcd; see docs/differences.md.
	rewritingRevisions map[int64]bool
}

func startSequence(pair *serverPair, seed uint64) *sequence {
	s := &sequence{serverPair: pair, generator: generator{Rand: rand.New(rand.NewPCG(seed, 0)), revision: 1}}
	s.skipsInvalidSort = pair.release == harness.Etcd35
	s.etcdWatches, s.steadykvWatches = openWatchStream(s.t, s.etcd), openWatchStream(s.t, s.members[0])
	s.createWatch(&pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, PrevKv: true})
	s.watchIDs, s.rewritingRevisions = nil, map[int64]bool{}
	return s
}

func (s *sequence) runStep() {
	switch choice := s.IntN(100); {
	case choice < 20:
		s.send(s.drawPut())
	case choice < 24:
		s.send(s.drawDeleteRange())
	case choice < 54:
		s.send(s.drawTxn())
	case choice < 76:
		s.send(s.drawRange())
	case choice < 84:
		s.compareRangeStream(s.drawRange())
	case choice < 95:
		s.runLeaseStep()
	case choice < 96:
		s.compareEvents() // Otherwise the timing decides which watches end as compacted.
		request := &pb.CompactionRequest{Revision: s.drawRevision(95), Physical: s.drawBool(50)}
		if !s.rewritingRevisions[request.Revision] && s.send(request) {
			s.compactRevision = request.Revision
		}
	case choice < 99 && len(s.watchIDs) < maxWatchCount:
		s.createWatch(s.drawWatch())
	case len(s.watchIDs) > 0:
		s.compareEvents()
		s.cancelWatch(drawElement(&s.generator, s.watchIDs...))
	}
}

func (s *sequence) runLeaseStep() {
	switch choice := s.IntN(11); {
	case choice < 4:
		s.send(&pb.LeaseGrantRequest{ID: s.drawLeaseID(), TTL: drawElement[int64](&s.generator, longTTL, longTTL+1, 9_000_000_000, 9_000_000_001, math.MaxInt64)})
	case choice < 5:
		s.send(&pb.LeaseRevokeRequest{ID: s.drawLeaseID()})
	case choice < 8:
		s.send(&pb.LeaseTimeToLiveRequest{ID: s.drawLeaseID(), Keys: s.drawBool(70)})
	case choice < 9:
		s.send(&pb.LeaseLeasesRequest{})
	default:
		s.compareKeepAlive(&pb.LeaseKeepAliveRequest{ID: s.drawLeaseID()})
	}
}

// send compares a unary request and reports whether it succeeded.
func (s *sequence) send(request proto.Message) bool {
	s.t.Helper()
	response, err := s.compareRequest(request)
	if err != nil {
		s.errorCount++
		return false
	}
	s.revision = max(s.revision, response.(headerGetter).GetHeader().GetRevision())
	return true
}

// compareWatchResponses runs step on both streams and returns etcd's response.
func (s *sequence) compareWatchResponses(request proto.Message, step func(*watchStream) *pb.WatchResponse) *pb.WatchResponse {
	s.t.Helper()
	response, _ := s.compare(request, func(connection *grpc.ClientConn) (proto.Message, error) {
		if connection == s.etcd {
			return step(s.etcdWatches), nil
		}
		return step(s.steadykvWatches), nil
	})
	return response.(*pb.WatchResponse)
}

func (s *sequence) createWatch(request *pb.WatchCreateRequest) {
	// Creation is local, so the stream's member must have applied every write.
	_, err := pb.NewKVClient(s.members[0]).Range(harness.NewContext(s.t), &pb.RangeRequest{Key: []byte("a")}, load.GetStreamOptions()...)
	harness.RequireNoError(s.t, err)
	created := s.compareWatchResponses(request, func(w *watchStream) *pb.WatchResponse { return w.createWatch(request) })
	if created.Canceled {
		return
	}
	s.watchIDs = append(s.watchIDs, created.WatchId)
	s.maxStartRevision = max(s.maxStartRevision, request.StartRevision)
	if request.StartRevision != 0 && request.StartRevision < s.compactRevision {
		s.compareWatchResponses(request, (*watchStream).waitForCancellation)
		s.cancelWatch(created.WatchId) // etcd answers no progress request until then.
	}
}

func (s *sequence) cancelWatch(watchID int64) {
	s.compareWatchResponses(&pb.WatchCancelRequest{WatchId: watchID}, func(w *watchStream) *pb.WatchResponse {
		w.requestCancel(math.MaxInt64) // An unknown ID gets no response.
		w.requestCancel(watchID)
		return w.waitForCancellation()
	})
	s.watchIDs = slices.DeleteFunc(s.watchIDs, func(id int64) bool { return id == watchID })
}

// compareEvents compares what each watch has received since the previous call.
func (s *sequence) compareEvents() {
	// A new revision tells this progress from older answers, and a stream gets no
	// progress while a watch starts in the future.
	for target := max(s.revision+1, s.maxStartRevision); s.revision < target; {
		s.send(s.drawPut())
	}
	s.compareWatchResponses(&pb.WatchProgressRequest{}, func(w *watchStream) *pb.WatchResponse { return w.waitForProgress(s.revision) })
	expectedEvents, actualEvents := s.etcdWatches.events, s.steadykvWatches.events
	modRevisions := map[string]int64{}
	for _, event := range expectedEvents[permanentWatchID] {
		if key, revision := string(event.Kv.Key), event.Kv.ModRevision; modRevisions[key] == revision {
			s.rewritingRevisions[revision] = true
		} else {
			modRevisions[key] = revision
		}
	}
	for watchID, expected := range expectedEvents {
		actual := actualEvents[watchID]
		for i := range max(len(expected), len(actual)) {
			if i >= len(expected) || i >= len(actual) || !s.isEqualEvent(expected[i], actual[i]) {
				s.t.Fatalf("watch %d differs from event %d, compact revision %d\netcd:     %.1000s\nsteadykv: %.1000s",
					watchID, i, s.compactRevision, formatMessage(expected[i:]), formatMessage(actual[i:]))
			}
		}
		s.eventCount += len(expected)
		delete(actualEvents, watchID)
	}
	if len(actualEvents) > 0 {
		s.t.Fatalf("only steadykv sent the events %v", actualEvents)
	}
	clear(expectedEvents)
}

func (s *sequence) isEqualEvent(expected, actual *mvccpb.Event) bool {
	if actual.Type == mvccpb.Event_DELETE && actual.Kv.ModRevision == s.compactRevision && expected.PrevKv == nil {
		actual.PrevKv = nil // etcd has lost the previous value; see docs/differences.md.
	}
	return proto.Equal(expected, actual)
}
