// Package state is the replicated state machine. It applies committed entries
// to the key store, the leases, the auth state, the alarms and the limits, and applies each
// proposed batch at most once.
package state

import (
	"cmp"
	"sync"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/requestid"
)

// Config configures a Machine.
type Config struct {
	Store mvcc.Config
	// MaxSessions bounds the incarnations that deduplication remembers. It
	// must be equal on all members. Zero selects the default.
	MaxSessions int
	// MaxSessionSlots bounds the slots of request IDs in the same way.
	MaxSessionSlots int
}

// Machine is the state machine of one member. One goroutine at a time calls
// Apply or ApplyTransfer. The other methods are safe from any goroutine.
type Machine struct {
	// LeaseCounts counts the changes that this process has applied.
	LeaseCounts struct{ Granted, Revoked atomic.Uint64 }

	maxSessions, maxSessionSlots int
	store                        *mvcc.Store
	leases                       lease.Table
	hasLease                     func(id int64) bool // leases.Has, bound once
	auth                         *auth.Store
	alarms                       atomic.Pointer[[]Alarm]
	diskShortage                 atomic.Pointer[DiskShortage]
	limits                       atomic.Pointer[limit.Table]
	leaseOwners                  limit.LeaseOwners
	origin                       atomic.Uint64
	sessionSlotCount             atomic.Int64
	// clusterVersion is that of applied.
	clusterVersion atomic.Uint32

	// applyMutex is held for a whole entry, so that Capture sees none or all of it.
	applyMutex sync.Mutex
	sessions   sessionTable
	requests   requestid.Table
	hashCheck  hashCheck
	compares   compareLog
	transfer   transferState
	failure    error
	// puts is the reusable buffer of checkAddition.
	puts []mvcc.Put
	// pendingJump and isJumpUnmarked are those of Metadata.
	pendingJump    PendingJump
	isJumpUnmarked bool
	metadataLog    metadataLog

	// applied is written with both mutexes held, and read with either.
	appliedMutex sync.Mutex
	applied      raft.Position
}

// NewMachine returns an empty Machine.
func NewMachine(config Config) *Machine {
	machine := &Machine{maxSessions: cmp.Or(config.MaxSessions, defaultMaxSessions), store: mvcc.New(config.Store), auth: auth.NewStore()}
	machine.maxSessionSlots = cmp.Or(config.MaxSessionSlots, requestid.DefaultMaxSlots)
	machine.hasLease = machine.leases.Has
	machine.alarms.Store(new([]Alarm))
	machine.diskShortage.Store(&DiskShortage{})
	machine.clusterVersion.Store(uint32(version.Cluster1))
	return machine
}

// Close releases the memory of the key store.
func (m *Machine) Close() { m.store.Close() }

// Store returns the key store, for reads and maintenance.
func (m *Machine) Store() *mvcc.Store { return m.store }

// Leases returns the table of leases, for reads.
func (m *Machine) Leases() *lease.Table { return &m.leases }

// Auth returns the current auth state with one atomic load. It is at least as
// new as anything that was read from Store before the call.
func (m *Machine) Auth() *auth.State { return m.auth.Load() }

// Origin returns Metadata.Origin.
func (m *Machine) Origin() uint64 { return m.origin.Load() }

// Applied returns the position of the last entry that is completely applied.
func (m *Machine) Applied() raft.Position {
	m.appliedMutex.Lock()
	defer m.appliedMutex.Unlock()
	return m.applied
}

// ClusterVersion returns the version under which the next entry is applied. A member
// proposes a command or batch format only once this version includes it.
func (m *Machine) ClusterVersion() version.Cluster { return version.Cluster(m.clusterVersion.Load()) }

// Err returns the error of an entry that may be applied in part, or nil.
func (m *Machine) Err() error {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	return m.failure
}

// setApplied requires applyMutex.
func (m *Machine) setApplied(position raft.Position) {
	m.appliedMutex.Lock()
	defer m.appliedMutex.Unlock()
	m.applied = position
	m.clusterVersion.Store(uint32(position.Configuration.GetVersion()))
}
