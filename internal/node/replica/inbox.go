package replica

import (
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// maxInboxMessages and maxInboxBytes bound the peer messages that await Step.
	// A message beyond them is dropped, which counts as a reset of its link.
	maxInboxMessages = 1 << 16
	maxInboxBytes    = 256 << 20
	// maxPendingProposalBytes bounds the commands of this member that are not applied yet.
	maxPendingProposalBytes = 256 << 20
	// maxPendingQueries bounds the reads, renewals and membership changes of this member.
	maxPendingQueries = 1 << 20
	// largeInputBytes is the size of the messages or the proposals from which a Step may take long.
	largeInputBytes = 256 << 10
)

type peerMessage struct {
	from uint64
	// buffer is nil for a reset of the link.
	buffer *pool.Buffer
}

type inputs struct {
	messages      []peerMessage
	messageBytes  int
	hasOverflowed bool
	proposals     []proposal
	queries       []query
	syncedWriteID uint64
}

// inbox collects the input for the next Step.
type inbox struct {
	wake                 signal
	pendingProposalBytes atomic.Int64
	pendingProposalCount atomic.Int64
	pendingQueryCount    atomic.Int64

	mutex    sync.Mutex
	inputs   inputs
	isClosed bool
	timer    stepTimer
	// spare belongs to Step. It is swapped with inputs so that their slices are reused.
	spare inputs
}

func (i *inbox) close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isClosed = true
}

// addRequest runs change on the pending inputs. It returns false after close.
func (i *inbox) addRequest(change func(*inputs)) bool {
	i.mutex.Lock()
	if i.isClosed {
		i.mutex.Unlock()
		return false
	}
	change(&i.inputs)
	isDelayed := i.timer.delayInput()
	i.mutex.Unlock()
	if !isDelayed {
		i.wake.notify()
	}
	return true
}

// HandleMessage takes a datagram or sequenced message from a peer, and releases it later.
func (r *Replica) HandleMessage(from uint64, message *pool.Buffer) {
	if r.QueueMessage(from, message) {
		r.RequestStep()
	}
}

// QueueMessage is HandleMessage without the signal of StepNeeded. It reports whether the caller must cause a Step.
func (r *Replica) QueueMessage(from uint64, message *pool.Buffer) (needsStep bool) {
	var data []byte
	if message != nil {
		data = message.Data
	}
	i, isUrgent := &r.inbox, isUrgentMessage(data)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch pending := &i.inputs; {
	case i.isClosed:
		return false
	case len(pending.messages) >= maxInboxMessages || pending.messageBytes > maxInboxBytes:
		pending.hasOverflowed = true
	default:
		pending.messages = append(pending.messages, peerMessage{from, message})
		pending.messageBytes += len(data)
	}
	return isUrgent || !i.timer.delayInput()
}

// HandleReset reports that sequenced messages to or from peer may have been lost.
func (r *Replica) HandleReset(peer uint64) { r.HandleMessage(peer, nil) }

// ReportSynced reports that all writes up to writeID are durable. The caller must cause a Step.
func (r *Replica) ReportSynced(writeID uint64) {
	r.inbox.mutex.Lock()
	defer r.inbox.mutex.Unlock()
	r.inbox.inputs.syncedWriteID = max(r.inbox.inputs.syncedWriteID, writeID)
}

// RequestStep signals StepNeeded.
func (r *Replica) RequestStep() { r.inbox.wake.notify() }

// HasLargeInput reports whether the next Step may have to copy largeInputBytes or more.
func (r *Replica) HasLargeInput() bool {
	r.inbox.mutex.Lock()
	defer r.inbox.mutex.Unlock()
	return r.inbox.inputs.messageBytes >= largeInputBytes || r.inbox.pendingProposalBytes.Load() >= largeInputBytes
}

// Propose replicates and applies command at most once, and then calls done.
// ErrRedirect and ErrGRPCRequestTooManyRequests mean that the command had no
// effect. After any other error its outcome is unknown. command must not change before done is called.
func (r *Replica) Propose(command state.Command, done func(state.Result, error)) {
	r.ProposeFor(Caller{}, command, done)
}

// ProposeFor is Propose for a caller that may abandon command. See deadlines.go.
func (r *Replica) ProposeFor(caller Caller, command state.Command, done func(state.Result, error)) {
	r.inbox.submitProposal(proposal{command, done, caller})
}

func (i *inbox) submitProposal(request proposal) {
	i.pendingProposalCount.Add(1)
	if i.pendingProposalBytes.Add(int64(len(request.command))) > maxPendingProposalBytes {
		i.finishProposal(request, state.Result{}, rpctypes.ErrGRPCRequestTooManyRequests)
	} else if !i.addRequest(func(pending *inputs) { pending.proposals = append(pending.proposals, request) }) {
		i.finishProposal(request, state.Result{}, apierror.ErrRedirect)
	}
}

