package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
)

// A member's state is in DATA_DIRECTORY/member, because the scripts that restore etcd delete and replace that
// directory. Release 0.4.0 rejects a data directory that has it, so at cluster version 3 the layout is flat: the
// state is directly in DATA_DIRECTORY. It moves between the two through DATA_DIRECTORY/member.moving.
//
// These invariants hold after a crash at any step:
//
//   - If member exists, it has the whole state. So deleting it is an erasure, and state beside it is an operator's mistake.
//   - A move is in progress exactly while member.moving has a format file. Open finishes it into member, whichever direction it had.
//   - During a move, DATA_DIRECTORY/format has version 4, so that release 0.4.0 rejects the incomplete state.
//     Without other files that one is not state, and Open removes it.
//
// The lock of DATA_DIRECTORY excludes all other processes, in both layouts. That of member
// detects its replacement, and excludes a process that was given the path of member.
const (
	// MemberDirectoryName is the subdirectory of a data directory that has the state.
	MemberDirectoryName = "member"
	movingName          = "member.moving"
)

// Files of the state that other packages write. See Storage.AccessFile.
const (
	// PreviousClusterName prevents every start. Its text is the ID of the cluster to which the member belonged before it was erased.
	PreviousClusterName = "previous-cluster"
	// TokenUsesName has the extensions of simple tokens.
	TokenUsesName = "token-uses"
	// IdleRecordsName has the idle records of watches, for the next start.
	IdleRecordsName = "idle-records"
	// PeerKeysName has the keys that the peers have reported, if clients share their authority.
	PeerKeysName = "peer-keys"
)

// stateNames has every name of the flat layout, besides quarantines and temporary files. Other files
// are not moved, because they are the operator's. The first one can be a mount point, which cannot move.
var stateNames = []string{
	segmentsName, formatName, identityName, checkpointName, corruptName, divergedName, incompleteName, lastSegmentName,
	firstConfigurationName, peerURLsName, string(LogRecoveryFile), string(ImportRecoveryFile), PreviousClusterName, TokenUsesName,
	lineageName, conflictName, IdleRecordsName, PeerKeysName,
}

// ErrEtcdDirectory reports a directory that etcd wrote.
var ErrEtcdDirectory = errors.New("data directory belongs to etcd")

// layout is the location of the state in a data directory.
type layout int

const (
	layoutEmpty layout = iota
	layoutMember
	layoutFlat
	layoutMoving
)

// dataDirectory is the directory of --data-dir, without a Movable.
type dataDirectory struct{ directory }

func (d dataDirectory) getSubdirectory(name string) directory {
	return directory{d.fileSystem, d.getPath(name)}
}

// listStateNames returns the names of the state in subdirectory, other than the format file, in the order of stateNames.
func (d dataDirectory) listStateNames(subdirectory string) ([]string, error) {
	names, err := d.listNames(subdirectory)
	findIndex := func(name string) int {
		for index := range maxQuarantineCount {
			if name == getQuarantineName(index) {
				return len(stateNames)
			}
		}
		return slices.Index(stateNames, strings.TrimSuffix(name, vfs.TemporarySuffix))
	}
	names = slices.DeleteFunc(names, func(name string) bool { return findIndex(name) < 0 || strings.HasPrefix(name, formatName) })
	slices.SortStableFunc(names, func(a, b string) int { return findIndex(a) - findIndex(b) })
	return names, err
}

// findLayout changes nothing. It rejects a directory of etcd, and one with two states.
func (d dataDirectory) findLayout() (layout, error) {
	flatNames, flatErr := d.listStateNames("")
	movingNames, movingErr := d.listNames(movingName)
	memberNames, memberErr := d.fileSystem.List(d.getPath(MemberDirectoryName))
	hasMember, isMoving := !errors.Is(memberErr, fs.ErrNotExist), slices.Contains(movingNames, formatName)
	if !hasMember {
		memberErr = nil
	}
	if err := errors.Join(flatErr, movingErr, memberErr); err != nil {
		return layoutEmpty, err
	}
	hasFlatData := slices.ContainsFunc(flatNames, func(name string) bool { return name == segmentsName || name == identityName || name == checkpointName })
	switch memberPath := d.getPath(MemberDirectoryName); {
	case slices.Contains(memberNames, "snap") || slices.Contains(memberNames, "wal"):
		return layoutEmpty, fmt.Errorf("%w (%q contains \"snap\" or \"wal\")", ErrEtcdDirectory, memberPath)
	case slices.Contains(memberNames, MemberDirectoryName):
		return layoutEmpty, fmt.Errorf("%q is inside %q; move it elsewhere, and then, to use its data, replace the outer directory with it",
			d.getPath(MemberDirectoryName, MemberDirectoryName), memberPath)
	case hasMember && (hasFlatData || isMoving):
		return layoutEmpty, fmt.Errorf("it has two states: one in %[1]q, and one beside it in the layout of release 0.4.0; "+
			"to use the first, move everything else out of %[2]q; to use the second, move %[1]q elsewhere", memberPath, d.root)
	case hasMember:
		return layoutMember, nil
	case isMoving:
		return layoutMoving, nil
	case len(flatNames) > 0:
		return layoutFlat, nil
	}
	return layoutEmpty, nil
}

