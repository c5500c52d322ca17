package api

import (
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/member"
)

// gatedMember implements fairness.Cluster.
type gatedMember struct{ *member.Member }

// CheckStall sends the calls that wait in a stalled gate back to call.route, if another member may serve them.
func (m gatedMember) CheckStall() error {
	if decision, _ := m.GetDecision(); !canServeLocally(decision.Mode) || decision.Mode != routing.ModeServe && decision.MayRedirect {
		return apierror.ErrRedirect
	}
	return nil
}

// classify sets all of a.fairCall but the user.
func (a *callAdmission) classify() {
	a.fairCall.Class = fairness.Classify(a.call.method.fullName, a.call.getRequest())
	a.fairCall.Connection, a.fairCall.Source = a.account.GetID(), &a.account.Source
}

func (a *callAdmission) getUser() string { return a.call.getUser() }

// GetFlow implements admission.FlowSource.
func (a *callAdmission) GetFlow() fairness.Flow {
	class := a.fairCall.Class
	class.User = a.getUser()
	return a.call.server.overload.gate.GetFlow(class)
}

// GetRejectionTime implements admission.FlowSource.
func (a *callAdmission) GetRejectionTime() time.Time { return a.rejectionTime }

// waitOrReject calls wait, in which a scan, or a write that has not been proposed, is rejected at fairness.GetRejectionTime.
func (a *callAdmission) waitOrReject(wait func() error) error {
	if a.fairCall.Kind != fairness.KindScan && a.fairCall.Kind != fairness.KindWrite {
		return wait()
	}
	a.rejectionTime = fairness.GetRejectionTime(a.call.ctx, a.record.arrivalTime)
	err := wait()
	a.rejectionTime = time.Time{}
	if errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		return a.call.countShed()
	}
	return err
}

// waitBehindScans precedes the measurement of a response, which a scan that will be rejected can save.
func (a *callAdmission) waitBehindScans() error {
	if a.fairCall.Kind != fairness.KindScan || !a.account.IsWaitingForProcessor() {
		return nil
	}
	return a.waitOrReject(a.waitForProcessor)
}

// needsGate selects the writes, and the reads while the CPU is the bottleneck. A scan
// that proves long leaves the gate, and takes turns for the processors and for memory.
func (a *callAdmission) needsGate() bool {
	return a.fairCall.Kind == fairness.KindWrite || a.fairCall.Kind != fairness.KindOther && a.call.server.overload.gatesReads(time.Now())
}

// runInTurn calls run once the gate has admitted the call. That precedes every other wait and
// the decoding, so a flood holds nothing but its requests, and is not forwarded to busy peers.
func (a *callAdmission) runInTurn(run func() error) error {
	if err := a.applyLimits(); err != nil {
		return err
	}
	if !a.needsGate() {
		return run()
	}
	err := a.call.server.overload.gate.Enter(a.call.ctx, &a.fairCall, a.getUser, a.beginWait)
	a.setWorking(true)
	if a.record.hasQueued {
		a.record.queueDuration = time.Since(a.record.arrivalTime)
	}
	if errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		return a.call.countShed()
	} else if err != nil {
		return err
	}
	a.isInGate = true
	err = run()
	a.leaveGate(err == nil)
	return err
}

// leaveGate also precedes a wait that a client can prolong, because the call would hold a part of the window meanwhile.
func (a *callAdmission) leaveGate(hasSucceeded bool) {
	if a.isInGate {
		a.isInGate = false
		a.call.server.overload.gate.Leave(&a.fairCall, hasSucceeded)
	}
}

// beginWait exempts a call in the gate's queue from the in-flight limits.
func (a *callAdmission) beginWait() {
	a.setWorking(false)
	a.record.hasQueued = true
	a.recordQueuedCall()
}
