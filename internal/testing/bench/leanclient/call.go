package leanclient

import (
	"context"
	"errors"
	"io"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// The retry policy of clientv3, which waits after it has tried a majority of its endpoints.
const (
	maxAttempts = 100
	retryDelay  = 25 * time.Millisecond
)

var errResponseCount = status.Error(codes.Internal, "the server did not send exactly one response to a unary call")

// BrokenConnectionError is the result of a call that was in flight when its connection to Address broke.
type BrokenConnectionError struct {
	Address string
	// Cause has the code Unavailable.
	Cause error
}

func (e BrokenConnectionError) Error() string { return e.Cause.Error() }

// GRPCStatus returns the status of Cause.
func (e BrokenConnectionError) GRPCStatus() *status.Status { return status.Convert(e.Cause) }

// Request describes a unary call.
type Request struct {
	Method string
	// Message is released by the client.
	Message *pool.Buffer
	// SharedMessage replaces a nil Message. It must not change.
	SharedMessage []byte
	// Deadline takes effect only after those of all earlier calls on the loop.
	Deadline time.Time
	// IsRead allows a repetition after any Unavailable error.
	IsRead  bool
	Handler ResultHandler
}

// ResultHandler gets the one result of a call.
type ResultHandler interface {
	// HandleResult must not retain response. err is as from clientv3.
	HandleResult(response []byte, err error, now time.Time)
}

type call struct {
	Request
	client *Client
	// connection and stream are nil between attempts.
	connection   *connection
	stream       *grpcclient.Stream
	response     *pool.Buffer
	attemptCount int
	retryAt      time.Time
	isDone       bool
}

// StartCall sends request at the end of the tick.
func (c *Client) StartCall(request Request) {
	started := &call{Request: request, client: c}
	c.loop.calls = append(c.loop.calls, started)
	started.startAttempt()
}

func (c *call) startAttempt() {
	c.connection = c.client.pickConnection()
	if c.connection == nil {
		c.delayAttempt()
		return
	}
	message := c.SharedMessage
	if c.Message != nil {
		message = c.Message.Data
	}
	c.stream = c.connection.grpc.StartCall(newHeader(c.Method, c.Deadline), nil, message, nil)
	c.stream.SetObserver(c)
	c.connection.markUnflushed()
}

func (c *call) delayAttempt() {
	c.retryAt = time.Now().Add(retryDelay)
	c.client.loop.delayedCalls = append(c.client.loop.delayedCalls, c)
}

// NotifyReceived implements grpcclient.Observer.
func (c *call) NotifyReceived() {
	loop := c.client.loop
	if count := len(loop.notified); c.stream != nil && (count == 0 || loop.notified[count-1] != c) {
		loop.notified = append(loop.notified, c)
	}
}

func (c *call) receiveAll(now time.Time) {
	for c.stream != nil {
		message, err := receiveMessage(c.connection, c.stream)
		switch {
		case message != nil && c.response == nil:
			c.response = message
		case message != nil, errors.Is(err, io.EOF) && c.response == nil:
			message.Release()
			c.finish(errResponseCount, now)
		case errors.Is(err, io.EOF):
			c.finish(nil, now)
		case err != nil:
			c.handleError(err, now)
		default:
			return
		}
	}
}

// receiveMessage returns two nils if nothing has arrived.
func receiveMessage(c *connection, stream *grpcclient.Stream) (*pool.Buffer, error) {
	event := stream.Receive()
	if event.LargeBytes > 0 {
		stream.AcceptMessage(event.LargeBytes)
	}
	c.markUnflushed()
	return event.Message, event.Err
}

func (c *call) handleError(err error, now time.Time) {
	if errors.Is(err, grpcclient.ErrUnsent) {
		c.endAttempt()
		c.startAttempt()
		return
	}
	if errors.Is(err, grpcclient.ErrLost) {
		err = BrokenConnectionError{c.connection.endpoint.address, convertError(err)}
	}
	c.attemptCount++
	isRepeatable := errors.Is(err, apierror.ErrRedirect) || c.IsRead && status.Code(err) == codes.Unavailable
	if !isRepeatable || c.attemptCount == maxAttempts {
		c.finish(rpctypes.Error(err), now)
		return
	}
	c.endAttempt()
	if c.attemptCount%(len(c.client.endpoints)/2+1) == 0 {
		c.delayAttempt()
	} else {
		c.startAttempt()
	}
}

// convertError gives a transport error the code that grpc-go gives it.
func convertError(err error) error {
	if errors.Is(err, grpcclient.ErrLost) || errors.Is(err, grpcclient.ErrUnsent) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}

func (c *call) endAttempt() {
	if stream := c.stream; stream != nil {
		c.stream = nil
		stream.Close()
		c.connection.markUnflushed()
	}
	c.response.Release()
	c.response = nil
}

func (c *call) finish(err error, now time.Time) {
	if err != nil {
		c.Handler.HandleResult(nil, err, now)
	} else {
		c.Handler.HandleResult(c.response.Data, nil, now)
	}
	c.endAttempt()
	c.Message.Release()
	c.isDone, c.Request = true, Request{}
}

func (l *Loop) retryCalls(now time.Time) {
	for len(l.delayedCalls) > 0 && !l.delayedCalls[0].retryAt.After(now) {
		if due := popCall(&l.delayedCalls); !due.isDone {
			due.startAttempt()
		}
	}
}

func (l *Loop) expireCalls(now time.Time) {
	for len(l.calls) > 0 && (l.calls[0].isDone || !l.calls[0].Deadline.After(now)) {
		if oldest := popCall(&l.calls); !oldest.isDone {
			oldest.finish(context.DeadlineExceeded, now)
		}
	}
}

func popCall(queue *[]*call) *call {
	first := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return first
}
