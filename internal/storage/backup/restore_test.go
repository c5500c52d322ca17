package backup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/storage"
)

func TestRestoredDirectoryWithoutCheckpointIsQuarantined(t *testing.T) {
	directory := t.TempDir()
	_, err := Restore(t.Context(), RestoreOptions{Source: writeSource(t, encodeBackup(t, newSourceMachine(t, 20))), Directory: directory})
	requireNoError(t, errors.Join(err, os.Remove(filepath.Join(directory, "member", "checkpoint"))))
	opened, err := storage.Open(storage.Config{Directory: directory})
	requireNoError(t, err)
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
		requireNoError(t, os.CopyFS(copied, os.DirFS(directory)))
		if _, err := storage.Open(storage.Config{Directory: copied}); err == nil || !strings.Contains(err.Error(), "did not finish") {
			t.Fatalf("%s: Open of a copy returned %v, expected a refusal", phase, err)
		}
	}
	_, err := Restore(t.Context(), RestoreOptions{Source: source, Directory: directory})
	requireNoError(t, err)
	if len(checkedPhases) < 2 {
		t.Fatalf("the phases are %v, expected the verification and the restore", checkedPhases)
	}
}
