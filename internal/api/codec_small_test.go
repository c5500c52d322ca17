package api

import (
	"bytes"
	"math"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func newPutTxn(header *pb.ResponseHeader, hasSucceeded bool, puts ...*pb.PutResponse) *pb.TxnResponse {
	txn := &pb.TxnResponse{Header: header, Succeeded: hasSucceeded}
	for _, put := range puts {
		txn.Responses = append(txn.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: put}})
	}
	return txn
}

func TestSmallResponsesMatchProtobuf(t *testing.T) {
	headers := []*pb.ResponseHeader{
		nil, {}, {Revision: 7}, {ClusterId: 1, MemberId: 200, Revision: 1 << 40, RaftTerm: 3},
		{ClusterId: math.MaxUint64, MemberId: math.MaxUint64, Revision: -1, RaftTerm: math.MaxUint64},
	}
	for _, header := range headers {
		put, putWithPrevious := &pb.PutResponse{Header: header}, &pb.PutResponse{Header: header, PrevKv: &mvccpb.KeyValue{Key: []byte("key")}}
		deletion := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: &pb.DeleteRangeResponse{Deleted: 1}}}
		for message, isSmall := range map[proto.Message]bool{
			put: true, newPutTxn(header, true, put): true, newPutTxn(headers[4], false, put): true,
			&pb.LeaseKeepAliveResponse{Header: header}: true, &pb.LeaseKeepAliveResponse{Header: header, ID: -5, TTL: 30}: true,
			putWithPrevious: false, newPutTxn(header, true, putWithPrevious): false, newPutTxn(header, true, put, put): false,
			newPutTxn(header, true): false, &pb.TxnResponse{Header: header, Responses: []*pb.ResponseOp{deletion}}: false,
		} {
			expected, _ := proto.Marshal(message)
			actual, err := encodeMessage(message)
			if err != nil || !bytes.Equal(actual.Materialize(), expected) {
				t.Errorf("encodeMessage(%v)=%x, %v, expected %x", message, actual.Materialize(), err, expected)
			}
			if isEncoded := encodeSmallResponse(message) != nil; isEncoded != isSmall {
				t.Errorf("encodeSmallResponse(%v): isEncoded=%t, expected %t", message, isEncoded, isSmall)
			}
		}
	}
}

// A field that a later release of etcd's API adds would be missing from the encoding.
func TestSmallResponsesHaveNoOtherFields(t *testing.T) {
	for message, expected := range map[proto.Message]int{&pb.PutResponse{}: 2, &pb.TxnResponse{}: 3, &pb.LeaseKeepAliveResponse{}: 3} {
		if actual := message.ProtoReflect().Descriptor().Fields().Len(); actual != expected {
			t.Errorf("%T has %d fields, expected %d", message, actual, expected)
		}
	}
}

func BenchmarkEncodePutTxn(b *testing.B) {
	header := &pb.ResponseHeader{ClusterId: 1 << 60, MemberId: 1 << 61, Revision: 1 << 30, RaftTerm: 3}
	txn := newPutTxn(header, true, &pb.PutResponse{Header: &pb.ResponseHeader{Revision: 1 << 30}})
	b.Run("steadykv", func(b *testing.B) {
		for b.Loop() {
			_, _ = encodeMessage(txn)
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			_, _ = proto.Marshal(txn)
		}
	})
}
