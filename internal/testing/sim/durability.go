package sim

import (
	"slices"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage"
)

// The header of a frame that package replica sends: version byte | kind byte | payload length uint32.
const (
	frameHeaderBytes = 6
	frameKindRaft    = 1
)

// durableEndCheckPeriod is a count of writes. The check copies the whole status.
const durableEndCheckPeriod = 8

// syncedState is what a host's disk must hold at the next start, unless it is corrupted.
type syncedState struct {
	hardState raft.HardState
	lastIndex uint64
	// isMarked is set once the process has synced, and so has updated the marker.
	isMarked bool
}

// loggedWrite is one call of Append that is not synced yet.
type loggedWrite struct {
	id        uint64
	hardState *raft.HardState
	entries   []*appendedEntry
}

func (p *process) recordWrite(hardState *raft.HardState, entries []*raft.Entry, writeID uint64) {
	write := loggedWrite{id: writeID, hardState: hardState}
	if p.replica.GetLeader() == p.id {
		p.claimTerm(p.replica.GetTerm())
	}
	for _, entry := range entries {
		write.entries = append(write.entries, p.recordEntry(entry))
	}
	if len(entries) > 0 && entries[0].Index <= p.synced.lastIndex {
		p.count("synced entries overwritten")
		p.synced.lastIndex = entries[0].Index - 1
	}
	p.unsyncedWrites = append(p.unsyncedWrites, write)
	p.recordBacklog(write.entries...)
}

func (p *process) recordBacklog(appended ...*appendedEntry) {
	appliedIndex := p.machine.Applied().Index
	p.unapplied = slices.DeleteFunc(append(p.unapplied, appended...), func(entry *appendedEntry) bool { return entry.index <= appliedIndex })
	var backlogBytes int64
	for _, entry := range p.unapplied {
		backlogBytes += int64(len(entry.data) + vfs.SectorBytes)
	}
	p.peakBacklogBytes = max(p.peakBacklogBytes, backlogBytes)
}

// checkDurableEnd checks the log end by which the operator ranks the members. An import makes applied entries durable without a write.
func (p *process) checkDurableEnd() {
	end := p.replica.GetStatus().DurableWriteEnd
	if entry := p.oracle.appended[entryID{index: end.Index, term: end.Term}]; end.Index > p.machine.Applied().Index && (entry == nil || entry.syncedBy&(1<<p.id) == 0) {
		p.fail("synced data survives", "member %d reports %+v on its disk, but has not synced that entry", p.id, end)
	}
}

func (p *process) recordSync(writeID uint64) {
	if writeID%durableEndCheckPeriod == 0 {
		p.checkDurableEnd()
	}
	for ; len(p.unsyncedWrites) > 0 && p.unsyncedWrites[0].id <= writeID; p.unsyncedWrites = p.unsyncedWrites[1:] {
		write := p.unsyncedWrites[0]
		p.synced.isMarked = true
		for _, entry := range write.entries {
			entry.syncedBy |= 1 << p.id
			p.synced.lastIndex = entry.index
		}
		if write.hardState == nil {
			continue
		}
		p.synced.hardState = *write.hardState
		if p.corruption.isLost && p.status.IsPromoted && write.hardState.DiskStatus == raft.DiskVerified {
			p.count("damaged disk repaired")
			// It may describe the lost disk, and rightly be ahead of this one.
			p.otherMarker = storage.MarkerValue{}
			p.corruption.isLost, p.corruption.isUndetected, p.corruption.isColdCopy = false, false, false
		}
		if write.hardState.DiskStatus == raft.DiskStale {
			p.corruption.isUndetected = false
		}
	}
	// A write in progress, or a cutover, may discard synced entries.
	for _, write := range p.unsyncedWrites {
		if len(write.entries) > 0 {
			p.synced.lastIndex = min(p.synced.lastIndex, write.entries[0].index-1)
		}
	}
	if p.catchUp.isImporting {
		p.synced.lastIndex = 0
	}
}

// checkRestored compares what storage recovered with what earlier processes synced.
func (p *process) checkRestored(restored raft.Restored) {
	p.count("start with a disk that is " + max(restored.DiskStatus, restored.HardState.DiskStatus).String())
	if restored.IsImporting {
		p.count("import resumed after a restart")
	}
	recovered := syncedState{hardState: restored.HardState, lastIndex: restored.Applied.Index}
	for _, entry := range restored.Entries {
		record := p.recordEntry(entry)
		record.syncedBy, p.unapplied = record.syncedBy|1<<p.id, append(p.unapplied, record)
		recovered.lastIndex = max(recovered.lastIndex, entry.Index)
	}
	if reason := p.storage.GetQuarantineReason(); reason != "" && recovered.lastIndex == 0 && recovered.hardState.Term == 0 && recovered.hardState.DiskStatus == raft.DiskVerified {
		if !p.corruption.isPresent() {
			p.fail("no spurious failure", "member %d has an intact disk, but put it in quarantine: %s", p.id, reason)
		}
		p.count("quarantine")
		p.corruption.isLost, p.corruption.isCorrupt = true, false
	}
	synced := p.synced.hardState
	hasLostVote := recovered.hardState.Term == synced.Term && synced.Vote != 0 && recovered.hardState.Vote != synced.Vote
	if recovered.hardState.Term < synced.Term || hasLostVote || recovered.lastIndex < p.synced.lastIndex {
		if !p.corruption.isPresent() {
			p.fail("synced data survives", "member %d recovered %+v after it synced %+v", p.id, recovered, p.synced)
		}
		if p.synced.isMarked && max(restored.DiskStatus, restored.HardState.DiskStatus) == raft.DiskVerified {
			p.fail("old disk is not trusted", "member %d recovered %+v after it synced %+v, and takes its disk for verified", p.id, recovered, p.synced)
		}
		p.corruption.isLost, p.corruption.isUndetected = true, restored.DiskStatus != raft.DiskStale
	}
	if restored.DiskStatus == raft.DiskStale && synced.DiskStatus != raft.DiskStale && !p.corruption.isPresent() {
		p.fail("no spurious failure", "member %d has an intact disk, but takes it for stale", p.id)
	}
	if restored.DiskStatus == raft.DiskStale && p.corruption.isCorrupt {
		p.corruption.isLost = true
	}
	p.checkStopToken(restored)
	p.synced = recovered
	p.checkState()
}

// checkDatagram checks that a vote or vote request leaves only after its term and vote are synced.
func (p *process) checkDatagram(frame []byte) {
	if frame[1] != frameKindRaft {
		return
	}
	message, err := raft.DecodeMessage(frame[frameHeaderBytes:])
	if err != nil {
		p.fail("no spurious failure", "member %d sent a malformed message: %v", p.id, err)
	}
	candidate := message.To
	if message.Type == raft.MessageVoteRequest {
		candidate = p.id
	} else if message.Type != raft.MessageVoteResponse {
		return
	}
	if synced := p.synced.hardState; synced.Term < message.Term || synced.Term == message.Term && synced.Vote != candidate {
		p.fail("durable vote", "member %d votes for member %d in term %d, but has synced %+v", p.id, candidate, message.Term, synced)
	}
}
