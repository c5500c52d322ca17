package replica

import (
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// minCopyWait, plus the round trip to the leader, is how long a reference waits before its copy is late. Queues cause shorter waits.
	minCopyWait = 25 * time.Millisecond
	// It is lost if its forwarder has sent no copy or probe for as long.
	// These are waits of the first held append, to which the round trip is added too. See copyCause.
	minBlockedDuration   = 60 * time.Millisecond
	stuckBlockedDuration = 300 * time.Millisecond
	// requestInterval is the time between the requests for a late copy.
	requestInterval = 5 * time.Millisecond
	// maxHeldAppends bounds the appends that wait.
	maxHeldAppends = 1 << 14
	// maxRequestedAppends bounds the appends whose copies are requested at once.
	maxRequestedAppends = 128
	// copyOverheadBytes is the memory that a copy takes besides its data.
	copyOverheadBytes = 128
)

// entryResolver is the follower's part of forwarding.go. It replaces the references in appends by copies.
type entryResolver struct {
	*stepState
	core     *raft.Core
	monitor  *health.Monitor
	outbox   *outbox
	counters *ForwardingCounters
	// deliver passes a complete message to the core, and does not retain the data of its entries.
	deliver func(raft.Message)

	// copies has the batches that arrivals lists, in order of arrival. copyBytes is their size.
	copies    map[entryKey]*pool.Buffer
	arrivals  pool.Queue[copyArrival]
	copyBytes int
	// lastCopyAt has the time of the last copy from each voter.
	lastCopyAt map[uint64]time.Duration

	// held has appends of one leader in order of arrival, and heldBytes is their size. The first lacks a copy.
	held      pool.Queue[heldAppend]
	heldBytes int
	// blockedAt is when the first held append became the first.
	blockedAt time.Duration
	// nextRequestAt paces the requests, which are repeated until the copy arrives.
	nextRequestAt time.Duration

	// References have arrived from firstReferenceAt to lastReferenceAt, without a gap of copyTimeout.
	firstReferenceAt, lastReferenceAt time.Duration
}

type copyArrival struct {
	key  entryKey
	time time.Duration
}

type heldAppend struct {
	// message aliases buffer.
	message    raft.Message
	buffer     *pool.Buffer
	receivedAt time.Duration
}

func getEntryKey(message *raft.Message, entry *raft.Entry) entryKey {
	return entryKey{message.Incarnation, entry.Term, entry.Index}
}

// getMaxBytes bounds the held appends, and likewise the forwarders' copies. It is twice the leader's window.
func (r *entryResolver) getMaxBytes() int { return 2 * r.config.Raft.MaxInflightBytes }

// receiveAppend delivers message, which was decoded from payload, now or once it and the appends before it are complete.
func (r *entryResolver) receiveAppend(message raft.Message, payload []byte) {
	if r.held.Len() > 0 {
		// The appends of another leader do not wait. Raft tolerates the loss of either's.
		first := &r.held.Items()[0].message
		if message.Term < first.Term {
			return
		}
		if message.Term > first.Term || message.Incarnation != first.Incarnation {
			r.dropHeld()
		}
	}
	if r.held.Len() == 0 && r.resolve(&message) {
		r.deliver(message)
		return
	}
	if r.held.Len() >= maxHeldAppends || r.heldBytes > r.getMaxBytes() {
		return
	}
	held := heldAppend{buffer: pool.Clone(payload), receivedAt: r.runningTime}
	held.message, _ = raft.DecodeMessage(held.buffer.Data) // The caller has decoded the same bytes.
	if r.held.Len() == 0 {
		r.blockedAt = r.runningTime
	}
	r.held.Push(held)
	r.heldBytes += len(payload)
}

// resolve replaces all references of message, or returns false and replaces none.
func (r *entryResolver) resolve(message *raft.Message) bool {
	if slices.ContainsFunc(message.Entries, func(entry *raft.Entry) bool { return isReference(entry) && r.findCopy(message, entry) == nil }) {
		return false
	}
	for _, entry := range message.Entries {
		if isReference(entry) {
			entry.Data = r.findCopy(message, entry)
			r.recordReference()
		}
	}
	return true
}

// findCopy returns the data for reference, an entry of message, or nil.
func (r *entryResolver) findCopy(message *raft.Message, reference *raft.Entry) []byte {
	data := r.findData(getEntryKey(message, reference))
	if data == nil || state.GetBatchChecksum(data) != decodeReference(reference).checksum {
		return nil
	}
	return data
}

// findData returns the batch of the entry with key from a copy or from the log, or nil. It is valid until the next advance.
func (r *entryResolver) findData(key entryKey) []byte {
	if found := r.copies[key]; found != nil {
		return found.Data
	}
	if entry := r.core.FindEntry(key.index, key.term); entry != nil && entry.Type == raft.EntryCommand {
		return entry.Data
	}
	return nil
}

func (r *entryResolver) recordReference() {
	if r.lastReferenceAt == 0 || r.now-r.lastReferenceAt > copyTimeout {
		r.firstReferenceAt = r.now
	}
	r.lastReferenceAt = r.now
	r.counters.Resolved++
}

