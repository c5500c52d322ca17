package storage

import (
	"context"
	"errors"

	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// importDiscardShare is the share of the capacity above which an import discards the member's earlier keys.
	// A store within its quota needs less once maintenance has freed what it can.
	importDiscardShare = 0.8
	// importMemoryShare is the same for the index and its quota, mvcc.Config.MemoryBytes. A full store
	// with its reserve needs less.
	importMemoryShare = 1.05
)

// ErrKeysDiscarded is returned for a record that was requested before the import discarded keys.
var ErrKeysDiscarded = errors.New("the disk or the memory is too small for the earlier and the imported keys together, so the earlier ones were discarded")

// ApplyTransferWithinSpace is ApplyTransfer after a wait for the append budget. After
// ErrKeysDiscarded the caller must make a new request. Calls must not overlap.
func (s *Storage) ApplyTransferWithinSpace(ctx context.Context, record []byte) error {
	if err := s.WaitForAppendBudget(ctx); err != nil {
		return err
	}
	// A second discard could repeat for ever on a disk that the source's own data nearly fills.
	s.hasDiscardedKeys = s.hasDiscardedKeys && s.machine.IsImporting()
	if s.hasDiscardedKeys || !s.machine.Store().Receiver().HasUnconfirmedKeys() || !s.isShortOfSpace() {
		return s.ApplyTransfer(record)
	}
	s.hasDiscardedKeys = true
	return errors.Join(s.ApplyTransfer(state.NewDiscardRecord()), ErrKeysDiscarded)
}

// isShortOfSpace reports whether an import exceeds its share of the disk or of the memory.
func (s *Storage) isShortOfSpace() bool {
	space, memoryBytes := s.GetSpace(), s.config.Machine.Store.MemoryBytes
	return float64(space.SettledBytes) > importDiscardShare*float64(space.CapacityBytes) ||
		memoryBytes > 0 && float64(s.machine.Store().Stats().IndexBytes) > importMemoryShare*float64(memoryBytes)
}
