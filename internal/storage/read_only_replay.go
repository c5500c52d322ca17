package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/wal"
)

// replayPlan says how to continue from the state that a machine was loaded with.
type replayPlan struct {
	manifest manifest
	start    wal.Start
	// startsEarly means that start precedes the checkpoint, whose manifest is lost.
	startsEarly bool
	// stopCause, unless nil, is why no entry after stopIndex may be applied.
	stopCause error
	stopIndex uint64
}

// tolerantReplay is a replay that follows a replayPlan.
type tolerantReplay struct {
	replay
	plan   replayPlan
	loaded raft.Position
	// end follows the address of the last record that was replayed.
	end uint64
	// hasApplyFailed means that the machine may hold a part of an entry's effects.
	hasApplyFailed bool
	// assumptions describe the entries that applyWithAssumptions could not decide.
	assumptions []string
}

// recoverState replays the log, as far as it can, on a machine that load has filled.
func (r *directoryReader) recoverState(load func(*ReadOnly) (replayPlan, error)) (*ReadOnly, error) {
	opened := &ReadOnly{log: wal.New(r.logConfig)}
	opened.resetMachine()
	plan, err := load(opened)
	if err != nil {
		opened.Close()
		return nil, err
	}
	opened.isFromLogAlone = plan.start.FrameAddress == 0
	t := &tolerantReplay{
		replay: replay{machine: opened.Machine, log: opened.log, manifest: plan.manifest, config: r.config, consensus: plan.manifest.consensus},
		plan:   plan, loaded: opened.Machine.Applied(), end: plan.start.FrameAddress,
	}
	end, cause := opened.log.Recover(plan.start, t.visitRecord)
	t.end = max(t.end, end.Address)
	if !t.hasApplyFailed {
		cause = cmp.Or(t.applyUnconfirmed(opened, r.options.IsCommittedOnly), cause)
	}
	switch {
	case vfs.IsTransient(cause):
		err = cause
	case t.hasApplyFailed && plan.stopCause == nil:
		stopIndex := opened.Machine.Applied().Index
		opened.Close()
		return r.recoverState(func(opened *ReadOnly) (replayPlan, error) {
			plan, err := load(opened)
			plan.stopCause, plan.stopIndex = cause, stopIndex
			return plan, err
		})
	case t.hasApplyFailed:
		err = errors.New("two replays of the log failed at different entries: " + cause.Error())
	default:
		opened.Losses = append(opened.Losses, t.assumptions...)
		err = t.describeUnreachable(opened, r, cause)
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	return opened, nil
}

func (r *ReadOnly) resetMachine() {
	if r.Machine != nil {
		r.Machine.Close()
	}
	r.Machine = state.NewMachine(state.Config{Store: mvcc.Config{Values: r.log}})
	r.Machine.Store().SetPeers(mvcc.NoPeers{})
}

func (t *tolerantReplay) visitRecord(record wal.Record) (err error) {
	reader := wire.NewReader(record.Header)
	recordType, index, term := reader.Byte(), reader.Uvarint(), reader.Uvarint()
	switch {
	case record.Address < t.manifest.replayStart.address:
	case t.plan.stopCause != nil && t.machine.Applied().Index >= t.plan.stopIndex:
		err = t.plan.stopCause
	case t.plan.startsEarly && recordType == recordTransfer:
		// The checkpoint may include it. If not, the entries after its cutover do not follow.
	case t.plan.startsEarly && recordType == recordEntry && (index <= t.loaded.Index || term < t.loaded.Term):
		t.entries = logSuffix[loadedEntry]{}
	case recordType == recordApplied:
		t.machine.RestoreCompareResults(index, record.Data)
		if record.Address == t.manifest.replayStart.address {
			err = t.loadUnappliedEntries()
		}
		if err == nil {
			err = t.applyAllowed(index)
		}
	default:
		err = t.replay.visitRecord(record)
	}
	if err == nil {
		t.end = record.Address + 1
	}
	return err
}

// applyAllowed is applyThrough, up to the plan's stopIndex.
func (t *tolerantReplay) applyAllowed(index uint64) error {
	maxIndex := uint64(math.MaxUint64)
	if t.plan.stopCause != nil {
		maxIndex = t.plan.stopIndex
	}
	if err := t.applyWithAssumptions(min(index, maxIndex)); err != nil {
		t.hasApplyFailed = true
		return err
	}
	if index > maxIndex {
		return t.plan.stopCause
	}
	return nil
}

// applyWithAssumptions is applyThrough, but continues past a compare of a lost value with an operand that has its CRC32C.
func (t *tolerantReplay) applyWithAssumptions(index uint64) error {
	for {
		cause := t.applyThrough(index)
		value, isValueError := errors.AsType[*mvcc.ValueError](cause)
		if !isValueError || !value.IsLost || !errors.Is(cause, state.ErrValueNeeded) {
			return cause
		}
		blockedIndex := t.machine.Applied().Index + 1
		t.machine.SetAssumesEqualDigests(true)
		err := t.applyThrough(blockedIndex)
		t.machine.SetAssumesEqualDigests(false)
		if err != nil {
			return err
		}
		t.assumptions = append(t.assumptions, fmt.Sprintf("the result of log entry %d, which compares the lost value of key %q; "+
			"the export takes that value for equal to an operand with the same CRC32C", blockedIndex, value.Key))
	}
}

// applyUnconfirmed applies the entries after the last applied index in the log. A member
// records that index only with its next write, so they include the last acknowledged ones.
func (t *tolerantReplay) applyUnconfirmed(opened *ReadOnly, isCommittedOnly bool) error {
	committedIndex, committedRevision, lastIndex := t.machine.Applied().Index, t.machine.Store().Revision(), t.getNextIndex()-1
	if isCommittedOnly && lastIndex > committedIndex {
		opened.Notes = append(opened.Notes, fmt.Sprintf("Log entries %d to %d are left out. They can hold acknowledged writes.", committedIndex+1, lastIndex))
		return nil
	}
	err := t.applyAllowed(lastIndex)
	if appliedIndex := t.machine.Applied().Index; appliedIndex > committedIndex {
		opened.Notes = append(opened.Notes, fmt.Sprintf("Log entries %d to %d, after revision %d, are included although this member had not recorded "+
			"their commit, because they can hold acknowledged writes.", committedIndex+1, appliedIndex, committedRevision))
	}
	return err
}

// describeUnreachable reports what follows the replayed log, which ended with cause.
func (t *tolerantReplay) describeUnreachable(opened *ReadOnly, reader *directoryReader, cause error) error {
	firstIndex, lastIndex := t.machine.Applied().Index+1, t.getNextIndex()-1
	hasFrames, err := wal.ScanUnreachable(reader.logConfig, t.end, func(record wal.Record) error {
		if header := wire.NewReader(record.Header); header.Byte() == recordEntry {
			lastIndex = max(lastIndex, header.Uvarint())
		}
		return nil
	})
	lastSegment, readErr := reader.directory.readLastSegment(reader.logConfig.Salt)
	if cause != nil {
		entries := fmt.Sprintf("any log entries from %d on", firstIndex)
		if lastIndex >= firstIndex {
			entries = fmt.Sprintf("log entries %d to at least %d", firstIndex, lastIndex)
		}
		opened.Losses = append(opened.Losses, fmt.Sprintf("all later writes, in %s: %v", entries, cause))
	} else if hasFrames {
		opened.Losses = append(opened.Losses, fmt.Sprintf("any writes from log entry %d on, because the log ends in an unreadable write; "+
			"a crash leaves one, unacknowledged, but later damage to acknowledged writes looks the same", firstIndex))
	} else if lastSegment > wal.GetSegmentNumber(t.end) {
		opened.Losses = append(opened.Losses, fmt.Sprintf("any writes from log entry %d on, because the log's last segment is missing or empty", firstIndex))
	} else if t.consensus.isStaleAfterUse() {
		opened.Losses = append(opened.Losses, fmt.Sprintf("any writes from log entry %d on, because a start found this directory stale, "+
			"and the member has not caught up since", firstIndex))
	}
	return cmp.Or(err, readErr)
}
