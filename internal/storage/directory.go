package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"steadykv/internal/version"
	"steadykv/internal/vfs"
	"steadykv/internal/wal"
	"steadykv/internal/wire"
)

// The names in a data directory.
const (
	formatName     = "format"
	identityName   = "identity"
	checkpointName = "checkpoint"
	segmentsName   = "segments"
	// corruptName holds the reason for a quarantine that is not complete yet.
	corruptName    = "corrupt"
	quarantineName = "quarantine"
	// incompleteName exists while Create fills the directory.
	incompleteName = "incomplete"
	etcdName       = "member"
)

const smallFileMagic = "steadykv"

// ErrEtcdDirectory reports a directory that etcd wrote.
var ErrEtcdDirectory = errors.New("data directory belongs to etcd")

// encodeSmallFile returns two copies of the following, so that one damaged byte
// does not cost a member its identity:
//
//	"steadykv" | format version 4 bytes | payload | CRC-32C of all that, 4 bytes
func encodeSmallFile(fileVersion uint32, payload []byte) []byte {
	data := append(binary.LittleEndian.AppendUint32([]byte(smallFileMagic), fileVersion), payload...)
	data = binary.LittleEndian.AppendUint32(data, wal.Checksum(0, data))
	return append(data, data...)
}

func decodeSmallFile(data []byte) (payload []byte, fileVersion uint32, err error) {
	for _, half := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
		reader := wire.NewReader(half)
		magic, fileVersion, payload := reader.Raw(len(smallFileMagic)), reader.Uint32(), reader.Raw(reader.Remaining()-4)
		checksum := wal.Checksum(0, half[:reader.Offset()])
		if reader.Uint32() != checksum || reader.Err() != nil || string(magic) != smallFileMagic {
			continue
		}
		if fileVersion > maxFormatVersion {
			return nil, 0, fmt.Errorf("format version %d is %w, which reads up to version %d", fileVersion, version.ErrUnsupported, maxFormatVersion)
		}
		return payload, fileVersion, nil
	}
	return nil, 0, fmt.Errorf("%w: no copy matches its checksum", ErrCorrupt)
}

// directory is a data directory's small files and names.
type directory struct {
	fileSystem vfs.FS
	root       string
}

func (d directory) getPath(names ...string) string {
	return filepath.Join(d.root, filepath.Join(names...))
}

