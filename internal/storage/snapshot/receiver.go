package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	defaultSmallRoundBytes = 16 << 20
	// Rounds that have stopped shrinking count as small up to this multiple.
	// The log can still bridge a final round of that size.
	stalledRoundFactor = 8
)

// ReceiverConfig configures a Receiver.
type ReceiverConfig struct {
	Machine *state.Machine
	// ApplyTransfer logs a record, which it may retain, and applies it to Machine.
	ApplyTransfer func(record []byte) error
	// GetMinTerm, unless nil, returns the term of the entry that the import must reach, or 0.
	GetMinTerm func() uint64
	// GetComparedTerm, unless nil, returns raft.Status.ComparedTerm.
	GetComparedTerm func() uint64
	// GetRecoveries, unless nil, returns raft.Status.ComparedRecoveries.
	GetRecoveries func() raft.RecoveryList
	// IsAbandoned, unless nil, is raft.Core.IsAbandoned.
	IsAbandoned func(raft.LogEnd) bool
	// SmallRoundBytes is the size of a round after which the final one starts, and
	// the least unconfirmed data that causes a rewind. Zero selects the default.
	SmallRoundBytes int64
}

// Receiver decides what to request and applies the responses. All durable
// progress is in the machine, so a new Receiver resumes after a restart. It is
// not safe for concurrent use.
type Receiver struct {
	config ReceiverConfig
	// isImportRequested is set from BeginImport to the cutover.
	isImportRequested bool
	minIndex          uint64

	// streamPhase is the phase of the last request.
	streamPhase Phase
	isFinalDue  bool
	// isRoundWhole is set if roundBytes covers the round from its first key.
	isRoundWhole                   bool
	roundBytes, previousRoundBytes int64
	// checkedCompactRevision is the compact revision at the last call of NeedsRewind.
	checkedCompactRevision int64

	lastRejection *mvcc.ChunkValueError

	meter   meter
	decoder responseDecoder
}

// NewReceiver returns a Receiver that continues the machine's transfer, if any.
func NewReceiver(config ReceiverConfig) *Receiver {
	config.SmallRoundBytes = cmp.Or(config.SmallRoundBytes, defaultSmallRoundBytes)
	return &Receiver{config: config}
}

// BeginImport starts or continues an import that ends at minIndex or later. No
// entry may be applied until IsImporting is false. A later call replaces minIndex:
// a new leader may be unable to apply as far as the old one had until this import ends.
func (r *Receiver) BeginImport(minIndex uint64) {
	if !r.isImportRequested {
		*r = Receiver{config: r.config, decoder: r.decoder, isImportRequested: true}
	}
	r.minIndex = max(minIndex, r.config.Machine.Applied().Index)
}

// IsImporting reports whether the cutover is still to come. Once it is false and
// the records are durable, the log can continue from the machine's position.
func (r *Receiver) IsImporting() bool { return r.isImportRequested || r.config.Machine.IsImporting() }

// GetPhase returns the phase that the next request belongs to.
func (r *Receiver) GetPhase() Phase {
	if r.IsImporting() {
		if r.isFinalDue {
			return PhaseFinal
		}
		return PhaseState
	}
	if _, isPending := r.config.Machine.Store().Receiver().MakeHistoryRequest(); isPending {
		return PhaseHistory
	}
	return PhaseNone
}

// NextRequest returns the request for a new stream from any source, or nil in
// PhaseNone. Responses of earlier streams must no longer be delivered.
func (r *Receiver) NextRequest() []byte {
	machine := r.config.Machine
	next := request{minIndex: r.minIndex}
	if r.IsImporting() {
		next.chunks = machine.Store().Receiver().MakeImportRequest()
		next.importedIndex, next.importedTerm = machine.GetImportedEntry()
		// A source must also reach what this member had applied before the import.
		if applied := machine.Applied(); applied.Index > next.importedIndex {
			next.importedIndex, next.importedTerm = applied.Index, applied.Term
		}
		// An interrupted final round continues as an ordinary one.
		r.isFinalDue = r.isFinalDue && next.chunks.IsAtStart()
		next.isFinal, r.streamPhase = r.isFinalDue, r.GetPhase()
	} else {
		var isPending bool
		next.chunks, isPending = machine.Store().Receiver().MakeHistoryRequest()
		if !isPending {
			return nil
		}
		r.streamPhase, next.importedTerm = PhaseHistory, machine.Applied().Term
	}
	if next.chunks.IsAtStart() {
		r.beginRound()
	}
	r.meter.beginStream()
	return next.encode()
}

