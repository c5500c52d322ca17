// Package member runs one member of a cluster: it opens the data directory,
// forms or joins the cluster, and drives a replica.Replica with goroutines,
// sockets and a clock.
package member

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/timeline"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/kv/watch"
	"steadykv.example/steadykv/internal/peer/transport"
)

var (
	// ErrRemoved is returned by Err once the cluster has removed this member.
	ErrRemoved = errors.New("the member has been permanently removed from the cluster; delete its data directory before adding it again")
)

// Member is one running member. Its methods are safe for concurrent use.
type Member struct {
	resources
	collector   *collector
	cancelReads context.CancelFunc
	leaseLister leaseLister
	// finished is closed when run returns.
	finished chan struct{}

	// identity is nil until the data directory is open.
	identity atomic.Pointer[formation.Identity]
	// loadedNode is the node of a formed directory, also while that is being validated.
	loadedNode atomic.Pointer[node]
	// node is nil until the member belongs to a cluster. started is closed then.
	node    atomic.Pointer[node]
	started chan struct{}
}

// resources exist from Start, and are shared by a Member and its node.
type resources struct {
	config       Config
	transport    *transport.Transport
	cpuMonitor   *processors.Monitor
	priorityGate processors.Gate
	// applyGate is priorityGate for the applier, except that it stays open for the writes that a drained member has accepted.
	applyGate processors.Gate
	// requestGate delays reading from clients. The consensus loop owns it too.
	requestGate processors.Gate
	ctx         context.Context
	cancel      context.CancelCauseFunc
	disk        *diskState
	// readCtx ends when reads of values no longer wait for a slow disk.
	readCtx context.Context
	// maxVersions has the result of collectMaxVersions by member ID.
	maxVersions atomic.Pointer[map[uint64]version.Cluster]
	// stopping is closed by Stop.
	stopping chan struct{}

	guard        identityGuard
	lineage      lineageState
	hostRecords  *hostRecords
	incarnations *incarnationHistory
	querier      peerQuerier
	timeline     timeline.Recorder
}

// GetTimeline returns the recorder of the stages of writes.
func (m *Member) GetTimeline() *timeline.Recorder { return &m.timeline }

// Start binds the peer URLs and returns. The member then loads its data and forms
// or joins its cluster in routing.ModeUnavailable, and reports a failure through Done.
func Start(config Config) (*Member, error) {
	config.Limits = cmp.Or(config.Limits, admission.ReadLimits())
	m := &Member{resources: resources{config: config, stopping: make(chan struct{})}, finished: make(chan struct{}), started: make(chan struct{})}
	m.disk, m.hostRecords, m.lineage.config = newDiskState(&m.config), newHostRecords(&m.config), &m.config
	m.leaseLister, m.incarnations = newLeaseLister(), newIncarnationHistory()
	m.guard.mismatchedPeerFound = make(chan struct{}, 1)
	m.cpuMonitor = processors.NewMonitor(processors.NewMeter().TakeSample)
	var err error
	m.transport, err = transport.New(transport.Config{
		ListenURLs: config.ListenPeerURLs, ServerTLS: config.PeerServerTLS, ClientTLS: config.PeerClientTLS, GetAuthorities: config.GetPeerAuthorities,
		Describe: m.describeIdentity, DescribeToJoiner: m.describeToJoiner,
		RejectsUnlisted: m.rejectsUnknownMembers, IgnoresDial: m.isRemovedPredecessor, LocalAddress: config.PeerLocalAddress, ReusesPorts: config.ReusesPorts,
		Discover: m.respondToDiscovery, Logger: config.Logger, Registerer: config.Registerer, WaitForTurn: m.priorityGate.WaitUntilOpen, MayBeClient: config.MayBeClient,
	})
	if err != nil {
		return nil, err
	}
	m.querier = peerQuerier{transport: m.transport, identity: &m.identity}
	m.ctx, m.cancel = context.WithCancelCause(context.Background())
	m.readCtx, m.cancelReads = context.WithCancel(m.ctx)
	m.collector = newCollector(m)
	config.Registerer.MustRegister(m.collector)
	go func() {
		defer close(m.finished)
		m.run()
	}()
	return m, nil
}

// Done is closed when the member has failed or Stop was called.
func (m *Member) Done() <-chan struct{} { return m.ctx.Done() }

// Err returns the failure that closed Done or DiskFailed, or nil.
func (m *Member) Err() error {
	if err := context.Cause(m.ctx); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	return context.Cause(m.disk.ctx)
}

// Stop ends the member and releases its memory, so no call may be using Machine
// or Watches. It must be called once, also after a failure.
func (m *Member) Stop() {
	if n := m.node.Load(); n != nil {
		n.stopConsensus()
	}
	m.cancel(nil)
	close(m.stopping)
	<-m.finished
}

// Machine returns the state machine, or nil before the member belongs to a cluster.
func (m *Member) Machine() *state.Machine {
	if n := m.node.Load(); n != nil {
		return n.machine
	}
	return nil
}

// Watches returns the watch hub, or nil before the member belongs to a cluster.
func (m *Member) Watches() *watch.Hub {
	if n := m.node.Load(); n != nil {
		return n.hub
	}
	return nil
}

// View is the member's identity and its view of the leadership.
type View struct {
	ID, ClusterID, Term uint64
	// Leader is 0 while none is known.
	Leader uint64
}

// GetView takes no lock. All fields are 0 before the member belongs to a cluster.
func (m *Member) GetView() View {
	if n := m.node.Load(); n != nil {
		return View{n.identity.ID, n.identity.ClusterID, n.replica.GetTerm(), n.replica.GetLeader()}
	}
	return View{}
}

// ForwardListener accepts the connections on which peers proxy client calls.
func (m *Member) ForwardListener() net.Listener { return m.transport.Listen(transport.ServiceForward) }

// SelectForwardTarget returns the best peer that serves clients itself, or 0.
func (m *Member) SelectForwardTarget(needsCompleteHistory bool) uint64 {
	if n := m.node.Load(); n != nil {
		return n.replica.SelectForwardTarget(needsCompleteHistory)
	}
	return 0
}

// DialForward connects to the ForwardListener of peer.
func (m *Member) DialForward(ctx context.Context, peer uint64) (net.Conn, error) {
	return m.transport.Dial(ctx, peer, transport.ServiceForward)
}

// SetLinkFault replaces the injected fault of the peer links.
func (m *Member) SetLinkFault(fault transport.LinkFault) { m.transport.SetFault(fault) }
