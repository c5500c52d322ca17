package raft

import (
	"slices"
	"time"
)

// A leader or a feed source sends the entries that have left its memory from its disk. The invariants are:
//
//   - Only committed, durable entries are read, so no truncation can outdate a read.
//   - The messages are those that a longer log in memory would give. The receiver compares them with its log
//     by the usual rules, so a recovery that abandoned its entries is a conflict as before.
//   - A receiver that the disk cannot serve gets FlagLogStart with the recovery entries, and imports.
//   - The core never waits for a read. A receiver has at most one read in progress, and one window in transit.

const (
	// A receiver's progress is measured over a progressPeriodDivisor-th of the duration of an import, within these numbers of election timeouts.
	progressPeriodDivisor = 4
	minProgressTimeouts   = 5
	maxProgressTimeouts   = 25
	// diskWindowAppends bounds the window, in units of MaxAppendBytes. A receiver whose applier
	// is full drops the window, which is then read again, and a long backlog keeps it full.
	diskWindowAppends = 4
	// The window also holds one round trip at diskWindowRateFactor times Config.CatchUpBytesPerSecond. A receiver must outpace the commits.
	diskWindowRateFactor = 2
)

// DiskLog is the suffix of the written log that can be read back. No method waits for the disk.
type DiskLog interface {
	// FindTerm returns the term of the entry at index, if the suffix contains it.
	FindTerm(index uint64) (term uint64, isFound bool)
	// TakeEntries returns a prefix of the entries in (afterIndex, lastIndex], of about maxBytes, if an earlier call
	// with readerID and afterIndex has loaded it. Otherwise it requests that read, and returns nil.
	TakeEntries(readerID, afterIndex, lastIndex uint64, maxBytes int) []*Entry
	// EstimateImportDuration returns how long an import takes, apart from the transfer. That is shorter than the entries', because it omits overwritten values.
	EstimateImportDuration() time.Duration
	// IsPreferred reports whether the store is so large that any receiver gets entries instead of an import.
	IsPreferred() bool
}

// diskStream is a sender's state for one receiver of entries from the disk.
type diskStream struct {
	// isActive is true from start until the receiver reaches the log in memory or needs an import.
	isActive bool
	// needsImport is set once the disk has turned out to be of no use to the receiver.
	needsImport bool
	// sentIndex and sendTime are used by a leader. A subscription has its own.
	sentIndex uint64
	sendTime  time.Duration
	inflight  []sentBatch
	// The receiver lacked lagEntries entries below the base index at lagTime.
	lagEntries uint64
	lagTime    time.Duration
}

type sentBatch struct {
	lastIndex uint64
	byteCount int
}

func countEntryBytes(entries []*Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.Data) + entryOverheadBytes
	}
	return byteCount
}

// findDiskTerm returns the term at index, if the disk has the entries from there to the log in memory.
func (l *raftLog) findDiskTerm(disk DiskLog, index uint64) (term uint64, isFound bool) {
	if disk == nil || index >= l.baseIndex {
		return 0, false
	}
	if baseTerm, hasBase := disk.FindTerm(l.baseIndex); !hasBase || baseTerm != l.baseTerm {
		return 0, false
	}
	return disk.FindTerm(index)
}

// start sends the entries after index next. A restart after a loss keeps the measurement of the lag.
func (d *diskStream) start(log *raftLog, t *timing, index uint64) {
	if !d.isActive {
		d.isActive, d.lagEntries, d.lagTime = true, log.baseIndex-index, t.clock
	}
	d.sentIndex, d.inflight = index, nil
}

// checkProgress reports whether the receiver, at its recent pace, reaches the log in memory before an import would end. A slow disk or link prevents that.
func (d *diskStream) checkProgress(log *raftLog, t *timing, receivedIndex uint64) bool {
	importDuration, period := t.config.DiskLog.EstimateImportDuration(), t.clock-d.lagTime
	if period < min(max(importDuration/progressPeriodDivisor, minProgressTimeouts*t.config.ElectionTimeout), maxProgressTimeouts*t.config.ElectionTimeout) {
		return true
	}
	previousLag := d.lagEntries
	d.lagEntries, d.lagTime = log.baseIndex-min(receivedIndex, log.baseIndex), t.clock
	entriesPerSecond := (float64(previousLag) - float64(d.lagEntries)) / period.Seconds()
	return float64(d.lagEntries) <= entriesPerSecond*max(importDuration, period).Seconds()
}

