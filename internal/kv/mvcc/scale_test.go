package mvcc

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

var (
	scaleKeys    = flag.Int("scale-keys", 0, "keys for TestMeasureAtScale, which is skipped at 0")
	scaleUpdates = flag.Int("scale-updates", 9_000_000, "updates for TestMeasureAtScale")
	scaleRate    = flag.Float64("scale-rate", 15000, "updates per second beside each operation of TestMeasureAtScale")
	scaleBatch   = flag.Int64("scale-batch", 1, "updates per log entry for TestMeasureAtScale")
	scaleBytes   = flag.Int("scale-value-bytes", 4000, "mean value size for TestMeasureAtScale")
)

// noiseValues stands in for the disk. Every value is a slice of it, and an
// address holds the slice's offset from bit 40 and its length from bit 16.
type noiseValues []byte

func (n noiseValues) ReadValue(address uint64, destination []byte) error {
	stored, _ := appendStoredValue(nil, n[address>>40:][:address>>16&(1<<24-1)])
	if copy(destination, stored) < len(destination) {
		return errors.New("the read spans several values")
	}
	return nil
}

// scaleWriter applies puts of incompressible values to Zipf-distributed keys.
type scaleWriter struct {
	t       *testing.T
	store   *Store
	random  *rand.Rand
	zipf    *rand.Zipf
	noise   []byte
	encoded []byte
}

func makeScaleKey(number uint64) []byte {
	hashed := number * 0x9E3779B97F4A7C15
	return fmt.Appendf(nil, "/registry/pods/namespace-%04d/deployment-%016x", hashed>>40%1000, hashed)
}

// put returns the time that ApplyTxn took.
func (w *scaleWriter) put(number uint64) time.Duration {
	offset, length := w.random.IntN(1<<20), *scaleBytes/8+w.random.IntN(*scaleBytes*7/4)
	w.encoded = AppendPut(w.encoded[:0], &pb.PutRequest{Key: makeScaleKey(number), Value: w.noise[offset:][:length]})
	startedAt := time.Now()
	if _, err := w.store.ApplyTxn(w.encoded, uint64(offset)<<40|uint64(length)<<16, ApplyOptions{KeepsLock: true}); err != nil {
		w.t.Error(err)
	}
	if w.store.Revision()%*scaleBatch == 0 {
		w.store.ReleaseLock()
	}
	return time.Since(startedAt)
}

// measure runs operation beside a stream of updates and logs both.
func (w *scaleWriter) measure(name string, operation func()) {
	var isDone atomic.Bool
	var writer sync.WaitGroup
	latencies, startedAt := []time.Duration{0}, time.Now()
	writer.Go(func() {
		for ; !isDone.Load(); time.Sleep(time.Millisecond) {
			for len(latencies) < int(time.Since(startedAt).Seconds()**scaleRate) && !isDone.Load() {
				latencies = append(latencies, w.put(w.zipf.Uint64()))
			}
			w.store.ReleaseLock()
		}
	})
	operation()
	elapsed := time.Since(startedAt)
	isDone.Store(true)
	writer.Wait()
	slices.Sort(latencies)
	w.t.Logf("%s: %v; beside it %.0f applies/s, p99 %v, maximum %v", name, elapsed.Round(time.Millisecond),
		float64(len(latencies))/elapsed.Seconds(), latencies[len(latencies)*99/100], slices.Max(latencies))
}

// TestMeasureAtScale logs the figures in journal/mvcc-index.md. It needs about
// 11 GB of memory with -scale-keys=2000000.
func TestMeasureAtScale(t *testing.T) {
	if *scaleKeys == 0 {
		t.Skip("-scale-keys is not set")
	}
	noise := make(noiseValues, 1<<20+2**scaleBytes)
	store := New(Config{Values: noise})
	defer store.Close()
	w := &scaleWriter{t: t, store: store, random: rand.New(rand.NewPCG(1, 0)), noise: noise}
	w.zipf = rand.NewZipf(w.random, 1.01, 100, uint64(*scaleKeys-1))
	_, _ = rand.NewChaCha8([32]byte{}).Read(w.noise)
	var createTime, updateTime time.Duration
	for number := range uint64(*scaleKeys) {
		createTime += w.put(number)
	}
	for range *scaleUpdates {
		updateTime += w.put(w.zipf.Uint64())
	}
	store.ReleaseLock()
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	// A server's log makes its heap at least this large, and collections as rare.
	defer runtime.KeepAlive(make([]byte, 512<<20))
	t.Logf("create %v, update %v, peak RSS %d (KiB on Linux), Go heap %d MB, %+v",
		createTime/time.Duration(*scaleKeys), updateTime/time.Duration(*scaleUpdates), usage.Maxrss, memory.HeapAlloc/1e6, store.Stats())

	everything := func() *pb.RangeRequest { return &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}} }
	readRange := func(request *pb.RangeRequest) *pb.RangeResponse {
		response, err := store.Range(request)
		require.NoError(t, err)
		return response
	}
	w.measure("idle", func() { time.Sleep(time.Second) })
	w.measure("500,000 gets", func() {
		for number := range uint64(500000) {
			readRange(&pb.RangeRequest{Key: makeScaleKey(number % uint64(*scaleKeys))})
		}
	})
	w.measure("100,000 counts", func() {
		for number := range uint64(100000) {
			readRange(&pb.RangeRequest{Key: makeScaleKey(number), RangeEnd: []byte("0"), CountOnly: true})
		}
	})
	for _, limit := range []int64{500, 10000} {
		w.measure(fmt.Sprintf("list in pages of %d", limit), func() {
			request := everything()
			request.Limit, request.Revision = limit, store.Revision()
			for listedCount, hasMore := int64(0), true; hasMore; {
				page := readRange(request)
				if listedCount+page.Count != int64(*scaleKeys) {
					t.Fatalf("count = %d after %d keys", page.Count, listedCount)
				}
				listedCount, hasMore, request.Key = listedCount+int64(len(page.Kvs)), page.More, appendSuccessor(nil, page.Kvs[len(page.Kvs)-1].Key)
			}
		})
	}
	w.measure("RangeStream", func() {
		require.NoError(t, store.RangeStream(everything(), func(*pb.RangeResponse) error { return nil }))
	})
	w.measure("newest key by sort", func() {
		request := everything()
		request.Limit, request.SortTarget, request.SortOrder = 1, pb.RangeRequest_CREATE, pb.RangeRequest_DESCEND
		readRange(request)
	})
	var chunks [][]byte
	w.measure("checkpoint", func() { chunks = writeCheckpoint(store.OpenView()) })
	w.measure(fmt.Sprintf("load %d chunks", len(chunks)), func() {
		loaded := New(store.config)
		defer loaded.Close()
		loader := loaded.NewCheckpointLoader()
		for _, chunk := range chunks {
			_, err := loader.LoadChunk(chunk)
			require.NoError(t, err)
		}
	})
	require.NoError(t, store.Compact(store.Revision()-int64(*scaleUpdates/2)))
	w.measure("trim half of the history", testStore{Store: store}.trim)
	startedAt := time.Now()
	_, err := store.ApplyTxn(AppendDeleteRange(nil, &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}), 0, ApplyOptions{})
	require.NoError(t, err)
	t.Logf("delete all keys: %v", time.Since(startedAt))
}