// listNames treats a missing subdirectory as empty.
func (d directory) listNames(subdirectory string) ([]string, error) {
	names, err := d.fileSystem.List(d.getPath(subdirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// readSmallFile returns nil if the file is missing.
func (d directory) readSmallFile(name string) ([]byte, error) {
	payload, _, err := d.readVersionedFile(name)
	return payload, err
}

func (d directory) readVersionedFile(name string) (payload []byte, fileVersion uint32, err error) {
	data, err := vfs.ReadFile(d.fileSystem, d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	}
	if err == nil {
		payload, fileVersion, err = decodeSmallFile(data)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("read %q: %w", d.getPath(name), err)
	}
	return payload, fileVersion, nil
}

func (d directory) writeSmallFile(name string, payload []byte) error {
	return vfs.ReplaceFile(d.fileSystem, d.getPath(name), encodeSmallFile(baseFormatVersion, payload))
}

// prepare refuses a directory that must not be opened, and removes temporary files.
func (d directory) prepare() error {
	names, err := d.listNames("")
	if err != nil {
		return err
	}
	if slices.Contains(names, etcdName) {
		return fmt.Errorf("%w (it contains %q): take a snapshot with etcdctl and import it into a new directory with `steadykv snapshot restore`", ErrEtcdDirectory, etcdName)
	}
	if slices.Contains(names, incompleteName) {
		return errors.New("the restore that created it did not finish: delete the directory and restore again")
	}
	if _, err := d.readSmallFile(formatName); err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	for _, name := range []string{formatName, identityName, checkpointName, corruptName} {
		if err := vfs.RemoveIfPresent(d.fileSystem, d.getPath(name+vfs.TemporarySuffix)); err != nil {
			return err
		}
	}
	// A process crash may have left a rename that is visible but not durable.
	return d.fileSystem.SyncDirectory(d.root)
}

// loadFormat returns the format file and the alignment of direct writes. A new directory gets newSalt.
func (d directory) loadFormat(newSalt uint32) (format *formatFile, alignment int, err error) {
	payload, storedVersion, err := d.readVersionedFile(formatName)
	if err != nil {
		return nil, 0, err
	}
	if payload == nil {
		payload = binary.LittleEndian.AppendUint32(nil, newSalt)
		if err := d.createFormat(payload); err != nil {
			return nil, 0, err
		}
	}
	file, err := d.fileSystem.Open(d.getPath(formatName), vfs.Direct)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	format = &formatFile{directory: d, salt: wire.NewReader(payload).Uint32(), storedVersion: max(storedVersion, baseFormatVersion)}
	return format, file.Alignment(), d.fileSystem.MakeDirectory(d.getPath(segmentsName))
}

func (d directory) createFormat(payload []byte) error {
	segments, err := d.listNames(segmentsName)
	if err != nil {
		return err
	}
	if len(segments) > 0 {
		return fmt.Errorf("%w: %q is missing", ErrCorrupt, d.getPath(formatName))
	}
	return d.writeSmallFile(formatName, payload)
}

func (d directory) markCorrupt(reason string) error {
	if err := d.writeSmallFile(corruptName, []byte(reason)); err != nil {
		return fmt.Errorf("mark the data directory as corrupt: %w", err)
	}
	return nil
}

// readReason returns the text in the file name, or "" if the file is missing.
func (d directory) readReason(name string) (string, error) {
	reason, err := d.readSmallFile(name)
	if errors.Is(err, ErrCorrupt) || reason != nil && len(reason) == 0 {
		return "unknown cause", nil
	}
	return string(reason), err
}

func (d directory) readQuarantineReason() (string, error) {
	return d.readReason(filepath.Join(quarantineName, corruptName))
}

// finishQuarantine does nothing unless the directory is marked corrupt. It then
// moves everything but an intact identity into the quarantine, the mark last, so
// that it can be repeated after a crash. If there is an earlier quarantine, the
// member was never repaired: that one is kept, and the newer data is deleted.
func (d directory) finishQuarantine() error {
	if reason, err := d.readReason(corruptName); reason == "" {
		return err
	}
	earlierReason, err := d.readQuarantineReason()
	if err != nil {
		return err
	}
	segments, err := d.listNames(segmentsName)
	if err != nil {
		return err
	}
	names := []string{formatName, checkpointName}
	for _, name := range segments {
		names = append(names, filepath.Join(segmentsName, name))
	}
	if _, err := d.readSmallFile(identityName); errors.Is(err, ErrCorrupt) {
		names = append(names, identityName)
	}
	if err := d.moveToQuarantine(names, earlierReason != ""); err != nil {
		return err
	}
	return d.moveToQuarantine([]string{corruptName}, earlierReason != "")
}

func (d directory) moveToQuarantine(names []string, shouldDelete bool) error {
	if err := d.fileSystem.MakeDirectory(d.getPath(quarantineName)); err != nil {
		return err
	}
	for _, name := range names {
		var err error
		if shouldDelete {
			err = d.fileSystem.Remove(d.getPath(name))
		} else {
			err = d.fileSystem.Rename(d.getPath(name), d.getPath(quarantineName, filepath.Base(name)))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, name := range []string{quarantineName, segmentsName, ""} {
		if err := d.fileSystem.SyncDirectory(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// discardQuarantine removes the reason last, so that a restart repeats an
// interrupted removal.
func (d directory) discardQuarantine() error {
	names, err := d.listNames(quarantineName)
	if err != nil {
		return err
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == corruptName }) {
		if err := d.fileSystem.Remove(d.getPath(quarantineName, name)); err != nil {
			return err
		}
	}
	if len(names) == 0 {
		return nil
	}
	if err := d.fileSystem.SyncDirectory(d.getPath(quarantineName)); err != nil {
		return err
	}
	if err := vfs.RemoveIfPresent(d.fileSystem, d.getPath(quarantineName, corruptName)); err != nil {
		return err
	}
	return d.fileSystem.Remove(d.getPath(quarantineName))
}
