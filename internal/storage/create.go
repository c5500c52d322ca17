package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// Creation is a new data directory. It is locked until Close, and Open rejects it unless Finish has succeeded.
type Creation struct{ storage *Storage }

// MakeIncompleteDirectory creates member in the data directory dataPath, whose parent must exist, unless it is there already. No
// directory that it creates is ever visible without the file for which Open rejects it, even if the process is killed.
func MakeIncompleteDirectory(dataPath string) error {
	data := dataDirectory{directory{vfs.OS{}, filepath.Clean(dataPath)}}
	if err := data.checkNoState(); err != nil {
		return err
	}
	path, memberName := data.getPath(MemberDirectoryName), ""
	if _, err := os.Lstat(path); err == nil {
		return nil
	}
	if _, err := os.Lstat(data.root); err != nil {
		path, memberName = data.root, MemberDirectoryName
	}
	temporaryPath, err := os.MkdirTemp(filepath.Dir(path), "."+filepath.Base(path)+vfs.TemporarySuffix)
	if err != nil {
		return err
	}
	member := directory{vfs.OS{}, filepath.Join(temporaryPath, memberName)}
	if err = errors.Join(member.fileSystem.MakeDirectory(member.root), member.markIncomplete()); err == nil {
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

// checkNoState accepts files of the operator beside member, but not in it.
func (d dataDirectory) checkNoState() error {
	found, err := d.findLayout()
	if err != nil {
		return fmt.Errorf("data directory %q: %w", d.root, err)
	}
	if found == layoutFlat || found == layoutMoving {
		return fmt.Errorf("data directory %q is not empty: it has a member's state in the layout of release 0.4.0, outside %q; "+
			"to replace that state, stop the member and move the directory's whole content elsewhere", d.root, d.getPath(MemberDirectoryName))
	}
	names, err := d.listNames(MemberDirectoryName)
	for _, name := range names {
		if name != "lost+found" && name != vfs.LockName && name != incompleteName {
			return fmt.Errorf("%q is not empty: it contains %q", d.getPath(MemberDirectoryName), name)
		}
	}
	return err
}

// BeginCreation locks config.Directory, which must have no state, and marks its subdirectory member as incomplete.
func BeginCreation(config Config) (*Creation, error) {
	s := newStorage(config)
	data := dataDirectory{s.directory}
	// The first check leaves no lock file in a directory that is rejected.
	for _, step := range []func() error{data.checkNoState, s.lockDirectory, data.checkNoState, func() error { return s.directory.markIncomplete() }} {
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
	if err := s.maintenance.writeCheckpointNow(); err != nil {
		return err
	}
	if identity != nil {
		if err := s.WriteIdentity(identity); err != nil {
			return err
		}
	}
	// Scripts expect nothing beside member. They remove the directory after moving that, or change only its owner.
	if err := s.location.data.removeLockFile(); err != nil {
		return err
	}
	if err := s.config.FS.Remove(s.directory.getPath(incompleteName)); err != nil {
		return err
	}
	return s.config.FS.SyncDirectory(s.config.Directory)
}

// RemoveFiles empties member after a failure. Open rejects it until all data is gone.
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
	data := c.storage.location.data
	return errors.Join(vfs.RemoveIfPresent(data.fileSystem, d.getPath(vfs.LockName)), data.removeLockFile())
}

// removeLockFile requires the lock of member, which still excludes every other process.
func (d dataDirectory) removeLockFile() error {
	return vfs.RemoveIfPresent(d.fileSystem, d.getPath(vfs.LockName))
}

// Close releases the directory.
func (c *Creation) Close() { c.storage.CloseWithoutFlush() }
