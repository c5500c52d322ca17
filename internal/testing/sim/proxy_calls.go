package sim

import (
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/client/hedging"
	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/kv/state"
)

var errUnreadableResponse = status.Error(codes.Unavailable, "the write is committed, but its response cannot be read")

// proxyCall is one call with all its copies.
type proxyCall struct {
	*proxy
	// owner is set for a write or the opening of a session, which end with that process.
	owner    *proxyProcess
	kind     hedging.Kind
	state    hedging.Call
	deadline time.Duration
	// serve handles one copy on a member.
	serve func(p *process, reply func(error))
	// prepareCopy, unless it is nil, replaces serve before each copy is sent.
	prepareCopy func() func(p *process, reply func(error))
	// finish gets DecisionPending at the deadline. err is that of the last copy that ended.
	finish func(decision hedging.Decision, err error)

	lastErr    error
	stepCount  int
	isFinished bool
}

func (x *proxy) startCall(c *proxyCall) {
	c.proxy = x
	c.advance()
}

func (x *proxy) newClientCall(kind hedging.Kind, serve func(*process, func(error)), finish func(hedging.Decision, error)) *proxyCall {
	startedAt := x.now
	return &proxyCall{
		kind: kind, state: x.policy.NewCall(kind, x.getTime()), deadline: x.now + choose(x.simulation, 50*time.Millisecond, time.Second, 3*time.Second), serve: serve,
		finish: func(decision hedging.Decision, err error) {
			if decision == hedging.DecisionResponded {
				x.lastResponseAt = max(x.lastResponseAt, startedAt)
			}
			finish(decision, err)
		},
	}
}

func (c *proxyCall) advance() {
	c.stepCount++
	if c.owner != nil && c.owner.exitedAt != 0 {
		c.endWith(hedging.DecisionPending)
		return
	}
	step, stepCount := c.policy.Advance(&c.state, c.getTime()), c.stepCount
	c.sendPings(step.Pings)
	if target := c.findConnection(step.Target); target != nil {
		c.sendCopy(target, step.CopyIndex)
	}
	if decision := c.plantHealthStatusDefect(step.Decision); decision != hedging.DecisionPending || c.now >= c.deadline {
		c.endWith(decision)
		return
	}
	c.scheduleAt(step.WakeTime, func() {
		if c.stepCount == stepCount {
			c.advance()
		}
	})
}

func (c *proxyCall) endWith(decision hedging.Decision) {
	c.isFinished = true
	c.schedule(c.policy.GetGracePeriod(&c.state), func() {
		c.policy.FinishCall(&c.state, c.getTime())
		c.serve = nil
	})
	c.finish(decision, c.lastErr)
}

func (c *proxyCall) sendCopy(target *proxyConnection, index int) {
	var delay time.Duration
	if !c.faults.isStopped && c.drawBool(0.1) {
		// It may arrive after a compaction, a later write in its slot, or the eviction of its session.
		delay = c.drawDuration(c.parameters.maxFaultLength)
	}
	if c.prepareCopy != nil {
		c.serve = c.prepareCopy()
	}
	target.call(delay, c.serve, func(err error) {
		if c.serve == nil {
			return
		}
		if err == nil && !c.faults.isStopped && c.drawBool(0.15) {
			err = errConnectionLost // A reset of only this stream repeats far more calls than the budget of copies would.
		}
		outcome := hedging.OutcomeResponse
		c.lastErr = err
		if err != nil {
			outcome = upstream.ClassifyError(c.kind, err)
		}
		c.policy.RecordOutcome(&c.state, index, c.plantOutcomeDefect(outcome), c.getTime())
		if !c.isFinished {
			c.advance()
		}
	})
}

