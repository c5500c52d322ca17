package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"steadykv.example/steadykv/internal/base/vfs"
)

// readOnlyFiles presents the files of a data directory, of a quarantine, or of an
// interrupted move between the two as one flat directory.
type readOnlyFiles struct {
	vfs.ReadOnly
	pathsByName map[string]string
	// quarantines are the completed ones in the directory, oldest first.
	quarantines []string
	// readErrors has an error for the path of each file with an unreadable page.
	readErrors sync.Map
}

func listReadOnlyFiles(root string) (*readOnlyFiles, error) {
	files := &readOnlyFiles{pathsByName: map[string]string{}}
	files.OnUnreadable = func(path string, cause error) { files.readErrors.Store(path, cause) }
	names, err := files.ReadOnly.List(root)
	switch {
	case err != nil:
		return nil, err
	case slices.Contains(names, etcdName):
		return nil, fmt.Errorf("%w: restore its member/snap/db with --skip-hash-check instead", ErrEtcdDirectory)
	case slices.Contains(names, incompleteName):
		return nil, errors.New("the restore that created it did not finish")
	}
	subdirectories := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, quarantineName) })
	for _, subdirectory := range append(subdirectories, segmentsName, "") {
		names, err := directory{fileSystem: files.ReadOnly, root: root}.listNames(subdirectory)
		if err != nil {
			return nil, err
		}
		// The file with the cause is moved last.
		if strings.HasPrefix(subdirectory, quarantineName) && slices.Contains(names, corruptName) {
			files.quarantines = append(files.quarantines, filepath.Join(root, subdirectory))
			continue
		}
		for _, name := range names {
			files.pathsByName[name] = filepath.Join(root, subdirectory, name)
		}
	}
	return files, nil
}

func (f *readOnlyFiles) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	actualPath, isPresent := f.pathsByName[filepath.Base(path)]
	if !isPresent {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	return f.ReadOnly.Open(actualPath, flags)
}

func (f *readOnlyFiles) List(string) ([]string, error) {
	return slices.Sorted(maps.Keys(f.pathsByName)), nil
}

func (f *readOnlyFiles) describeReadErrors() (descriptions []string) {
	for _, cause := range f.readErrors.Range {
		descriptions = append(descriptions, fmt.Sprintf("the last writes, if an unreadable page held the end of the log: %v", cause))
	}
	return slices.Sorted(slices.Values(descriptions))
}
