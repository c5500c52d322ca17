package mvcc

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestReleaseOfScratchPoisonsTheWholeResponse(t *testing.T) {
	resident := newTestStore(t, Config{})
	const keyCount = 300
	for i := range keyCount {
		resident.mustApply(t, makePut(fmt.Sprintf("key/%03d", i), strings.Repeat("value", 1+i)))
	}
	for _, store := range []testStore{resident, resident.restart(t)} {
		var scratch Scratch
		response, err := store.RangeInto(&scratch, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
		require.NoError(t, err)
		var parts [][]byte
		for i, keyValue := range response.Kvs {
			if expected := strings.Repeat("value", 1+i); string(keyValue.Value) != expected {
				t.Fatalf("key=%q has value=%q, expected %q", keyValue.Key, keyValue.Value, expected)
			}
			parts = append(parts, keyValue.Key, keyValue.Value)
		}
		scratch.Release()
		if all := bytes.Join(parts, nil); len(parts) != 2*keyCount || bytes.Count(all, []byte{pool.PoisonByte}) != len(all) || response.Kvs != nil {
			t.Errorf("a part of the response with %d keys outlived Release", len(parts)/2)
		}
	}
}

func TestSearchForOldestKeyCopiesOneKey(t *testing.T) {
	store := newTestStore(t, Config{})
	for i := range 1000 {
		store.mustApply(t, makePut(fmt.Sprintf("lock/%03d", (500+i)%1000), "value"))
	}
	for order, expectedKey := range map[pb.RangeRequest_SortOrder]string{pb.RangeRequest_ASCEND: "lock/500", pb.RangeRequest_DESCEND: "lock/499"} {
		var scratch Scratch
		response, err := store.RangeInto(&scratch, &pb.RangeRequest{Key: []byte("lock/"), RangeEnd: []byte("lock0"), Limit: 1, SortTarget: pb.RangeRequest_CREATE, SortOrder: order})
		require.NoError(t, err)
		if len(response.Kvs) != 1 || string(response.Kvs[0].Key) != expectedKey || !response.More || response.Count != 1000 || scratch.GetByteCount() > 1024 {
			t.Errorf("response=%v took %d bytes, expected key=%s of 1000 in at most 1024 bytes", response, scratch.GetByteCount(), expectedKey)
		}
	}
}
