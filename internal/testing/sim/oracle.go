package sim

import (
	"bytes"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/state"
)

// oracle observes all members. The first member that applies an index defines
// the committed entry there, and the model then executes it.
type oracle struct {
	model model
	// reference applies the committed entries without a disk, restart or import.
	// It supplies the state hashes, and says which batches are duplicates.
	reference *state.Machine
	// committed[i] describes the state after index i.
	committed []committedState
	// configuration is the one after the last committed entry.
	configuration *raft.Configuration

	appended map[entryID]*appendedEntry
	// configurations has every configuration entry that a member has appended.
	configurations []*appendedEntry
	leaders        map[uint64]leadership
	// verifiedVoters has, for each term, a bit for each member that may have voted in it with a verified disk.
	verifiedVoters map[uint64]uint
	// lastLostRevision is the highest revision that all members have lacked at the same time, or 0.
	lastLostRevision int64
}

type entryID struct{ index, term uint64 }

type committedState struct {
	term, hash      uint64
	compactRevision int64
}

// appendedEntry is an entry that some member has passed to its log.
type appendedEntry struct {
	entryID
	data          []byte
	configuration *raft.Configuration
	appendedAt    time.Duration
	// syncedBy has a bit for each member that has synced the entry.
	syncedBy uint
}

type leadership struct {
	leader    *process
	electedAt time.Duration
}

func (o *oracle) initialize(s *simulation, configuration *raft.Configuration) {
	*o = oracle{
		model: newModel(), reference: state.NewMachine(s.parameters.storage.Machine), configuration: configuration,
		appended: map[entryID]*appendedEntry{}, leaders: map[uint64]leadership{}, verifiedVoters: map[uint64]uint{},
	}
	o.committed = []committedState{{hash: o.reference.Hash().Hash, compactRevision: o.model.compactRevision}}
}

func (o *oracle) getLastIndex() uint64 { return uint64(len(o.committed) - 1) }

// listPossibleConfigurations returns the committed configuration and those that can still follow it.
func (o *oracle) listPossibleConfigurations() []*raft.Configuration {
	possible := []*raft.Configuration{o.configuration}
	for _, entry := range o.configurations {
		if entry.index > o.getLastIndex() && entry.term >= o.committed[o.getLastIndex()].term {
			possible = append(possible, entry.configuration)
		}
	}
	return possible
}

func (o *oracle) isRemovalAppended(id uint64) bool {
	return slices.ContainsFunc(o.listPossibleConfigurations(), func(c *raft.Configuration) bool { return c.IsRemoved(id) })
}

// checkApplied follows each entry that p applies.
func (p *process) checkApplied(entry *raft.Entry) {
	if entry.Index > p.oracle.getLastIndex() {
		p.commitEntry(entry)
	}
	p.checkState()
}

// checkState compares p's state with the reference at the same index.
func (p *process) checkState() {
	position := p.machine.Applied()
	if position.Index > p.oracle.getLastIndex() {
		p.fail("one entry per index", "member %d is at index %d, but only %d were applied", p.id, position.Index, p.oracle.getLastIndex())
	}
	expected := p.oracle.committed[position.Index]
	if position.Term != expected.term {
		p.fail("one entry per index", "member %d applied term %d at index %d, expected term %d", p.id, position.Term, position.Index, expected.term)
	}
	if actual := (committedState{position.Term, p.machine.Hash().Hash, p.machine.Store().CompactRevision()}); actual != expected && !p.machine.IsImporting() {
		p.fail("equal state", "member %d has %+v at index %d, expected %+v", p.id, actual, position.Index, expected)
	}
}

func (p *process) commitEntry(entry *raft.Entry) {
	o := &p.oracle
	appended := o.appended[entryID{entry.Index, entry.Term}]
	isDurable := func(configuration *raft.Configuration) bool {
		return countVoters(configuration, func(id uint64) bool { return appended.syncedBy&(1<<id) != 0 }) > configuration.CountVoters()/2
	}
	if !slices.ContainsFunc(o.listPossibleConfigurations(), isDurable) {
		p.fail("durable on a majority", "member %d applied index %d of term %d, which only the members in bit set %b have synced",
			p.id, entry.Index, entry.Term, appended.syncedBy)
	}
	header, _ := state.DecodeBatchHeader(entry.Data) // Other entry types have no header.
	result, err := o.reference.Apply(entry, header.Incarnation)
	if err != nil {
		p.fail("equal state", "the reference cannot apply index %d: %v", entry.Index, err)
	}
	p.commitJump(appended)
	switch {
	case appended.configuration != nil:
		if bump := state.ComputeRecoveryBump(o.configuration, appended.configuration); bump > 0 {
			p.count("recovery skipped revisions")
			o.model.revision += bump
			o.model.compact(o.model.revision)
		}
		o.configuration = appended.configuration
	case result.Sequence != 0:
		for i, command := range splitBatch(header, entry.Data) {
			_, command = command.SplitCompareHints()
			if request := p.workload.identified[string(command)]; request != nil {
				p.commitCopy(request, result.Results[i])
			} else {
				p.commitCommand(appended, header.Incarnation, command)
			}
		}
	case entry.Type == raft.EntryCommand:
		p.count("duplicate batch dropped")
	}
	if revision := o.reference.Store().Revision(); revision != o.model.revision || o.reference.Leases().Len() != len(o.model.leases) {
		p.fail("equal state", "index %d gives revision %d and %d leases, expected %d and %d",
			entry.Index, revision, o.reference.Leases().Len(), o.model.revision, len(o.model.leases))
	}
	o.committed = append(o.committed, committedState{entry.Term, o.reference.Hash().Hash, o.model.compactRevision})
}

