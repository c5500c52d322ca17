package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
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
			r.data = appendInteger(appendInteger(r.data, 2, uint64(message.ID)), 3, uint64(message.TTL))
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
	var storage [maxHeaderBytes]byte
	encodedPut, r := appendHeader(storage[:0], put.Header), newSmallResponse(txn.Header)
	r.data = appendInteger(r.data, succeededField, protowire.EncodeBool(txn.Succeeded))
	r.data = appendLengthPrefix(r.data, responsesField, protowire.SizeTag(putField)+protowire.SizeBytes(len(encodedPut)))
	r.data = append(appendLengthPrefix(r.data, putField, len(encodedPut)), encodedPut...)
	return r.getBuffers()
}

func newSmallResponse(header *pb.ResponseHeader) *smallResponse {
	r := new(smallResponse)
	r.data = appendHeader(r.storage[:0], header)
	return r
}

// maxHeaderBytes bounds the result of appendHeader, whose length therefore takes one byte.
const maxHeaderBytes = 2 + 4*(1+10)

// appendHeader appends field 1 of a response, unless header is nil.
func appendHeader(destination []byte, header *pb.ResponseHeader) []byte {
	if header == nil {
		return destination
	}
	destination = appendLengthPrefix(destination, 1, 0)
	start := len(destination)
	destination = appendInteger(appendInteger(destination, 1, header.ClusterId), 2, header.MemberId)
	destination = appendInteger(appendInteger(destination, 3, uint64(header.Revision)), 4, header.RaftTerm)
	destination[start-1] = byte(len(destination) - start)
	return destination
}

// appendInteger appends a field, unless value is 0.
func appendInteger(destination []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return destination
	}
	return protowire.AppendVarint(protowire.AppendTag(destination, number, protowire.VarintType), value)
}
