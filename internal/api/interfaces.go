package api

import (
	"context"

	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/kv/watch"
	"steadykv.example/steadykv/internal/node/member"
)

// The etcd services reach the cluster only through these four interfaces. member.Member implements all of them,
// and describes each method's errors. All methods are safe for concurrent use. apierror.ErrRedirect from any
// of them means that the request had no effect, so the dispatcher may forward or redirect the call.

// Reader is a local copy of the cluster's state.
type Reader interface {
	// Machine and Watches return nil before the copy belongs to a cluster. The API never writes to the Machine.
	Machine() *state.Machine
	Watches() *watch.Hub
	// WaitLinearizable returns once Machine has every write that was acknowledged before the call.
	WaitLinearizable(ctx context.Context) error
	// WaitForAuthChanges is WaitLinearizable for the auth state alone.
	WaitForAuthChanges(ctx context.Context) error
	// GetView returns the fields of a response header. Every call uses it, so it takes no lock.
	GetView() member.View
	// GetConfiguration returns the latest known membership, which need not be committed, or nil.
	GetConfiguration() *raft.Configuration
	// IsBackfilling reports whether Machine lacks history that a peer can send.
	IsBackfilling() bool
	// CheckHistory returns an error until the copy is complete enough for another one to be replaced.
	CheckHistory() error
}

// Proposer commits writes.
type Proposer interface {
	// Propose commits command at most once, and returns its result after Reader's Machine has applied it.
	Propose(ctx context.Context, command state.Command) (state.Result, error)
	// OrdersAbandonedWrites reports whether the cluster version supports the fences of proxies.
	OrdersAbandonedWrites() bool
	// CountShedWrites counts writes that were rejected before Propose as failed proposals.
	CountShedWrites(writeCount int)
}

// Leases reaches the deadlines of leases, which only the leader has. Grants and revocations are writes.
type Leases interface {
	// RenewLease restarts the TTL of the lease with id, unless the leader's auth state does not uphold authStamp.
	// It calls done once, perhaps before it returns. done must not block.
	RenewLease(id int64, authStamp auth.Stamp, done func(member.LeaseResponse, error))
	// RenewLeaseByDatagram is RenewLease in every serving mode. It does not wait behind other peer messages.
	RenewLeaseByDatagram(id int64, authStamp auth.Stamp, done func(member.LeaseResponse, error))
	// GetLeaseRemaining returns the remaining time of the lease with id. It implies Reader.WaitLinearizable.
	GetLeaseRemaining(ctx context.Context, id int64) (member.LeaseResponse, error)
	// ListLeasesByExpiry returns the IDs of all leases in order of their remaining time. The caller must not modify them.
	ListLeasesByExpiry(ctx context.Context) ([]int64, error)
}

// Admin describes the cluster and carries out an operator's commands.
type Admin interface {
	// Status waits neither for the disk nor for peers.
	Status() member.Status
	// GetSuccession and IsRestored say how the cluster relates to earlier ones.
	GetSuccession() formation.Succession
	IsRestored() bool
	// ListIncarnations identifies the processes of the running cluster.
	ListIncarnations() []uint64
	// ChangeMembership commits change. A rejection wraps one of package raft's errors.
	ChangeMembership(ctx context.Context, change raft.Change) error
	// MoveLeader passes leadership to target.
	MoveLeader(ctx context.Context, target uint64) error
	// AcceptUnverifiedDisks lets a majority that cannot verify its disks elect a leader whose log reaches minLog.
	AcceptUnverifiedDisks(minLog raft.LogEnd) error
	// ListLimits and MeasureUsage describe Reader's Machine.
	ListLimits() []member.LimitStatus
	MeasureUsage(ctx context.Context, query mvcc.UsageQuery) (member.Usage, error)
	// GetLoggedAuth returns the auth state that authorizes AcceptUnverifiedDisks, or nil before the data is loaded.
	GetLoggedAuth() *auth.State
}
