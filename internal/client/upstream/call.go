package upstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/client/hedging"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/grpcclient"
	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

const (
	// defaultTimeout ends a call without a deadline that no member is working on. It is a member's own.
	defaultTimeout = 10 * time.Second
	// maxTokenBytes keeps one caller's headers from ending a connection that all share.
	maxTokenBytes = grpcwire.MaxHeaderListBytes / 2
	// These are the indexes of requestid.FenceKey and requestid.ClientIDKey in the result of newHeader.
	fenceFieldIndex, clientIDFieldIndex = 5, 8
)

var errResponseCount = fmt.Errorf("%w: a unary call succeeded without exactly one response", grpcclient.ErrLost)

// Call returns the encoded response, which the caller releases, or a gRPC status error. A call
// that may have changed something, but has no response, ends with "request timed out".
func (c *Cluster) Call(ctx context.Context, request Request) (*pool.Buffer, error) {
	if err := request.Metadata.validate(); err != nil {
		return nil, err
	}
	kind := classifyRequest(request.Method, request.Body)
	if isFenced(request.Method, kind) {
		return c.write(ctx, request, kind)
	}
	response, _, err := c.execute(ctx, operation{Request: request, kind: kind})
	return response, err
}

func (m Metadata) validate() error {
	if len(m.Token) > maxTokenBytes || !httpguts.ValidHeaderFieldValue(m.Token) {
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	return nil
}

// getProxyValue returns the value of requestid.ProxyKey for a call to m. It requires the cluster's mutex.
func getProxyValue(m *hedging.Member, acceptsRedirect bool) string {
	switch {
	case !acceptsRedirect:
		return requestid.ProxyWithoutAlternative
	case m.Endpoint.IsPreferred():
		return requestid.ProxyOnSameMachine
	}
	return requestid.ProxyWithAlternative
}

func newHeader(ctx context.Context, method string, caller Metadata, proxyValue string, lateAfter time.Duration) grpcclient.Header {
	var leaderValue, lateValue, proofValue, rejectedValue string
	if caller.RejectedCount > 0 {
		rejectedValue = strconv.FormatInt(caller.RejectedCount, 10)
	}
	if caller.AcceptsProof {
		proofValue = "1"
	}
	if caller.RequiresLeader {
		leaderValue = rpctypes.MetadataHasLeader
	}
	if lateAfter > 0 {
		lateValue = strconv.FormatInt(lateAfter.Microseconds(), 10)
	}
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Time{} // The context of clientv3's watch stream returns the Unix epoch.
	}
	return grpcclient.Header{Method: method, Deadline: deadline, CallerFields: caller.Fields, Metadata: [...]hpack.HeaderField{
		{Name: rpctypes.TokenFieldNameGRPC, Value: caller.Token}, {Name: rpctypes.MetadataRequireLeaderKey, Value: leaderValue},
		{Name: requestid.ProxyKey, Value: proxyValue}, {Name: requestid.LateAfterKey, Value: lateValue}, {Name: requestid.AcceptsProofKey, Value: proofValue},
		fenceFieldIndex: {Name: requestid.FenceKey},
		{Name: requestid.ClientAddressKey, Value: caller.ClientAddress}, {Name: requestid.RejectedCountKey, Value: rejectedValue},
		clientIDFieldIndex: {Name: requestid.ClientIDKey},
	}}
}

// operation is what execute sends.
type operation struct {
	Request
	kind hedging.Kind
	// id precedes the body, unless it is the zero value.
	id requestid.ID
	// fenced, unless it is nil, numbers the copies for the fence in fenceSession.
	fenced       *hedging.FencedWrite
	fenceSession requestid.Session
	// isOrdered makes each copy follow the writes that were abandoned at other proxies.
	isOrdered bool
	// lastTarget, unless it is nil, receives the link of each copy that is sent.
	lastTarget **link
	// subject is the member being probed, or nil.
	subject *hedging.Member
}

// execution runs the copies of one operation on the caller's goroutine. It is reused.
type execution struct {
	operation
	cluster *Cluster
	state   hedging.Call
	copies  [hedging.MaxCopies]struct {
		stream   *grpcclient.Stream
		member   *hedging.Member
		response *pool.Buffer
	}
	// response and err are those of the latest copy that ended.
	response *pool.Buffer
	err      error
	// isRetired is set once the cluster has confirmed that no copy takes effect. It is asked at most once.
	isRetired, hasTriedRetirement bool

	changed chan struct{}
}

var executions = sync.Pool{New: func() any { return &execution{changed: make(chan struct{}, 1)} }}

