package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
)

// --force-new-cluster replaces the state of a data directory. The new state is built in member.forcing/member.
//
// Invariants after a crash at any step:
//
//   - The creation of member.forcing/previous commits the replacement. Before it, the data directory is unchanged.
//     After it, FinishReplacement completes the moves, at a start with or without the flag.
//   - No state is deleted. The earlier one ends in before-force-TIME, which is a data directory.
//   - force-new-cluster exists if the last start that got past the replacement had the flag. It is outside member, so an erasure keeps it.
const (
	forcingName  = "member.forcing"
	previousName = "previous"
	// ForceMarkerName is the file in a data directory for which --force-new-cluster has no effect.
	ForceMarkerName = "force-new-cluster"
)

// Replacement is a locked data directory whose state can be replaced.
type Replacement struct {
	data dataDirectory
	lock vfs.DirectoryLock
}

// BeginReplacement creates and locks the data directory at path.
func BeginReplacement(path string) (*Replacement, error) {
	data := dataDirectory{directory{vfs.OS{}, path}}
	if err := data.checkMismatchedFormat(); err != nil {
		return nil, err
	}
	if err := data.fileSystem.MakeDirectory(path); err != nil {
		return nil, err
	}
	lock, err := data.fileSystem.Lock(path)
	return &Replacement{data, lock}, err
}

// Close releases the directory.
func (r *Replacement) Close() { r.lock.Close() }

// HasForceFiles reports whether --force-new-cluster has left a marker or an interrupted replacement in the data directory at path.
func HasForceFiles(path string) bool {
	data := directory{vfs.OS{}, path}
	return data.hasFile(ForceMarkerName) || data.hasFile(forcingName)
}

func (d directory) hasFile(name string) bool {
	_, err := os.Lstat(d.getPath(name))
	return err == nil
}

// IsMarked reports whether ForceMarkerName exists.
func (r *Replacement) IsMarked() (bool, error) {
	_, err := os.Lstat(r.data.getPath(ForceMarkerName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// WriteMarker durably creates ForceMarkerName.
func (r *Replacement) WriteMarker() error {
	return vfs.ReplaceFile(r.data.fileSystem, r.data.getPath(ForceMarkerName), []byte("While this file exists, --force-new-cluster has no effect.\n"))
}

// RemoveMarker durably removes ForceMarkerName.
func (r *Replacement) RemoveMarker() error {
	if err := vfs.RemoveIfPresent(r.data.fileSystem, r.data.getPath(ForceMarkerName)); err != nil {
		return err
	}
	return r.data.syncDirectories("")
}

// ReadIdentity returns the identity of the present state, or nil if there is none.
func (r *Replacement) ReadIdentity() ([]byte, error) {
	files, err := listReadOnlyFiles(r.data.root)
	if err != nil {
		return nil, err
	}
	return directory{files, r.data.root}.readSmallFile(identityName)
}

// OpenState is OpenReadOnly of the present state.
func (r *Replacement) OpenState() (*ReadOnly, error) {
	return readDirectoryOrQuarantine(ReadOnlyOptions{Directory: r.data.root})
}

// MakeWorkDirectory returns the data directory in which the caller creates the new state. FinishReplacement removes it.
func (r *Replacement) MakeWorkDirectory() (string, error) {
	path := r.data.getPath(forcingName)
	return path, r.data.fileSystem.MakeDirectory(path)
}

// Commit makes FinishReplacement install the new state.
func (r *Replacement) Commit() error {
	return r.data.fileSystem.MakeDirectory(r.data.getPath(forcingName, previousName))
}

// FinishReplacement completes a committed replacement, and returns the path of the earlier state. It discards any other, and returns "".
func (r *Replacement) FinishReplacement(now time.Time) (previousPath string, err error) {
	if previousPath, err = r.installState(now); err != nil {
		return "", err
	}
	return previousPath, os.RemoveAll(r.data.getPath(forcingName))
}

func (r *Replacement) installState(now time.Time) (previousPath string, err error) {
	d := r.data
	names, err := d.listNames(forcingName)
	if err != nil || !slices.Contains(names, previousName) {
		return "", err
	}
	if slices.Contains(names, MemberDirectoryName) {
		if err := r.exchangeStates(); err != nil {
			return "", err
		}
	}
	previousPath = d.getPath("before-force-" + now.UTC().Format("20060102T150405.000Z"))
	if err := d.fileSystem.Rename(d.getPath(forcingName, previousName), previousPath); err != nil {
		return "", err
	}
	return previousPath, d.syncDirectories("", forcingName)
}

// exchangeStates moves the present state, in any layout, to previous, and then the new one to member.
func (r *Replacement) exchangeStates() error {
	d, previous := r.data, filepath.Join(forcingName, previousName)
	names, err := d.listStateNames("")
	if err != nil {
		return err
	}
	for _, name := range append(names, formatName, movingName, MemberDirectoryName) {
		if err := d.fileSystem.Rename(d.getPath(name), d.getPath(previous, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			// A mount point cannot move. If nothing has moved yet, the removal undoes the commit.
			_ = d.fileSystem.Remove(d.getPath(previous))
			return err
		}
	}
	if err := d.syncDirectories(previous, ""); err != nil {
		return err
	}
	if err := r.WriteMarker(); err != nil {
		return err
	}
	if err := d.fileSystem.Rename(d.getPath(forcingName, MemberDirectoryName), d.getPath(MemberDirectoryName)); err != nil {
		return err
	}
	return d.syncDirectories("", forcingName)
}
