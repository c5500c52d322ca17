package grpcserver

import (
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// A flood at five times the capacity causes four refusals for each served call, so a refusal must cost almost nothing.
// One FloodRefusal therefore answers all equal calls of an input, and a delay of the next read makes that input long.
//
//   - Every frame is still handled, in order. Streams and other methods of the connection wait for ReadDelay at most.
//   - A call that may have waited in the socket has ReadDelay deducted from its timeout, so the delay extends no deadline.

// maxDelayedInputBytes is the longest input after which a read is delayed. After a longer one the socket may have more.
const maxDelayedInputBytes = 16 << 10

var floodTrailers = appendStatus(appendResponseHeaders(nil, "200", nil), rpctypes.ErrGRPCRequestTooManyRequests)

// FloodRefusal is an error of Config.Admit that means `too many requests`. It also
// refuses the later calls with the same method and metadata in the same input.
type FloodRefusal struct {
	// ReadDelay is the time until the connection is read again, or 0.
	ReadDelay time.Duration
	// CountRepetitions gets the number of those later calls, unless it is 0. It must not block.
	CountRepetitions func(callCount int)
}

func (r *FloodRefusal) Error() string { return r.Unwrap().Error() }

func (*FloodRefusal) Unwrap() error { return rpctypes.ErrGRPCRequestTooManyRequests }

// GRPCStatus is used by package status.
func (r *FloodRefusal) GRPCStatus() *status.Status { return status.Convert(r.Unwrap()) }

// floodState is nil in the parser of a connection without a recent FloodRefusal.
type floodState struct {
	// refusal is nil outside an input. It applies to method and metadata.
	refusal         *FloodRefusal
	method          *method
	metadata        Metadata
	repetitionCount int
	// readDelay is the last delay of a read, which began at delayStartTime.
	readDelay      time.Duration
	delayStartTime time.Time
}

// repeatRefusal reports whether it has refused the call with headers. It requires both mutexes.
func (c *Connection) repeatRefusal(f grpcwire.Frame, headers *requestHeaders) bool {
	flood := c.parser.flood
	if flood == nil {
		return false
	}
	if flood.refusal == nil || flood.method != headers.method || flood.metadata.encoded != string(headers.encodedMetadata) {
		if time.Since(flood.delayStartTime) < 2*flood.readDelay {
			headers.timeout -= flood.readDelay
		}
		return false
	}
	flood.repetitionCount++
	c.endResponse(f.StreamID, floodTrailers, f.EndsStream())
	return true
}

// recordRefusal takes the error of requestHeaders.admitCall.
func (p *parser) recordRefusal(headers *requestHeaders, err error) {
	refusal, isFlood := errors.AsType[*FloodRefusal](err)
	if !isFlood {
		return
	}
	if p.flood == nil {
		p.flood = new(floodState)
	}
	p.flood.endRefusal()
	p.flood.refusal, p.flood.method, p.flood.metadata = refusal, headers.method, headers.metadata
}

func (f *floodState) endRefusal() {
	if f.repetitionCount > 0 {
		f.refusal.CountRepetitions(f.repetitionCount)
	}
	f.refusal, f.repetitionCount = nil, 0
}

// finishFloodInput follows an input of byteCount bytes, and returns the delay of the next read.
func (p *parser) finishFloodInput(byteCount int) (readDelay time.Duration) {
	if p.flood == nil {
		return 0
	}
	refusal := p.flood.refusal
	p.flood.endRefusal()
	switch {
	case byteCount == 0 || byteCount > maxDelayedInputBytes:
	case refusal == nil:
		p.flood = nil
	default:
		readDelay = refusal.ReadDelay
		p.flood.readDelay, p.flood.delayStartTime = readDelay, time.Now()
	}
	return readDelay
}
