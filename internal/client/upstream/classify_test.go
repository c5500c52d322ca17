package upstream

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/client/hedging"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

func FuzzTxnHasARequestIDUnlessItOnlyReads(f *testing.F) {
	read := encodeConstant(&pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a")}}})
	write := encodeConstant(&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a")}}})
	// Of several fields of a oneof, the last counts.
	for _, operation := range [][]byte{nil, read, write, slices.Concat(read, write), slices.Concat(write, read), slices.Concat(write, []byte{8, 0}), {0x22, 0}} {
		f.Add(append([]byte{0x12, byte(len(operation))}, operation...))
		f.Add(append([]byte{0x1a, byte(len(operation))}, operation...))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		kind, request := classifyRequest(pb.KV_Txn_FullMethodName, body), new(pb.TxnRequest)
		if proto.Unmarshal(body, request) != nil || mvcc.ValidateTxn(request, 128) != nil {
			return
		}
		if !mvcc.IsReadOnly(request) && kind != hedging.KindWrite {
			t.Errorf("%v has the kind %v", request, kind)
		}
	})
}

func TestChangesWithoutRequestIDsAreSentOnce(t *testing.T) {
	for _, method := range []string{
		pb.Cluster_MemberAdd_FullMethodName, pb.Auth_UserAdd_FullMethodName, pb.Maintenance_Defragment_FullMethodName, pb.Maintenance_Alarm_FullMethodName, "/v3lockpb.Lock/Lock",
	} {
		if kind := classifyRequest(method, encodeConstant(&pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE})); kind != hedging.KindOnce {
			t.Errorf("%s has the kind %v", method, kind)
		}
	}
}

func FuzzEndpoint(f *testing.F) {
	for _, text := range []string{"a:1", "https://[::1]:2379/", "unix:///run/a", "http://a", "ftp://a:1", "http://a:1/b", ":1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseEndpoint(text, true); err == nil {
			if repeated, err := parseEndpoint(parsed.String(), false); err != nil || repeated != parsed {
				t.Errorf("%q is parsed as %v, and that as %v with the error %v", text, parsed, repeated, err)
			}
		}
	})
}

func TestNoPlaintextOrLoopbackURLOfARemoteClusterIsLearned(t *testing.T) {
	list := &pb.MemberListResponse{Members: []*pb.Member{
		{ClientURLs: []string{"http://a:1", "https://localhost:1", "https://127.0.0.1:1", "https://0.0.0.0:1", "unixs://a", "https://a:1"}},
		{ClientURLs: []string{"https://b:1"}, IsLearner: true},
	}}
	if members := (&Cluster{requiresTLS: true}).convertMembers(list, false); len(members) != 1 || !slices.Equal(members[0].URLs, []string{"https://a:1"}) {
		t.Errorf("learned %v, expected only https://a:1", members)
	}
}
