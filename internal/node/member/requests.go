package member

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
)

const (
	// handoffTimeout bounds the wait for a handoff before a shutdown, and moveLeaderTimeout that for one that is still in progress.
	moveLeaderTimeout   = 30 * time.Second
	handoffTimeout      = 3 * time.Second
	handoffPollInterval = 2 * time.Millisecond
)

// LeaseResponse is the leader's response about a lease. Its TTL is 0 for an unknown lease.
type LeaseResponse = replica.Response

// ErrAuthOutdated is described in package replica.
var ErrAuthOutdated = replica.ErrAuthOutdated

// call receives the single callback of one request.
type call struct {
	done       chan struct{}
	result     state.Result
	response   LeaseResponse
	err        error
	onResult   func(state.Result, error)
	onResponse func(LeaseResponse, error)
}

func newCallPool() *sync.Pool {
	return &sync.Pool{New: func() any {
		c := &call{done: make(chan struct{}, 1)}
		c.onResult = func(result state.Result, err error) {
			c.result, c.err = result, err
			c.done <- struct{}{}
		}
		c.onResponse = func(response LeaseResponse, err error) {
			c.response, c.err = response, err
			c.done <- struct{}{}
		}
		return c
	}}
}

type withoutEarlyReturnKey struct{}

// WithoutEarlyReturn returns a context with which Propose returns only once the replica has finished the command.
// Unlike with context.WithoutCancel, the deadline and the cancellation of ctx still apply to that command.
func WithoutEarlyReturn(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutEarlyReturnKey{}, true)
}

// execute submits a request and waits for it. The end of ctx is reported as a
// timeout, because clientv3 repeats a write that ends as canceled.
func (m *Member) execute(ctx context.Context, submit func(*replica.Replica, *call)) (state.Result, LeaseResponse, error) {
	n := m.node.Load()
	if n == nil {
		return state.Result{}, LeaseResponse{}, apierror.ErrRedirect
	}
	c := n.calls.Get().(*call)
	submit(n.replica, c)
	select {
	case <-c.done:
	case <-ctx.Done():
		// The replica ends every request within its own timeout.
		if ctx.Value(withoutEarlyReturnKey{}) != nil {
			<-c.done
			break
		}
		go func() {
			<-c.done
			c.result.Txn.Release()
		}()
		return state.Result{}, LeaseResponse{}, rpctypes.ErrGRPCTimeout
	}
	result, response, err := c.result, c.response, c.err
	c.result, c.response = state.Result{}, LeaseResponse{}
	n.calls.Put(c)
	return result, response, err
}

// Propose replicates command and returns its result; Result.Err is returned as
// the error too. After ErrGRPCTimeout or ErrGRPCStopped the outcome is unknown.
func (m *Member) Propose(ctx context.Context, command state.Command) (state.Result, error) {
	n := m.node.Load()
	if n == nil {
		return state.Result{}, apierror.ErrRedirect
	}
	if err := n.checkCommandSize(command); err != nil {
		return state.Result{}, err
	}
	if alarm, isDisarm := command.ParseDisarm(); isDisarm && n.quota.isFutileDisarm(ctx, alarm) {
		n.logger.Warn("NOSPACE stays after a disarm, because the members are still full; delete keys and compact first")
		return state.Result{Revision: n.machine.Store().Revision(), Alarms: []state.Alarm{alarm}}, nil
	}
	admitted, err := n.admitCommand(ctx, command)
	if err != nil {
		return state.Result{}, err
	}
	defer n.releaseCommand(admitted)
	deadline, err := n.getWriteDeadline(ctx)
	if err != nil {
		return state.Result{}, err
	}
	result, _, err := m.execute(ctx, func(r *replica.Replica, c *call) {
		r.ProposeFor(replica.Caller{Deadline: deadline, Canceled: ctx.Done()}, command, c.onResult)
	})
	if err != nil {
		if !errors.Is(err, apierror.ErrRedirect) {
			n.failedProposalCount.Add(1)
		}
		return result, err
	}
	return result, result.Err
}

// WaitLinearizable returns once Machine has every write that was acknowledged before the call.
func (m *Member) WaitLinearizable(ctx context.Context) error {
	_, _, err := m.execute(ctx, func(r *replica.Replica, c *call) { r.Read(c.onResponse) })
	return err
}

