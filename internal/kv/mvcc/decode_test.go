package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

// buildMixedValue returns an empty, incompressible or compressible value. Some exceed a group.
func buildMixedValue(keyIndex int, revision int64) []byte {
	size := []int{0, 100, 3000, 20_000, 3 * decodeGroupBytes}[keyIndex%5]
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(keyIndex), byte(revision)}).Read(value[:size/(1+keyIndex%2)])
	return value
}

// A large range copies its values after its scan, while they are superseded,
// evicted, compacted and trimmed.
func TestLargeRangeKeepsItsValuesDuringWritesAndTrimming(t *testing.T) {
	const keyCount = 30
	store := newTestStore(t, Config{RecentHistoryBytes: 1 << 19})
	var isFinished atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isFinished.Store(true)
	for range 2 {
		group.Go(func() {
			for !isFinished.Load() {
				response, err := store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
				if err != nil {
					t.Error(err)
					return
				}
				for i, keyValue := range response.Kvs {
					if !bytes.Equal(keyValue.Value, buildMixedValue(i, response.Header.Revision)) {
						t.Errorf("key %q has a wrong value at revision %d", keyValue.Key, response.Header.Revision)
					}
				}
			}
		})
	}
	for revision := int64(2); revision < 60; revision++ {
		var operations []*pb.RequestOp
		for i := range keyCount {
			operations = append(operations, makePut(fmt.Sprintf("%02d", i), string(buildMixedValue(i, revision))))
		}
		store.mustApply(t, operations...)
		require.NoError(t, store.Compact(revision))
		store.trim()
	}
}

func TestDeferredValuesSurviveCompaction(t *testing.T) {
	store := newTestStore(t, Config{})
	value := buildMixedValue(4, 1)
	store.mustApply(t, makePut("a", string(value)), makePut("b", string(value)))
	x, err := store.beginSession(modeRead)
	defer x.end()
	require.NoError(t, err)
	items, _, err := x.collectRange(&rangeQuery{keys: makeOpenRange([]byte("a"))}, x.baseRevision)
	require.NoError(t, err)
	x.unlock()

	store.mustApply(t, makeDelete("a", "c"))
	store.mustApply(t, makePut("c", ""))
	require.NoError(t, store.Compact(store.Revision()))
	store.trim()
	keyValues, err := store.fetcher.makeKeyValues(items, true)
	if err != nil || !bytes.Equal(keyValues[1].Value, value) {
		t.Fatalf("the value of key b is lost: error = %v", err)
	}
}