func countVoters(configuration *raft.Configuration, isIncluded func(id uint64) bool) (count int) {
	for _, member := range configuration.Members {
		if !member.IsLearner && isIncluded(member.ID) {
			count++
		}
	}
	return count
}

func countChangedVoters(before, after *raft.Configuration) int {
	if before == after {
		return 0
	}
	return before.CountVoters() + after.CountVoters() - 2*countVoters(before, after.IsVoter)
}

// splitBatch returns the commands of a batch.
func splitBatch(header state.BatchHeader, data []byte) (commands []state.Command) {
	// An empty batch ends with its one-byte count.
	reader := wire.NewReader(data[len(state.AppendBatch(nil, header, nil))-1:])
	for range reader.Count() {
		commands = append(commands, reader.Bytes())
	}
	return commands
}

// commitCommand executes command on the model. Hash checks and reports change nothing.
func (p *process) commitCommand(entry *appendedEntry, incarnation uint64, command []byte) {
	if request := p.workload.writes[string(command)]; request != nil && request.proposer == incarnation {
		p.commitWrite(request)
		return
	}
	switch reader := wire.NewReader(command[1:]); command[0] {
	case state.NewCompactCommand(0)[0]:
		revision := reader.Varint()
		if revision > p.oracle.lastLostRevision+1 {
			p.fail("no false compaction", "the leader compacts at revision %d although a member always had each revision above %d", revision, p.oracle.lastLostRevision)
		}
		p.count("lost history compacted")
		p.oracle.model.compact(revision)
	case state.NewLeaseExpiryCommand(0, nil)[0]:
		p.commitExpiries(entry, reader)
	case state.NewLeaseCheckpointCommand(lease.CheckpointOrder{}, nil, nil)[0]:
		p.count("lease checkpoint")
		p.commitExpiries(entry, reader)
	}
}

func (p *process) commitExpiries(entry *appendedEntry, reader *wire.Reader) {
	if reader.Uvarint() != entry.term {
		p.count("expiry of an earlier term ignored")
		return
	}
	for range reader.Count() {
		p.commitExpiry(entry, lease.ReadLease(reader).ID)
	}
}

// observeStatus follows each step of p's consensus loop.
func (p *process) observeStatus(previous raft.Status) {
	p.recordVerifiedVoter()
	status := &p.status
	if status.Role == raft.RoleLeader {
		p.claimTerm(status.Term)
		p.checkLeaderCommit(previous)
	}
	if status.Role == raft.RoleLeader && previous.Role == raft.RoleLeader && countChangedVoters(previous.Configuration, status.Configuration) > 0 &&
		countChangedVoters(status.CommittedConfiguration, status.Configuration) > 1 {
		p.fail("membership", "member %d appended %+v, but has committed only %+v", p.id, status.Configuration, status.CommittedConfiguration)
	}
	if status.IsHandingOff && !previous.IsHandingOff {
		p.count("handoff started")
		p.triggerFault("handoff", p.hosts...)
	}
	if status.Role == raft.RoleLeader && previous.Role != raft.RoleLeader {
		p.count("elected after " + status.LeaderChangeReason.String())
		p.triggerFault("election", p.host)
	}
	if status.IsPromoted && !previous.IsPromoted {
		p.count("restarted member promoted")
	}
}

// claimTerm records that p leads term.
func (p *process) claimTerm(term uint64) {
	if known, exists := p.oracle.leaders[term]; !exists {
		p.oracle.leaders[term] = leadership{p, p.now}
	} else if known.leader != p {
		p.fail("one leader per term", "member %d leads term %d, which a process of member %d led", p.id, term, known.leader.id)
	}
}

// recordEntry returns the record of entry, which p has appended.
func (p *process) recordEntry(entry *raft.Entry) *appendedEntry {
	id := entryID{entry.Index, entry.Term}
	known := p.oracle.appended[id]
	if known == nil {
		known = &appendedEntry{entryID: id, data: bytes.Clone(entry.Data), appendedAt: p.now}
		p.oracle.appended[id] = known
		if entry.Type == raft.EntryConfiguration {
			known.configuration, _ = raft.DecodeConfiguration(entry.Data) // The core has decoded it.
			p.oracle.configurations = append(p.oracle.configurations, known)
		}
	} else if !bytes.Equal(known.data, entry.Data) {
		p.fail("one entry per index", "member %d has different data at index %d of term %d", p.id, entry.Index, entry.Term)
	}
	return known
}