// WaitForAuthChanges is WaitLinearizable for the auth state alone.
func (m *Member) WaitForAuthChanges(ctx context.Context) error {
	_, _, err := m.execute(ctx, func(r *replica.Replica, c *call) { r.ReadAuth(c.onResponse) })
	return err
}

// RenewLease restarts the TTL of the lease with id. It calls done once, perhaps
// before it returns and not in the order of the calls. done must not block or call the Member.
func (m *Member) RenewLease(id int64, authStamp auth.Stamp, done func(LeaseResponse, error)) {
	if n := m.node.Load(); n != nil {
		n.replica.RenewLease(id, authStamp, done)
	} else {
		done(LeaseResponse{}, apierror.ErrRedirect)
	}
}

// RenewLeaseByDatagram is described in package replica.
func (m *Member) RenewLeaseByDatagram(id int64, authStamp auth.Stamp, done func(LeaseResponse, error)) {
	if n := m.node.Load(); n != nil {
		n.replica.RenewLeaseByDatagram(id, authStamp, done)
	} else {
		done(LeaseResponse{}, apierror.ErrRedirect)
	}
}

// GetLeaseRemaining asks the leader about the lease with id. It implies WaitLinearizable.
func (m *Member) GetLeaseRemaining(ctx context.Context, id int64) (LeaseResponse, error) {
	_, response, err := m.execute(ctx, func(r *replica.Replica, c *call) { r.GetLeaseRemaining(id, c.onResponse) })
	return response, err
}

// GetConfiguration returns the latest membership that this member knows, or nil before it belongs to a cluster.
func (m *Member) GetConfiguration() *raft.Configuration {
	if n := m.node.Load(); n != nil {
		return n.replica.GetRaftStatus().Configuration
	}
	return nil
}

// ChangeMembership commits change. A rejection wraps one of package raft's errors.
func (m *Member) ChangeMembership(ctx context.Context, change raft.Change) error {
	if err := m.WaitLinearizable(ctx); err != nil {
		return err
	}
	if err := change.Validate(m.Machine().Applied().Configuration); err != nil {
		return err
	}
	if err := m.node.Load().checkChangeKeepsHistory(ctx, change); err != nil {
		return err
	}
	deadline, err := m.node.Load().getWriteDeadline(ctx)
	if err != nil {
		return err
	}
	_, _, err = m.execute(ctx, func(r *replica.Replica, c *call) {
		r.ChangeMembershipFor(replica.Caller{Deadline: deadline, Canceled: ctx.Done()}, change, c.onResponse)
	})
	return err
}

// MoveLeader passes leadership from this member to target, with etcd's errors.
func (m *Member) MoveLeader(ctx context.Context, target uint64) error {
	view := m.GetView()
	switch {
	case view.Leader == 0 || view.Leader != view.ID:
		return rpctypes.ErrGRPCNotLeader
	case target == view.ID:
		return nil
	case !m.GetConfiguration().IsVoter(target):
		return rpctypes.ErrGRPCBadLeaderTransferee
	}
	n := m.node.Load()
	if n.handOff(ctx, target, "MoveLeader was called", moveLeaderTimeout) && m.GetView().Leader == target {
		return nil
	}
	if err := n.replica.CheckSuccessor(target); err != nil {
		return status.Errorf(codes.FailedPrecondition, "steadykv: leader transfer refused: %v", err)
	}
	return rpctypes.ErrGRPCTimeoutDueToLeaderFail
}

// Resign prepares a shutdown: the member declines leadership from now on, and
// returns once it has handed off or found that it cannot.
func (m *Member) Resign(ctx context.Context) {
	if n := m.node.Load(); n != nil {
		n.replica.UpdateEnvironment(func(environment *replica.Environment) { environment.IsStopping = true })
		n.handOff(ctx, 0, "the member is shutting down", handoffTimeout)
	}
}

// handOff reports whether another member leads within timeout. It gives up once this member has led again for handoffTimeout.
func (n *node) handOff(ctx context.Context, successor uint64, reason string, timeout time.Duration) bool {
	if !n.replica.HandOff(successor, reason) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for deadline := time.Now().Add(handoffTimeout); time.Now().Before(deadline) && wait.Sleep(ctx, handoffPollInterval) == nil; {
		switch status := n.replica.GetRaftStatus(); {
		case status.Leader == 0, status.IsHandingOff: // On slow disks, the handoff and its election take several syncs.
			deadline = time.Now().Add(handoffTimeout)
		case status.Leader != n.identity.ID:
			return true
		}
	}
	return false
}