// repeatProposal queues a pending request again, after a batch in which it had no effect.
func (i *inbox) repeatProposal(request proposal) {
	i.mutex.Lock()
	isOpen := !i.isClosed
	if isOpen {
		i.inputs.proposals = append(i.inputs.proposals, request)
	}
	i.mutex.Unlock()
	if isOpen {
		i.wake.notify()
	} else {
		i.finishProposal(request, state.Result{}, apierror.ErrRedirect)
	}
}

func (i *inbox) finishProposal(request proposal, result state.Result, err error) {
	i.pendingProposalCount.Add(-1)
	i.pendingProposalBytes.Add(-int64(len(request.command)))
	request.done(result, err)
}

// Read calls done once the state machine has every write that was acknowledged before this call.
func (r *Replica) Read(done func(Response, error)) {
	r.inbox.submitQuery(query{kind: queryRead, done: done})
}

// RenewLease restarts the TTL of the lease with id on the leader, which fails with ErrAuthOutdated unless
// its auth state upholds authStamp. Below cluster version 4, that must be auth.NoStamp.
func (r *Replica) RenewLease(id int64, authStamp auth.Stamp, done func(Response, error)) {
	r.inbox.submitQuery(query{kind: queryRenewLease, leaseID: id, authStamp: authStamp, done: done})
}

// RenewLeaseByDatagram is RenewLease in every serving mode. It does not wait behind sequenced messages.
func (r *Replica) RenewLeaseByDatagram(id int64, authStamp auth.Stamp, done func(Response, error)) {
	r.inbox.submitQuery(query{kind: queryRenewLease, usesDatagrams: true, leaseID: id, authStamp: authStamp, done: done})
}

// GetLeaseRemaining asks the leader for the remaining time of the lease with id.
// The local state machine is as recent as after Read when done is called.
func (r *Replica) GetLeaseRemaining(id int64, done func(Response, error)) {
	r.inbox.submitQuery(query{kind: queryLeaseRemaining, leaseID: id, done: done})
}

// ChangeMembership calls done once change is committed and, unless it removes
// this member, applied here. A rejection wraps one of raft's errors.
func (r *Replica) ChangeMembership(change raft.Change, done func(Response, error)) {
	r.ChangeMembershipFor(Caller{}, change, done)
}

// ChangeMembershipFor is ChangeMembership for a caller that may abandon change.
func (r *Replica) ChangeMembershipFor(caller Caller, change raft.Change, done func(Response, error)) {
	r.inbox.submitQuery(query{kind: queryChange, change: &change, caller: caller, done: done})
}

func (i *inbox) submitQuery(request query) {
	if i.pendingQueryCount.Add(1) > maxPendingQueries {
		i.finishQuery(request, rpctypes.ErrGRPCRequestTooManyRequests)
	} else if !i.addRequest(func(pending *inputs) { pending.queries = append(pending.queries, request) }) {
		i.finishQuery(request, apierror.ErrRedirect)
	}
}

func (i *inbox) finishQuery(request query, err error) {
	i.pendingQueryCount.Add(-1)
	request.done(request.response, err)
}

func (r *Replica) drainMessages() {
	i := &r.inbox
	i.mutex.Lock()
	i.timer.beginStep(r.now)
	taken := i.inputs
	i.inputs.messages, i.inputs.messageBytes, i.inputs.hasOverflowed, i.inputs.syncedWriteID = i.spare.messages[:0], 0, false, 0
	i.mutex.Unlock()

	if taken.syncedWriteID != 0 {
		r.core.ReportSynced(taken.syncedWriteID)
		r.monitor.ObserveSynced(r.now, taken.syncedWriteID)
	}
	for _, message := range taken.messages {
		if message.buffer == nil {
			r.links.resetLink(message.from)
		} else if err := r.dispatcher.receive(message.from, message.buffer.Data, frameRelayed); err != nil {
			r.logger.Warn("dropped a malformed peer message", "peer", FormatID(message.from), "error", err)
		}
		message.buffer.Release()
	}
	if taken.hasOverflowed {
		for _, member := range r.status.Configuration.Members {
			r.links.resetLink(member.ID)
		}
	}
	clear(taken.messages)
	i.spare.messages = taken.messages
}

// drainRequests takes this member's new requests, and reports whether there were any.
func (r *Replica) drainRequests() bool {
	i := &r.inbox
	i.mutex.Lock()
	taken := i.inputs
	i.inputs.proposals, i.inputs.queries = i.spare.proposals[:0], i.spare.queries[:0]
	i.mutex.Unlock()

	r.proposals.accept(taken.proposals)
	r.queries.accept(taken.queries)
	clear(taken.proposals)
	clear(taken.queries)
	i.spare.proposals, i.spare.queries = taken.proposals, taken.queries
	return len(taken.proposals)+len(taken.queries) > 0
}
