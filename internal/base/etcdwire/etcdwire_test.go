package etcdwire

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func FuzzEncodingMatchesProtobuf(f *testing.F) {
	f.Add([]byte(nil), []byte(nil), int64(0), int64(0), int64(0), int64(0))
	f.Add([]byte("key"), make([]byte, 127), int64(1), int64(128), int64(3), int64(0))
	f.Add(make([]byte, 200), make([]byte, 20_000), int64(-1), int64(-2), int64(-3), int64(-4))
	f.Fuzz(func(t *testing.T, key, value []byte, a, b, c, d int64) {
		full := &mvccpb.KeyValue{Key: key, Value: value, CreateRevision: a, ModRevision: b, Version: c, Lease: d}
		for _, event := range []*mvccpb.Event{{}, {Kv: full}, {Type: mvccpb.DELETE, Kv: &mvccpb.KeyValue{Key: key, ModRevision: a}, PrevKv: full}} {
			expected, _ := proto.Marshal(event)
			if actual := AppendEvent(nil, event); !bytes.Equal(actual, expected) || MeasureEvent(event) != len(expected) {
				t.Errorf("AppendEvent=%x and MeasureEvent=%d, expected %x", actual, MeasureEvent(event), expected)
			}
		}
		if overheadBytes := len(appendKeyValue(nil, 2, full)) - len(key) - len(value); overheadBytes > MaxKeyValueOverheadBytes {
			t.Errorf("overheadBytes=%d, expected at most %d", overheadBytes, MaxKeyValueOverheadBytes)
		}
		header := &pb.ResponseHeader{ClusterId: uint64(a), MemberId: uint64(b), Revision: c, RaftTerm: uint64(d)}
		expected, _ := proto.Marshal(&pb.PutResponse{Header: header})
		if actual := AppendHeader(nil, header); !bytes.Equal(actual, expected) || len(actual) > MaxHeaderBytes {
			t.Errorf("AppendHeader=%x, expected %x", actual, expected)
		}
	})
}

// A field that a later release of etcd's API adds would be missing from the encoding.
func TestMessagesHaveNoOtherFields(t *testing.T) {
	for message, expected := range map[proto.Message]int{&pb.ResponseHeader{}: 4, &mvccpb.KeyValue{}: 6, &mvccpb.Event{}: 3} {
		if actual := message.ProtoReflect().Descriptor().Fields().Len(); actual != expected {
			t.Errorf("%T has %d fields, expected %d", message, actual, expected)
		}
	}
}
