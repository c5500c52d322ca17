package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// Creation is a new data directory. It is locked until Close, and Open refuses it unless Finish has succeeded.
type Creation struct{ storage *Storage }

// MakeIncompleteDirectory creates path in its existing parent. The directory is never
// visible without the file for which Open refuses it, even if the process is killed.
func MakeIncompleteDirectory(path string) error {
	path = filepath.Clean(path)
	temporaryPath, err := os.MkdirTemp(filepath.Dir(path), "."+filepath.Base(path)+vfs.TemporarySuffix)
	if err != nil {
		return err
	}
	if err = (directory{vfs.OS{}, temporaryPath}).markIncomplete(); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(temporaryPath))
	}
	return vfs.OS{}.SyncDirectory(filepath.Dir(path))
}

func (d directory) markIncomplete() error {
	file, err := d.fileSystem.Open(d.getPath(incompleteName), vfs.Create)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), d.fileSystem.SyncDirectory(d.root))
}

func (d directory) checkEmpty() error {
	names, err := d.listNames("")
	for _, name := range names {
		if name != "lost+found" && name != vfs.LockName && name != incompleteName {
			return fmt.Errorf("data directory %q is not empty: it contains %q", d.root, name)
		}
	}
	return err
}

// BeginCreation locks config.Directory, which must be missing or empty, and marks it as incomplete.
func BeginCreation(config Config) (*Creation, error) {
	s := newStorage(config)
	// The first check leaves no lock file in a directory that is refused.
	for _, step := range []func() error{
		s.directory.checkEmpty, s.lockDirectory, s.directory.checkEmpty, func() error { return s.directory.markIncomplete() },
	} {
		if err := step(); err != nil {
			s.CloseWithoutFlush()
			return nil, err
		}
	}
	return &Creation{s}, nil
}

// Finish stores the state that fill puts into an empty machine, and identity unless it is nil.
func (c *Creation) Finish(identity []byte, fill func(machine *state.Machine, writeValue mvcc.ValueWriter) error) error {
	s := c.storage
	if err := s.load(); err != nil {
		return err
	}
	if err := fill(s.machine, s.log.AppendCold); err != nil {
		return err
	}
	s.Append(&raft.HardState{Term: s.machine.Applied().Term}, nil, 0)
	if err := s.writeCheckpointNow(); err != nil {
		return err
	}
	if err := s.syncLastSegment(); err != nil {
		return err
	}
	if identity != nil {
		if err := s.WriteIdentity(identity); err != nil {
			return err
		}
	}
	if err := s.config.FS.Remove(s.directory.getPath(incompleteName)); err != nil {
		return err
	}
	return s.config.FS.SyncDirectory(s.config.Directory)
}

// RemoveFiles empties the directory after a failure. Open refuses it until all data is gone.
func (c *Creation) RemoveFiles() error {
	d := c.storage.directory
	if err := d.markIncomplete(); err != nil && !vfs.IsNoSpace(err) {
		return err
	}
	segments, err := d.listNames(segmentsName)
	if err != nil {
		return err
	}
	var names []string
	for _, name := range segments {
		names = append(names, filepath.Join(segmentsName, name))
	}
	for _, name := range []string{checkpointName, identityName, lineageName, lastSegmentName, formatName} {
		names = append(names, name, name+vfs.TemporarySuffix)
	}
	for _, name := range slices.Concat(names, []string{segmentsName, incompleteName}) {
		if err := vfs.RemoveIfPresent(d.fileSystem, d.getPath(name)); err != nil {
			return err
		}
	}
	// Without its file the lock reports the directory as lost.
	if err := d.fileSystem.Remove(d.getPath(vfs.LockName)); !errors.Is(err, vfs.ErrDirectoryLost) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Close releases the directory.
func (c *Creation) Close() { c.storage.CloseWithoutFlush() }
