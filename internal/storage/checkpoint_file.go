package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/wal"
)

// A checkpoint file is the chunks of state.CheckpointWriter, then the manifest,
// then zero padding. Each is a block:
//
//	length 4 bytes | CRC-32C 4 bytes | payload
//
// The CRC of a payload is seeded with that of the previous block, and the first
// with the format version, so blocks cannot be dropped or reordered. No payload is empty.
const blockHeaderBytes = 8

// manifest is the part of a checkpoint that describes the log. The zero value
// stands for no checkpoint.
type manifest struct {
	consensus consensusState
	// replayStart is a record that was appended after the capture. The
	// checkpoint accounts for every earlier one.
	replayStart recordLocation
	// segments hold the checkpoint's values, its unapplied entries and replayStart.
	segments []wal.Segment
	// unapplied is the log between the applied index and replayStart. It is named
	// rather than replayed, because a whole catch-up may have been logged since.
	unapplied []entryReference
	// blockChecksum is that of the block from which the manifest was loaded.
	blockChecksum uint32
}

type entryReference struct {
	index, term      uint64
	entryType        raft.EntryType
	address          uint64
	length, checksum uint32
}

func makeEntryReference(entry *raft.Entry) entryReference {
	return entryReference{entry.Index, entry.Term, entry.Type, entry.Address, uint32(len(entry.Data)), wal.Checksum(0, entry.Data)}
}

func (m manifest) getLogStart() wal.Start {
	return wal.Start{FrameAddress: m.replayStart.frameAddress, Segments: m.segments}
}

// appendTo appends:
//
//	consensusState | replay frame address 8 bytes | replay address 8 bytes |
//	count uvarint | count * (segment number 4 bytes | slot 4 bytes | is-cold byte) |
//	count uvarint | count * (index uvarint | term uvarint | type byte |
//	                         address 8 bytes | length 4 bytes | CRC-32C 4 bytes)
func (m manifest) appendTo(destination []byte) []byte {
	order := binary.LittleEndian
	destination = m.consensus.appendTo(destination)
	destination = order.AppendUint64(order.AppendUint64(destination, m.replayStart.frameAddress), m.replayStart.address)
	destination = binary.AppendUvarint(destination, uint64(len(m.segments)))
	for _, segment := range m.segments {
		destination = wire.AppendBool(order.AppendUint32(order.AppendUint32(destination, segment.Number), segment.Slot), segment.IsCold)
	}
	destination = binary.AppendUvarint(destination, uint64(len(m.unapplied)))
	for _, entry := range m.unapplied {
		destination = append(binary.AppendUvarint(binary.AppendUvarint(destination, entry.index), entry.term), byte(entry.entryType))
		destination = order.AppendUint32(order.AppendUint32(order.AppendUint64(destination, entry.address), entry.length), entry.checksum)
	}
	return destination
}

func decodeManifest(data []byte) (manifest, error) {
	reader := wire.NewReader(data)
	decoded := manifest{consensus: readConsensusState(reader), replayStart: recordLocation{reader.Uint64(), reader.Uint64()}}
	for range reader.Count() {
		decoded.segments = append(decoded.segments, wal.Segment{Number: reader.Uint32(), Slot: reader.Uint32(), IsCold: reader.Bool()})
	}
	for range reader.Count() {
		decoded.unapplied = append(decoded.unapplied, entryReference{
			reader.Uvarint(), reader.Uvarint(), raft.EntryType(reader.Byte()), reader.Uint64(), reader.Uint32(), reader.Uint32(),
		})
	}
	return decoded, reader.Finish()
}

// blockWriter writes blocks to a direct file.
type blockWriter struct {
	file     vfs.File
	checksum uint32
	// unwritten belongs at writtenBytes.
	unwritten    []byte
	writtenBytes int64
	buffer       []byte
}

