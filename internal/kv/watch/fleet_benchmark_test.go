package watch

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	commonKeyIndex = 0
	// commonKeyCount keys are in the range that all streams of a fleet watch.
	commonKeyCount = 5000
)

// createFleet gives each stream a watch of the common keys, and some of single keys and narrow ranges.
func createFleet(hub *Hub, streamCount, watchCount int, startRevision int64) []*Stream {
	streams := make([]*Stream, streamCount)
	for i := range watchCount {
		request := &pb.WatchCreateRequest{Key: formatObjectKey(commonKeyCount + i), StartRevision: startRevision, ProgressNotify: true}
		if i < streamCount {
			streams[i] = hub.NewStream(nil)
			request.Key, request.RangeEnd = formatObjectKey(commonKeyIndex), formatObjectKey(commonKeyCount)
		} else if i%2 == 0 {
			request.RangeEnd = formatObjectKey(commonKeyCount + i + 1)
		}
		streams[i%streamCount].Create(request)
		drainStream(streams[i%streamCount])
	}
	return streams
}

func drainStreams(streams []*Stream) {
	for _, stream := range streams {
		drainStream(stream)
	}
}

// BenchmarkFleet reports the milliseconds of each operation that involves all streams.
func BenchmarkFleet(b *testing.B) {
	const writeCount, stepChanges = 30_000, 16
	value := bytes.Repeat([]byte("value..."), 512)
	for _, streamCount := range []int{4000, 40_000, 200_000} {
		b.Run(fmt.Sprint("streams=", streamCount), func(b *testing.B) {
			for b.Loop() {
				store, watchCount := newStore(b), streamCount*15/2
				for i := range commonKeyCount + writeCount {
					putObject(b, store, i, testValue)
				}
				hub, streams := NewHub(Config{Source: store}), []*Stream(nil)
				measure := func(name string, run func()) {
					startTime := time.Now()
					run()
					b.ReportMetric(time.Since(startTime).Seconds()*1000, name+"-ms")
				}
				measureEach := func(name string, run func(*Stream)) {
					measure(name, func() {
						for _, stream := range streams {
							run(stream)
							drainStream(stream)
						}
					})
				}
				empty := measureHeap()
				measure("create", func() { streams = createFleet(hub, streamCount, watchCount, 0) })
				startRevision := store.Revision() + 1
				putObject(b, store, commonKeyIndex, value)
				measure("fan-out-dispatch", func() { runSteps(b, hub) })
				measureEach("fan-out-encode", func(*Stream) {})
				idle := measureHeap()
				b.ReportMetric(float64(idle.HeapAlloc-empty.HeapAlloc)/float64(streamCount), "B/stream")
				b.ReportMetric(float64(idle.HeapObjects-empty.HeapObjects)/float64(streamCount), "objects/stream")
				measure("collection", runtime.GC)

				for i := range writeCount {
					putObject(b, store, commonKeyCount+streamCount+i*7919%(watchCount-streamCount), value)
				}
				hub.config.MaxStepChanges = stepChanges
				allocatedBytes := measureHeap().TotalAlloc
				measure("narrow-events", func() {
					for i := 0; hub.Dispatch(); {
						for end := i + stepChanges; i < end; i++ {
							drainStream(streams[i*7919%(watchCount-streamCount)%streamCount])
						}
					}
				})
				b.ReportMetric(float64(measureHeap().TotalAlloc-allocatedBytes)/writeCount, "B/event")
				hub.config.MaxStepChanges = DefaultMaxStepChanges

				measureEach("progress-request", (*Stream).RequestProgress)
				measureEach("progress-notify", (*Stream).NotifyIdle)
				measureEach("permission-check", func(s *Stream) { s.Revoke(func(keyrange.Range) error { return nil }) })
				measureEach("finish", (*Stream).Finish)
				measureEach("close", (*Stream).Close)
				measure("resume", func() {
					streams = createFleet(hub, streamCount, watchCount, startRevision)
					runSteps(b, hub)
					drainStreams(streams)
				})
			}
		})
	}
}
