package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"steadykv.example/steadykv/internal/base/vfs"
)

// Start says where recovery begins. The zero value replays the whole log.
type Start struct {
	// FrameAddress is the first frame to replay. It must have been synced.
	FrameAddress uint64
	// Segments are kept whether or not they are replayed. They include the
	// segment of FrameAddress. Their FileBytes is ignored. One that is missing and
	// not replayed counts as corrupted.
	Segments []Segment
}

// End describes the last frame that recovery found. It is zero for an empty log.
type End struct {
	RunID   uint64
	Address uint64
}

// New returns a log that is usable once Recover has succeeded.
func New(config Config) *Log {
	return &Log{
		config: config, pending: make(chan struct{}, 1), fileReads: make(chan struct{}, maxFileReads),
		table: segmentTable{segments: map[uint32]*segment{}},
	}
}

// foundFile is a file in the directory during recovery.
type foundFile struct {
	freeFile
	// first is the header at offset 0. Its address is 0 if that is not intact,
	// or was not read because the file precedes the replay.
	first frameHeader
	// isKept is true once the file is known to hold a segment.
	isKept bool
	// readErr is the device's error for a file that Start does not list.
	readErr error
}

type recovery struct {
	log   *Log
	files []*foundFile
	// successors lists, for a frame, the files whose first frame follows it.
	successors map[link][]*foundFile
	window     vfs.Window
	// openFile is the file in window.
	openFile *foundFile
	handle   vfs.File
}

// Recover calls visit for every record from start on, and makes them durable.
// A record is valid only during its call, in which ReadValue works. Recover
// ignores a torn tail, and returns an error that matches ErrCorrupt if synced
// frames are missing. It writes nothing: appends go to a new segment, whose
// first frame names the frame that it follows, so a torn tail is never read again.
func (l *Log) Recover(start Start, visit func(Record) error) (_ End, err error) {
	r := &recovery{log: l, successors: map[link][]*foundFile{}}
	defer r.closeFile()
	// An unreadable file may hold what seems to be missing.
	defer func() {
		if err != nil && !vfs.IsDeviceFailure(err) {
			err = cmp.Or(r.getReadError(), err)
		}
	}()
	// A process crash may have left name changes that are visible but not durable.
	if err := l.config.FS.SyncDirectory(l.config.Directory); err != nil {
		return End{}, err
	}
	if err := r.listFiles(start); err != nil {
		return End{}, err
	}
	lastFile, last, err := r.replayFrames(start.FrameAddress, visit)
	if err != nil {
		return End{}, err
	}
	end := last.getLink()
	if lastFile == nil && start.FrameAddress != 0 {
		return End{}, fmt.Errorf("%w: the frame at address %#x, where replay starts, is unreadable", ErrCorrupt, start.FrameAddress)
	}
	if err := r.checkTail(lastFile, end.end); err != nil {
		return End{}, err
	}
	if err := r.removeUnreadableFiles(End{RunID: last.runID, Address: end.end}); err != nil {
		return End{}, err
	}
	if lastFile != nil {
		// After a process crash the last batch may be readable but not durable.
		if err := r.switchFile(lastFile); err != nil {
			return End{}, err
		}
		if err := r.handle.Sync(); err != nil {
			return End{}, err
		}
	}
	for _, file := range r.files {
		if !file.isKept {
			l.releaseFile(file.freeFile, false)
		}
	}
	l.writer.last, l.syncedAddress = end, end.end
	return End{RunID: last.runID, Address: end.end}, nil
}

func (r *recovery) listFiles(start Start) error {
	table := &r.log.table
	names, err := r.log.config.FS.List(r.log.config.Directory)
	if err != nil {
		return err
	}
	listed := make(map[uint32]Segment, len(start.Segments))
	for _, description := range start.Segments {
		listed[description.Slot] = description
	}
	for _, name := range names {
		slot, ok := parseSlotName(name)
		if !ok {
			continue
		}
		description, isListed := listed[slot]
		precedesReplay := isListed && (description.IsCold || description.Number <= GetSegmentNumber(start.FrameAddress))
		file, err := r.inspectFile(slot, !precedesReplay)
		if vfs.IsDeviceFailure(err) && !isListed {
			file = &foundFile{freeFile: freeFile{slot: slot}, readErr: err}
		} else if err != nil {
			return err
		}
		if isListed {
			r.keepFile(file, description)
		}
		r.files = append(r.files, file)
		table.lastSlot = max(table.lastSlot, slot)
		table.lastNumber = max(table.lastNumber, description.Number, GetSegmentNumber(file.first.address))
		if file.first.address != 0 {
			r.successors[file.first.previous] = append(r.successors[file.first.previous], file)
		}
	}
	for _, description := range start.Segments {
		switch {
		case table.segments[description.Number] != nil:
		case description.IsCold || description.Number < GetSegmentNumber(start.FrameAddress):
			table.addMissingSegment(description)
		default:
			return fmt.Errorf("%w: %q, which holds segment %d, is missing", ErrCorrupt, r.log.getSlotPath(description.Slot), description.Number)
		}
	}
	return nil
}

