package grpcserver

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// A flood at five times the capacity causes four rejections for each served call, so a rejection must cost almost nothing.
// One FloodRejection therefore answers all calls of its method in an input, without decoding their headers,
// and a delay of the next read makes that input long.
//
//   - Every frame is still handled, in order. Streams and other methods of the connection wait for ReadDelay at most.
//   - A call that may have waited in the socket has ReadDelay deducted from its timeout, so the delay extends no deadline.

// maxDelayedInputBytes is the longest input after which a read is delayed. After a longer one the socket may have more.
const maxDelayedInputBytes = 16 << 10

var floodTrailers = appendStatus(appendResponseHeaders(nil, "200", nil), rpctypes.ErrGRPCRequestTooManyRequests)

// ErrPauseInput is a result of Config.Admit that admits the call. No later call of its
// connection is read until the handlers of all calls so far have begun.
var ErrPauseInput = errors.New("the call is admitted, and the input pauses")

// FloodRejection is an error of Config.Admit that means `too many requests`. It also
// rejects the later calls of the same method in the same input.
type FloodRejection struct {
	// ReadDelay is the time until the connection is read again, or 0.
	ReadDelay time.Duration
	// CountRepetitions gets the number of those later calls, unless it is 0. It must not block.
	CountRepetitions func(callCount int)
}

func (r *FloodRejection) Error() string { return r.Unwrap().Error() }

func (*FloodRejection) Unwrap() error { return rpctypes.ErrGRPCRequestTooManyRequests }

// GRPCStatus is used by package status.
func (r *FloodRejection) GRPCStatus() *status.Status { return status.Convert(r.Unwrap()) }

// floodState is nil in the parser of a connection without a recent FloodRejection.
type floodState struct {
	// rejections has one element for each method that was rejected in the current input.
	rejections []repeatedRejection
	scratch    bytes.Buffer
	// readDelay is the last delay of a read, which began at delayStartTime.
	readDelay      time.Duration
	delayStartTime time.Time
}

type repeatedRejection struct {
	*FloodRejection
	path            string
	repetitionCount int
}

// repeatRejection reports whether it has handled the header block in f.
func (c *Connection) repeatRejection(f grpcwire.Frame) (isHandled bool, err error) {
	flood, table := c.parser.flood, &c.parser.table
	if flood == nil || len(flood.rejections) == 0 {
		return false, nil
	}
	path, rest := table.FindPath(f.Payload, &flood.scratch)
	index := slices.IndexFunc(flood.rejections, func(rejection repeatedRejection) bool { return rejection.path == string(path) })
	if index < 0 {
		return false, nil
	}
	if err := table.SkipFields(rest, &flood.scratch); err != nil {
		return true, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isAccepted, err := c.acceptStream(f.StreamID); !isAccepted {
		return true, err
	}
	flood.rejections[index].repetitionCount++
	c.endResponse(f.StreamID, floodTrailers, f.EndsStream())
	return true, nil
}

// getReadDelay returns the time for which a call that is read now may have been left in the socket.
func (p *parser) getReadDelay() time.Duration {
	if p.flood == nil || time.Since(p.flood.delayStartTime) >= 2*p.flood.readDelay {
		return 0
	}
	return p.flood.readDelay
}

// recordRejection takes the error of requestHeaders.admitCall.
func (p *parser) recordRejection(headers *requestHeaders, err error) {
	rejection, isFlood := errors.AsType[*FloodRejection](err)
	if !isFlood {
		return
	}
	if p.flood == nil {
		p.flood = new(floodState)
	}
	if path := headers.method.fullName; !slices.ContainsFunc(p.flood.rejections, func(other repeatedRejection) bool { return other.path == path }) {
		p.flood.rejections = append(p.flood.rejections, repeatedRejection{FloodRejection: rejection, path: path})
	}
}

// finishFloodInput follows an input of byteCount bytes, and returns the delay of the next read.
func (p *parser) finishFloodInput(byteCount int) (readDelay time.Duration) {
	flood := p.flood
	if flood == nil {
		return 0
	}
	for _, rejection := range flood.rejections {
		if rejection.repetitionCount > 0 {
			rejection.CountRepetitions(rejection.repetitionCount)
		}
	}
	switch {
	case byteCount == 0 || byteCount > maxDelayedInputBytes:
	case len(flood.rejections) == 0:
		p.flood = nil
	default:
		readDelay = flood.rejections[0].ReadDelay
		flood.readDelay, flood.delayStartTime = readDelay, time.Now()
	}
	flood.rejections = slices.Delete(flood.rejections, 0, len(flood.rejections))
	return readDelay
}