// execute returns DecisionPending with its error if the call ended for a reason other than its copies.
func (c *Cluster) execute(ctx context.Context, op operation) (response *pool.Buffer, decision hedging.Decision, err error) {
	if ctx.Err() != nil {
		return nil, hedging.DecisionPending, convertContextError(ctx)
	}
	x := executions.Get().(*execution)
	x.operation, x.cluster = op, c
	decision, err = x.run(ctx)
	response, isSending := x.response, x.isSending()
	c.mutex.Lock()
	if decision != hedging.DecisionResponded && x.state.MayHaveEffect() && !x.isRetired && (op.kind == hedging.KindWrite || op.kind == hedging.KindOnce) {
		err = c.explainUnknownOutcome(err)
	} else if err == nil {
		c.offerToken(op.Metadata.Token)
	}
	if gracePeriod := c.policy.GetGracePeriod(&x.state); gracePeriod > 0 && !isSending {
		c.unlock()
		time.AfterFunc(gracePeriod, x.finishAfterGracePeriod)
	} else {
		x.finishAndUnlock()
	}
	return response, decision, err
}

// explainUnknownOutcome returns an error that neither looks like a rejection nor makes clientv3 repeat the write.
func (c *Cluster) explainUnknownOutcome(err error) error {
	if converted := status.Convert(err); converted.Code() == codes.Unavailable && strings.Contains(converted.Message(), " committed") {
		return err
	}
	c.unknownOutcomeCount++
	return rpctypes.ErrGRPCTimeout
}

func (c *Cluster) needsDefaultTimeout(ctx context.Context) bool {
	_, hasDeadline := ctx.Deadline()
	return !hasDeadline && !c.config.WaitsForMember
}

func convertContextError(ctx context.Context) error {
	if cause := context.Cause(ctx); errors.Is(cause, ErrMoved) || errors.Is(cause, ErrClosed) {
		return cause
	}
	return status.FromContextError(ctx.Err()).Err()
}

func (x *execution) run(ctx context.Context) (hedging.Decision, error) {
	c, startTime := x.cluster, time.Now()
	needsTimeout := c.needsDefaultTimeout(ctx)
	c.mutex.Lock()
	if x.subject != nil {
		x.state = c.policy.NewProbe(x.subject, startTime)
	} else {
		x.state = c.policy.NewCall(x.kind, startTime)
		x.state.IsLight = x.IsLight
	}
	for now := startTime; ; now = time.Now() {
		step := c.policy.Advance(&x.state, now)
		c.startPings(step.Pings)
		if x.isOrdered && step.Target != nil && c.sessions.abandoned.hasWriteOutside(step.Target) {
			// Like a fenced copy, this one has no effect, and says nothing about its member.
			c.policy.RecordOutcome(&x.state, step.CopyIndex, hedging.OutcomeFenced, now)
			attempt := c.startRetirement(x.Metadata.RequiresLeader)
			c.unlock()
			if err := attempt.waitForResult(ctx); err != nil {
				return hedging.DecisionPending, err
			}
			c.mutex.Lock()
			continue
		}
		target, proxyValue := c.findLink(step.Target), getProxyValue(step.Target, step.AcceptsRedirect)
		c.unlock()
		switch {
		case step.Decision != hedging.DecisionPending:
			return step.Decision, x.err
		case c.ctx.Err() != nil:
			return hedging.DecisionPending, ErrClosed
		case target != nil:
			if !x.sendCopy(ctx, target, proxyValue, step) {
				return hedging.DecisionPending, convertContextError(ctx)
			}
		case step.Target != nil, needsTimeout && x.state.CountPendingCopies() == 0 && now.Sub(startTime) >= defaultTimeout:
			// The first case is the probe of a member whose connection has just been closed.
			return hedging.DecisionPending, rpctypes.ErrGRPCTimeout
		}
		select {
		case <-time.After(step.WakeTime.Sub(now)):
		case <-ctx.Done():
			return hedging.DecisionPending, convertContextError(ctx)
		case <-x.changed:
			if err := x.collectOutcomes(ctx); err != nil {
				return hedging.DecisionPending, err
			}
			x.retireAfterDenial(ctx)
			if x.isRetired {
				return hedging.DecisionRejected, x.err
			}
		}
		c.mutex.Lock()
	}
}

// retireAfterDenial retires the ID of a write that one member has denied, while the copy at another may take effect.
// The denial could not be returned otherwise, because that copy may have been authorized earlier.
func (x *execution) retireAfterDenial(ctx context.Context) {
	if x.kind != hedging.KindWrite || x.hasTriedRetirement || !isAuthError(x.err) || !x.state.MayHaveEffect() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	x.isRetired, x.hasTriedRetirement = x.cluster.retireID(ctx, x.id, false) == nil, true
}