func (r *recovery) inspectFile(slot uint32, needsHeader bool) (*foundFile, error) {
	handle, err := r.log.config.FS.Open(r.log.getSlotPath(slot), vfs.Direct|vfs.DropCache)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	file := &foundFile{freeFile: freeFile{slot: slot}}
	file.fileBytes, err = handle.Size()
	if err != nil || !needsHeader {
		return file, err
	}
	var data [frameHeaderBytes]byte
	if err := readFull(handle, data[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if header, ok := decodeFrameHeader(data[:], 0, r.log.config.Salt); ok {
		file.first = header
	}
	return file, nil
}

func (r *recovery) keepFile(file *foundFile, description Segment) {
	file.isKept = true
	description.Slot, description.FileBytes = file.slot, file.fileBytes
	r.log.table.segments[description.Number] = &segment{Segment: description}
}

func (r *recovery) switchFile(file *foundFile) error {
	if r.openFile == file {
		return nil
	}
	r.closeFile()
	handle, err := r.log.config.FS.Open(r.log.getSlotPath(file.slot), vfs.Direct)
	if err != nil {
		return err
	}
	r.openFile, r.handle = file, handle
	r.window.Reset(handle, file.fileBytes)
	return nil
}

func (r *recovery) closeFile() {
	if r.openFile != nil {
		r.window.Reset(nil, 0)
		r.handle.Close()
		r.openFile = nil
	}
}

func (r *recovery) readHeader(file *foundFile, offset int64) (frameHeader, bool, error) {
	if err := r.switchFile(file); err != nil {
		return frameHeader{}, false, err
	}
	data, err := r.window.Read(offset, frameHeaderBytes)
	header, ok := decodeFrameHeader(data, offset, r.log.config.Salt)
	return header, ok, err
}

// recoveredFrame is an intact frame. The payload is valid until the next read.
type recoveredFrame struct {
	file    *foundFile
	header  frameHeader
	payload []byte
}

// readFrame returns the frame at address in file, or nil if none is intact there.
func (r *recovery) readFrame(file *foundFile, address uint64) (*recoveredFrame, error) {
	header, ok, err := r.readHeader(file, getOffset(address))
	if !ok || header.address != address {
		return nil, err
	}
	data, err := r.window.Read(getOffset(address), frameHeaderBytes+int(header.payloadBytes))
	if data == nil || Checksum(0, data[frameHeaderBytes:]) != header.payloadChecksum {
		return nil, err
	}
	return &recoveredFrame{file, header, data[frameHeaderBytes:]}, nil
}

// readNextFrame returns the frame that follows previous, which is in file, or
// nil. The newest segment that names previous wins: it was started by a later
// run, which took whatever else follows previous for a torn tail.
func (r *recovery) readNextFrame(file *foundFile, previous link) (*recoveredFrame, error) {
	successors := r.successors[previous]
	slices.SortFunc(successors, func(a, b *foundFile) int { return cmp.Compare(b.first.address, a.first.address) })
	for _, successor := range successors {
		if successor.first.address < previous.end {
			break
		}
		if next, err := r.readFrame(successor, successor.first.address); next != nil || err != nil {
			return next, err
		}
	}
	if file == nil {
		return nil, nil
	}
	next, err := r.readFrame(file, previous.end)
	if next == nil || next.header.previous != previous {
		return nil, err
	}
	return next, nil
}

func (r *recovery) readFirstFrame(address uint64) (*recoveredFrame, error) {
	if address == 0 {
		return r.readNextFrame(nil, link{})
	}
	first := r.log.table.segments[GetSegmentNumber(address)]
	for _, file := range r.files {
		if first != nil && file.slot == first.Slot {
			return r.readFrame(file, address)
		}
	}
	return nil, nil
}

func (r *recovery) replayFrames(address uint64, visit func(Record) error) (lastFile *foundFile, last frameHeader, err error) {
	next, err := r.readFirstFrame(address)
	for next != nil {
		lastFile, last = next.file, next.header
		if !lastFile.isKept {
			r.keepFile(lastFile, Segment{Number: GetSegmentNumber(last.address)})
		}
		if err := decodeRecords(next.payload, last.address, visit); err != nil {
			return nil, last, err
		}
		next, err = r.readNextFrame(lastFile, last.getLink())
	}
	return lastFile, last, err
}

// checkTail looks for proof that the log was once synced beyond end: any intact
// header that says so. The frames of a torn batch never do.
func (r *recovery) checkTail(lastFile *foundFile, end uint64) error {
	for _, file := range r.files {
		var offset int64
		switch {
		case file == lastFile:
			offset = getOffset(end)
		case file.first.address == 0 && !file.isKept:
		case file.first.address < end || file.first.previous.end == coldPreviousEnd:
			continue
		}
		for ; offset < file.fileBytes; offset += vfs.SectorBytes {
			header, ok, err := r.readHeader(file, offset)
			if vfs.IsDeviceFailure(err) && !file.isKept {
				file.readErr = err
				break
			} else if err != nil {
				return err
			}
			if ok && header.syncedAddress > end {
				return fmt.Errorf("%w: the log is unreadable after address %#x, but the frame at offset %d of %q shows that it was synced up to %#x",
					ErrCorrupt, end, offset, r.log.getSlotPath(file.slot), header.syncedAddress)
			}
		}
	}
	return nil
}
