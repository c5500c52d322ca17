package storage

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/storage/wal"
)

// Without its last segment, a log looks like that of an earlier moment. So a small file names a
// segment that has synced frames. Its payload is the log's salt and that number, 4 bytes each.
// Releases before 0.4.0 ignore it, and it stays true under them, because the log only grows.
const lastSegmentName = "last-segment"

// lastSegmentFile is written before the first acknowledgement from a new segment, and synced off the commit path.
type lastSegmentFile struct {
	// writtenNumber belongs to the log's writer, and isNameDurable to maintenance.
	writtenNumber uint32
	isNameDurable bool
	needsSync     atomic.Bool
}

// isLastSegmentMissing reports whether the log with salt was once synced in a segment after that of endAddress.
func (d directory) isLastSegmentMissing(salt uint32, endAddress uint64) (bool, error) {
	payload, err := d.readSmallFile(lastSegmentName)
	if errors.Is(err, ErrCorrupt) {
		return false, nil // A crash can tear the file.
	}
	reader := wire.NewReader(payload)
	return reader.Uint32() == salt && reader.Uint32() > wal.GetSegmentNumber(endAddress), err
}

// recordLastSegment follows each sync. After an error the file keeps an earlier number, and the next sync repeats the write.
func (s *Storage) recordLastSegment(syncedAddress uint64) {
	last, number := &s.lastSegment, wal.GetSegmentNumber(syncedAddress)
	if number == last.writtenNumber {
		return
	}
	file, err := s.config.FS.Open(s.directory.getPath(lastSegmentName), vfs.Create)
	if err != nil {
		return
	}
	payload := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, s.format.salt), number)
	_, err = file.WriteAt(encodeSmallFile(baseFormatVersion, payload), 0)
	if errors.Join(err, file.Close()) == nil {
		last.writtenNumber = number
		last.needsSync.Store(true)
		s.RequestMaintenance()
	}
}

// syncLastSegment must not run concurrently with maintenance. It does not repeat a failed sync.
func (s *Storage) syncLastSegment() error {
	last := &s.lastSegment
	if !last.needsSync.Swap(false) {
		return nil
	}
	file, err := s.config.FS.Open(s.directory.getPath(lastSegmentName), 0)
	if err != nil {
		return err
	}
	err = errors.Join(file.Sync(), file.Close())
	if err == nil && !last.isNameDurable {
		err = s.config.FS.SyncDirectory(s.config.Directory)
		last.isNameDurable = err == nil
	}
	return err
}
