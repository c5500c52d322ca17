package config

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

// This is a test of bug 1325.
func TestUserGetsOwnMarkerDirectoryBesideThatOfAnotherUser(t *testing.T) {
	shared, userID := filepath.Join(t.TempDir(), "steadykv"), os.Geteuid()
	requireDirectory := func(state string, userID int, expected string) {
		t.Helper()
		if actual := selectMarkerDirectory(shared, userID); actual != expected {
			t.Errorf("%s: user %d has the directory %q, expected %q", state, userID, actual, expected)
		}
	}
	requireDirectory("no directory", userID+1, shared)
	require.NoError(t, os.Mkdir(shared, 0o700))
	requireDirectory("own directory", userID, shared)
	requireDirectory("private directory of another user", userID+1, fmt.Sprint(shared, "-", userID+1))
	require.NoError(t, os.Chmod(shared, 0o770))
	requireDirectory("directory of a group", userID+1, shared)

	sibling := fmt.Sprint(shared, "-", userID)
	require.NoError(t, os.Mkdir(sibling, 0o700))
	require.NoError(t, os.Remove(shared))
	requireDirectory("only the sibling remains", userID, sibling)
}

func TestLoadSelectsMarkerDirectoryOnlyForTheDefault(t *testing.T) {
	defer func(original string) { defaultMarkerDirectory = original }(defaultMarkerDirectory)
	defaultMarkerDirectory = filepath.Join(t.TempDir(), "steadykv")
	explicit, suffix := filepath.Join(t.TempDir(), "markers"), fmt.Sprint("-", os.Geteuid())
	require.NoError(t, os.Mkdir(defaultMarkerDirectory+suffix, 0o700))
	require.NoError(t, os.Mkdir(explicit+suffix, 0o700))
	assertEqual(t, "the default MarkerDirectory", load(t, "").MarkerDirectory, defaultMarkerDirectory+suffix)
	assertEqual(t, "an explicit MarkerDirectory", load(t, "--marker-dir="+explicit).MarkerDirectory, explicit)
}
