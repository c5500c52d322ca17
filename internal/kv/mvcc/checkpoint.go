package mvcc

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"steadykv.example/steadykv/internal/base/wire"
)

// A checkpoint is a series of chunks, each starting with a kind byte:
//
//	header    format version byte, varint revision and compact revision, transferState
//	staged    part of transferState.staged
//	versions  entries by key and then newest first; a chain may span chunks
//	last      the same, and ends the checkpoint
//
// An entry is a key, a version and, if the value is not empty, its uvarint address. If the kind has
// chunkHasLengths, the value's uvarint uncompressed length follows, or 0 if that is unknown.
//
//	key      uvarint length of the prefix shared with the previous entry's key,
//	         then the rest as a byte string
//	version  uvarint mod revision, sequence and version; unless that is 0, uvarint
//	         mod revision minus create revision, varint lease, uvarint stored
//	         length and 4-byte digest
//
// Bits 32 to 63 of the sequence are the result of encodeRepeatCount. Releases before 0.5.0 ignore them.
const checkpointFormatVersion = 1

const (
	chunkHeader = iota + 1
	chunkStaged
	chunkVersions
	chunkLast

	// chunkHasLengths is a flag of chunkVersions and chunkLast, from cluster version 4.
	chunkHasLengths = 0x80
)

func readChunkKind(reader *wire.Reader) (kind byte, hasLengths bool) {
	kind = reader.Byte()
	return kind &^ chunkHasLengths, kind&chunkHasLengths != 0
}

// maxVersionChunkBytes bounds the keys that an export loses to one corrupted chunk.
const maxVersionChunkBytes = 32 << 10

// maxRevision leaves room for arithmetic on decoded revisions.
const maxRevision = 1 << 62

// keyCodec prefix-compresses a series of keys in ascending order.
type keyCodec struct {
	key []byte
}

