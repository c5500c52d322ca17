package watch

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// syntheticSource has one prebuilt event per revision, so that benchmarks measure
// the hub and not a store.
type syntheticSource struct {
	revision int64
	events   []*mvccpb.Event
	selected []*mvccpb.Event
}

func (s *syntheticSource) Revision() int64                 { return s.revision }
func (s *syntheticSource) CompactRevision() int64          { return 0 }
func (s *syntheticSource) RevisionGaps() mvcc.RevisionGaps { return nil }
func (s *syntheticSource) RetainHistory(int64)             {}

func (s *syntheticSource) FindLastChanges(ranges []keyrange.Range) (revisions [mvcc.PrefetchGroupKeys]int64) {
	for i := range ranges {
		revisions[i] = mvcc.UnknownRevision
	}
	return revisions
}

func (s *syntheticSource) ReadChanges(query mvcc.ChangeQuery) ([]*mvccpb.Event, int64, error) {
	s.selected = s.selected[:0]
	for revision := query.FromRevision; revision <= query.ToRevision; revision++ {
		event := s.events[revision%int64(len(s.events))]
		if isSelected, _ := query.Select(event.Kv.Key); isSelected {
			event.Kv.ModRevision = revision
			s.selected = append(s.selected, event)
		}
	}
	return s.selected, query.ToRevision + 1, nil
}

// formatKey returns keys of 11 different lengths.
func formatKey(i int) []byte {
	return fmt.Appendf(nil, "/registry/pods/namespace/%0*d/status", 7+i%11, i)
}

// buildRequest returns a watch of the key i. Every tenth one is a prefix watch.
func buildRequest(i int) *pb.WatchCreateRequest {
	key := formatKey(i)
	if i%10 != 1 {
		return &pb.WatchCreateRequest{Key: key}
	}
	prefix := key[:len(key)-len("/status")]
	return &pb.WatchCreateRequest{Key: fmt.Appendf(nil, "%s/", prefix), RangeEnd: fmt.Appendf(nil, "%s0", prefix)}
}

func measureHeap() (stats runtime.MemStats) {
	runtime.GC()
	runtime.GC() // The second collection empties each sync.Pool.
	runtime.ReadMemStats(&stats)
	return stats
}

func drainStream(stream *Stream) {
	for {
		message, _ := stream.NextMessage(func(*pb.ResponseHeader) {}, func() bool { return false })
		if message.Head == nil {
			return
		}
		message.Head.Release()
		if message.Rest != nil {
			_, _ = io.Copy(io.Discard, message.Rest)
		}
	}
}

// BenchmarkDispatch reports the time from a change to the dequeued response, in
// steps of 16 changes over 40,000 streams.
func BenchmarkDispatch(b *testing.B) {
	const streamCount, stepChanges = 40_000, 16
	for _, test := range []struct{ watchCount, keyCount int }{{300_000, 300_000}, {1_500_000, 1_500_000}, {streamCount, 1}} {
		b.Run(fmt.Sprintf("watches=%d/keys=%d", test.watchCount, test.keyCount), func(b *testing.B) {
			random, source := rand.New(rand.NewPCG(1, 1)), &syntheticSource{}
			keyIndexes := make([]int, 1<<17)
			for i := range keyIndexes {
				keyIndexes[i] = random.IntN(test.keyCount)
				source.events = append(source.events, &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: formatKey(keyIndexes[i])}})
			}
			hub := NewHub(Config{Source: source})
			heapBefore := measureHeap().HeapAlloc
			streams := make([]*Stream, streamCount)
			for i := range test.watchCount {
				if i < streamCount {
					streams[i] = hub.NewStream(nil)
				}
				streams[i%streamCount].Create(buildRequest(i % test.keyCount))
				drainStream(streams[i%streamCount])
			}
			bytesPerWatch := float64(measureHeap().HeapAlloc-heapBefore) / float64(test.watchCount)
			b.ReportAllocs()
			for b.Loop() {
				source.revision += stepChanges
				for hub.Dispatch() {
				}
				if test.keyCount == 1 {
					for _, stream := range streams {
						drainStream(stream)
					}
					continue
				}
				for i := range int64(stepChanges) {
					drainStream(streams[keyIndexes[(source.revision-i)%int64(len(keyIndexes))]%streamCount])
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(hub.Stats().Events), "ns/event")
			b.ReportMetric(bytesPerWatch, "B/watch")
		})
	}
}

func BenchmarkCreate(b *testing.B) {
	stream := NewHub(Config{Source: &syntheticSource{}}).NewStream(nil)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		stream.Create(buildRequest(i))
		drainStream(stream)
	}
}

// BenchmarkSelectRange looks up random keys among disjoint ranges that are not prefixes.
func BenchmarkSelectRange(b *testing.B) {
	const rangeCount, keysPerRange = 300_000, 7
	x := index{buckets: &bucketTable{}}
	random := rand.New(rand.NewPCG(1, 1))
	formatObject := func(i int) string { return fmt.Sprintf("/registry/objects/%09d", i) }
	for _, i := range random.Perm(rangeCount) {
		x.insert(makeRange(formatObject(i*keysPerRange), formatObject((i+1)*keysPerRange)), 0)
	}
	keys := make([][]byte, 1<<17)
	for i := range keys {
		keys[i] = []byte(formatObject(random.IntN(rangeCount * keysPerRange)))
	}
	b.ReportAllocs()
	var selector keySelector
	for i := 0; b.Loop(); i++ {
		selector.reset(&x)
		selector.selectKey(keys[i%len(keys)])
	}
}
