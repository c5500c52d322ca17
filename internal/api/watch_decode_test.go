package api

import (
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func encodeCreation(t *testing.T, creation *pb.WatchCreateRequest) []byte {
	data, err := proto.Marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: creation}})
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// Three of four requests are damaged: a byte is replaced, the end is cut off, or another request follows.
func TestWatchRequestDecoderMatchesProtobuf(t *testing.T) {
	random, decoder, decodedCount := rand.New(rand.NewPCG(1, 1)), new(watchRequestDecoder), 0
	for range 20_000 {
		data := encodeCreation(t, &pb.WatchCreateRequest{
			Key: []byte("key")[:random.IntN(4)], RangeEnd: []byte("end")[:random.IntN(4)], StartRevision: random.Int64N(300) - 100, WatchId: random.Int64N(3) << 40,
			ProgressNotify: random.IntN(2) == 0, PrevKv: random.IntN(2) == 0, Fragment: random.IntN(2) == 0,
			Filters: make([]pb.WatchCreateRequest_FilterType, random.IntN(6)/5),
		})
		switch random.IntN(4) {
		case 0:
			data[random.IntN(len(data))] = byte(random.IntN(256))
		case 1:
			data = data[:random.IntN(len(data))]
		case 2:
			data = slices.Concat(data, encodeCreation(t, &pb.WatchCreateRequest{WatchId: 7}))
		}
		expected := new(pb.WatchRequest)
		expectedErr := proto.Unmarshal(data, expected)
		actual, err := decoder.decode(data)
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(actual, expected) {
			t.Fatalf("data=%x: decoded %v with error %v, expected %v with error %v", data, actual, err, expected, expectedErr)
		}
		if actual.GetCreateRequest() == &decoder.creation {
			decodedCount++
		}
		*decoder = watchRequestDecoder{}
	}
	if decodedCount < 4000 {
		t.Errorf("only %d requests were decoded without protobuf", decodedCount)
	}
}