// countSharedBytes returns the length of the longest common prefix of a and b.
func countSharedBytes(a, b []byte) (count int) {
	limit := min(len(a), len(b))
	for ; count+8 <= limit; count += 8 {
		if difference := littleEndian.Uint64(a[count:]) ^ littleEndian.Uint64(b[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

func (c *keyCodec) appendKey(destination, key []byte) []byte {
	shared := countSharedBytes(c.key, key)
	c.key = append(c.key[:shared], key[shared:]...)
	return wire.AppendBytes(binary.AppendUvarint(destination, uint64(shared)), key[shared:])
}

// readKey decodes the next key into c.key and reports whether it is a new one.
func (c *keyCodec) readKey(reader *wire.Reader) (isNew bool) {
	isNew, isValid := c.setKey(reader.Uvarint(), reader.Bytes())
	if !isValid {
		reader.Fail(invalidKeyReason)
	}
	return isNew
}

const invalidKeyReason = "key is empty or out of order"

// setKey makes c.key its first sharedBytes and then suffix.
func (c *keyCodec) setKey(sharedBytes uint64, suffix []byte) (isNew, isValid bool) {
	if sharedBytes > uint64(len(c.key)) || int(sharedBytes)+len(suffix) == 0 {
		return false, false
	}
	order := bytes.Compare(suffix, c.key[sharedBytes:])
	if order > 0 {
		c.key = append(c.key[:sharedBytes], suffix...)
	}
	return order > 0, order >= 0
}

func appendChangeID(destination []byte, change changeID) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(destination, uint64(change.revision)), uint64(change.sequence))
}

func readRevision(reader *wire.Reader) int64 {
	revision := reader.Uvarint()
	if revision > maxRevision {
		reader.Fail("revision is too large")
		return 0
	}
	return int64(revision)
}

func readChangeID(reader *wire.Reader) changeID {
	return changeID{revision: readRevision(reader), sequence: uint32(reader.Uvarint())}
}

func appendVersion(destination []byte, version *versionRecord, repeatCounts *repeatCountTable) []byte {
	destination = binary.AppendUvarint(destination, uint64(version.modRevision))
	destination = binary.AppendUvarint(destination, uint64(encodeRepeatCount(repeatCounts.getCount(version)))<<32|uint64(version.sequence))
	destination = binary.AppendUvarint(destination, uint64(version.version))
	if version.isTombstone() {
		return destination
	}
	destination = binary.AppendUvarint(destination, uint64(version.modRevision-version.createRevision))
	destination = binary.AppendUvarint(binary.AppendVarint(destination, version.lease), uint64(version.length))
	return littleEndian.AppendUint32(destination, version.digest)
}

func readVersion(reader *wire.Reader) (record versionRecord, repeatCount uint32) {
	revision, sequence := readRevision(reader), reader.Uvarint()
	repeatCount = decodeRepeatCount(uint32(sequence >> 32))
	record = versionRecord{modRevision: revision, sequence: uint32(sequence), repeatCount: packRepeatCount(repeatCount), version: readRevision(reader)}
	if !record.isTombstone() {
		record.createRevision, record.lease = record.modRevision-readRevision(reader), reader.Varint()
		record.length, record.digest = uint32(reader.Uvarint()), reader.Uint32()
	}
	if record.modRevision == 0 || record.createRevision < 0 || record.length > maxValueBytes {
		reader.Fail("invalid revision or value length")
	}
	return record, repeatCount
}

// readCheckpointVersion reads the part of an entry that follows its key.
func readCheckpointVersion(reader *wire.Reader, hasLengths bool) (record versionRecord, repeatCount uint32) {
	record, repeatCount = readVersion(reader)
	if record.length == 0 {
		return record, repeatCount
	}
	record.address = reader.Uvarint()
	if hasLengths {
		record.valueLength = packLength(uint32(min(reader.Uvarint(), maxValueBytes)))
	}
	return record, repeatCount
}

// ValueVisitor receives a stored value. isSuperseded means that its key has a later version, so a compaction can free it.
type ValueVisitor func(address uint64, length int, isSuperseded bool)

// CheckpointWriter encodes a view's index, without values, as a series of chunks.
type CheckpointWriter struct {
	visitValue    ValueVisitor
	hasHeader     bool
	needsLengths  bool
	unwrittenData []byte
	scan          checkpointScan
	keys          keyCodec
}

// NewCheckpointWriter returns a writer that calls visitValue (unless nil; with no
// lock held) for every value that the checkpoint refers to. It may
// run during an import, provided no transfer record is applied until it is done.
func (v *View) NewCheckpointWriter(visitValue ValueVisitor) *CheckpointWriter {
	v.store.retention.setRevocable(v, false)
	// The floor also covers older views, whose values the cleaner must keep.
	scan := checkpointScan{view: v, revision: v.revision, floor: v.store.retention.claimFloor(v.compactRevision)}
	if v.transfer.isImporting {
		scan.revision = latestRevision
	}
	return &CheckpointWriter{visitValue: visitValue, unwrittenData: v.transfer.staged, scan: scan}
}

// IncludeValueLengths adds the uncompressed lengths, which only cluster version 4 can load. It must precede AppendChunk.
func (w *CheckpointWriter) IncludeValueLengths() { w.needsLengths = true }

// AppendChunk appends the next chunk, of about Config.StepBytes and one key at most. The
// caller frames and checksums it. If the store is closed before all versions
// are copied, the last chunk is one that no loader accepts.
func (w *CheckpointWriter) AppendChunk(destination []byte) (chunk []byte, isLast bool) {
	view := w.scan.view
	switch {
	case !w.hasHeader:
		w.hasHeader = true
		destination = appendVarints(append(destination, chunkHeader, checkpointFormatVersion), view.revision, view.compactRevision)
		return view.transfer.appendTo(destination), false
	case len(w.unwrittenData) > 0:
		length := min(len(w.unwrittenData), view.store.config.StepBytes)
		destination = append(append(destination, chunkStaged), w.unwrittenData[:length]...)
		w.unwrittenData = w.unwrittenData[length:]
		return destination, false
	}
	return w.appendVersionChunk(destination, min(view.store.config.StepBytes, maxVersionChunkBytes))
}

func (w *CheckpointWriter) appendVersionChunk(destination []byte, maxBytes int) (chunk []byte, isLast bool) {
	start, kindFlags := len(destination), getFlag(w.needsLengths, chunkHasLengths)
	w.keys.key = w.keys.key[:0] // Each chunk can be decoded without the others.
	destination = append(destination, chunkVersions|kindFlags)
	for chunkBytes := 0; chunkBytes < maxBytes; {
		key, scanned, err := w.scan.getNext()
		if err != nil {
			return append(destination[:start], 0), true
		}
		if scanned == nil {
			destination[start] = chunkLast | kindFlags
			return destination, true
		}
		version := &scanned.record
		if w.visitValue != nil && version.length > 0 {
			w.visitValue(version.address, int(version.length), scanned.isSuperseded)
		}
		destination = w.appendEntry(destination, key, version)
		chunkBytes = len(destination) - start
		if version.modRevision >= w.scan.floor && version.previousID != 0 {
			// The next chunk would have to repeat the key.
			chunkBytes -= len(key)
		}
	}
	return destination, false
}

func (w *CheckpointWriter) appendEntry(destination, key []byte, version *versionRecord) []byte {
	destination = appendVersion(w.keys.appendKey(destination, key), version, &w.scan.view.store.repeatCountTable)
	if version.length == 0 {
		return destination
	}
	destination = binary.AppendUvarint(destination, version.address)
	if w.needsLengths {
		destination = binary.AppendUvarint(destination, uint64(version.getValueLength()))
	}
	return destination
}
