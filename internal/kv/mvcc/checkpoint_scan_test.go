package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

// writeSkewedHistory applies count puts and deletes. A few keys get long chains, and a few are long.
func writeSkewedHistory(t testing.TB, store testStore, random *rand.Rand, count int) {
	for range count {
		number := random.IntN(1 + random.IntN(1+random.IntN(2000)))
		if random.IntN(4) == 0 {
			number = 700
		}
		key := fmt.Sprintf("key/%04d", number)
		if number%1000 > 990 || number/10 == 30 {
			key += strings.Repeat("k", maxBatchKeyBytes/4)
		}
		if random.IntN(8) == 0 {
			store.mustApply(t, makeDelete(key, ""))
		} else {
			store.mustApply(t, makePut(key, strings.Repeat("v", random.IntN(400))))
		}
	}
}

func describeVersion(key []byte, version *versionRecord, valueLength uint32) string {
	return fmt.Sprint(version.computeHash(key), version.getChangeID(), version.address, version.length, valueLength)
}

// describeRetainedVersions lists the versions of view with scanVersions.
func describeRetainedVersions(t *testing.T, view *View) (descriptions []string) {
	x, err := view.beginSession(modeInspect)
	defer x.end()
	require.NoError(t, err)
	_, err = x.scanVersions(&scanCursor{}, view.revision, view.compactRevision, func(key []byte, version *versionRecord) bool {
		valueLength := version.getValueLength()
		if version.isResident() {
			valueLength = uint32(getDecodedLength(x.getResidentValue(version)))
		}
		descriptions = append(descriptions, describeVersion(key, version, valueLength))
		return true
	})
	require.NoError(t, err)
	return descriptions
}

func TestCheckpointScanMatchesScanVersionsWhileStoreChanges(t *testing.T) {
	for _, batchKeys := range []int{1, 3, defaultBatchKeys} {
		store, random := newTestStore(t, Config{BatchKeys: batchKeys, RecentHistoryBytes: 100_000}), rand.New(rand.NewPCG(1, uint64(batchKeys)))
		writeSkewedHistory(t, store, random, 20_000)
		require.NoError(t, store.Compact(store.Revision()/3))
		view := store.OpenView()
		expected := describeRetainedVersions(t, view)
		writer := view.NewCheckpointWriter(nil)
		writer.IncludeValueLengths()
		var actual []string
		for {
			key, version, err := writer.scan.getNext()
			require.NoError(t, err)
			if version == nil {
				break
			}
			actual = append(actual, describeVersion(key, &version.record, version.record.getValueLength()))
			if len(actual)%10 == 0 {
				writeSkewedHistory(t, store, random, 3)
				store.mustApply(t, makePut("revision", ""))
				require.NoError(t, store.Compact(store.Revision()))
				store.TrimStep()
			}
		}
		view.Close()
		if !slices.Equal(actual, expected) {
			t.Errorf("with BatchKeys %d the scan has %d versions, which differ from the expected %d", batchKeys, len(actual), len(expected))
		}
	}
}

// Run it with the race detector: the store is small enough to stay on the Go heap.
func TestCheckpointIsUnchangedByConcurrentApplyAndMaintenance(t *testing.T) {
	store, random := newTestStore(t, Config{RecentHistoryBytes: 10_000, BatchKeys: 16}), rand.New(rand.NewPCG(1, 0))
	applyChanges := func(count int) {
		for range count {
			operation := makePut(fmt.Sprint(random.IntN(1+random.IntN(500))), strings.Repeat("v", random.IntN(300)))
			if random.IntN(5) == 0 {
				operation = makeDelete(string(operation.GetRequestPut().Key), "")
			}
			if _, err := store.apply(&pb.TxnRequest{Success: []*pb.RequestOp{operation}}); err != nil {
				t.Error(err)
			}
		}
	}
	for round := range 30 {
		applyChanges(500)
		require.NoError(t, store.Compact(store.Revision()-200))
		expected, view := writeCheckpoint(store.OpenView()), store.OpenView()
		var isDone atomic.Bool
		var writers sync.WaitGroup
		writers.Go(func() {
			applyChanges(1000)
			isDone.Store(true)
		})
		writers.Go(store.trim)
		for isEqual := true; isEqual && !isDone.Load(); {
			writer := view.NewCheckpointWriter(nil)
			writer.IncludeValueLengths()
			isEqual = slices.EqualFunc(listChunks(writer), expected, bytes.Equal)
			if !isEqual {
				t.Errorf("round %d: the checkpoint differs from the one of the idle store", round)
			}
		}
		writers.Wait()
		view.Close()
	}
}

// Run it with the race detector, which ignores atomic operations on the mapped records of this store.
func TestCheckpointOfMappedStoreIsUnchangedByConcurrentApply(t *testing.T) {
	const keyCount = 2000
	store := newTestStore(t, Config{})
	store.memory.heapBytes = maxHeapBytes
	putKeys := func(roundCount int) {
		for index := range roundCount * keyCount {
			if _, err := store.apply(&pb.TxnRequest{Success: []*pb.RequestOp{makePut(fmt.Sprint(index%keyCount), "value")}}); err != nil {
				t.Error(err)
			}
		}
	}
	putKeys(1)
	expected, view := writeCheckpoint(store.OpenView()), store.OpenView()
	defer view.Close()
	var isDone atomic.Bool
	var applier sync.WaitGroup
	defer applier.Wait()
	applier.Go(func() {
		putKeys(15)
		isDone.Store(true)
	})
	for !isDone.Load() {
		writer := view.NewCheckpointWriter(nil)
		writer.IncludeValueLengths()
		if !slices.EqualFunc(listChunks(writer), expected, bytes.Equal) {
			t.Fatal("the checkpoint differs from the one of the idle store")
		}
	}
}

func TestCheckpointOfClosedStoreIsRejected(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("key", "value"))
	view := store.OpenView()
	store.Close()
	loader := newTestStore(t, Config{}).NewCheckpointLoader()
	var err error
	for _, chunk := range writeCheckpoint(view) {
		_, err = loader.LoadChunk(chunk)
	}
	if err == nil {
		t.Error("the loader accepted the last chunk")
	}
}