// hasWindow reports whether the unacknowledged entries are below windowBytes and the limits for roundTrip.
func (d *diskStream) hasWindow(config *Config, receivedIndex uint64, windowBytes int, roundTrip time.Duration) bool {
	d.inflight = slices.DeleteFunc(d.inflight, func(batch sentBatch) bool { return batch.lastIndex <= receivedIndex })
	transitBytes := scaleBytes(diskWindowRateFactor*config.CatchUpBytesPerSecond, roundTrip, time.Second)
	freeBytes := min(config.MaxInflightBytes, diskWindowAppends*config.MaxAppendBytes+transitBytes, windowBytes)
	for _, batch := range d.inflight {
		freeBytes -= batch.byteCount
	}
	return freeBytes > 0
}

// takeEntries returns the entries after sentIndex if they are loaded, and requests their successors.
// A read may pass the base index. One that ended there would never reach it while the log is being trimmed.
func (d *diskStream) takeEntries(log *raftLog, config *Config, receiverID, sentIndex uint64) []*Entry {
	maxIndex := min(log.commitIndex, log.disk.durableIndex)
	entries := config.DiskLog.TakeEntries(receiverID, sentIndex, maxIndex, config.MaxAppendBytes)
	if len(entries) == 0 {
		return nil
	}
	lastIndex := sentIndex + uint64(len(entries))
	d.inflight = append(d.inflight, sentBatch{lastIndex, countEntryBytes(entries)})
	if lastIndex < log.baseIndex {
		config.DiskLog.TakeEntries(receiverID, lastIndex, maxIndex, config.MaxAppendBytes)
	}
	return entries
}

// handleDiskRejection starts peer's stream from the disk, if response is a rejection that needs one. It reports whether the
// stream has handled response. Each trim changes the epoch of the probes, so any epoch can start a stream.
func (r *replicator) handleDiskRejection(peer *peer, response *Message) bool {
	stream := &peer.diskStream
	if stream.isActive && response.Epoch != peer.epoch {
		return true
	}
	if max(response.Index, peer.receivedIndex) >= r.log.baseIndex && (!peer.isProbing || response.CommitIndex >= r.log.baseIndex) {
		*stream = diskStream{}
		return false
	}
	index := response.Index
	term, isFound := r.log.findDiskTerm(r.config.DiskLog, index)
	if !isFound || term != response.LogTerm {
		// The peer's last entries may be those of a deposed leader. The peer verifies the term at its commit index.
		index = response.CommitIndex
	}
	index = max(index, peer.receivedIndex)
	if index >= r.log.baseIndex || r.log.contains(response.Index, response.LogTerm) {
		*stream = diskStream{}
		return false
	}
	_, isFound = r.log.findDiskTerm(r.config.DiskLog, index)
	if !isFound || !r.mayUseDisk(peer) {
		*stream = diskStream{needsImport: true}
		return false
	}
	if !stream.isActive {
		r.config.Logger.Info("sending entries from the disk", "peer", formatID(peer.id), "after_index", index, "base_index", r.log.baseIndex)
	}
	stream.start(&r.log, &r.timing, index)
	peer.epoch++
	return true
}

// sendDiskEntries advances peer's stream from the disk, and reports whether it is still active.
func (r *replicator) sendDiskEntries(peer *peer) bool {
	stream := &peer.diskStream
	if peer.flags.has(FlagImporting) || peer.isFed() || !stream.isActive && peer.receivedIndex >= r.log.baseIndex {
		*stream = diskStream{}
	}
	if !stream.isActive {
		return false
	}
	stream.sentIndex, peer.isProbing = max(stream.sentIndex, peer.receivedIndex), true
	if stream.sentIndex < r.log.baseIndex {
		term, isFound := r.log.findDiskTerm(r.config.DiskLog, stream.sentIndex)
		if !isFound || !stream.checkProgress(&r.log, &r.timing, peer.receivedIndex) {
			peer.rewind(&r.log, &r.timing, r.log.baseIndex, true)
			*stream = diskStream{needsImport: r.isPeerActive(peer)}
			return false
		}
		r.sendDiskAppend(peer, term)
	}
	if stream.sentIndex >= r.log.baseIndex {
		peer.rewind(&r.log, &r.timing, stream.sentIndex, false)
		*stream = diskStream{}
	}
	return stream.isActive
}

