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
// interrupted move as one flat directory.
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
	if _, err := files.ReadOnly.List(root); err != nil {
		return nil, err
	}
	data := dataDirectory{directory{files.ReadOnly, root}}
	found, err := data.findLayout()
	if errors.Is(err, ErrEtcdDirectory) {
		return nil, fmt.Errorf("%w: restore its member/snap/db with --skip-hash-check instead", err)
	} else if err != nil {
		return nil, err
	}
	switch found {
	case layoutMember:
		return files, files.addDirectory(data.getSubdirectory(MemberDirectoryName))
	case layoutMoving:
		return files, errors.Join(files.addDirectory(data.directory), files.addDirectory(data.getSubdirectory(movingName)))
	}
	return files, files.addDirectory(data.directory)
}

// addDirectory adds the files of d, which replace earlier ones with the same names.
func (f *readOnlyFiles) addDirectory(d directory) error {
	names, err := d.listNames("")
	if err != nil {
		return err
	}
	if slices.Contains(names, incompleteName) {
		return errors.New("the restore that created it did not finish")
	}
	subdirectories := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, quarantineName) })
	for _, subdirectory := range append(subdirectories, segmentsName, "") {
		names, err := d.listNames(subdirectory)
		if err != nil {
			return err
		}
		// The file with the cause is moved last.
		if strings.HasPrefix(subdirectory, quarantineName) && slices.Contains(names, corruptName) {
			f.quarantines = append(f.quarantines, d.getPath(subdirectory))
			continue
		}
		for _, name := range names {
			f.pathsByName[name] = d.getPath(subdirectory, name)
		}
	}
	return nil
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