// HandleResponse applies the next response of the current stream, which it may
// retain. After an error or the last response, call NextRequest again. An error
// that wraps mvcc.ErrImportMismatch means that the local data must be discarded.
func (r *Receiver) HandleResponse(now time.Duration, message []byte) (isLast bool, err error) {
	return r.applyResponse(now, r.decoder.decodeMessage(message))
}

// applyResponse is HandleResponse for a decoded message.
func (r *Receiver) applyResponse(now time.Duration, decoded receivedResponse) (isLast bool, err error) {
	if decoded.err != nil {
		return true, decoded.err
	}
	record := decoded.body
	if decoded.bodyKind == bodyRejection {
		// The changes accumulate while no source can serve the final round.
		r.isFinalDue = false
		return true, fmt.Errorf("%w: %q", ErrRejected, decoded.body)
	}
	header, body, err := state.DecodeTransferHeader(record)
	if err = cmp.Or(err, r.checkSourceTerm(header.GetSourceTerm()), r.checkSourceEntry(header.GetSourceEntry()), r.checkLogCompared(header)); err != nil {
		return true, err
	}
	if hasDiscarded, err := r.discardAbandonedVersions(header, body); hasDiscarded || err != nil {
		return true, err
	}
	if err := r.recordAncestry(header); err != nil {
		return true, err
	}
	if err := r.applyRecord(record); err != nil {
		return true, err
	}
	if r.streamPhase == PhaseState {
		if err := r.config.Machine.Store().Receiver().ReserveKeys(decoded.summary.RemainingKeys); err != nil {
			return true, err
		}
	}
	r.meter.addResponse(now, decoded.messageBytes, &decoded.response)
	r.roundBytes += decoded.summary.ChangedBytes
	if decoded.summary.IsLast {
		r.finishRound()
		return true, nil
	}
	hasRewound, err := r.rewindIfNeeded()
	return hasRewound || err != nil, err
}

// rewindIfNeeded starts the next round early if this one may hold too many obsolete
// versions. One check per compaction suffices: between two, the source frees nothing.
func (r *Receiver) rewindIfNeeded() (hasRewound bool, err error) {
	store := r.config.Machine.Store()
	if r.streamPhase != PhaseState || store.CompactRevision() == r.checkedCompactRevision {
		return false, nil
	}
	r.checkedCompactRevision = store.CompactRevision()
	if isNeeded, err := store.Receiver().NeedsRewind(r.config.SmallRoundBytes); !isNeeded || err != nil {
		return false, err
	}
	return true, r.rewindCursor()
}

func (r *Receiver) rewindCursor() error {
	r.meter.roundCount++
	r.beginRound()
	return r.config.ApplyTransfer(r.config.Machine.Store().Receiver().AppendRewindChunk(state.AppendKeysRecordHeader(nil, raft.Position{})))
}

func (r *Receiver) beginRound() {
	r.isRoundWhole, r.roundBytes = true, 0
	r.meter.beginRound()
}

// applyRecord rejects a record with a corrupted value once, in case another source has
// the value or it was corrupted in transit. Then it leaves that value to the repair.
func (r *Receiver) applyRecord(record []byte) error {
	err := r.config.ApplyTransfer(record)
	rejection, hasCorruptedValue := errors.AsType[*mvcc.ChunkValueError](err)
	if !hasCorruptedValue {
		return err
	}
	if rejection.Repeats(r.lastRejection) {
		return r.config.ApplyTransfer(rejection.InsertPlaceholders(record))
	}
	r.lastRejection = rejection
	return err
}

func (r *Receiver) finishRound() {
	switch {
	case r.streamPhase == PhaseFinal:
		r.isImportRequested, r.isFinalDue = r.config.Machine.IsImporting(), false
	case r.streamPhase == PhaseState && r.isRoundWhole:
		hasStalled := r.previousRoundBytes > 0 && r.roundBytes > r.previousRoundBytes*9/10
		r.isFinalDue = r.roundBytes <= r.config.SmallRoundBytes || hasStalled && r.roundBytes <= stalledRoundFactor*r.config.SmallRoundBytes
		r.previousRoundBytes = r.roundBytes
	}
	r.meter.roundCount++
}

// GetProgress returns the transfer's figures.
func (r *Receiver) GetProgress() Progress { return r.meter.getProgress(r.GetPhase()) }
