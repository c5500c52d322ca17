package storage

import (
	"errors"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// A creation is interrupted before each of its changes in turn, including those that remove its files after an error.
func TestInterruptedCreationIsRejectedOrComplete(t *testing.T) {
	for _, fillErr := range []error{nil, errors.New("bad backup")} {
		for changeCount, wasInterrupted := 0, true; wasInterrupted; changeCount++ {
			f, remainingCount := newFixture(t, 1), changeCount
			f.memory.SetHook(func(vfs.Operation, string) error {
				remainingCount--
				if remainingCount < 0 {
					return errCrashed
				}
				return nil
			})
			if creation, err := BeginCreation(f.config); err == nil {
				if creation.Finish([]byte(testIdentity), func(machine *state.Machine, _ mvcc.ValueWriter) error {
					capture := machine.Capture()
					capture.Position = raft.Position{Index: 1, Term: 1}
					machine.Install(capture)
					return fillErr
				}) != nil {
					_ = creation.RemoveFiles() // It fails after the interruption.
				}
				creation.Close()
			}
			f.memory.SetHook(nil)
			wasInterrupted = remainingCount < 0
			names, err := directory{f.memory, testStateDirectory}.listNames("")
			f.requireNoError(err)
			if len(names) == 0 {
				continue
			}
			if err := f.open(); err == nil && (f.restored.Applied.Index != 1 || string(f.storage.ReadIdentity()) != testIdentity) {
				t.Fatalf("after %d changes the files %q open with index %d and identity %q", changeCount, names, f.restored.Applied.Index, f.storage.ReadIdentity())
			} else if err != nil && !wasInterrupted {
				t.Fatalf("without an interruption the files %q remain and do not open: %v", names, err)
			}
		}
	}
}
