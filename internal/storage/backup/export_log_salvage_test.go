package backup

import (
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

// The directory's first segments were reused, but the others have the latest writes.
func TestExportSalvagesTheLogOfADirectoryWithoutItsCheckpoint(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1504, "holds no readable state")
	f := newExportFixture(t)
	f.writeUntilCheckpoint(6, true)
	require.NoError(t, os.Remove(filepath.Join(f.directory, "member", "checkpoint")))
	options := ExportOptions{ReadOnlyOptions: storage.ReadOnlyOptions{Directory: f.directory}, Path: filepath.Join(t.TempDir(), "export"), AllowsIncomplete: true}
	if _, err := Export(t.Context(), options); err != nil {
		t.Fatalf("nothing is exported: %v", err)
	}
	if keyCount, report := f.checkExport("no checkpoint"); keyCount == 0 {
		t.Errorf("nothing is exported: %+v", report)
	}
}
