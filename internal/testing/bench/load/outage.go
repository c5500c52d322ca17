package load

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/leanclient"
)

// Outage describes the calls and watch streams that a measurement has lost.
type Outage struct {
	// BrokenCalls counts the failed calls that were in flight on a connection when it broke, by the server's address.
	BrokenCalls map[string]int64 `json:"broken_calls,omitempty"`
	// FirstStreamEnd is the offset in the measurement at which a client first saw a watch stream end.
	FirstStreamEnd latency.Milliseconds `json:"first_stream_end_ms,omitzero"`
	// Resumptions has the time from the end of each watch stream until all its watches were created again.
	Resumptions latency.Summary `json:"resumptions,omitzero"`
}

// outageRecorder collects an Outage. It is safe for concurrent use.
type outageRecorder struct {
	mutex          sync.Mutex
	brokenCalls    map[string]int64
	firstStreamEnd time.Duration
	resumptions    latency.Histogram
}

// recordFailedCall ignores an err that is no leanclient.BrokenConnectionError.
func (o *outageRecorder) recordFailedCall(err error) {
	broken, isBroken := errors.AsType[leanclient.BrokenConnectionError](err)
	if !isBroken {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.brokenCalls == nil {
		o.brokenCalls = map[string]int64{}
	}
	o.brokenCalls[broken.Address]++
}

// recordResumption adds a stream that ended at endOffset, and had all its watches again after duration.
func (o *outageRecorder) recordResumption(endOffset, duration time.Duration) {
	o.resumptions.Record(duration, nil)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.firstStreamEnd == 0 || endOffset < o.firstStreamEnd {
		o.firstStreamEnd = endOffset
	}
}

func (o *outageRecorder) summarize() Outage {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return Outage{maps.Clone(o.brokenCalls), latency.FromDuration(o.firstStreamEnd), latency.Summarize(&o.resumptions)}
}

// markBrokenConnection is a unary interceptor that gives clientv3 the leanclient.BrokenConnectionError of the lean client.
func markBrokenConnection(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	var server peer.Peer
	err := invoke(ctx, method, request, response, connection, append(options[:len(options):len(options)], grpc.Peer(&server))...)
	if status.Code(err) != codes.Unavailable || server.Addr == nil {
		return err
	}
	// grpc-go has only these texts for a transport's failure.
	if text := err.Error(); strings.Contains(text, "error reading from server") || strings.Contains(text, "transport is closing") {
		return leanclient.BrokenConnectionError{Address: server.Addr.String(), Cause: err}
	}
	return err
}
