package api

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func countDecodedOperations(request *pb.TxnRequest) int64 {
	count := int64(len(request.GetCompare()))
	for _, operation := range slices.Concat(request.GetSuccess(), request.GetFailure()) {
		count += 1 + countDecodedOperations(operation.GetRequestTxn())
	}
	return count
}

func TestDeepNestingIsExcessiveBeforeDecoding(t *testing.T) {
	request := &pb.TxnRequest{}
	for nesting := range maxTxnNesting + 2 {
		encoded, _ := proto.Marshal(request)
		if count := countOperations(encoded, 0); (count >= excessiveOperationCount) != (nesting > maxTxnNesting) {
			t.Fatalf("counted %d operations in %d nested transactions", count, nesting)
		}
		request = &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}}}
	}
}

func FuzzCountOperations(f *testing.F) {
	inner := &pb.TxnRequest{Compare: []*pb.Compare{{}, {}}, Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{}}}}}
	encoded, _ := proto.Marshal(&pb.TxnRequest{Success: []*pb.RequestOp{{}, {Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}}})
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		var request pb.TxnRequest
		if count := countOperations(data, 0); proto.Unmarshal(data, &request) == nil && count < countDecodedOperations(&request) {
			t.Errorf("counted %d operations in {%v}", count, &request)
		}
	})
}
