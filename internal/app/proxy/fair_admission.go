package proxy

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// A member tells the proxy's callers apart by user and prefix, but not by connection, and they all share one socket.
// So the proxy has a gate of its own. A queue on the member shrinks its window, and thus moves here.

const (
	maxExplainedLatency = 200 * time.Millisecond
	// ownDelayHoldTime is for how long the latency of calls may include a congestion of the proxy's CPU.
	ownDelayHoldTime = 3 * time.Second
	// Short reads pass the gate while those that are open cost minGatedReadCost. Fewer do not make a member reject the proxy's connection.
	minGatedReadCost = 512 * fairness.CallCost
)

// remoteCluster implements fairness.Cluster. The proxy knows only the latency of its calls.
type remoteCluster struct {
	// ownDelayUntil is nil until the first call of recordOwnDelay.
	ownDelayUntil atomic.Pointer[time.Time]
}

func (*remoteCluster) CheckStall() error { return nil }

// GetDelays lets the cluster explain a moderate latency, so a small window of calls always reaches the member's own gate.
// It explains no delay of the proxy. With that as its base, the window would pass a whole flood,
// and the member would reject the proxy's connection with the calls of all its clients.
func (c *remoteCluster) GetDelays() fairness.Delays {
	if until := c.ownDelayUntil.Load(); until != nil && time.Now().Before(*until) {
		return fairness.Delays{}
	}
	return fairness.Delays{Commit: maxExplainedLatency}
}

func (c *remoteCluster) recordOwnDelay(now time.Time) {
	c.ownDelayUntil.Store(new(now.Add(ownDelayHoldTime)))
}

// admitCall implements grpcserver.Config.Admit.
func (s *service) admitCall(ctx context.Context, fullMethodName string, _ grpcserver.Metadata) error {
	if s.gate.CountWaiting() == 0 {
		return nil
	}
	now, pressure := time.Now(), fairness.PressureNone
	congestion := s.monitor.GetCongestion(now)
	if congestion.IsCurrent {
		s.remote.recordOwnDelay(now)
	}
	if congestion.IsSustained {
		pressure = fairness.PressureCongested
	}
	account, class := s.getCallAccount(ctx, fullMethodName)
	isGated := fairness.MayWrite(fullMethodName) || fairness.Classify(fullMethodName, nil).Kind == fairness.KindRead && s.readCost.Load() >= minGatedReadCost
	if class != admission.CallWorking || !isGated {
		return nil
	}
	if s.gate.ShouldReject(&account.Source, now, pressure) {
		from := s.getCaller(ctx)
		s.countRejections(from, 1)
		return &grpcserver.FloodRejection{ReadDelay: s.gate.GetReadDelay(&account.Source, now), CountRepetitions: func(callCount int) {
			account.Source.CountRejections(callCount)
			s.countRejections(from, callCount)
		}}
	}
	if s.gate.ShouldPause(&account.Source, now) {
		return grpcserver.ErrPauseInput
	}
	return nil
}

// callInTurn is callWithinBudget behind the gate.
func (c *call) callInTurn(request []byte) (*pool.Buffer, error) {
	gated := &fairness.Call{Class: fairness.Classify(c.method.fullName, request), Source: &c.account.Source}
	switch gated.Kind {
	case fairness.KindOther:
		return c.callWithinBudget(request)
	case fairness.KindScan:
		return c.callScanInTurn(gated, request)
	}
	return c.callBehindGate(gated, request, c.callWithinBudget)
}

// callBehindGate calls send once the gate has admitted gated, or at once for a read beside few others.
func (c *call) callBehindGate(gated *fairness.Call, request []byte, send func(request []byte) (*pool.Buffer, error)) (*pool.Buffer, error) {
	if gated.Kind != fairness.KindWrite {
		defer c.service.readCost.Add(-gated.Cost)
		if c.service.readCost.Add(gated.Cost) < minGatedReadCost {
			return send(request)
		}
	}
	c.identifyCaller(gated)
	isSuspended := false
	suspendWrite := func() {
		if isSuspended = c.service.frontend != nil; isSuspended {
			c.SuspendWrite()
		}
	}
	if err := c.gate.Enter(c.Context(), gated, func() string { return gated.User }, suspendWrite); err != nil {
		return nil, c.countRejection(err)
	}
	if isSuspended {
		c.ResumeWrite()
	}
	c.gated = gated
	response, err := send(request)
	c.leaveGate(err == nil)
	if err == nil && gated.Kind == fairness.KindWrite && c.priority.IsCritical != gated.IsCritical {
		c.service.priorities.recordPriority(gated.User, gated.GetCommonPrefix(), c.priority)
	}
	return response, err
}

// leaveGate does nothing unless the call is in the gate.
func (c *call) leaveGate(hasSucceeded bool) {
	if c.gated != nil {
		c.gate.Leave(c.gated, hasSucceeded)
		c.gated = nil
	}
}

// identifyCaller completes gated.Class. The proxy cannot verify a token, so each is a user.
func (c *call) identifyCaller(gated *fairness.Call) {
	gated.User, gated.Connection = serving.GetToken(c.Context()), c.account.GetID()
	gated.IsCritical = c.service.priorities.isCritical(gated.User, gated.GetCommonPrefix())
}

// countRejection returns err, which has ended a wait for the call's turn.
func (c *call) countRejection(err error) error {
	if errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		c.service.countRejections(&c.caller, 1)
	}
	return err
}

func (s *service) countRejections(from *caller, callCount int) {
	s.shedCount.Add(uint64(callCount))
	from.rejectedCount.Add(int64(callCount))
}

// takeRejectedCount returns the value of requestid.RejectedCountKey for the next call of the connection.
func (c *caller) takeRejectedCount() int64 {
	if c.rejectedCount.Load() == 0 {
		return 0
	}
	return min(c.rejectedCount.Swap(0), requestid.MaxRejectedCount)
}
