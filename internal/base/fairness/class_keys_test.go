package fairness

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestCommonPrefixCoversAllWrittenKeys(t *testing.T) {
	put := func(key string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}}
	}
	get := func(key, end string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end)}}}
	}
	deleteRange := func(key, end string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}}}
	}
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Failure: []*pb.RequestOp{put("/tenant/a")}}}}
	for name, test := range map[string]struct {
		operations        []*pb.RequestOp
		key, commonPrefix string
	}{
		"only a compare":     {nil, "/critical/a", "/critical/a"},
		"another put":        {[]*pb.RequestOp{put("/tenant/a")}, "/tenant/a", "/tenant/a"},
		"reads around a put": {[]*pb.RequestOp{get("/a", ""), put("/critical/b"), get("/b", "")}, "/critical/b", "/critical/b"},
		"two critical puts":  {[]*pb.RequestOp{put("/critical/a"), put("/critical/b")}, "/critical/a", "/critical/"},
		"nested put":         {[]*pb.RequestOp{put("/critical/a"), nested}, "/critical/a", "/"},
		"another read":       {[]*pb.RequestOp{get("/tenant/a", "")}, "/critical/a", "/"},
		"prefix delete":      {[]*pb.RequestOp{deleteRange("/critical/", clientv3.GetPrefixRangeEnd("/critical/"))}, "/critical/", "/critical/"},
		"later page":         {[]*pb.RequestOp{get("/critical/m", clientv3.GetPrefixRangeEnd("/critical/"))}, "/critical/a", "/critical/"},
		"longer range":       {[]*pb.RequestOp{deleteRange("/critical/", "/critical0a")}, "/critical/", "/critical"},
		"unbounded range":    {[]*pb.RequestOp{get("/critical/", "\x00")}, "/critical/a", ""},
	} {
		request := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("/critical/a")}}, Success: test.operations}
		class := Classify(pb.KV_Txn_FullMethodName, require.Value(proto.Marshal(request)))
		if string(class.Key) != test.key || string(class.GetCommonPrefix()) != test.commonPrefix {
			t.Errorf("%s: key=%q and common prefix=%q, expected %q and %q", name, class.Key, class.GetCommonPrefix(), test.key, test.commonPrefix)
		}
	}
}

func TestClassifyTakesTheLastOfARepeatedField(t *testing.T) {
	request := require.Value(proto.Marshal(&pb.RangeRequest{Key: []byte("decoy")}))
	request = append(request, "\x12\x00"...) // An empty range_end.
	request = require.Value(proto.MarshalOptions{}.MarshalAppend(request, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}))
	if class := Classify(pb.KV_Range_FullMethodName, request); string(class.Key) != "a" || class.Kind != KindScan {
		t.Errorf("key=%q and kind=%d, expected a and KindScan", class.Key, class.Kind)
	}
}
