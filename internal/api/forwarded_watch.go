package api

import (
	"context"
	"encoding/binary"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// A gRPC client receives each message whole, and does not reveal its size first. So a member
// that forwards a watch stream asks for an announcement before each large response. That message
// is announcementTag, which starts no protobuf message, and the size as 4 big-endian bytes.
const (
	announcesSizesKey = "steadykv-announces-sizes"
	announcementTag   = 0
	announcementBytes = 5
	// forwardedCopyCount counts a response's frames, its contiguous form and a relay's copy.
	forwardedCopyCount = 3
)

// markForwardedWatch adds the metadata of a watch stream that is read through a reservingStream.
func markForwardedWatch(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, endsOnCloseKey, "true", announcesSizesKey, "true")
}

// announceResponse precedes a watch response of byteCount bytes.
func (c *call) announceResponse(byteCount int) error {
	if byteCount <= gateway.WindowBytes || !c.isForwarded() || grpcserver.GetMetadata(c.ctx).Get(announcesSizesKey) == "" {
		return nil
	}
	return c.sendResponse(&borrowedMessage{data: binary.BigEndian.AppendUint32([]byte{announcementTag}, uint32(byteCount))}, 0)
}

// reservingStream is the upstream of a forwarded or relayed watch stream. It holds the
// memory of an announced response until the next RecvMsg or releaseResponse.
type reservingStream struct {
	grpc.ClientStream
	// ctx is that of the ClientStream.
	ctx       context.Context
	call      *call
	reserved  admission.Reservation
	isSending bool
}

// RecvMsg requires an *encodedMessage.
func (s *reservingStream) RecvMsg(message any) error {
	s.releaseResponse()
	if err := s.ClientStream.RecvMsg(message); err != nil {
		return err
	}
	response := message.(*encodedMessage)
	data := response.buffer.ReadOnlyData()
	if len(data) != announcementBytes || data[0] != announcementTag {
		return nil
	}
	err := s.reserveResponse(int(binary.BigEndian.Uint32(data[1:])))
	response.buffer.Free()
	response.buffer = nil
	if err == nil {
		err = s.ClientStream.RecvMsg(message)
	}
	s.isSending = err == nil && s.reserved.GetByteCount() > 0
	if s.isSending {
		s.call.connection.Account.StartSend()
	}
	return err
}

func (s *reservingStream) reserveResponse(byteCount int) (err error) {
	c, memoryBytes := s.call, forwardedCopyCount*int64(byteCount)
	if c.connection == nil {
		return c.reserveWatchResponse(byteCount)
	}
	if err = c.server.checkResponseMemory(memoryBytes); err == nil {
		s.reserved, err = c.server.clients.Responses.Reserve(s.ctx, &c.connection.Account, memoryBytes)
	} else if c.isResumedByCaller() {
		return errStreamMoved // A member that serves the stream itself sends any size.
	}
	return err
}

func (s *reservingStream) releaseResponse() {
	if s.call.gatewayStream != nil {
		s.call.gatewayStream.ReleaseUnsentMessage()
	}
	s.reserved.Release()
	if s.isSending {
		s.isSending = false
		s.call.connection.Account.FinishSend()
	}
}