func (x *proxy) submitWrite(request *write) {
	id, isFree := x.slots.Acquire()
	if !isFree {
		x.waiting = append(x.waiting, request)
		if len(x.waiting) == 1 {
			x.openSession()
		}
		return
	}
	command := append(state.AppendIdentity(nil, id, x.plantDigestDefect(xxhash.Sum64(request.command))), request.command...)
	identified, fenced, fenceSession := &identifiedWrite{write: request}, &hedging.FencedWrite{Fence: &x.fence}, x.slots.GetFenceSession()
	request.sender = x
	owner := x.proxyProcess
	call := x.newClientCall(hedging.KindWrite, nil, func(decision hedging.Decision, err error) {
		if owner.exitedAt != 0 {
			x.count("proxied write ended by a restart")
			request.abandonedAt = owner.exitedAt
			return
		}
		x.slots.Release(x.plantSequenceDefect(id, decision))
		isSessionLost := errors.Is(err, requestid.ErrUnknownSession)
		if isSessionLost {
			x.slots.RemoveSession(id.Session)
		}
		if errors.Is(err, requestid.ErrUnknownFence) {
			isSessionLost = true
			x.slots.RemoveSession(fenceSession)
		}
		switch {
		case decision == hedging.DecisionResponded:
			x.count("proxied write acknowledged")
			x.acknowledgeWrite(request)
		case decision != hedging.DecisionRejected:
			x.count("proxied write with unknown outcome")
			request.abandonedAt = x.now
			if x.options.defect != defectKeepFloor {
				fenced.Abandon()
			}
		case isSessionLost && !x.workload.isStopped:
			x.count("write repeated in a new session")
			x.submitWrite(request)
		default:
			request.isRejected = true
			x.checkRejection(request)
		}
	})
	call.owner = owner
	call.prepareCopy = func() func(*process, func(error)) {
		if errors.Is(call.lastErr, requestid.ErrFenced) {
			fenced.RecordRejection()
		}
		fence := requestid.Fence{Session: fenceSession}
		fence.Floor, fence.Number = fenced.NumberCopy()
		return func(p *process, reply func(error)) {
			p.serveCopy(request, p.addFence(identified, command, fence), reply)
		}
	}
	x.startCall(call)
}

// addFence returns the command that p proposes for a copy of request.
func (p *process) addFence(request *identifiedWrite, command state.Command, fence requestid.Fence) state.Command {
	if p.replica.OrdersAbandonedWrites() {
		command = append(state.AppendFence(nil, fence), command...)
	} else {
		request.isUnordered = true
	}
	p.workload.identified[string(command)] = request
	return command
}

// openSession continues the waiting writes, or drops them if it fails.
func (x *proxy) openSession() {
	open := requestid.OpenRequest{Secret: x.random.Uint64(), SlotCount: requestid.MinSessionSlots}
	if x.id != 0 {
		open.Proxy = requestid.Proxy{ID: x.id, IsNewProcess: !x.hasHadSession}
	}
	owner := x.proxyProcess
	// Each copy opens a session, and any of them serves.
	session := requestid.Session{Secret: open.Secret}
	call := x.newClientCall(hedging.KindOpen, func(p *process, reply func(error)) {
		p.replica.Propose(state.NewOpenSessionCommand(open), newCallback(p, func(result state.Result, err error) {
			session.Index = max(session.Index, result.SessionIndex)
			reply(err)
		}))
	}, func(decision hedging.Decision, err error) {
		waiting := owner.waiting
		owner.waiting = nil
		if decision == hedging.DecisionResponded && err == nil {
			x.hasHadSession = true
			x.slots.AddSession(session, open.SlotCount)
			for _, request := range waiting[:min(len(waiting), open.SlotCount)] {
				x.submitWrite(request)
			}
		}
	})
	call.owner = owner
	x.startCall(call)
}

// serveCopy checks the response to every copy, even if its call has ended.
func (p *process) serveCopy(request *write, command state.Command, reply func(error)) {
	if p.isLocalReadFailure(p.machine.CheckValues(command)) {
		reply(apierror.ErrRedirect)
		return
	}
	p.replica.Propose(p.addCompareHints(command), newCallback(p, func(result state.Result, err error) {
		switch {
		case err != nil:
		case !result.IsRecorded:
			err = result.Err
			p.count("copy refused: " + status.Convert(err).Message())
		case !p.checkResponse(request, result):
			err = errUnreadableResponse
		case result.Txn != nil && result.Revision < p.machine.Store().CompactRevision():
			p.count("copy answered from compacted history")
		}
		reply(err)
	}))
}

// identifiedWrite is a write under one request ID.
type identifiedWrite struct {
	*write
	isRecorded bool
}

// commitCopy executes only the first copy on the model, so a member that executes another differs from it.
func (s *simulation) commitCopy(request *identifiedWrite, reference state.Result) {
	switch {
	case !reference.IsRecorded:
	case request.isRecorded:
		s.count("copy answered from its slot")
	default:
		request.isRecorded = true
		s.commitWrite(request.write)
	}
}

// delayTrim keeps some compacted history during the faults, as a member with sessions does.
func (p *process) delayTrim() {
	const keptRevisions = 30
	store, fromRevision := p.machine.Store(), int64(0)
	if !p.faults.isStopped && p.machine.CountSessionSlots() > 0 {
		fromRevision = max(store.Revision()-keptRevisions, 1)
	}
	store.DelayTrim(fromRevision)
}