// sendDiskAppend sends the next batch, whose predecessor has previousTerm, or a probe that reveals a loss.
func (r *replicator) sendDiskAppend(peer *peer, previousTerm uint64) {
	stream := &peer.diskStream
	message := r.newLeaderMessage(MessageAppend, peer)
	message.Index, message.LogTerm, message.Epoch = stream.sentIndex, previousTerm, peer.epoch
	if stream.hasWindow(&r.config, peer.receivedIndex, min(peer.freeBufferBytes, r.config.GetWindowLimit(peer.id)), peer.link.minRoundTrip) {
		message.Entries = stream.takeEntries(&r.log, &r.config, peer.id, stream.sentIndex)
	}
	if len(message.Entries) == 0 {
		if r.clock-stream.sendTime < 2*r.config.HeartbeatInterval || !r.isPeerActive(peer) {
			return
		}
		message.Flags = FlagProbe
	}
	stream.sentIndex, stream.sendTime = stream.sentIndex+uint64(len(message.Entries)), r.clock
	r.outbox.send(message)
}

// mayAvoidImport reports whether the disk has entries below the base index, and peer is not known to need an import nevertheless.
func (r *replicator) mayAvoidImport(peer *peer) bool {
	_, isFound := r.log.findDiskTerm(r.config.DiskLog, r.log.baseIndex-1)
	return isFound && r.mayUseDisk(peer)
}

// mayUseDisk requires a DiskLog. An import would make the outcome of peer's own entries unknown to their clients.
func (r *replicator) mayUseDisk(peer *peer) bool {
	lacksOwnEntry := peer.receivedIndex < peer.proposedIndex && r.clock < peer.proposalDeadline
	return !peer.diskStream.needsImport && (peer.diskStream.isActive || lacksOwnEntry || r.config.DiskLog.IsPreferred())
}

// RecordProposer follows a successful Propose of data whose result the member with id awaits for at most timeout.
func (c *Core) RecordProposer(id uint64, timeout time.Duration) {
	if peer := c.findPeer(id); peer != nil {
		peer.proposedIndex, peer.proposalDeadline = c.log.getLastIndex(), c.clock+timeout
	}
}

// sendDiskFeed serves s from the disk if it needs that and the disk has its entries, and reports whether it does.
func (f *feedSource) sendDiskFeed(s *subscription) bool {
	stream := &s.diskStream
	term, isFound := f.log.findDiskTerm(f.config.DiskLog, s.sentIndex)
	if !isFound || stream.needsImport || !f.config.DiskLog.IsPreferred() {
		stream.isActive = false
		return false
	}
	if !stream.isActive {
		stream.start(&f.log, &f.timing, s.sentIndex)
	}
	if !stream.checkProgress(&f.log, &f.timing, s.receivedIndex) {
		*stream = diskStream{needsImport: true}
		return false
	}
	var entries []*Entry
	if stream.hasWindow(&f.config, s.receivedIndex, s.windowBytes, f.getRoundTrip(s)) && f.pacer.getAllowance(s, f.config.MaxAppendBytes) > 0 {
		entries = stream.takeEntries(&f.log, &f.config, s.id, s.sentIndex)
		f.pacer.charge(s, countEntryBytes(entries))
	}
	if len(entries) > 0 || f.clock-s.sendTime >= f.config.getFeedInterval() {
		f.outbox.send(f.newFeedMessage(s, LogEnd{Index: s.sentIndex, Term: term}, entries))
		s.sentIndex, s.sendTime = s.sentIndex+uint64(len(entries)), f.clock
	}
	return true
}
