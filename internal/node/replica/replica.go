// Package replica joins the consensus core, the state machine, lease timing and
// health into the logic of one member. It has no goroutine, clock or socket, so
// a server and the simulator run the same code.
//
// Two callers drive a Replica: the consensus loop calls Step, and the apply loop
// calls ApplyNext of its Applier. Neither waits for the other or for the disk. All other
// methods are safe from any goroutine. Callbacks run on one of the two callers,
// or before the submitting method returns, and must not block.
package replica

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/timeline"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/apply"
)

// TickInterval is the longest time that may pass between calls of Step.
const TickInterval = 10 * time.Millisecond

const (
	// DefaultRequestTimeout is etcd's at its default election timeout.
	DefaultRequestTimeout = 7 * time.Second
	// defaultMaxUnsyncedBytes holds a 1 s disk stall at five times the reference load.
	defaultMaxUnsyncedBytes = 512 << 20
	// maxStepGap is the most that the time between two steps adds to runningTime.
	maxStepGap = 5 * TickInterval
)

// Log is the durable log. Append does not block, and sets each entry's Address.
// It reads no entry's Data after the write is reported as synced.
type Log interface {
	Append(hardState *raft.HardState, entries []*raft.Entry, writeID uint64)
	// LogApplied makes a restart replay the entries that the state machine has applied, once the record is synced.
	LogApplied()
	// GetAppendBudget returns the argument of raft.Core.SetAppendBudget.
	GetAppendBudget() int64
}

// Network connects the members. No method blocks.
type Network interface {
	// Send queues the concatenation of parts on the sequenced channel, and
	// does not retain them. It returns false if the message was dropped.
	Send(to uint64, parts ...[]byte) bool
	// SendDatagram does not retain message.
	SendDatagram(to uint64, message []byte)
	// GetUnacknowledgedAge returns the age of the oldest sequenced message that
	// peer has not received, or 0.
	GetUnacknowledgedAge(peer uint64) time.Duration
	// HasPartialProgress reports whether peer has just acknowledged a part of a sequenced message.
	HasPartialProgress(peer uint64) bool
	// HasPartialReceipt reports whether a part of an incomplete sequenced message has just arrived from peer.
	HasPartialReceipt(peer uint64) bool
	// DiscardUnsent drops the sequenced messages to peer that are not in transit yet.
	DiscardUnsent(peer uint64)
	// SetTopology replaces the IDs of the members that this one does not dial, and of those that it probes rarely.
	SetTopology(unlinkedIDs, sparseIDs []uint64)
	// SetConfiguration announces the membership whenever it changes.
	SetConfiguration(configuration *raft.Configuration)
}

// Config holds the parameters of New. A zero duration or size selects the default.
type Config struct {
	// Raft.Logger must be set. Raft.Random is shared with the Replica.
	Raft raft.Config
	// Health.ID and Health.Incarnation are taken from Raft.
	Health health.Config
	// Routing.ElectionTimeout is taken from Raft.
	Routing routing.Config
	// Name, Zone and ClientURLs are published in the configuration.
	Name           string
	Zone           string
	ClientURLs     []string
	RequestTimeout time.Duration
	// MaxBatchDelay bounds the time that a request waits for others. Zero disables the wait.
	MaxBatchDelay time.Duration
	// ScheduleStep replaces the time at which a Step is due without StepNeeded. 0 means none.
	// It must not block or call the Replica, and may be nil without a MaxBatchDelay.
	ScheduleStep func(deadline time.Duration)
	// RecordPeerIncarnation, unless it is nil, gets the incarnation of each peer when it is first heard, and then once a second. It must not block or call the Replica.
	RecordPeerIncarnation func(incarnation uint64)
	// MaxExpiryCost is the number of leases and their keys from which an expiry takes no more leases.
	MaxExpiryCost int
	// EnableLeaseCheckpoints is etcd's LeaseCheckpoint gate. It takes effect at cluster version 4.
	EnableLeaseCheckpoints bool
	// MaxLearners, unless 0, limits the permanent learners that this member adds as leader.
	MaxLearners int
	Forwarding  ForwardingConfig
	// TakeRunningTime, unless nil, returns for how long the process may have run since its previous call.
	TakeRunningTime func() time.Duration
	// GetTime reads the clock of Step. It may be nil if that clock does not advance during a Step.
	GetTime func() time.Duration
	// Timeline may be nil.
	Timeline *timeline.Recorder

	Log     Log
	Machine *state.Machine
	Network Network
}

