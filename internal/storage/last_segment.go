package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/storage/wal"
)

// Without its last segment, a log looks like that of an earlier moment. So a small file names a
// segment that has synced frames. Its payload is the log's salt and that number, 4 bytes each.
// Releases before 0.4.0 ignore it, and it stays true under them, because the log only grows.
const lastSegmentName = "last-segment"

// lastSegmentFile is synced after the first batch of a segment, and before its acknowledgement. An earlier write
// could outlast that batch in a power loss, and make an intact disk stale. It belongs to the log's writer.
type lastSegmentFile struct {
	// durableNumber is in the file. It differs from requiredNumber only after an error.
	durableNumber, requiredNumber uint32
	isNameDurable                 bool
}

// readLastSegment returns a segment in which the log with salt was synced, or 0.
func (d directory) readLastSegment(salt uint32) (number uint32, err error) {
	payload, err := d.readSmallFile(lastSegmentName)
	if errors.Is(err, ErrCorrupt) {
		return 0, nil // A crash can tear the file.
	}
	if reader := wire.NewReader(payload); reader.Uint32() == salt {
		number = reader.Uint32()
	}
	return number, err
}

// recordLastSegment makes the segment of syncedAddress durable in the file.
func (s *Storage) recordLastSegment(syncedAddress uint64) error {
	s.lastSegment.requiredNumber = wal.GetSegmentNumber(syncedAddress)
	return s.syncLastSegment()
}

// syncLastSegment overwrites the file in place, so that it needs no space.
func (s *Storage) syncLastSegment() error {
	last := &s.lastSegment
	if last.durableNumber == last.requiredNumber {
		return nil
	}
	file, err := s.config.FS.Open(s.directory.getPath(lastSegmentName), vfs.Create)
	if err == nil {
		payload := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, s.format.salt), last.requiredNumber)
		if _, err = file.WriteAt(encodeSmallFile(baseFormatVersion, payload), 0); err == nil {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close())
	}
	if err == nil && !last.isNameDurable {
		err = s.config.FS.SyncDirectory(s.config.Directory)
	}
	if err != nil {
		return fmt.Errorf("record segment %d as the last one: %w", last.requiredNumber, err)
	}
	last.durableNumber, last.isNameDurable = last.requiredNumber, true
	return nil
}

// resumeLastSegment reports whether the recovered log, which ends at endAddress, lacks its last segment.
func (s *Storage) resumeLastSegment(endAddress uint64) (isMissing bool, err error) {
	number, err := s.directory.readLastSegment(s.format.salt)
	if vfs.IsDeviceFailure(err) && s.config.DeletesUnreadableFiles {
		// A write to an unreadable page fails too.
		err = s.config.FS.Remove(s.directory.getPath(lastSegmentName))
	}
	// Open has synced the directory.
	s.lastSegment.isNameDurable = number != 0
	if endNumber := wal.GetSegmentNumber(endAddress); err != nil || number >= endNumber {
		return number > endNumber, err
	}
	// The last run ended between its two syncs, and this one acknowledges the recovered entries at once.
	if err := s.recordLastSegment(endAddress); !vfs.IsNoSpace(err) {
		return false, err
	}
	return false, nil
}
