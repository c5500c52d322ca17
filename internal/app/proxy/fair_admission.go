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
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// A member tells the proxy's callers apart by user and prefix, but not by connection, and they all share one socket.
// So the proxy has a gate of its own. A queue on the member shrinks its window, and thus moves here.

const (
	maxExplainedLatency = 200 * time.Millisecond
	// ownDelayHoldTime is for how long the latency of calls may include a congestion of the proxy's CPU.
	ownDelayHoldTime = 3 * time.Second
	// Reads of single keys pass the gate while minGatedReadCount are open. Fewer do not make a member reject the proxy's connection.
	minGatedReadCount = 512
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
	isGated := fairness.MayWrite(fullMethodName) || fairness.Classify(fullMethodName, nil).Kind == fairness.KindRead && s.readCount.Load() >= minGatedReadCount
	if class == admission.CallWorking && isGated && s.gate.ShouldReject(&account.Source, now, pressure) {
		s.shedCount.Add(1)
		return &grpcserver.FloodRejection{ReadDelay: s.gate.GetReadDelay(&account.Source, now), CountRepetitions: func(callCount int) {
			account.Source.CountRejections(callCount)
			s.shedCount.Add(uint64(callCount))
		}}
	}
	return nil
}

// callInTurn is callWithinBudget behind the gate. The proxy cannot verify a token, so each is a user.
func (c *call) callInTurn(request []byte) (*pool.Buffer, error) {
	gated := &fairness.Call{Class: fairness.Classify(c.method.fullName, request), Source: &c.account.Source}
	isGated := gated.Kind == fairness.KindWrite
	if gated.Kind == fairness.KindRead {
		isGated = c.service.readCount.Add(1) >= minGatedReadCount
		defer c.service.readCount.Add(-1)
	}
	if !isGated {
		return c.callWithinBudget(request)
	}
	token := serving.GetToken(c.Context())
	gated.Connection, gated.IsCritical = c.account.GetID(), c.service.priorities.isCritical(token, gated.Key)
	if err := c.gate.Enter(c.Context(), gated, func() string { return token }, func() {}); err != nil {
		if errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
			c.service.shedCount.Add(1)
		}
		return nil, err
	}
	response, err := c.callWithinBudget(request)
	c.gate.Leave(gated, err == nil)
	if err == nil && gated.Kind == fairness.KindWrite && c.priority.IsCritical != gated.IsCritical {
		c.service.priorities.recordPriority(token, gated.Key, c.priority)
	}
	return response, err
}
