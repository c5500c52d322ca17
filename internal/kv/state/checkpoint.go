package state

import (
	"bytes"
	"fmt"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// A checkpoint is a series of chunks that the caller frames and checksums. The
// metadata comes first, in chunks of "is-last byte | part". Its parts join to:
//
//	length uvarint | transfer progress | AppendCapture
//
// The chunks of mvcc.CheckpointWriter follow.
const maxMetadataChunkBytes = 256 << 10

// CheckpointWriter encodes the state after one entry, concurrently with Apply.
type CheckpointWriter struct {
	capture          *Capture
	transferProgress []byte
	view             *mvcc.View
	keys             *mvcc.CheckpointWriter

	isMetadataEncoded bool
	unwrittenMetadata []byte
}

// NewCheckpointWriter captures the current state in constant time. visitValue
// is as in mvcc.View.NewCheckpointWriter. The caller closes the writer.
func (m *Machine) NewCheckpointWriter(visitValue mvcc.ValueVisitor) *CheckpointWriter {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	view := m.store.OpenView()
	keys := view.NewCheckpointWriter(visitValue)
	if m.ClusterVersion() >= version.Cluster4 {
		keys.IncludeValueLengths()
	}
	return &CheckpointWriter{capture: m.captureLocked(), transferProgress: m.appendTransferProgress(nil), view: view, keys: keys}
}

// Position returns the last entry that the checkpoint includes.
func (w *CheckpointWriter) Position() raft.Position { return w.capture.Position }

// AppendChunk appends the next chunk and reports whether it is the last one.
func (w *CheckpointWriter) AppendChunk(destination []byte) (chunk []byte, isLast bool) {
	if !w.isMetadataEncoded {
		w.unwrittenMetadata, w.isMetadataEncoded = AppendCapture(wire.AppendBytes(nil, w.transferProgress), w.capture), true
	}
	if len(w.unwrittenMetadata) == 0 {
		return w.keys.AppendChunk(destination)
	}
	part := w.unwrittenMetadata[:min(len(w.unwrittenMetadata), maxMetadataChunkBytes)]
	w.unwrittenMetadata = w.unwrittenMetadata[len(part):]
	return append(wire.AppendBool(destination, len(w.unwrittenMetadata) == 0), part...), false
}

// Close releases the captured state. It may be called more than once.
func (w *CheckpointWriter) Close() { w.view.Close() }

// CheckpointLoader fills an empty Machine from the chunks of a CheckpointWriter.
type CheckpointLoader struct {
	machine          *Machine
	keys             *mvcc.CheckpointLoader
	metadata         []byte
	capture          *Capture // nil until the metadata is complete
	transferProgress []byte
}

// NewCheckpointLoader returns a loader for m, which must be empty and not shared yet.
func (m *Machine) NewCheckpointLoader() *CheckpointLoader {
	return &CheckpointLoader{machine: m, keys: m.store.NewCheckpointLoader()}
}

// LoadChunk loads the next chunk, which it does not retain. The Machine is
// usable after the last one.
func (l *CheckpointLoader) LoadChunk(chunk []byte) (isLast bool, err error) {
	if l.capture == nil {
		if err := l.loadMetadata(chunk); err != nil {
			return false, fmt.Errorf("load checkpoint metadata: %w", err)
		}
		return false, nil
	}
	isLast, err = l.keys.LoadChunk(chunk)
	if err != nil || !isLast {
		return false, err
	}
	l.machine.Install(l.capture)
	return true, l.machine.loadTransferProgress(l.transferProgress)
}

// GetCapture returns the metadata, or nil until all its chunks are loaded.
func (l *CheckpointLoader) GetCapture() *Capture { return l.capture }

func (l *CheckpointLoader) loadMetadata(chunk []byte) (err error) {
	reader := wire.NewReader(chunk)
	isComplete := reader.Bool()
	l.metadata = append(l.metadata, reader.Raw(reader.Remaining())...)
	if !isComplete {
		return reader.Err()
	}
	reader, l.metadata = wire.NewReader(l.metadata), nil
	l.transferProgress = bytes.Clone(reader.Bytes())
	if reader.Err() != nil {
		return reader.Err()
	}
	l.capture, err = DecodeCapture(reader.Raw(reader.Remaining()))
	return err
}
