package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// maxQuarantineCount bounds the directories that did not open and await one repair.
const maxQuarantineCount = 8

// maxUnreadableQuarantineCount is the number of quarantines from which a read error causes no further one.
// A failing device would otherwise use up the names that corrupt data needs.
const maxUnreadableQuarantineCount = maxQuarantineCount / 2

// archivePrefix and a number name a quarantine that has outlasted its repair.
const archivePrefix = "before-repair-"

// maxScanSteps bounds the reads of one DiscardQuarantinesIfRepaired, in units of mvcc.Config.StepBytes.
const maxScanSteps = 64

// Quarantine is a subdirectory with the files of a data directory that did not open.
type Quarantine struct {
	Path, Reason string
	// MayBeOfOtherCluster means that the member has lost its identity since, and has joined whichever cluster
	// its flags named. That may be a restore without these writes, so only an operator deletes them.
	MayBeOfOtherCluster bool
}

// getQuarantineName returns "quarantine", "quarantine-2" and so on, for index 0, 1 and so on.
func getQuarantineName(index int) string {
	if index == 0 {
		return quarantineName
	}
	return fmt.Sprintf("%s-%d", quarantineName, index+1)
}

// ListQuarantines returns what this Open or an earlier one has moved aside, oldest
// first. The caller must not modify the result.
func (s *Storage) ListQuarantines() []Quarantine {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.quarantines
}

// GetQuarantineReason returns the reason of the oldest quarantine, or "" if there is none.
func (s *Storage) GetQuarantineReason() string {
	if quarantines := s.ListQuarantines(); len(quarantines) > 0 {
		return quarantines[0].Reason
	}
	return ""
}