// hasLastingReferences is false for a leader that delegated entries only during a fault that soon ended its term.
func (r *entryResolver) hasLastingReferences() bool {
	return r.now-r.lastReferenceAt < copyTimeout && r.lastReferenceAt-r.firstReferenceAt > copyTimeout
}

func (r *entryResolver) receiveCopy(from uint64, payload []byte) error {
	reader := wire.NewReader(payload)
	key, data := readEntryKey(reader), reader.Raw(reader.Remaining())
	switch {
	case reader.Err() != nil:
	case len(data) == 0:
		// The core's rejection of the next append then leads to the log on disk, or to an import.
		if r.findData(key) == nil && key.index > r.status.CommitIndex {
			r.dropHeld()
		}
	case !r.isBatchCorrupted(from, data):
		r.addCopy(from, key, data)
	}
	return reader.Err()
}

// addCopy takes a verified batch. When the memory is full it keeps the older copies, which are needed first, and has a reserve for the leader's.
func (r *entryResolver) addCopy(from uint64, key entryKey, data []byte) {
	maxBytes := r.getMaxBytes()
	if from == r.status.Leader {
		maxBytes *= 2
	} else if r.peers.IsVoter(from) {
		r.lastCopyAt[from] = r.runningTime
	}
	if r.copies[key] != nil || r.copyBytes >= maxBytes && !r.isAwaitedFirst(key) {
		return
	}
	r.copies[key] = pool.Clone(data)
	r.copyBytes += len(data) + copyOverheadBytes
	r.arrivals.Push(copyArrival{key, r.runningTime})
	r.deliverCompleted()
}

// isAwaitedFirst reports whether the first held append has the entry with key. Later copies must not keep that one out.
func (r *entryResolver) isAwaitedFirst(key entryKey) bool {
	if r.held.Len() == 0 {
		return false
	}
	first := &r.held.Items()[0].message
	return slices.ContainsFunc(first.Entries, func(entry *raft.Entry) bool { return getEntryKey(first, entry) == key })
}

func (r *entryResolver) deliverCompleted() {
	for r.held.Len() > 0 && r.resolve(&r.held.Items()[0].message) {
		r.deliver(r.held.Items()[0].message)
		r.dropFirstHeld()
	}
}

func (r *entryResolver) dropFirstHeld() {
	first := r.held.Items()[0].buffer
	r.heldBytes -= len(first.Data)
	first.Release()
	r.held.DropFirst(1)
	r.blockedAt = r.runningTime
}

func (r *entryResolver) dropHeld() {
	for r.held.Len() > 0 {
		r.dropFirstHeld()
	}
}

// advance runs in each Step. It requests the copies that are late, and ends the wait for those that the leader does not send.
func (r *entryResolver) advance() {
	r.discardCopies()
	if r.held.Len() == 0 {
		return
	}
	first := &r.held.Items()[0]
	roundTrip := r.monitor.GetRoundTrip(first.message.From)
	if first.message.Term < r.status.Term || r.runningTime-r.blockedAt > copyTimeout+roundTrip {
		r.dropHeld()
		return
	}
	wait := minCopyWait + roundTrip
	if r.runningTime-first.receivedAt < wait || r.runningTime < r.nextRequestAt {
		return
	}
	r.nextRequestAt = r.runningTime + requestInterval + roundTrip
	for index := range min(r.held.Len(), maxRequestedAppends) {
		held := &r.held.Items()[index]
		if r.runningTime-held.receivedAt < wait {
			return
		}
		r.requestLateCopies(held, roundTrip)
	}
}

func (r *entryResolver) requestLateCopies(held *heldAppend, roundTrip time.Duration) {
	blockedDuration := r.runningTime - r.blockedAt - roundTrip
	for _, entry := range held.message.Entries {
		if !isReference(entry) || r.findCopy(&held.message, entry) != nil {
			continue
		}
		forwarder := decodeReference(entry).forwarder
		peer, _ := r.monitor.GetPeer(r.now, forwarder)
		request := copyRequest{getEntryKey(&held.message, entry), r.id, forwarder, copyLate}
		switch {
		case blockedDuration >= stuckBlockedDuration:
			request.cause = copyStuck
		case min(peer.Inactivity, r.runningTime-r.lastCopyAt[forwarder]) >= minCopyWait+roundTrip:
			request.cause = copyLost
		case blockedDuration >= minBlockedDuration:
			request.cause = copyBlocking
		}
		r.outbox.add(held.message.From, r.outbox.newCopyRequestFrame(request))
	}
}

// discardCopies keeps a copy until the log has its entry, because the core may reject the append and get it again.
func (r *entryResolver) discardCopies() {
	for r.arrivals.Len() > 0 {
		first := r.arrivals.Items()[0]
		isNeeded := first.key.index > r.status.CommitIndex && r.core.FindEntry(first.key.index, first.key.term) == nil
		if isNeeded && r.runningTime-first.time < 2*copyTimeout {
			return
		}
		r.copyBytes -= len(r.copies[first.key].Data) + copyOverheadBytes
		r.copies[first.key].Release()
		delete(r.copies, first.key)
		r.arrivals.DropFirst(1)
	}
}
