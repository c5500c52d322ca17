package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"steadykv.example/steadykv/internal/base/etcdwire"
)

// This file encodes the responses to most writes and renewals, for which the protobuf
// library needs over twice as long. The field numbers are those of etcd's rpc.proto.

// smallResponse is an encoded response in one allocation.
type smallResponse struct {
	borrowedMessage
	// storage holds a response unless its numbers are negative.
	storage [80]byte
}

// encodeSmallResponse returns nil unless value is a renewal, or the result of one put without the previous value.
func encodeSmallResponse(value any) mem.BufferSlice {
	switch message := value.(type) {
	case *pb.LeaseKeepAliveResponse:
		if message != nil {
			r := newSmallResponse(message.Header)
			r.data = etcdwire.AppendInteger(etcdwire.AppendInteger(r.data, 2, uint64(message.ID)), 3, uint64(message.TTL))
			return r.getBuffers()
		}
	case *pb.PutResponse:
		if message != nil && message.PrevKv == nil {
			return newSmallResponse(message.Header).getBuffers()
		}
	case *pb.TxnResponse:
		if len(message.GetResponses()) == 1 {
			return encodePutTxn(message, message.Responses[0].GetResponsePut())
		}
	}
	return nil
}

// encodePutTxn returns nil unless put, the only result in txn, is present and has no previous value.
func encodePutTxn(txn *pb.TxnResponse, put *pb.PutResponse) mem.BufferSlice {
	if put == nil || put.PrevKv != nil {
		return nil
	}
	const succeededField, responsesField, putField = 2, 3, 2
	var storage [etcdwire.MaxHeaderBytes]byte
	encodedPut, r := etcdwire.AppendHeader(storage[:0], put.Header), newSmallResponse(txn.Header)
	r.data = etcdwire.AppendInteger(r.data, succeededField, protowire.EncodeBool(txn.Succeeded))
	r.data = etcdwire.AppendLengthPrefix(r.data, responsesField, etcdwire.MeasureField(len(encodedPut)))
	r.data = append(etcdwire.AppendLengthPrefix(r.data, putField, len(encodedPut)), encodedPut...)
	return r.getBuffers()
}

func newSmallResponse(header *pb.ResponseHeader) *smallResponse {
	r := new(smallResponse)
	r.data = etcdwire.AppendHeader(r.storage[:0], header)
	return r
}
