package harness

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// BuildPatched builds steadykv into bin/test/name, with original replaced by
// replacement in sourcePath, which is relative to the test's directory.
func BuildPatched(t testing.TB, name, sourcePath, original, replacement string) string {
	t.Helper()
	sourcePath, err := filepath.Abs(sourcePath)
	RequireNoError(t, err)
	source, err := os.ReadFile(sourcePath)
	RequireNoError(t, err)
	if count := strings.Count(string(source), original); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once", sourcePath, original, count)
	}
	directory := t.TempDir()
	patchedPath, overlayPath := filepath.Join(directory, "patched.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(struct{ Replace map[string]string }{map[string]string{sourcePath: patchedPath}})
	RequireNoError(t, err)
	RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	RequireNoError(t, os.WriteFile(patchedPath, []byte(strings.Replace(string(source), original, replacement, 1)), 0o600))
	return requireBinary(t, func() (string, error) {
		return buildBinary(".", "./cmd/steadykv", filepath.Join(name, "steadykv"), "-overlay="+overlayPath)
	})
}
