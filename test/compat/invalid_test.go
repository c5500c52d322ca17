package compat

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
)

func newPutOperation(key string, valueBytes int) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: make([]byte, valueBytes)}}}
}

func newPutOperations(count, valueBytes int) (operations []*pb.RequestOp) {
	for i := range count {
		operations = append(operations, newPutOperation(fmt.Sprintf("key%04d", i), valueBytes))
	}
	return operations
}

func newNestedTxn(operations ...*pb.RequestOp) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: operations}}}
}

func newRangeOfAllKeys() *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}
}

func TestLimitsMatchEtcd(t *testing.T) { runForEachRelease(t, compareLimits) }

func compareLimits(t *testing.T, release harness.EtcdRelease) {
	const maxRequestBytes, maxMessageBytes = 1536 << 10, 2048 << 10
	pair := startServerPair(t, release)
	var requests []proto.Message
	for _, size := range []int{maxRequestBytes - 64, maxRequestBytes, maxMessageBytes - 64, maxMessageBytes} {
		large := bytes.Repeat([]byte("x"), size)
		requests = append(requests,
			&pb.PutRequest{Key: []byte("large"), Value: large, PrevKv: true}, &pb.PutRequest{Value: large},
			&pb.PutRequest{Key: large}, &pb.RangeRequest{Key: large}, &pb.DeleteRangeRequest{Key: large, PrevKv: true},
			&pb.TxnRequest{Compare: []*pb.Compare{{Key: large}}}, &pb.TxnRequest{Failure: []*pb.RequestOp{newPutOperation("large", size)}})
	}
	for _, count := range []int{127, 128, 129} {
		requests = append(requests,
			&pb.TxnRequest{Success: newPutOperations(count, 10<<10)}, &pb.TxnRequest{Failure: newPutOperations(count, 1)},
			&pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte("a")}}, count)},
			&pb.TxnRequest{Success: []*pb.RequestOp{newNestedTxn(newPutOperations(count, 1)...)}})
		nested := newPutOperation("nested", 1)
		for range count - 1 {
			nested = newNestedTxn(nested)
		}
		requests = append(requests, &pb.TxnRequest{Success: []*pb.RequestOp{nested}})
	}
	for i, ttl := range []int64{-1, 0, 1, 2, 3} {
		requests = append(requests, &pb.LeaseGrantRequest{ID: int64(i + 1), TTL: ttl})
	}
	requests = append(requests, &pb.LeaseRevokeRequest{}, &pb.LeaseTimeToLiveRequest{}, &pb.TxnRequest{}, newRangeOfAllKeys())
	for _, request := range requests {
		_, _ = pair.compareRequest(request)
	}
	pair.compareRangeStream(newRangeOfAllKeys())
}

// TestMalformedMessagesMatchEtcd sends every prefix of valid messages and other
// invalid encodings. The text of a decoding error is unspecified.
func TestMalformedMessagesMatchEtcd(t *testing.T) { runForEachRelease(t, compareMalformedMessages) }

func compareMalformedMessages(t *testing.T, release harness.EtcdRelease) {
	pair := startServerPair(t, release)
	put := newPutOperation("key", 3)
	for method, request := range map[string]proto.Message{
		pb.KV_Range_FullMethodName:          &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez"), Limit: 300},
		pb.KV_Put_FullMethodName:            put.GetRequestPut(),
		pb.KV_DeleteRange_FullMethodName:    &pb.DeleteRangeRequest{Key: []byte("key"), PrevKv: true},
		pb.KV_Txn_FullMethodName:            &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("a")}}, Success: []*pb.RequestOp{newNestedTxn(put)}, Failure: []*pb.RequestOp{put}},
		pb.Lease_LeaseRevoke_FullMethodName: &pb.LeaseRevokeRequest{ID: 1 << 40},
		"/etcdserverpb.KV/Undefined":        put,
	} {
		valid, err := proto.Marshal(request)
		harness.RequireNoError(t, err)
		var encodings [][]byte
		for length := range len(valid) + 1 {
			encodings = append(encodings, valid[:length])
		}
		// An unknown field, field number 0, a group, an overlong varint and a repetition.
		for _, suffix := range []string{"\xf8\x07\x01", "\x00\x00", "\x7b\x7c", "\x18\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01", string(valid)} {
			encodings = append(encodings, slices.Concat(valid, []byte(suffix)))
		}
		if release == harness.Etcd37 { // Older releases reject a wrong wire type; see docs/differences.md.
			encodings = append(encodings, slices.Concat(valid, []byte("\x0d\x00\x00\x00\x00")))
		}
		for _, encoding := range encodings {
			raw := &emptypb.Empty{}
			raw.ProtoReflect().SetUnknown(encoding)
			invoke := func(connection *grpc.ClientConn) error {
				return connection.Invoke(harness.NewContext(t), method, raw, &emptypb.Empty{}, load.GetStreamOptions()...)
			}
			if expected, actual := invoke(pair.etcd), invoke(pair.members[0]); status.Code(expected) != status.Code(actual) {
				t.Fatalf("%s with message %x: etcd returned %v, steadykv %v", method, encoding, expected, actual)
			}
			_, _ = pair.compareRequest(newRangeOfAllKeys())
		}
	}
}
