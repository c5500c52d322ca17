package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

// hookedLock calls afterCheck between a check and the operation that it guards.
type hookedLock struct {
	DirectoryLock
	afterCheck func()
}

func (l hookedLock) Check() error {
	defer l.afterCheck()
	return l.DirectoryLock.Check()
}

func TestRemovalSparesDirectoryThatReplacesTheLockedOneAfterItsCheck(t *testing.T) {
	knownbug.ExpectFailure(t, 117, "has lost its file")
	directory := filepath.Join(t.TempDir(), "data")
	path := filepath.Join(directory, "segment")
	createDirectory := func() { require.NoError(t, errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(path, nil, 0o600))) }
	createDirectory()
	lock, err := OS{}.Lock(directory)
	require.NoError(t, err)
	defer lock.Close()
	replaceDirectory := sync.OnceFunc(func() {
		require.NoError(t, os.Rename(directory, directory+".old"))
		createDirectory()
	})
	if err := (Guarded{OS{}, hookedLock{lock, replaceDirectory}}).Remove(path); !errors.Is(err, ErrDirectoryLost) {
		t.Fatalf("Remove returned %v, expected %v", err, ErrDirectoryLost)
	}
	if _, err := os.Stat(path); err != nil {
		t.Errorf("the new directory has lost its file: %v", err)
	}
}