// Replica is the logic of one member.
//
// Step calls its parts in a fixed order. Each part owns some state and has pointers to the parts that it uses, which
// are declared before it. None refers to the Replica. Only callbacks lead the other way: leaderRole.respondLocally,
// entryResolver.deliver, dispatcher.receiveConfiguration, the core's getWindowLimit, and the applier's proposals.complete.
type Replica struct {
	stepState

	inbox     inbox
	applier   *apply.Applier
	published published

	// mutex guards the fields below, except where proposals says otherwise. Step holds it throughout.
	mutex      sync.Mutex
	core       *raft.Core
	monitor    *health.Monitor
	serving    serving
	links      links
	outbox     outbox
	clocks     peerClocks
	leases     leaseDeadlines
	leader     leaderRole
	route      leaderRoute
	proposals  proposals
	queries    queries
	relay      feedRelay
	planner    forwardingPlanner
	resolver   entryResolver
	forwarder  entryForwarder
	dispatcher dispatcher

	nextTickAt  time.Duration
	batching    batching
	importState importState
	environment Environment
	loggedAuth  loggedAuth
	// isPublishing is set while this member's request to publish its name is pending.
	isPublishing atomic.Bool
	counters     Counters
	lastHandoff  *HandoffRecord
	stopError    error

	corruptedEntryError error
}

// published has the values that request handlers read without a lock.
type published struct {
	term, leader atomic.Uint64
	decision     atomic.Pointer[publishedDecision]
}

// New returns a Replica that continues from restored.
func New(config Config, restored raft.Restored, now time.Duration) *Replica {
	config.RequestTimeout = cmp.Or(config.RequestTimeout, DefaultRequestTimeout)
	config.MaxExpiryCost = cmp.Or(config.MaxExpiryCost, defaultMaxExpiryCost)
	config.Raft.MaxUnsyncedBytes = cmp.Or(config.Raft.MaxUnsyncedBytes, defaultMaxUnsyncedBytes)
	config.Raft, config.Forwarding = config.Raft.WithDefaults(), config.Forwarding.withDefaults()
	config.Health.ID, config.Health.Incarnation = config.Raft.ID, config.Raft.Incarnation
	config.Routing.ElectionTimeout = config.Raft.ElectionTimeout
	r := &Replica{
		stepState: stepState{
			config: config, id: config.Raft.ID, logger: config.Raft.Logger, now: now,
			applied: apply.Progress{Index: restored.Applied.Index, Term: restored.Applied.Term},
		},
		monitor: health.New(config.Health, now),
	}
	config.Raft.GetWindowLimit = r.planner.getWindowLimit
	r.core = raft.New(config.Raft, restored, now)
	r.serving.mode, r.serving.policy = routing.ModeUnavailable, routing.NewPolicy(config.Routing, now)
	r.initializeParts()
	r.leases.expiryTracker.Load(0, config.Machine.Leases())
	r.importState.isActive, r.importState.isDrained = restored.IsImporting, restored.IsImporting
	r.published.decision.Store(&publishedDecision{routing.Decision{Mode: routing.ModeUnavailable}, make(chan struct{})})
	r.refreshStatus()
	r.updateAccessDigest()
	r.updateRouting()
	return r
}

