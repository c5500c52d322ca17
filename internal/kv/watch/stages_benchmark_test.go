package watch

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

var (
	stageKeyCount   = flag.Int("stage-keys", 2_000_000, "keys of BenchmarkStages")
	stageValueBytes = flag.Int("stage-value-bytes", 256, "value size of BenchmarkStages")
)

const (
	stageStreamCount = 256
	// stageReaderCount stands for concurrent calls: each read can wait for one hold of the applier.
	stageReaderCount = 32
	// Each stageKeysPerWatch keys have one watch, in turn of their prefix, their range and the first key.
	stageKeysPerWatch   = 10
	stageWritesPerEntry = 64
	stageWritesPerRead  = 5
	// stageMaxBacklog bounds the writes by which the applier leads another stage, so the result is a sustained rate.
	stageMaxBacklog   = 8192
	stagePollInterval = 100 * time.Microsecond
)

// absentDisk lets a store evict old values. No stage may need one.
type absentDisk struct{}

func (absentDisk) ReadValue(uint64, []byte) error { return errors.New("the benchmark has no disk") }

// stageFixture is a store whose values are incompressible.
type stageFixture struct {
	store *mvcc.Store
	noise []byte
}

func formatStageKey(index int) []byte {
	return fmt.Appendf(nil, "/registry/pods/namespace/deployment-%013d", index)
}

// encodeEntries sends writeCount puts in entries, off the applier's goroutine as on a member.
func (f *stageFixture) encodeEntries(writeCount int, getKeyIndex func(writeIndex int) int) <-chan [][]byte {
	entries := make(chan [][]byte, 64)
	go func() {
		defer close(entries)
		for writeIndex := 0; writeIndex < writeCount; {
			entry := make([][]byte, min(stageWritesPerEntry, writeCount-writeIndex))
			for i := range entry {
				value := f.noise[rand.IntN(len(f.noise)-*stageValueBytes):][:*stageValueBytes]
				entry[i] = mvcc.AppendPut(nil, &pb.PutRequest{Key: formatStageKey(getKeyIndex(writeIndex)), Value: value})
				writeIndex++
			}
			entries <- entry
		}
	}()
	return entries
}

func (f *stageFixture) applyEntry(b *testing.B, entry [][]byte) {
	defer f.store.ReleaseLock()
	for i, encoded := range entry {
		if i%mvcc.PrefetchGroupTxns == 0 {
			f.store.PrefetchTxns(entry[i:min(i+mvcc.PrefetchGroupTxns, len(entry))])
		}
		if _, err := f.store.ApplyTxn(encoded, 0, mvcc.ApplyOptions{KeepsLock: true}); err != nil {
			b.Error(err)
		}
	}
}

func (f *stageFixture) createWatches(hub *Hub) (streams []*Stream) {
	for i := range *stageKeyCount / stageKeysPerWatch {
		if i < stageStreamCount {
			streams = append(streams, hub.NewStream(nil))
		}
		key, stream := formatStageKey(i*stageKeysPerWatch), streams[i%stageStreamCount]
		request := &pb.WatchCreateRequest{Key: key, PrevKv: true}
		switch i % 3 {
		case 0:
			request.RangeEnd = formatStageKey((i + 1) * stageKeysPerWatch)
		case 1:
			request.Key = key[:len(key)-1]
			request.RangeEnd = bytes.Clone(request.Key)
			request.RangeEnd[len(request.RangeEnd)-1]++
		}
		stream.Create(request)
		drainStream(stream)
	}
	return streams
}

// runStages applies b.N puts of uniform keys. Unless hub is nil, it dispatches and sends their events and reads beside them.
func (f *stageFixture) runStages(b *testing.B, hub *Hub, streams []*Stream) {
	var isDone atomic.Bool
	var stages sync.WaitGroup
	startStage := func(runStep func() (hasWork bool)) {
		stages.Go(func() {
			for !isDone.Load() {
				if !runStep() {
					time.Sleep(stagePollInterval)
				}
			}
		})
	}
	var readRevision atomic.Int64
	readRevision.Store(f.store.Revision())
	waitForStages := func(maxBacklog int64) {
		for hub != nil && f.store.Revision()-min(hub.revision.Load(), readRevision.Load()) > maxBacklog {
			time.Sleep(stagePollInterval)
		}
	}
	if hub != nil {
		startStage(hub.Dispatch)
		startStage(func() bool {
			drainStreams(streams)
			return false
		})
		for range stageReaderCount {
			startStage(func() bool {
				if readRevision.Load() >= f.store.Revision() {
					return false
				}
				readRevision.Add(stageWritesPerRead)
				if response, err := f.store.Range(&pb.RangeRequest{Key: formatStageKey(rand.IntN(*stageKeyCount))}); err != nil || response.Count != 1 {
					b.Errorf("read = %v, %v, expected one key", response, err)
				}
				return true
			})
		}
	}
	for entry := range f.encodeEntries(b.N, func(int) int { return rand.IntN(*stageKeyCount) }) {
		f.applyEntry(b, entry)
		waitForStages(stageMaxBacklog)
	}
	waitForStages(0)
	isDone.Store(true)
	stages.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
}

// measureDispatcher reports the times of the applier and the dispatcher for b.N puts, when they take turns.
func (f *stageFixture) measureDispatcher(b *testing.B, hub *Hub, streams []*Stream) {
	var applyDuration, dispatchDuration time.Duration
	for entry := range f.encodeEntries(b.N, func(int) int { return rand.IntN(*stageKeyCount) }) {
		startedAt := time.Now()
		f.applyEntry(b, entry)
		appliedAt := time.Now()
		for hub.Dispatch() {
		}
		applyDuration, dispatchDuration = applyDuration+appliedAt.Sub(startedAt), dispatchDuration+time.Since(appliedAt)
		drainStreams(streams)
	}
	b.ReportMetric(float64(applyDuration)/float64(b.N), "apply-ns/write")
	b.ReportMetric(float64(dispatchDuration)/float64(b.N), "dispatch-ns/write")
}

// BenchmarkStages measures the serial stages of a member on one store. Use it with -benchtime=1000000x.
func BenchmarkStages(b *testing.B) {
	f := &stageFixture{store: mvcc.New(mvcc.Config{Values: absentDisk{}}), noise: make([]byte, 1<<20)}
	defer f.store.Close()
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.noise)
	for entry := range f.encodeEntries(*stageKeyCount, func(writeIndex int) int { return writeIndex }) {
		f.applyEntry(b, entry)
	}
	b.Run("applier", func(b *testing.B) { f.runStages(b, nil, nil) })
	hub := NewHub(Config{Source: f.store})
	streams := f.createWatches(hub)
	b.Run("dispatcher", func(b *testing.B) { f.measureDispatcher(b, hub, streams) })
	b.Run("together", func(b *testing.B) {
		before := hub.Stats()
		f.runStages(b, hub, streams)
		if hub.Stats().Demotions > 0 {
			b.Errorf("%d watchers began to lag, expected none", hub.Stats().Demotions)
		}
		b.ReportMetric(float64(hub.Stats().Events-before.Events)/float64(b.N), "events/write")
	})
}
