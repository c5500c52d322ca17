package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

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

// Bug 117.
func TestChangeSparesDirectoryThatReplacesTheLockedOneAfterItsCheck(t *testing.T) {
	for name, change := range map[string]func(fileSystem FS, path string) error{
		"remove":         func(fileSystem FS, path string) error { return fileSystem.Remove(path) },
		"rename":         func(fileSystem FS, path string) error { return fileSystem.Rename(path, path+".new") },
		"make directory": func(fileSystem FS, path string) error { return fileSystem.MakeDirectory(path + ".new") },
		"create": func(fileSystem FS, path string) error {
			_, err := fileSystem.Open(path+".new", Create)
			return err
		},
	} {
		for _, replacedName := range []string{"data", "data/member"} {
			t.Run(name+" in "+replacedName, func(t *testing.T) {
				root, anchored := t.TempDir(), NewAnchoredOS()
				directory := filepath.Join(root, "data", "member")
				path := filepath.Join(directory, "segment")
				createDirectory := func() { require.NoError(t, errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(path, nil, 0o600))) }
				createDirectory()
				outerLock, lock := require.Value(anchored.Lock(filepath.Dir(directory))), require.Value(anchored.Lock(directory))
				defer outerLock.Close()
				defer lock.Close()
				replaceDirectory := sync.OnceFunc(func() {
					require.NoError(t, os.Rename(filepath.Join(root, replacedName), filepath.Join(root, "old")))
					createDirectory()
				})
				if err := change(Guarded{NewFaulty(anchored), hookedLock{lock, replaceDirectory}}, path); !errors.Is(err, ErrDirectoryLost) {
					t.Fatalf("the change returned %v, expected %v", err, ErrDirectoryLost)
				}
				if names := require.Value(anchored.List(directory)); !slices.Equal(names, []string{"segment"}) {
					t.Errorf("the new directory has the files %q, expected only segment", names)
				}
			})
		}
	}
}

func TestAnchoredOSResolvesThePathAgainOnceItsLockIsClosed(t *testing.T) {
	directory, anchored := filepath.Join(t.TempDir(), "data"), NewAnchoredOS()
	require.NoError(t, anchored.MakeDirectory(directory))
	require.NoError(t, require.Value(anchored.Lock(directory)).Close())
	require.NoError(t, errors.Join(anchored.Rename(directory, directory+".old"), anchored.MakeDirectory(directory)))
	require.NoError(t, ReplaceFile(anchored, filepath.Join(directory, "file"), nil))
	if names := require.Value(anchored.List(directory)); !slices.Equal(names, []string{"file"}) {
		t.Errorf("the new directory has the files %q, expected only file", names)
	}
}
