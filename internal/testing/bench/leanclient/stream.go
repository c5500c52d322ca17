package leanclient

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// StreamHandler is the protocol on a Stream.
type StreamHandler interface {
	// HandleOpening starts each new gRPC stream, and HandleEnd follows its last message.
	HandleOpening()
	HandleEnd(err error)
	// HandleMessage must not retain message.
	HandleMessage(message []byte, now time.Time)
	// TakeRequest returns the next request, or nil. It is called after each message and once in maintenanceTickCount ticks, if the stream can send.
	TakeRequest(now time.Time) proto.Message
}

// Stream keeps one gRPC stream open.
type Stream struct {
	client      *Client
	method      string
	reopenDelay time.Duration
	handler     StreamHandler

	// stream is nil until reopenAt.
	stream     *grpcclient.Stream
	connection *connection
	reopenAt   time.Time
	// request is in use while isSending.
	request   []byte
	isSending bool
	// hasTask is set while sendRequests is a Task of the loop.
	hasTask bool
	// initialEndpoint is nil until a message arrives. While isRestoring, the stream opens only there.
	initialEndpoint *endpoint
	isRestoring     bool
}

// KeepStream opens a stream of method, and another one reopenDelay after each has ended.
func (c *Client) KeepStream(method string, reopenDelay time.Duration, handler StreamHandler) {
	c.streams = append(c.streams, &Stream{client: c, method: method, reopenDelay: reopenDelay, handler: handler})
}

func (s *Stream) openIfDue(now time.Time) {
	if s.stream != nil || now.Before(s.reopenAt) {
		return
	}
	switch {
	case !s.isRestoring:
		s.connection = s.client.pickConnection()
	case slices.Contains(s.client.ready, s.initialEndpoint.current):
		s.connection = s.initialEndpoint.current
	default:
		s.connection = nil
	}
	if s.connection == nil {
		return
	}
	s.stream = s.connection.grpc.StartStream(newHeader(s.method, time.Time{}), nil, nil)
	s.stream.SetObserver(s)
	s.connection.markUnflushed()
	s.isRestoring, s.isSending = false, false
	s.handler.HandleOpening()
}

func (s *Stream) restorePlacement() (isRestored bool) {
	if s.initialEndpoint == nil || s.stream != nil && s.connection.endpoint == s.initialEndpoint {
		return true
	}
	s.isRestoring = true
	if s.stream != nil {
		s.end(context.Canceled, time.Now())
	}
	return false
}

// startSending sends the handler's requests, and continues in each tick while one is incomplete.
func (s *Stream) startSending(now time.Time) {
	if !s.hasTask && s.sendRequests(now) {
		s.client.loop.AddTask(s.sendRequests)
	}
}

func (s *Stream) sendRequests(now time.Time) (continues bool) {
	for s.stream != nil {
		s.isSending = s.isSending && s.stream.IsSending()
		if s.isSending {
			break
		}
		request := s.handler.TakeRequest(now)
		if request == nil {
			break
		}
		s.request, _ = proto.MarshalOptions{}.MarshalAppend(s.request[:0], request) // Only invalid strings fail, and requests have none.
		s.connection.markUnflushed()
		s.isSending = true
		if !s.stream.Send(s.request) {
			break // receiveAll gets the cause.
		}
	}
	s.hasTask = s.stream != nil && s.isSending
	return s.hasTask
}

// NotifyReceived implements grpcclient.Observer.
func (s *Stream) NotifyReceived() { s.client.loop.notified = append(s.client.loop.notified, s) }

func (s *Stream) receiveAll(now time.Time) {
	for s.stream != nil {
		message, err := receiveMessage(s.connection, s.stream)
		if err != nil {
			s.end(convertError(err), now)
		}
		if message == nil {
			return
		}
		if s.initialEndpoint == nil {
			s.initialEndpoint = s.connection.endpoint
		}
		s.handler.HandleMessage(message.Data, now)
		message.Release()
		s.startSending(now)
	}
}

func (s *Stream) end(err error, now time.Time) {
	s.stream.Close()
	s.connection.markUnflushed()
	s.stream, s.reopenAt = nil, now.Add(s.reopenDelay)
	s.handler.HandleEnd(err)
}
