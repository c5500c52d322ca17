package fairness

import (
	"bytes"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestClassify(t *testing.T) {
	key, otherKey := []byte("/registry/pods/a"), []byte("/other")
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: []byte("value")}}}
	get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: otherKey}}}
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: []*pb.RequestOp{put, put}}}}
	compares := []*pb.Compare{{Key: key}}
	for name, test := range map[string]struct {
		method    string
		request   proto.Message
		key       []byte
		kind      Kind
		extraCost int64
	}{
		"put":              {pb.KV_Put_FullMethodName, put.GetRequestPut(), key, KindWrite, 0},
		"get":              {pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}, key, KindRead, 0},
		"list":             {pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key, RangeEnd: otherKey}, key, KindScan, 0},
		"range delete":     {pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{Key: key, RangeEnd: otherKey}, key, KindWrite, rangeDeleteCost},
		"compare-and-swap": {pb.KV_Txn_FullMethodName, &pb.TxnRequest{Compare: compares, Success: []*pb.RequestOp{put}, Failure: []*pb.RequestOp{get}}, key, KindWrite, 0},
		"read transaction": {pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: []*pb.RequestOp{get, get}}, otherKey, KindRead, operationCost},
		"128 puts":         {pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{put}, 128)}, key, KindWrite, 127 * operationCost},
		"nested":           {pb.KV_Txn_FullMethodName, &pb.TxnRequest{Failure: []*pb.RequestOp{nested, get}}, key, KindWrite, 2 * operationCost},
		"grant":            {pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{TTL: 5}, nil, KindWrite, 0},
		"compaction":       {pb.KV_Compact_FullMethodName, &pb.CompactionRequest{Revision: 5}, nil, KindOther, 0},
	} {
		request, err := proto.Marshal(test.request)
		if err != nil {
			t.Fatal(err)
		}
		expectedCost := CallCost + int64(len(request)) + test.extraCost
		if actual := Classify(test.method, request); !bytes.Equal(actual.Key, test.key) || actual.Kind != test.kind || actual.Cost != expectedCost {
			t.Errorf("%s: key=%q, kind=%d, cost=%d, expected %q, %d and %d", name, actual.Key, actual.Kind, actual.Cost, test.key, test.kind, expectedCost)
		}
	}
}

func TestGetPrefix(t *testing.T) {
	for key, expected := range map[string][PrefixDepth]string{
		"/registry/pods/default/a/b": {"/registry/", "/registry/pods/", "/registry/pods/default/"},
		"locks/a":                    {"locks/", "locks/", "locks/"},
		"/key":                       {},
		"":                           {},
	} {
		for index := range expected {
			if actual := string(GetPrefix([]byte(key), index+1)); actual != expected[index] {
				t.Errorf("GetPrefix(%q, %d) returned %q, expected %q", key, index+1, actual, expected[index])
			}
		}
	}
}

func FuzzClassify(f *testing.F) {
	f.Add([]byte("\x12\x07\x12\x05\x0a\x03/a/"))
	f.Fuzz(func(t *testing.T, request []byte) {
		class := Classify(pb.KV_Txn_FullMethodName, request)
		if class.Cost < CallCost+int64(len(request)) || !bytes.Contains(request, GetPrefix(class.Key, PrefixDepth)) {
			t.Errorf("class=%+v, expected at least the cost of its bytes and a key of the request", class)
		}
	})
}