// addBlock buffers the block whose payload appendPayload appends.
func (w *blockWriter) addBlock(appendPayload func([]byte) []byte) {
	start := len(w.unwritten)
	w.unwritten = appendPayload(append(w.unwritten, make([]byte, blockHeaderBytes)...))
	payload := w.unwritten[start+blockHeaderBytes:]
	w.checksum = wal.Checksum(w.checksum, payload)
	binary.LittleEndian.PutUint32(w.unwritten[start:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(w.unwritten[start+4:], w.checksum)
}

// flush writes the buffered bytes, except a partial page unless isLast.
func (w *blockWriter) flush(isLast bool) (int, error) {
	length := len(w.unwritten) &^ (vfs.BufferAlignment - 1)
	if isLast {
		length = vfs.AlignUp(len(w.unwritten), w.file.Alignment())
	}
	if length == 0 {
		return 0, nil
	}
	if length > len(w.buffer) {
		w.buffer = vfs.NewAlignedBuffer(2 * length)
	}
	count := copy(w.buffer[:length], w.unwritten)
	clear(w.buffer[count:length])
	if _, err := w.file.WriteAt(w.buffer[:length], w.writtenBytes); err != nil {
		return 0, err
	}
	w.unwritten = append(w.unwritten[:0], w.unwritten[count:]...)
	w.writtenBytes += int64(length)
	return length, nil
}

type blockReader struct {
	window   vfs.Window
	checksum uint32
	offset   int64
}

// readBlock returns the next payload, which is valid until the next call.
func (r *blockReader) readBlock() ([]byte, error) {
	block, err := r.window.Read(r.offset, blockHeaderBytes)
	if block != nil {
		block, err = r.window.Read(r.offset, blockHeaderBytes+int(binary.LittleEndian.Uint32(block)))
	}
	if err != nil {
		return nil, err
	}
	if block == nil {
		return nil, fmt.Errorf("%w: the block at offset %d is truncated", ErrCorrupt, r.offset)
	}
	payload := block[blockHeaderBytes:]
	r.checksum = wal.Checksum(r.checksum, payload)
	if len(payload) == 0 || r.checksum != binary.LittleEndian.Uint32(block[4:]) {
		return nil, fmt.Errorf("%w: the block at offset %d does not match its checksum", ErrCorrupt, r.offset)
	}
	r.offset += int64(len(block))
	return payload, nil
}

// loadCheckpoint fills an empty machine from the file at path, if there is one.
func loadCheckpoint(fileSystem vfs.FS, path string, machine *state.Machine, checkMemory func(*state.Machine) error) (loaded manifest, fileBytes int64, err error) {
	file, err := fileSystem.Open(path, vfs.Direct)
	if errors.Is(err, fs.ErrNotExist) {
		return manifest{}, 0, nil
	} else if err != nil {
		return manifest{}, 0, err
	}
	defer file.Close()
	if fileBytes, err = file.Size(); err == nil {
		reader := &blockReader{checksum: baseFormatVersion}
		reader.window.Reset(file, fileBytes)
		defer reader.window.Reset(nil, 0)
		loaded, err = loadBlocks(reader, machine.NewCheckpointLoader(), func() error { return checkMemory(machine) })
	}
	if err != nil {
		return manifest{}, 0, fmt.Errorf("load %q: %w", path, err)
	}
	return loaded, fileBytes, nil
}

func loadBlocks(reader *blockReader, loader *state.CheckpointLoader, checkMemory func() error) (manifest, error) {
	for isLoaded := false; ; {
		if err := checkMemory(); err != nil {
			return manifest{}, err
		}
		payload, err := reader.readBlock()
		if err != nil {
			return manifest{}, err
		}
		if isLoaded {
			loaded, err := decodeManifest(payload)
			loaded.blockChecksum = reader.checksum
			return loaded, err
		}
		if isLoaded, err = loader.LoadChunk(payload); err != nil {
			return manifest{}, err
		}
	}
}