// DiscardQuarantinesIfRepaired deletes or archives the quarantines once the member with status is
// promoted and has its history and all values on disk again. Until then they may hold the last copy of one.
// Calls must not overlap.
func (s *Storage) DiscardQuarantinesIfRepaired(status raft.Status) error {
	quarantines := s.ListQuarantines()
	if len(quarantines) == 0 || !status.IsPromoted || status.DiskStatus != raft.DiskVerified ||
		!s.machine.Store().HasCompleteHistory() || !s.IsTransferDurable() {
		return nil
	}
	if isDone, err := s.scanValues(); !isDone {
		return err
	}
	if corruptedCount, _ := s.CountCorruptedValues(); corruptedCount > 0 || s.machine.Store().Stats().IsLoadingValues {
		return nil
	}
	for _, quarantine := range quarantines {
		discard := s.directory.discardQuarantine
		if quarantine.MayBeOfOtherCluster {
			discard = s.archiveQuarantine
		}
		if err := discard(filepath.Base(quarantine.Path)); err != nil {
			return fmt.Errorf("remove %q: %w", quarantine.Path, err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.quarantines = nil
	return nil
}

// archiveQuarantine renames subdirectory, unless an operator has removed it. Under its former name it would count as the state of a member under repair.
func (s *Storage) archiveQuarantine(subdirectory string) error {
	d := s.directory
	names, err := d.listNames("")
	if !slices.Contains(names, subdirectory) {
		return err
	}
	number := 1
	for slices.Contains(names, archivePrefix+strconv.Itoa(number)) {
		number++
	}
	path := d.getPath(archivePrefix + strconv.Itoa(number))
	if err := d.fileSystem.Rename(d.getPath(subdirectory), path); err != nil {
		return err
	}
	s.config.Logger.Warn("the quarantined data stays, because without its identity it may be of a replaced cluster; export or delete it", "directory", path)
	return d.fileSystem.SyncDirectory(d.getPath())
}

// scanValues continues the one read of all values that precedes the deletion of quarantines.
// The condition of a placeholder is not stored, so after a restart only a read finds it.
func (s *Storage) scanValues() (isDone bool, err error) {
	for stepCount := 0; stepCount < maxScanSteps && !isDone && err == nil; stepCount++ {
		isDone, err = s.valueScanner.Step(s.machine.Store())
	}
	return isDone, err
}

// readReason returns the text in the file name, or "" if the file is missing.
func (d directory) readReason(name string) (string, error) {
	reason, err := d.readSmallFile(name)
	if errors.Is(err, ErrCorrupt) || reason != nil && len(reason) == 0 {
		return "unknown cause", nil
	}
	return string(reason), err
}

// listQuarantines returns the complete quarantines, and the name for the next one, or "" if none is free.
func (d directory) listQuarantines() (quarantines []Quarantine, freeName string, err error) {
	for index := range maxQuarantineCount {
		name := getQuarantineName(index)
		reason, err := d.readReason(filepath.Join(name, corruptName))
		switch {
		case err != nil:
			return nil, "", err
		case reason != "":
			quarantines = append(quarantines, Quarantine{Path: d.getPath(name), Reason: reason})
			names, err := d.listNames(name)
			if err != nil {
				return nil, "", err
			}
			for i := 0; i < len(quarantines) && slices.Contains(names, identityName); i++ {
				quarantines[i].MayBeOfOtherCluster = true
			}
		case freeName == "":
			freeName = name
		}
	}
	return quarantines, freeName, nil
}

func (d directory) markCorrupt(reason string) error {
	if err := d.writeSmallFile(corruptName, []byte(reason)); err != nil {
		return fmt.Errorf("mark the data directory as corrupt: %w", err)
	}
	return nil
}

// finishQuarantine does nothing unless the directory is marked corrupt. It then
// moves everything but an intact identity into a new quarantine, the mark last, so
// that it can be repeated after a crash.
func (d directory) finishQuarantine() error {
	if reason, err := d.readReason(corruptName); reason == "" {
		return err
	}
	_, destination, err := d.listQuarantines()
	if err != nil {
		return err
	}
	if destination == "" {
		return fmt.Errorf("%w, and %d quarantines exist already; check the device, and move them elsewhere", ErrCorrupt, maxQuarantineCount)
	}
	segments, err := d.listNames(segmentsName)
	if err != nil {
		return err
	}
	names := []string{formatName, checkpointName, lastSegmentName}
	for _, name := range segments {
		names = append(names, filepath.Join(segmentsName, name))
	}
	if _, err := d.readSmallFile(identityName); errors.Is(err, ErrCorrupt) {
		names = append(names, identityName)
	} else if err != nil {
		return err
	}
	if err := d.moveFiles(names, destination); err != nil {
		return err
	}
	return d.moveFiles([]string{corruptName}, destination)
}

// moveFiles durably moves those of names that exist into the subdirectory destination.
func (d directory) moveFiles(names []string, destination string) error {
	if err := d.fileSystem.MakeDirectory(d.getPath(destination)); err != nil {
		return err
	}
	for _, name := range names {
		if err := d.fileSystem.Rename(d.getPath(name), d.getPath(destination, filepath.Base(name))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, name := range []string{destination, segmentsName, ""} {
		if err := d.fileSystem.SyncDirectory(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// discardQuarantine removes the reason last, so that a restart repeats an
// interrupted removal.
func (d directory) discardQuarantine(subdirectory string) error {
	names, err := d.listNames(subdirectory)
	if len(names) == 0 {
		return err
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == corruptName }) {
		if err := d.fileSystem.Remove(d.getPath(subdirectory, name)); err != nil {
			return err
		}
	}
	if err := d.fileSystem.SyncDirectory(d.getPath(subdirectory)); err != nil {
		return err
	}
	if err := vfs.RemoveIfPresent(d.fileSystem, d.getPath(subdirectory, corruptName)); err != nil {
		return err
	}
	return d.fileSystem.Remove(d.getPath(subdirectory))
}

// isUnreadableAndReplaceable reports whether the read error err, from recovery, justifies a quarantine.
func (s *Storage) isUnreadableAndReplaceable(err error) bool {
	if s.config.IsReplaceable == nil || s.identity == nil && !s.directory.hasUnreadableIdentity() || !vfs.IsDeviceFailure(err) || errors.Is(err, vfs.ErrSyncFailed) {
		return false
	}
	quarantines, _, err := s.directory.listQuarantines()
	return err == nil && len(quarantines) < maxUnreadableQuarantineCount && s.hasSpaceForCopy() && s.config.IsReplaceable(s.identity)
}

func (d directory) hasUnreadableIdentity() bool {
	_, err := d.readSmallFile(identityName)
	return vfs.IsDeviceFailure(err)
}

// quarantineIdentity moves the identity to where finishQuarantine, which keeps an unreadable one, moves the other files.
func (d directory) quarantineIdentity() error {
	_, destination, err := d.listQuarantines()
	if err != nil {
		return err
	}
	return d.moveFiles([]string{identityName}, destination)
}

// hasSpaceForCopy reports whether the segments fit on the file system a second time.
func (s *Storage) hasSpaceForCopy() bool {
	names, listErr := s.directory.listNames(segmentsName)
	space, spaceErr := s.config.FS.GetSpace(s.config.Directory)
	return listErr == nil && spaceErr == nil && space.AvailableBytes >= int64(len(names))*int64(s.config.SegmentBytes)
}
