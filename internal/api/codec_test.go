package api

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// encodeUpdate returns a Kubernetes update, or a create if modRevision is 0.
func encodeUpdate(t testing.TB, modRevision int64, valueBytes int) []byte {
	key := []byte("/registry/pods/default/example")
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{{Target: pb.Compare_MOD, Key: key, TargetUnion: &pb.Compare_ModRevision{ModRevision: modRevision}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: make([]byte, valueBytes), Lease: -modRevision}}}},
	}
	if modRevision != 0 {
		request.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}}
	}
	data, err := proto.Marshal(request)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// checkSimpleTxn compares simpleTxn.decode with the protobuf library and reports whether it accepted data.
func checkSimpleTxn(t *testing.T, data []byte) bool {
	var actual, expected pb.TxnRequest
	isAccepted := new(simpleTxn).decode(data, &actual)
	if isAccepted {
		if err := proto.Unmarshal(data, &expected); err != nil {
			t.Fatalf("accepted the malformed request %x: %v", data, err)
		}
	}
	if !proto.Equal(&actual, &expected) {
		t.Fatalf("decoded %x as %v, expected %v", data, &actual, &expected)
	}
	return isAccepted
}

func TestSimpleTxnMatchesProtobufAfterAnyByteChange(t *testing.T) {
	for _, modRevision := range []int64{0, 300} {
		data := encodeUpdate(t, modRevision, 3)
		if !checkSimpleTxn(t, data) {
			t.Errorf("the request with mod revision %d was not accepted", modRevision)
		}
		for i := range data {
			checkSimpleTxn(t, data[:i])
			// 256 increments restore the byte.
			for range 256 {
				data[i]++
				checkSimpleTxn(t, data)
			}
		}
	}
}

func FuzzDecodeSimpleTxn(f *testing.F) {
	f.Add(encodeUpdate(f, 0, 0))
	f.Add(encodeUpdate(f, 300, 3))
	f.Fuzz(func(t *testing.T, data []byte) { checkSimpleTxn(t, data) })
}

func BenchmarkDecodeTxn(b *testing.B) {
	data := encodeUpdate(b, 300, 4096)
	memory := callMemory{encodedRequest: data}
	for name, decode := range map[string]func(*pb.TxnRequest) error{
		"simple":   func(request *pb.TxnRequest) error { return memory.decodeRequest(request) },
		"protobuf": func(request *pb.TxnRequest) error { return proto.Unmarshal(data, request) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := decode(new(pb.TxnRequest)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
