package mvcc

import (
	"bytes"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

// etcd sorts all keys before it applies the limit, as this store does without a limit.
func TestLimitKeepsTheOrderOfTiesInALargeRange(t *testing.T) {
	store := newTestStore(t, Config{})
	for index := range 140_032 {
		store.mustApply(t, makePut(fmt.Sprintf("key%06d", index), ""))
	}
	for index := range 10 {
		store.mustApply(t, makePut(fmt.Sprintf("key%06d", 13_000*index), ""))
	}
	getFirstKey := func(limit int64) []byte {
		response, err := store.Range(&pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez"), SortTarget: pb.RangeRequest_VERSION, SortOrder: pb.RangeRequest_ASCEND, Limit: limit})
		require.NoError(t, err)
		return response.Kvs[0].Key
	}
	if actual, expected := getFirstKey(1), getFirstKey(0); !bytes.Equal(actual, expected) {
		t.Errorf("the first key is %s, but %s without a limit", actual, expected)
	}
}
