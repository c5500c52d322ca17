package api

import (
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// rawMessage is an encoded message that the codec sends without a copy. gRPC
// frees the buffers once they are written.
type rawMessage struct {
	buffers mem.BufferSlice
}

// encodedMessage is a received message that the codec does not decode.
type encodedMessage struct {
	// data is never reused, so decoded fields may alias it.
	data []byte
}

// codec is gRPC's protobuf codec, extended by rawMessage and encodedMessage.
type codec struct {
	// sentBytes, if not nil, counts the bytes of encoded messages.
	sentBytes *atomic.Uint64
}

func (codec) Name() string { return "proto" }

func (c codec) Marshal(value any) (mem.BufferSlice, error) {
	buffers, err := encodeMessage(value)
	if c.sentBytes != nil {
		c.sentBytes.Add(uint64(buffers.Len()))
	}
	return buffers, err
}

func encodeMessage(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case rawMessage:
		return message.buffers, nil
	case *encodedMessage:
		return mem.BufferSlice{mem.SliceBuffer(message.data)}, nil
	case proto.Message:
		size, options := proto.Size(message), proto.MarshalOptions{UseCachedSize: true}
		if mem.IsBelowBufferPoolingThreshold(size) {
			data, err := options.MarshalAppend(make([]byte, 0, size), message)
			return mem.BufferSlice{mem.SliceBuffer(data)}, err
		}
		pool := mem.DefaultBufferPool()
		buffer := pool.Get(size)
		if _, err := options.MarshalAppend((*buffer)[:0], message); err != nil {
			pool.Put(buffer)
			return nil, err
		}
		return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, nil
	}
	return nil, fmt.Errorf("cannot encode a %T", value)
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	switch message := value.(type) {
	case *encodedMessage:
		message.data = data.Materialize()
		return nil
	case proto.Message:
		buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer buffer.Free()
		return proto.Unmarshal(buffer.ReadOnlyData(), message)
	}
	return fmt.Errorf("cannot decode a %T", value)
}

// decodeRequest decodes data into message, which may alias data afterwards.
func decodeRequest(data []byte, message any) error {
	if encoded, isEncoded := message.(*encodedMessage); isEncoded {
		encoded.data = data
		return nil
	}
	if err := proto.Unmarshal(data, message.(proto.Message)); err != nil {
		return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	return nil
}
