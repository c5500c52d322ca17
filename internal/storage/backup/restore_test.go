package backup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestRestoredDirectoryWithoutCheckpointIsQuarantined(t *testing.T) {
	directory := t.TempDir()
	_, err := Restore(t.Context(), RestoreOptions{Source: writeSource(t, encodeBackup(t, newSourceMachine(t, 20))), Directory: directory})
	require.NoError(t, errors.Join(err, os.Remove(filepath.Join(directory, "member", "checkpoint"))))
	opened, err := storage.Open(storage.Config{Directory: directory})
	require.NoError(t, err)
	defer opened.CloseWithoutFlush()
	if reason := opened.GetQuarantineReason(); !strings.Contains(reason, `checkpoint" is missing`) {
		t.Fatalf("the quarantine's reason is %q, expected the missing checkpoint", reason)
	}
}

// A copy of the directory is what SIGKILL leaves.
func TestDirectoryIsLockedAndIncompleteInEveryPhase(t *testing.T) {
	source, directory := writeSource(t, encodeBackup(t, newSourceMachine(t, 200))), filepath.Join(t.TempDir(), "data")
	checkedPhases := map[string]bool{}
	source.ReportProgress = func(phase string, _ float64) {
		if checkedPhases[phase] {
			return
		}
		checkedPhases[phase] = true
		if _, err := storage.Open(storage.Config{Directory: directory}); !errors.Is(err, vfs.ErrLocked) {
			t.Fatalf("%s: Open returned %v, expected %v", phase, err, vfs.ErrLocked)
		}
		copied := t.TempDir()
		require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
		if _, err := storage.Open(storage.Config{Directory: copied}); err == nil || !strings.Contains(err.Error(), "did not finish") {
			t.Fatalf("%s: Open of a copy returned %v, expected a refusal", phase, err)
		}
	}
	_, err := Restore(t.Context(), RestoreOptions{Source: source, Directory: directory})
	require.NoError(t, err)
	if len(checkedPhases) < 2 {
		t.Fatalf("the phases are %v, expected the verification and the restore", checkedPhases)
	}
}

func TestRestoreKeepsUncompactedRevisionGaps(t *testing.T) {
	source := newSourceMachine(t, 20)
	configuration := raft.AppendConfiguration(nil, &raft.Configuration{Version: version.Cluster4})
	_, err := source.Apply(&raft.Entry{Index: source.Applied().Index + 1, Type: raft.EntryConfiguration, Data: configuration}, 0)
	require.NoError(t, err)
	source.Store().SkipRevisions(1e12)
	require.NoError(t, source.Store().Compact(1e12))
	source.Store().SkipRevisions(3e13)
	file := writeSource(t, encodeBackup(t, source))
	for jump, expected := range map[state.PendingJump]mvcc.RevisionGaps{
		state.JumpNone: {{Last: 1e12, Next: 3e13}}, state.JumpKeepingHistory: {{Last: 1e12, Next: 3e13}}, state.JumpCompactingHistory: nil,
	} {
		restored := restoreAndOpen(t, RestoreOptions{Source: file, Jump: jump}).Capture()
		if !slices.Equal(restored.RevisionGaps, expected) || restored.PendingJump != jump || restored.Revision != 3e13 {
			t.Errorf("jump %d: gaps=%v pending jump=%d revision=%d, expected the gaps %v", jump, restored.RevisionGaps, restored.PendingJump, restored.Revision, expected)
		}
	}
}

func TestRestoreRejectsBumpBeyondExactRevisions(t *testing.T) {
	file := writeSource(t, encodeBackup(t, newSourceMachine(t, 20)))
	_, err := Restore(t.Context(), RestoreOptions{Source: file, Directory: filepath.Join(t.TempDir(), "data"), BumpRevision: 1 << 53})
	if err == nil || !strings.Contains(err.Error(), "2^53") {
		t.Errorf("a bump of 2^53 returned %v, expected a refusal", err)
	}
}