// sendCopy returns false if ctx has ended.
func (x *execution) sendCopy(ctx context.Context, target *link, proxyValue string, step hedging.Step) bool {
	fence := requestid.Fence{Session: x.fenceSession}
	if x.fenced != nil {
		fence.Floor, fence.Number = x.fenced.NumberCopy()
	}
	if ctx.Err() != nil {
		return false
	}
	preamble := make([]byte, 0, requestid.IDBytes)
	if x.id != (requestid.ID{}) {
		preamble = requestid.AppendID(preamble, x.id)
	}
	header := newHeader(ctx, x.Method, x.Metadata, proxyValue, step.LateAfter)
	header.Metadata[fenceFieldIndex].Value = fence.Format()
	if x.kind == hedging.KindOnce && x.ClientID != (requestid.ID{}) {
		header.Metadata[clientIDFieldIndex].Value = x.ClientID.Format()
	}
	if x.lastTarget != nil {
		*x.lastTarget = target
	}
	x.copies[step.CopyIndex].member = step.Target
	x.copies[step.CopyIndex].stream = target.StartCall(header, preamble, x.Body, x.changed)
	return true
}

// collectOutcomes records the copies that have ended, up to the first response. Its error is that of ReserveResponse, or reports the deadline of ctx.
func (x *execution) collectOutcomes(ctx context.Context) error {
	for index := range x.copies {
		for sent := &x.copies[index]; sent.stream != nil; {
			event := sent.stream.Receive()
			if event == (grpcclient.Event{}) {
				break
			}
			if event.LargeBytes > 0 {
				if err := x.reserveResponse(event.LargeBytes); err != nil {
					return err
				}
				sent.stream.AcceptMessage(event.LargeBytes)
			} else if event.Message != nil && sent.response == nil {
				sent.response = event.Message
			} else if isOwnTimeout(ctx, event.Err) {
				return status.FromContextError(context.DeadlineExceeded).Err()
			} else if x.endCopy(index, event.Err) == hedging.OutcomeResponse {
				return nil
			}
		}
	}
	return nil
}

// isOwnTimeout reports whether a server has ended a copy with err at the deadline of ctx. That is not the server's
// fault, and differs from the end of ctx only in whose timer has fired first.
func isOwnTimeout(ctx context.Context, err error) bool {
	deadline, hasDeadline := ctx.Deadline()
	return hasDeadline && !errors.Is(err, io.EOF) && status.Code(err) == codes.DeadlineExceeded && !time.Now().Before(deadline)
}

func (x *execution) reserveResponse(byteCount int) error {
	if x.ReserveResponse == nil {
		return nil
	}
	return x.ReserveResponse(byteCount)
}

// endCopy takes the error that ended the stream of a copy, or nil after a second response.
func (x *execution) endCopy(index int, err error) hedging.Outcome {
	sent, outcome := &x.copies[index], hedging.OutcomeResponse
	switch isSuccess := errors.Is(err, io.EOF); {
	case isSuccess && sent.response != nil:
		x.response, x.err, sent.response = sent.response, nil, nil
	case isSuccess || err == nil:
		err = errResponseCount
		fallthrough
	default:
		outcome, x.err = ClassifyError(x.kind, err), err
		if outcome == hedging.OutcomeLoss || outcome == hedging.OutcomeRedirect {
			x.err = rpctypes.ErrGRPCTimeout
		} else if outcome == hedging.OutcomeFenced && x.fenced != nil {
			x.fenced.RecordRejection()
		}
	}
	x.closeCopy(index)
	c := x.cluster
	c.update(func(now time.Time) {
		if errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			c.leaderSearch.recordError(now, c.policy.GetStallTimeout())
			c.policy.SuspectMember(sent.member, now)
		}
		if x.isOrdered && x.err == nil {
			if l := c.findLink(sent.member); l != nil {
				l.hasCommitted = true
			}
		}
		c.policy.RecordOutcome(&x.state, index, outcome, now)
	})
	return outcome
}

func (x *execution) closeCopy(index int) {
	if sent := &x.copies[index]; sent.stream != nil {
		sent.stream.Close()
		sent.response.Release()
		sent.stream, sent.response = nil, nil
	}
}

// isSending reports whether a copy still uses the caller's request.
func (x *execution) isSending() bool {
	for _, sent := range x.copies {
		if sent.stream != nil && sent.stream.IsSending() {
			return true
		}
	}
	return false
}

func (x *execution) finishAfterGracePeriod() {
	x.response, x.ReserveResponse = nil, func(int) error { return context.Canceled }
	_ = x.collectOutcomes(context.Background())
	x.response.Release()
	x.cluster.mutex.Lock()
	x.finishAndUnlock()
}

func (x *execution) finishAndUnlock() {
	x.cluster.policy.FinishCall(&x.state, time.Now())
	x.cluster.unlock()
	for index := range x.copies {
		x.closeCopy(index)
	}
	*x = execution{changed: x.changed}
	executions.Put(x)
}