// initializeParts connects the parts of r. It requires stepState, core and monitor.
func (r *Replica) initializeParts() {
	step := &r.stepState
	r.inbox.wake, r.importState.changed = newSignal(), newSignal()
	r.inbox.timer.schedule = r.config.ScheduleStep
	r.applier = apply.New(apply.Config{
		Machine: r.config.Machine, Applied: r.applied, Incarnation: r.config.Raft.Incarnation,
		CompleteBatch: r.proposals.complete, LogApplied: r.config.Log.LogApplied, WakeFeeder: r.inbox.wake,
	})
	r.links = links{stepState: step, core: r.core, monitor: r.monitor}
	r.outbox = outbox{stepState: step, core: r.core, links: &r.links}
	r.clocks = peerClocks{stepState: step, links: &r.links, outbox: &r.outbox, samples: map[uint64]clockSample{}}
	r.leases = leaseDeadlines{stepState: step, inbox: &r.inbox, applier: r.applier, core: r.core, clock: newLeaseClock()}
	r.leader = leaderRole{
		stepState: step, applier: r.applier, core: r.core, links: &r.links, outbox: &r.outbox, clocks: &r.clocks, leases: &r.leases,
		respondLocally: r.dispatcher.dispatchResponse,
	}
	r.route = leaderRoute{
		stepState: step, applier: r.applier, monitor: r.monitor, serving: &r.serving, links: &r.links, outbox: &r.outbox, leader: &r.leader,
		// A reply to a query of an earlier incarnation must match no query of this one.
		lastQueryID: r.config.Raft.Random.Uint64(),
	}
	r.proposals = proposals{
		stepState: step, inbox: &r.inbox, serving: &r.serving, links: &r.links, outbox: &r.outbox, clocks: &r.clocks, route: &r.route,
		nextSequence: 1,
	}
	r.relay = feedRelay{stepState: step, core: r.core, outbox: &r.outbox, route: &r.route}
	forwarding := &r.counters.Forwarding
	r.planner = forwardingPlanner{
		stepState: step, core: r.core, outbox: &r.outbox, counters: forwarding,
		followers: followerSet{stepState: step, links: &r.links}, suppliedAt: map[suppliedCopy]time.Duration{},
	}
	r.resolver = entryResolver{
		stepState: step, core: r.core, monitor: r.monitor, outbox: &r.outbox, counters: forwarding, deliver: r.deliverRaftMessage,
		copies: map[entryKey]*pool.Buffer{}, lastCopyAt: map[uint64]time.Duration{},
	}
	r.forwarder = entryForwarder{stepState: step, links: &r.links, outbox: &r.outbox, proposals: &r.proposals, resolver: &r.resolver, counters: forwarding}
	r.queries = queries{stepState: step, inbox: &r.inbox, applier: r.applier, serving: &r.serving, clocks: &r.clocks, route: &r.route}
	r.dispatcher = dispatcher{
		stepState: step, core: r.core, monitor: r.monitor, links: &r.links, outbox: &r.outbox, clocks: &r.clocks, leases: &r.leases, leader: &r.leader,
		proposals: &r.proposals, queries: &r.queries, relay: &r.relay, planner: &r.planner, resolver: &r.resolver, forwarder: &r.forwarder,
		receiveConfiguration: r.receiveConfiguration,
	}
}

// signal wakes one waiting goroutine. Notifications coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() { wait.Notify(s) }

// StepNeeded receives a value when Step has work to do before the next tick.
func (r *Replica) StepNeeded() <-chan struct{} { return r.inbox.wake }

// Applier returns the Applier that the Replica feeds. The caller runs its apply loop.
func (r *Replica) Applier() *apply.Applier { return r.applier }

