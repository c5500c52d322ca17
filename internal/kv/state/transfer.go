package state

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// A catch-up record is a version byte, a kind byte and then:
//
//	keys      the source's uvarint index and term | mvcc chunk of current state
//	metadata  uvarint offset | is-last byte | 8-byte key hash | part of AppendCapture
//	history   mvcc chunk of history
//	discard   nothing. The receiver writes it, and the replay of a release before 0.4.0 skips it and keeps the keys.
//	ancestry  uvarint index and term of a source whose log has the imported entry. The receiver writes it before that source's
//	          keys. The replay of 0.5.0 and earlier releases skips it, and their import then starts again at its cutover.
//
// The last metadata record is the cutover. The version of keys and metadata is the
// cluster version of their source, so that no release imports state that it cannot continue.
const historyRecordVersion = 1

const (
	transferKeys = iota + 1
	transferMetadata
	transferHistory
	transferDiscard
	transferAncestry
)

// transferState is the newest entry whose effects an import in progress holds.
// The rest of the progress is in the key store. It is guarded by appliedMutex, so that a reader waits for no chunk. A writer also holds applyMutex.
type transferState struct {
	index, term uint64
	// spansRecovery is set while the store has chunks from both sides of a recovery that may have abandoned the earlier ones,
	// and may have skipped no revisions.
	spansRecovery bool
	// clusterVersion is that of the entry, or lower if it is unknown.
	clusterVersion version.Cluster
}

// mayPrecedeRecoveryWithoutGap reports whether a recovery that skips no revisions can lie between t and later.
// From cluster version 4 each one leaves a gap, in which the cutover finds the revisions that it abandoned.
func (t transferState) mayPrecedeRecoveryWithoutGap(later transferState) bool {
	return t.term != 0 && raft.MaySpanRecovery(t.term, later.term) && min(t.clusterVersion, later.clusterVersion) < version.Cluster4
}

// AppendKeysRecordHeader starts a record of current state that was read at position.
func AppendKeysRecordHeader(destination []byte, position raft.Position) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(destination, byte(position.Configuration.GetVersion()), transferKeys), position.Index), position.Term)
}

// AppendHistoryRecordHeader starts a record of history.
func AppendHistoryRecordHeader(destination []byte) []byte {
	return append(destination, historyRecordVersion, transferHistory)
}

// NewDiscardRecord returns the record for mvcc.Store.DiscardUnvisitedKeys.
func NewDiscardRecord() []byte { return []byte{byte(version.Cluster1), transferDiscard} }

// NewAncestryRecord returns a record that advances the imported entry to source, whose log has it.
func NewAncestryRecord(source raft.LogEnd) []byte {
	return binary.AppendUvarint(binary.AppendUvarint([]byte{byte(version.Cluster1), transferAncestry}, source.Index), source.Term)
}

// IsHistoryRecord reports whether record belongs to a backfill, not to an import.
func IsHistoryRecord(record []byte) bool { return len(record) > 1 && record[1] == transferHistory }

// AppendMetadataRecord appends a record with metadata[start:end], where
// metadata is an encoded Capture whose keys have keyHash.
func AppendMetadataRecord(destination, metadata []byte, start, end int, keyHash uint64, clusterVersion version.Cluster) []byte {
	destination = binary.AppendUvarint(append(destination, byte(clusterVersion), transferMetadata), uint64(start))
	destination = binary.LittleEndian.AppendUint64(wire.AppendBool(destination, end == len(metadata)), keyHash)
	return append(destination, metadata[start:end]...)
}

// ApplyTransfer applies one catch-up record, whose first byte is stored at
// address. Only history records may be applied concurrently with Apply. Replay
// rejects the same records again, and a rejected one changes no key or position.
func (m *Machine) ApplyTransfer(record []byte, address uint64) error {
	header, body, err := DecodeTransferHeader(record)
	if err != nil {
		return err
	}
	address += uint64(len(record) - len(body))
	switch header.kind {
	case transferKeys:
		return m.importKeys(header.source, body, address)
	case transferMetadata:
		return m.importMetadata(header.offset, body, header.IsCutover, header.KeyHash)
	case transferHistory:
		return m.store.Receiver().BackfillChunk(body, address)
	case transferAncestry:
		return m.advanceImportedEntry(header.source)
	default:
		return m.discardKeys()
	}
}

func (m *Machine) advanceImportedEntry(source transferState) error {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	if m.transfer.term == 0 || source.term <= m.transfer.term {
		return fmt.Errorf("ancestry record of term %d does not follow the imported term %d of an import in progress", source.term, m.transfer.term)
	}
	source.spansRecovery = m.transfer.spansRecovery
	m.setTransferState(source)
	return nil
}

func (m *Machine) discardKeys() error {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	err := m.store.Receiver().DiscardUnvisitedKeys()
	if err == nil && m.store.Receiver().IsImportAtFirstKey() {
		m.setTransferState(transferState{index: m.transfer.index, term: m.transfer.term})
	}
	return err
}

// TransferHeader has the fields of a catch-up record before its body. Those of other kinds of record are zero.
type TransferHeader struct {
	kind   byte
	source transferState
	// SourceVersion is meaningful for keys and metadata.
	SourceVersion   version.Cluster
	offset, KeyHash uint64
	IsCutover       bool
}

// GetSourceTerm returns the term at which the source read a record of keys, or 0.
func (h TransferHeader) GetSourceTerm() uint64 { return h.source.term }

