package faults

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/test/harness"
)

func invokeEncoded(t *testing.T, cluster *harness.Cluster, member *harness.Member, method string, request []byte) ([]byte, error) {
	return harness.InvokeEncoded(harness.NewContext(t), cluster.NewClient(member).ActiveConnection(), method, request)
}

var openRequest = requestid.AppendOpenRequest(nil, requestid.OpenRequest{Secret: 1, SlotCount: requestid.MinSessionSlots})

func TestCopiesOfAWriteGetOneOutcomeOnEveryMemberAndAfterRestarts(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	var session requestid.Session
	harness.WaitUntil(t, "a session opens", func() bool {
		response, err := invokeEncoded(t, cluster, cluster.Members[0], requestid.OpenMethod, openRequest)
		session = requestid.ReadSession(wire.NewReader(response))
		return err == nil
	})
	putThroughMember(t, cluster, cluster.Members[0], "key", []byte("old"))
	type response interface {
		proto.Message
		GetHeader() *pb.ResponseHeader
	}
	writes := []struct {
		method   string
		request  proto.Message
		expected response
		outcome  error
	}{
		{pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("key"), PrevKv: true}, &pb.PutResponse{}, nil},
		{pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("key"), Lease: 7}, &pb.PutResponse{}, rpctypes.ErrGRPCLeaseNotFound},
		{pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{TTL: 600, ID: 7}, &pb.LeaseGrantResponse{}, nil},
		{pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{TTL: 600}, &pb.LeaseGrantResponse{}, nil},
		{pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{Key: []byte("key")}, &pb.DeleteRangeResponse{}, nil},
		{pb.KV_Compact_FullMethodName, &pb.CompactionRequest{Revision: 2}, &pb.CompactionResponse{}, nil},
	}
	for memberIndex, member := range cluster.Members {
		member.Kill()
		cluster.StartMembers(member)
		cluster.WaitForMembers(cluster.Members...)
		for slot, write := range writes {
			request, err := proto.MarshalOptions{}.MarshalAppend(requestid.AppendID(nil, requestid.ID{Session: session, Slot: uint32(slot), Sequence: 1}), write.request)
			harness.RequireNoError(t, err)
			encoded, err := invokeEncoded(t, cluster, member, requestid.FormatWriteMethod(write.method), request)
			harness.RequireNoError(t, err)
			encoded, outcome := requestid.DecodeOutcome(encoded)
			actual := write.expected.ProtoReflect().New().Interface().(response)
			harness.RequireNoError(t, proto.Unmarshal(encoded, actual))
			if outcome == nil {
				actual.GetHeader().MemberId, actual.GetHeader().RaftTerm = 0, 0
			}
			if memberIndex == 0 {
				proto.Merge(write.expected, actual)
			}
			if !errors.Is(outcome, write.outcome) || !proto.Equal(actual, write.expected) {
				t.Errorf("member %d answers %v with %v and %v, expected %v and %v", memberIndex, write.request, actual, outcome, write.expected, write.outcome)
			}
		}
	}
}
