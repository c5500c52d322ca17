package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/etcdwire"
)

const (
	// minSharedValueBytes is the size from which a value is sent without a copy.
	minSharedValueBytes = 512
	// minSharingKeys is the number of keys from which encodeRange beats the protobuf library.
	minSharingKeys = 32
	// envelopeChunkBytes is the allocation unit for everything but the shared values.
	envelopeChunkBytes = 32 << 10
)

// encodeRange encodes response into buffers that alias its large values.
func encodeRange(response *pb.RangeResponse) (mem.BufferSlice, error) {
	const kvsField = 2
	envelope, err := proto.Marshal(&pb.RangeResponse{Header: response.Header, More: response.More, Count: response.Count})
	if err != nil {
		return nil, err
	}
	buffers := make(mem.BufferSlice, 0, 2*len(response.Kvs)+1)
	for _, keyValue := range response.Kvs {
		copiedValue, sharedValue := keyValue.Value, []byte(nil)
		if len(copiedValue) >= minSharedValueBytes {
			copiedValue, sharedValue = nil, copiedValue
		}
		if size := etcdwire.MaxKeyValueOverheadBytes + len(keyValue.Key) + len(copiedValue); size > cap(envelope)-len(envelope) {
			buffers, envelope = append(buffers, mem.SliceBuffer(envelope)), make([]byte, 0, max(size, envelopeChunkBytes))
		}
		envelope = append(etcdwire.AppendKeyValueStart(envelope, kvsField, keyValue), copiedValue...)
		if sharedValue != nil {
			buffers, envelope = append(buffers, mem.SliceBuffer(envelope), mem.SliceBuffer(sharedValue)), envelope[len(envelope):]
		}
		envelope = etcdwire.AppendKeyValueEnd(envelope, keyValue)
	}
	return append(buffers, mem.SliceBuffer(envelope)), nil
}

// encodeRangeChunk is encodeRange for a message of RangeStream.
func encodeRangeChunk(chunk *pb.RangeStreamResponse) (mem.BufferSlice, error) {
	const rangeResponseField = 1
	buffers, err := encodeRange(chunk.RangeResponse)
	return append(mem.BufferSlice{mem.SliceBuffer(etcdwire.AppendLengthPrefix(nil, rangeResponseField, buffers.Len()))}, buffers...), err
}
