package wal

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"steadykv.example/steadykv/internal/base/vfs"
)

// addressFieldOffsets are the offsets of the three addresses in a frame header.
var addressFieldOffsets = [...]int{16, 24, 32}

// surveyFiles returns a recovery that has read the first header of every file.
func surveyFiles(config Config) (*recovery, error) {
	r := &recovery{log: New(config), successors: map[link][]*foundFile{}}
	return r, r.listFiles(Start{})
}

func (h frameHeader) isCold() bool { return h.previous.end == coldPreviousEnd }

// FindSalt replaces a lost Config.Salt by the one with which most files begin with an intact header.
func FindSalt(config Config) (salt uint32, isFound bool, err error) {
	r, err := surveyFiles(config)
	defer r.closeFile()
	fileCounts := map[uint32]int{}
	for i := 0; i < len(r.files) && err == nil; i++ {
		var data []byte
		if err = r.switchFile(r.files[i]); err == nil {
			data, err = r.window.Read(0, frameHeaderBytes)
		}
		if len(data) < frameHeaderBytes {
			continue
		}
		candidate := computeSeed(binary.LittleEndian.Uint32(data[4:]), data[8:])
		if _, isIntact := decodeFrameHeader(data, 0, candidate); isIntact {
			fileCounts[candidate]++
			if fileCounts[candidate] > fileCounts[salt] {
				salt = candidate
			}
		}
	}
	return salt, len(fileCounts) > 0, err
}

// computeSeed returns the seed for which Checksum(seed, data) is checksum, by running the CRC backward.
func computeSeed(checksum uint32, data []byte) uint32 {
	remainder := ^checksum
	for _, value := range slices.Backward(data) {
		for range 8 {
			carry := remainder >> 31
			remainder = (remainder^carry*crc32.Castagnoli)<<1 | carry
		}
		remainder ^= uint32(value)
	}
	return ^remainder
}

// FindStart replaces the Start of a lost checkpoint. It lists every segment, and
// begins at the oldest one from which the log's chain reaches the newest.
func FindStart(config Config) (start Start, err error) {
	r, err := surveyFiles(config)
	firstHeaders := map[uint32]frameHeader{}
	for _, file := range r.files {
		if number := GetSegmentNumber(file.first.address); file.first.address != 0 {
			start.Segments = append(start.Segments, Segment{Number: number, Slot: file.slot, IsCold: file.first.isCold()})
			if !file.first.isCold() {
				firstHeaders[number] = file.first
			}
		}
	}
	var oldest frameHeader
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(firstHeaders))) {
		if oldest.address == 0 || number == GetSegmentNumber(oldest.previous.end) {
			oldest = firstHeaders[number]
		}
	}
	start.FrameAddress = oldest.address
	return start, err
}

// DropMissingSegments returns start without the segments whose files are missing.
// Recover then accepts it, and only reads of their values fail.
func DropMissingSegments(config Config, start Start) (Start, error) {
	r, err := surveyFiles(config)
	start.Segments = slices.DeleteFunc(slices.Clone(start.Segments), func(listed Segment) bool {
		return !slices.ContainsFunc(r.files, func(file *foundFile) bool { return file.slot == listed.Slot })
	})
	return start, err
}

// ScanUnreachable calls visit, in no particular order, for the records of the intact
// log frames from address end on. hasFrames is true if there is any trace of a frame.
func ScanUnreachable(config Config, end uint64, visit func(Record) error) (hasFrames bool, err error) {
	r, err := surveyFiles(config)
	defer r.closeFile()
	for _, file := range r.files {
		if file.first.isCold() || file.first.address != 0 && GetSegmentNumber(file.first.address) < GetSegmentNumber(end) {
			continue
		}
		for offset := int64(0); offset+frameHeaderBytes <= file.fileBytes && err == nil; offset += vfs.SectorBytes {
			var isFrame bool
			isFrame, err = r.scanSector(file, offset, end, visit)
			hasFrames = hasFrames || isFrame
		}
	}
	return hasFrames, err
}

func (r *recovery) scanSector(file *foundFile, offset int64, end uint64, visit func(Record) error) (isFrame bool, err error) {
	header, isIntact, err := r.readHeader(file, offset)
	switch {
	case err != nil || isIntact && (header.address < end || header.isCold()):
		return false, err
	case !isIntact:
		// The header of the frame that follows end holds that address more than once.
		data, err := r.window.Read(offset, frameHeaderBytes)
		return err == nil && end != 0 && slices.ContainsFunc(addressFieldOffsets[:], func(fieldOffset int) bool {
			return binary.LittleEndian.Uint64(data[fieldOffset:]) == end
		}), err
	}
	frame, err := r.readFrame(file, header.address)
	if frame != nil {
		err = decodeRecords(frame.payload, header.address, visit)
	}
	return true, err
}
