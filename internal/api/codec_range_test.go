package api

import (
	"math"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func TestEncodeRangeMatchesProtobuf(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	drawBytes := func() []byte {
		data := make([]byte, []int{0, 1, 200, minSharedValueBytes - 1, minSharedValueBytes, 2 * envelopeChunkBytes}[random.IntN(6)])
		_, _ = source.Read(data)
		return data
	}
	drawInteger := func() int64 { return []int64{0, 1, -1, math.MaxInt64}[random.IntN(4)] }
	for range 50 {
		response := &pb.RangeResponse{Count: drawInteger(), More: random.IntN(2) == 0}
		if random.IntN(2) == 0 {
			response.Header = &pb.ResponseHeader{Revision: drawInteger()}
		}
		for range minSharingKeys + random.IntN(50) {
			response.Kvs = append(response.Kvs, &mvccpb.KeyValue{
				Key: drawBytes(), Value: drawBytes(),
				CreateRevision: drawInteger(), ModRevision: drawInteger(), Version: drawInteger(), Lease: drawInteger(),
			})
		}
		for _, expected := range []proto.Message{response, &pb.RangeStreamResponse{RangeResponse: response}} {
			buffers, err := encodeMessage(expected)
			if err != nil {
				t.Fatal(err)
			}
			actual := expected.ProtoReflect().New().Interface()
			if err := proto.Unmarshal(buffers.Materialize(), actual); err != nil || !proto.Equal(actual, expected) {
				t.Fatalf("a %T of %d keys changed in the encoding; error: %v", expected, len(response.Kvs), err)
			}
		}
	}
}
