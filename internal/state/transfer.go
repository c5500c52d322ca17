package state

import "errors"

// transferState is the progress of a catch-up. It is guarded by applyMutex.
type transferState struct{}

// ApplyTransfer applies one catch-up record, whose first byte is stored at address.
func (m *Machine) ApplyTransfer(record []byte, address uint64) error {
	return errors.ErrUnsupported
}

// IsImporting reports whether a catch-up has started and not reached its cutover.
func (m *Machine) IsImporting() bool { return false }

// appendTransferProgress appends m.transfer for a checkpoint. It requires applyMutex.
func (m *Machine) appendTransferProgress(destination []byte) []byte { return destination }

// loadTransferProgress restores m.transfer after the rest of a checkpoint was loaded.
func (m *Machine) loadTransferProgress(progress []byte) error { return nil }
