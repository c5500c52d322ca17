package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	// minSharedValueBytes is the size from which a value is sent without a copy.
	minSharedValueBytes = 512
	// minSharingKeys is the number of keys from which encodeRange beats the protobuf library.
	minSharingKeys = 32
	// envelopeChunkBytes is the allocation unit for everything but the shared values.
	envelopeChunkBytes = 32 << 10
	// maxEnvelopeBytes bounds an encoded element of RangeResponse.kvs without its key and value.
	maxEnvelopeBytes = 7 * (1 + 10)
)

// encodeRange encodes response into buffers that alias its large values.
func encodeRange(response *pb.RangeResponse) (mem.BufferSlice, error) {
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
		if size := maxEnvelopeBytes + len(keyValue.Key) + len(copiedValue); size > cap(envelope)-len(envelope) {
			buffers, envelope = append(buffers, mem.SliceBuffer(envelope)), make([]byte, 0, max(size, envelopeChunkBytes))
		}
		envelope = append(appendKeyValuePrefix(envelope, keyValue), copiedValue...)
		if sharedValue != nil {
			buffers, envelope = append(buffers, mem.SliceBuffer(envelope), mem.SliceBuffer(sharedValue)), envelope[len(envelope):]
		}
	}
	return append(buffers, mem.SliceBuffer(envelope)), nil
}

// appendKeyValuePrefix appends an element of RangeResponse.kvs up to the bytes of its value.
func appendKeyValuePrefix(destination []byte, keyValue *mvccpb.KeyValue) []byte {
	const kvsField, keyField, valueField = 2, 1, 5
	var buffer [maxEnvelopeBytes]byte
	fields := buffer[:0]
	for number, value := range [...]int64{2: keyValue.CreateRevision, 3: keyValue.ModRevision, 4: keyValue.Version, 6: keyValue.Lease} {
		fields = appendInteger(fields, protowire.Number(number), uint64(value))
	}
	if len(keyValue.Value) > 0 {
		fields = appendLengthPrefix(fields, valueField, len(keyValue.Value))
	}
	size := protowire.SizeTag(keyField) + protowire.SizeBytes(len(keyValue.Key)) + len(fields) + len(keyValue.Value)
	destination = appendLengthPrefix(appendLengthPrefix(destination, kvsField, size), keyField, len(keyValue.Key))
	return append(append(destination, keyValue.Key...), fields...)
}

func appendLengthPrefix(destination []byte, number protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(destination, number, protowire.BytesType), uint64(length))
}

// encodeRangeChunk is encodeRange for a message of RangeStream.
func encodeRangeChunk(chunk *pb.RangeStreamResponse) (mem.BufferSlice, error) {
	const rangeResponseField = 1
	buffers, err := encodeRange(chunk.RangeResponse)
	return append(mem.BufferSlice{mem.SliceBuffer(appendLengthPrefix(nil, rangeResponseField, buffers.Len()))}, buffers...), err
}
