package api

import (
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/api/serving"
)

// encodedMessage is a received message that the codec does not decode or copy.
// The receiver frees buffer, also after it has sent the message on.
type encodedMessage struct {
	buffer mem.Buffer
}

// borrowedMessage is an encoded message that the codec sends without a copy or an allocation.
type borrowedMessage struct {
	data    mem.SliceBuffer
	buffers [1]mem.Buffer
}

func (m *borrowedMessage) getBuffers() mem.BufferSlice {
	m.buffers[0] = &m.data
	return m.buffers[:]
}

// codec is gRPC's protobuf codec, extended by encodedMessage and borrowedMessage.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(value any) (mem.BufferSlice, error) { return encodeMessage(value) }

func encodeMessage(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case *borrowedMessage:
		return message.getBuffers(), nil
	case *encodedMessage:
		message.buffer.Ref()
		return mem.BufferSlice{message.buffer}, nil
	case *pb.RangeResponse:
		if len(message.GetKvs()) >= minSharingKeys {
			return encodeRange(message)
		}
	case *pb.RangeStreamResponse:
		if len(message.GetRangeResponse().GetKvs()) >= minSharingKeys {
			return encodeRangeChunk(message)
		}
	}
	if buffers := encodeSmallResponse(value); buffers != nil {
		return buffers, nil
	}
	message, isProtobuf := value.(proto.Message)
	if !isProtobuf {
		return nil, fmt.Errorf("cannot encode a %T", value)
	}
	size, options := proto.Size(message), proto.MarshalOptions{UseCachedSize: true}
	if mem.IsBelowBufferPoolingThreshold(size) {
		data, err := options.MarshalAppend(make([]byte, 0, size), message)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	buffer := serving.MessageBuffers.Get(size)
	if _, err := options.MarshalAppend((*buffer)[:0], message); err != nil {
		serving.MessageBuffers.Put(buffer)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(buffer, serving.MessageBuffers)}, nil
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	switch message := value.(type) {
	case *encodedMessage:
		message.buffer = data.MaterializeToBuffer(serving.MessageBuffers)
		return nil
	case proto.Message:
		buffer := data.MaterializeToBuffer(serving.MessageBuffers)
		defer buffer.Free()
		return proto.Unmarshal(buffer.ReadOnlyData(), message)
	}
	return fmt.Errorf("cannot decode a %T", value)
}

// decodeRequest decodes data into the empty message.
func decodeRequest(data []byte, message any) error {
	if err := proto.Unmarshal(data, message.(proto.Message)); err != nil {
		return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	return nil
}
