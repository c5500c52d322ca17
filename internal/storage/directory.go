package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/storage/wal"
)

// The names in the directory of a member's state. A new one also belongs in stateNames.
const (
	formatName     = "format"
	identityName   = "identity"
	checkpointName = "checkpoint"
	segmentsName   = "segments"
	// corruptName holds the reason for a quarantine that is not complete yet.
	corruptName    = "corrupt"
	quarantineName = "quarantine"
	// divergedName holds the reason of MarkDiverged.
	divergedName = "diverged"
	// incompleteName exists until Creation.Finish has succeeded.
	incompleteName = "incomplete"
	// syncProbeName is only ever a temporary file, and no part of the state.
	syncProbeName = "sync-probe"
)

const smallFileMagic = "steadykv"

// encodeSmallFile returns two copies of the following, so that one corrupted byte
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

// directory is a state directory's small files and names.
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

// prepare rejects an unfinished restore, and removes temporary files.
func (d directory) prepare() error {
	names, err := d.listNames("")
	if err != nil {
		return err
	}
	// Releases before 0.4.0 write the temporary file first.
	if slices.Contains(names, incompleteName) || slices.Contains(names, incompleteName+vfs.TemporarySuffix) {
		return errors.New("the restore that created it did not finish: delete the directory and restore again")
	}
	for _, name := range []string{formatName, identityName, checkpointName, corruptName, syncProbeName} {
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
	return newFormatFile(d, payload, storedVersion), file.Alignment(), d.fileSystem.MakeDirectory(d.getPath(segmentsName))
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