// GetSourceEntry returns the entry at which the source read a record of keys, or zero.
func (h TransferHeader) GetSourceEntry() raft.LogEnd {
	return raft.LogEnd{Index: h.source.index, Term: h.source.term}
}

// DecodeTransferHeader splits a catch-up record. body aliases record.
func DecodeTransferHeader(record []byte) (header TransferHeader, body []byte, err error) {
	reader := wire.NewReader(record)
	reader.Version("cluster", byte(version.MaxCluster))
	switch header.kind = reader.Byte(); header.kind {
	case transferKeys, transferAncestry:
		header.source.index, header.source.term = reader.Uvarint(), reader.Uvarint()
	case transferMetadata:
		header.offset, header.IsCutover, header.KeyHash = reader.Uvarint(), reader.Bool(), reader.Uint64()
	case transferHistory, transferDiscard:
	default:
		reader.Fail("unknown kind")
	}
	if header.kind != transferDiscard && header.kind != transferAncestry {
		body = reader.Raw(reader.Remaining())
	}
	if err := reader.Finish(); err != nil {
		return TransferHeader{}, nil, fmt.Errorf("decode catch-up record: %w", err)
	}
	header.SourceVersion = version.Cluster(record[0])
	header.source.clusterVersion = header.SourceVersion
	return header, body, nil
}

func (m *Machine) importKeys(source transferState, chunk []byte, address uint64) error {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	m.store.EvictExcessValues()
	err := m.store.Receiver().ImportChunk(chunk, address, m.ClusterVersion() >= version.Cluster3)
	if err == nil && cmp.Or(cmp.Compare(source.term, m.transfer.term), cmp.Compare(source.index, m.transfer.index)) >= 0 {
		source.spansRecovery = m.transfer.spansRecovery || m.transfer.mayPrecedeRecoveryWithoutGap(source)
		if source.spansRecovery && m.ClusterVersion() < version.Cluster3 {
			// appendTransferProgress cannot record spansRecovery.
			m.store.Receiver().MarkImportForDiscard()
		}
		m.setTransferState(source)
	}
	return err
}

func (m *Machine) importMetadata(offset uint64, part []byte, isLast bool, keyHash uint64) error {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	metadata, err := m.store.Receiver().StageMetadata(offset, part)
	if err != nil || !isLast {
		return err
	}
	capture, err := DecodeCapture(metadata)
	if err != nil {
		return err
	}
	if capture.Position.Index < m.applied.Index {
		return fmt.Errorf("cutover at index %d precedes the applied index %d", capture.Position.Index, m.applied.Index)
	}
	return m.store.Receiver().FinishImport(capture.Revision, capture.CompactRevision, keyHash, func() {
		m.installLocked(capture)
		m.setTransferState(transferState{})
	})
}

// DecodeCutover returns the Capture that the cutover with body would install. It changes nothing.
func (m *Machine) DecodeCutover(header TransferHeader, body []byte) (*Capture, error) {
	staged := m.store.Receiver().GetStagedMetadata()
	if header.offset != uint64(len(staged)) {
		return nil, fmt.Errorf("cutover at metadata offset %d, expected %d", header.offset, len(staged))
	}
	return DecodeCapture(append(staged, body...))
}

// IsImporting reports whether a catch-up has started and not reached its cutover.
func (m *Machine) IsImporting() bool { return m.store.IsImporting() }

// GetImportedEntry returns the newest entry whose effects the import in
// progress holds, which is therefore committed, or zeros.
func (m *Machine) GetImportedEntry() (index, term uint64) {
	m.appliedMutex.Lock()
	defer m.appliedMutex.Unlock()
	return m.transfer.index, m.transfer.term
}

// ImportSpansRecovery reports whether the import in progress holds chunks from both sides of a recovery that may have abandoned the earlier ones.
func (m *Machine) ImportSpansRecovery() bool {
	m.appliedMutex.Lock()
	defer m.appliedMutex.Unlock()
	return m.transfer.spansRecovery
}

func (m *Machine) setTransferState(transfer transferState) {
	m.appliedMutex.Lock()
	defer m.appliedMutex.Unlock()
	m.transfer = transfer
}

// appendTransferProgress appends m.transfer for a checkpoint. It requires applyMutex.
//
//	index uvarint | term uvarint | from cluster version 3, if set: spans-recovery byte
//
// If the entry has cluster version 5 or a later one, that byte is always present, and the version follows it.
func (m *Machine) appendTransferProgress(destination []byte) []byte {
	destination = binary.AppendUvarint(binary.AppendUvarint(destination, m.transfer.index), m.transfer.term)
	if m.transfer.clusterVersion >= version.Cluster5 {
		return append(wire.AppendBool(destination, m.transfer.spansRecovery), byte(m.transfer.clusterVersion))
	}
	if m.transfer.spansRecovery && m.ClusterVersion() >= version.Cluster3 {
		destination = wire.AppendBool(destination, true)
	}
	return destination
}

// loadTransferProgress restores m.transfer after the rest of a checkpoint was loaded.
func (m *Machine) loadTransferProgress(progress []byte) error {
	reader := wire.NewReader(progress)
	m.transfer = transferState{index: reader.Uvarint(), term: reader.Uvarint(), spansRecovery: reader.Remaining() > 0 && reader.Bool()}
	if reader.Remaining() > 0 {
		m.transfer.clusterVersion = version.Cluster(reader.Version("cluster", byte(version.MaxCluster)))
	}
	return reader.Finish()
}
