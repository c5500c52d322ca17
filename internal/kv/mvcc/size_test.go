package mvcc

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestMeasureRangeBracketsTheResponse(t *testing.T) {
	const keyCount, valueBytes = 100, 10_000
	store := newTestStore(t, Config{})
	for i := range keyCount {
		store.mustApply(t, makePut(fmt.Sprint("key/", i), strings.Repeat("v", valueBytes)))
	}
	for _, options := range []*pb.RangeRequest{
		{},
		{Limit: 10},
		{Revision: 21},
		{MinModRevision: 90},
		{KeysOnly: true},
		{CountOnly: true},
		{Limit: 3, SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND},
	} {
		options.Key, options.RangeEnd = []byte("key/"), []byte("key0")
		response, err := store.Range(options)
		require.NoError(t, err)
		var encodedBytes int64
		for _, keyValue := range response.Kvs {
			encodedBytes += int64(proto.Size(keyValue))
		}
		size := store.MeasureRange(nil, options)
		var sortBytes int64
		if options.SortTarget != pb.RangeRequest_KEY {
			sortBytes = keyCount * (sortItemBytes + int64(len("key/99")))
		}
		if size.MinEncodedBytes > encodedBytes || size.MemoryBytes < encodedBytes || size.MemoryBytes > sortBytes+encodedBytes+int64(len(response.Kvs))*responseItemBytes {
			t.Errorf("request {%v} has the size %+v, but %d keys of %d bytes in total", options, size, len(response.Kvs), encodedBytes)
		}
	}
}