// CheckFormat returns the error with which Open would reject a directory of etcd or of a later release. It changes nothing.
func CheckFormat(fileSystem vfs.FS, path string) error {
	_, err := fileSystem.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return dataDirectory{directory{fileSystem: fileSystem, root: path}}.checkMismatchedFormat()
}

// checkMismatchedFormat rejects a directory of etcd or of a later release, in which no lock file may be created.
func (d dataDirectory) checkMismatchedFormat() error {
	if _, err := d.findLayout(); errors.Is(err, ErrEtcdDirectory) {
		return fmt.Errorf("%w: take a snapshot with etcdctl and import it into a new directory with `steadykv snapshot restore`", err)
	} else if err != nil {
		return err
	}
	for _, candidate := range []directory{d.directory, d.getSubdirectory(MemberDirectoryName)} {
		if _, err := candidate.readSmallFile(formatName); err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
	}
	return nil
}

// prepareLayout finishes an interrupted move, or creates member in an empty directory. It requires the directory's lock.
func (d dataDirectory) prepareLayout() (isFlat bool, err error) {
	found, err := d.findLayout()
	if err != nil {
		return false, err
	}
	// A process crash may have left a rename that is visible but not durable.
	if err := d.syncDirectories(""); err != nil {
		return false, err
	}
	switch found {
	case layoutFlat:
		return true, d.removeMovingDirectory()
	case layoutMoving:
		if err := d.moveState("", movingName); vfs.IsDeviceFailure(err) {
			return false, err
		} else if err != nil {
			// The interrupted move would have been rejected too.
			return true, d.publishFlat()
		}
		return false, d.publishMember()
	}
	if err := d.removeFlatFormat(); err != nil {
		return false, err
	}
	return false, d.fileSystem.MakeDirectory(d.getPath(MemberDirectoryName))
}

func (d dataDirectory) syncDirectories(subdirectories ...string) error {
	for _, subdirectory := range subdirectories {
		if err := d.fileSystem.SyncDirectory(d.getPath(subdirectory)); err != nil {
			return err
		}
	}
	return nil
}

// moveState durably moves everything but the format file from one subdirectory to the other.
func (d dataDirectory) moveState(source, destination string) error {
	names, err := d.listStateNames(source)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := d.fileSystem.Rename(d.getPath(source, name), d.getPath(destination, name)); err != nil {
			return err
		}
	}
	return d.syncDirectories(destination, source)
}

// beginMoveToMember requires a format file that has version 4 and no longer changes. The state stays in use.
func (d dataDirectory) beginMoveToMember() error {
	format, err := vfs.ReadFile(d.fileSystem, d.getPath(formatName))
	if err != nil {
		return err
	}
	if err := d.fileSystem.MakeDirectory(d.getPath(movingName)); err != nil {
		return err
	}
	return vfs.ReplaceFile(d.fileSystem, d.getPath(movingName, formatName), format)
}

// publishMember ends a move once member.moving has the whole state.
func (d dataDirectory) publishMember() error {
	if err := d.fileSystem.Rename(d.getPath(movingName), d.getPath(MemberDirectoryName)); err != nil {
		return err
	}
	if err := d.syncDirectories(""); err != nil {
		return err
	}
	return d.removeFlatFormat()
}

func (d dataDirectory) removeFlatFormat() error {
	return errors.Join(vfs.RemoveIfPresent(d.fileSystem, d.getPath(formatName)), vfs.RemoveIfPresent(d.fileSystem, d.getPath(formatName+vfs.TemporarySuffix)))
}

// beginMoveToFlat renames member, which must have a format file, to member.moving.
func (d dataDirectory) beginMoveToFlat() error {
	if err := vfs.ReplaceFile(d.fileSystem, d.getPath(formatName), encodeSmallFile(uint32(version.Cluster4), nil)); err != nil {
		return err
	}
	if err := d.removeMovingDirectory(); err != nil {
		return err
	}
	if err := d.fileSystem.Rename(d.getPath(MemberDirectoryName), d.getPath(movingName)); err != nil {
		return err
	}
	return d.syncDirectories("")
}

// publishFlat ends a move in either direction with the flat layout.
func (d dataDirectory) publishFlat() error {
	if err := d.moveState(movingName, ""); err != nil {
		return err
	}
	if err := d.fileSystem.Rename(d.getPath(movingName, formatName), d.getPath(formatName)); err != nil {
		return err
	}
	if err := d.syncDirectories("", movingName); err != nil {
		return err
	}
	return d.removeMovingDirectory()
}

// removeMovingDirectory requires that no move is in progress. It keeps a directory that has files of the operator.
func (d dataDirectory) removeMovingDirectory() error {
	for _, name := range []string{vfs.LockName, formatName + vfs.TemporarySuffix, ""} {
		if err := vfs.RemoveIfPresent(d.fileSystem, d.getPath(movingName, name)); err != nil && !errors.Is(err, syscall.ENOTEMPTY) {
			return err
		}
	}
	return nil
}