// Step handles all pending input and sends the resulting messages and writes.
func (r *Replica) Step(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stopError != nil {
		return
	}
	gap := r.advanceClock(now)
	r.core.SetAppendBudget(r.config.Log.GetAppendBudget())
	r.drainMessages()
	r.leases.clock.Advance(gap, r.leases.takeRunningTime(gap), r.core.MeasureQuorumInactivity(now))
	r.absorbApplied()
	// Ticks that are slightly early count, or every other one would be skipped.
	isTick := now >= r.nextTickAt-TickInterval/4
	if isTick {
		r.nextTickAt = now + TickInterval
		r.updateFeed()
		r.core.Tick(now)
	}
	r.refreshStatus()
	if isTick {
		r.updateAccessDigest()
		r.serving.signals.IsSendingLargeWrite = r.links.update()
		r.updateRouting()
		r.proposals.decayRecentBytes()
		r.redirectAfterRemoval()
		r.proposals.failExpired()
		r.queries.failExpired()
		r.publishIdentity()
		r.updateHealth()
		r.updateHistory()
		r.planner.update(r.environment.IsCPUCongested)
	}
	r.resolver.advance()
	r.updateImport()
	isBatchDue, hasRequests := r.isBatchDue(), false
	if isBatchDue {
		hasRequests = r.drainRequests()
	}
	r.proposals.send(r.importState.isActive)
	r.queries.send(r.importState.isActive)
	hasRequests = r.relay.send() && isBatchDue || hasRequests
	r.resendsAll = false
	if isBatchDue && r.isLeader() {
		hasRequests = r.leader.startRequests() || hasRequests
	}
	r.leader.advance(isTick)
	r.executeOutput()
	r.leader.respondToConfirmedQueries()
	if hasRequests {
		r.startLearnerDelay()
	}
	r.finishBatch(hasRequests)
	r.core.ReleaseEntries(r.applied.Index)
}

func (r *Replica) advanceClock(now time.Duration) (gap time.Duration) {
	gap = now - r.now
	r.now, r.runningTime = now, r.runningTime+min(gap, maxStepGap)
	// The lease clock skips every pause. One that the followers tolerate can recur, so it must not restart the TTLs.
	if gap > raft.MaxInactivityTimeouts*r.config.Raft.ElectionTimeout && r.leases.keepsLeases {
		r.leases.expiryTracker.Extend(r.leases.clock.Now())
	}
	if pause := gap - TickInterval; pause > 0 {
		// Before its first tick, the member waited for its peers or its disk, and not for a processor.
		if r.nextTickAt != 0 && pause > r.serving.pause {
			r.serving.pause, r.serving.signals.PauseHasLargeCopy = pause, r.outbox.hasLargeCopy
		}
		r.monitor.ObservePause(pause)
	}
	r.outbox.hasLargeCopy = false
	return gap
}

// deliverRaftMessage is the only way into the core for entries. A reference counts as a corrupted entry here.
func (r *Replica) deliverRaftMessage(message raft.Message) {
	if len(message.Entries) > 0 && r.applier.IsFull() || r.hasCorruptedEntry(message.From, message.Entries) {
		return // The leader sends the entries again.
	}
	r.core.Step(r.now, message)
	r.refreshStatus()
}

// absorbApplied takes the applier's progress, and passes its lease changes on.
func (r *Replica) absorbApplied() {
	progress, changes := r.applier.TakeProgress()
	r.applied = progress
	r.leases.absorbChanges(changes)
}

