package api

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// replicaMark is a boolean field of pb.MemberAddRequest that etcd does not define.
var replicaMark = protowire.AppendVarint(protowire.AppendTag(nil, 1001, protowire.VarintType), 1)

// NewReplicaAddRequest returns the request for a learner that Config.MaxLearners does not limit from cluster version 4.
// That limit protects a leader that replicates to each learner itself.
func NewReplicaAddRequest(peerURLs []string) *pb.MemberAddRequest {
	request := &pb.MemberAddRequest{PeerURLs: peerURLs, IsLearner: true}
	request.ProtoReflect().SetUnknown(bytes.Clone(replicaMark))
	return request
}

func isReplicaAddRequest(request *pb.MemberAddRequest) bool {
	return request.IsLearner && bytes.Equal(request.ProtoReflect().GetUnknown(), replicaMark)
}