// refreshStatus copies the core's status and reacts to what changed.
func (r *Replica) refreshStatus() {
	previous := r.status
	r.status = r.core.Status()
	r.refreshPeers()
	if r.status.CommittedConfiguration != previous.CommittedConfiguration {
		r.hasCommittedVersion4.Store(r.status.CommittedConfiguration.GetVersion() >= version.Cluster4)
	}
	// Another learner can feed one that reaches no voter, but relays neither the leader's clock nor the rare queries.
	if r.status.LastLeaderContact != previous.LastLeaderContact && (r.status.FeedSource == 0 || r.monitor.HasRoute(r.now, r.status.Leader)) {
		r.serving.leaderContactAt = r.runningTime
	}
	if r.status.FeedRoute != previous.FeedRoute {
		r.resendsAll, r.links.isCommitPathStalled = true, r.links.detectCommitPathStall()
	}
	if r.status.Term == previous.Term && r.status.Leader == previous.Leader {
		return
	}
	r.published.term.Store(r.status.Term)
	r.published.leader.Store(r.status.Leader)
	r.links.discardObsoleteMessages(previous.Leader)
	r.links.isCommitPathStalled = r.links.detectCommitPathStall()
	r.leader.leadership, r.leases.leaseTerm = leadership{}, leaseTerm{}
	r.planner.startTerm(r.resolver.hasLastingReferences())
	r.resendsAll, r.leaderChangedAt = true, r.now
	if r.status.Leader != 0 && r.status.Term != r.counters.lastLeaderTerm {
		r.counters.lastLeaderTerm = r.status.Term
		r.counters.LeaderChanges++
	}
}

// refreshPeers gives the network and the monitor the most recent known membership.
func (r *Replica) refreshPeers() {
	latest := cmp.Or(r.importState.leaderConfiguration, r.status.FeedConfiguration, r.status.Configuration)
	if latest == r.peers {
		return
	}
	r.peers = latest
	unlinkedIDs := latest.ListUnlinkedMembers(r.id)
	var members []health.Member
	var sparseIDs []uint64
	for _, member := range latest.Members {
		if slices.Contains(unlinkedIDs, member.ID) {
			continue
		}
		isFed := latest.IsFedLearner(member.ID)
		members = append(members, health.Member{ID: member.ID, IsLearner: member.IsLearner, IsFed: isFed})
		if isFed || r.isFed() {
			sparseIDs = append(sparseIDs, member.ID)
		}
	}
	r.config.Network.SetTopology(unlinkedIDs, sparseIDs)
	r.config.Network.SetConfiguration(latest)
	r.monitor.SetMembers(r.now, members)
}

// executeOutput sends before it writes, and applies without waiting for the write.
func (r *Replica) executeOutput() {
	output := r.core.TakeOutput()
	r.refreshStatus()
	r.verifyRetainedEntries(&output)
	if count := len(output.Entries); count > 0 {
		r.config.Timeline.Record(timeline.Event{Kind: timeline.Appended, Index: output.Entries[count-1].Index, ID: output.WriteID})
	}
	if count := len(output.Committed); count > 0 {
		r.config.Timeline.Record(timeline.Event{Kind: timeline.Committed, Index: output.Committed[count-1].Index})
	}
	r.planner.delegateEntries(&output)
	for i := range output.Messages {
		r.outbox.sendRaftMessage(&output.Messages[i])
	}
	if output.WriteID != 0 {
		r.config.Log.Append(output.HardState, output.Entries, output.WriteID)
		r.monitor.ObserveWrite(r.now, output.WriteID)
		r.proposals.markAppended(output.Entries, r.config.Raft.Incarnation)
	}
	if r.isLeader() {
		r.leases.unappliedLeases.addEntries(output.Committed)
	}
	for _, entry := range output.Committed {
		r.serving.signals.CommittedBytes += uint64(len(entry.Data))
	}
	r.queries.resolveChange(output.Committed, r.importState.isActive)
	r.applier.Enqueue(output.Committed)
}

// Stop ends all pending requests with err, and rejects later ones with ErrRedirect.
func (r *Replica) Stop(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stopError = err
	r.inbox.close()
	r.drainRequests()
	r.publishDecision(routing.Decision{Mode: routing.ModeUnavailable, Cause: "stopped", MayRedirect: true, HasNoState: true})
	r.queries.redirect()
	r.queries.failCreatedBefore(math.MaxInt64, err)
	r.redirectAfterRemoval()
	r.proposals.failUnsent(func(*batch) bool { return true }, apierror.ErrRedirect)
	r.proposals.failSent(func(*batch) bool { return true }, err)
}
