// Package wal is the log in which a member stores everything once: a chain of
// checksummed frames in recycled segment files, written by one group-commit
// writer and readable by address.
//
// An address is a segment number in the high 32 bits and a byte offset in the
// low 32. Segment numbers only grow. A file's name is a slot number, and its
// first frame says which segment it holds, so recycling changes no directory.
//
// A frame starts at a multiple of 512 bytes. Integers are little-endian:
//
//	offset  bytes  field
//	0       4      "SKF" and the format version, 1
//	4       4      CRC-32C of bytes 8 to 55, seeded with Config.Salt
//	8       8      run ID of the process that wrote the frame
//	16      8      address of the frame
//	24      8      address up to which the log was synced before this write
//	32      8      end address of the previous frame (all ones in a cold segment)
//	40      4      header checksum of the previous frame
//	44      4      frame length, with padding
//	48      4      payload length
//	52      4      CRC-32C of the payload
//	56             payload, then zero padding
//
// A log frame's payload is a sequence of records, each a header and data with
// uvarint length prefixes. A cold frame's payload is relocated values.
package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"math/bits"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
)

const (
	frameMagic       = "SKF\x01"
	frameHeaderBytes = 56
	coldPreviousEnd  = math.MaxUint64
)

// ErrCorrupt is wrapped by errors that report corruption to synced data.
var ErrCorrupt = vfs.ErrCorrupt

// Checksum continues the CRC-32C seed over data.
func Checksum(seed uint32, data []byte) uint32 {
	return crc32.Update(seed, crc32.MakeTable(crc32.Castagnoli), data)
}

// GetSegmentNumber returns the segment that holds address.
func GetSegmentNumber(address uint64) uint32 { return uint32(address >> 32) }

func getOffset(address uint64) int64 { return int64(uint32(address)) }

func getSegmentStart(number uint32) uint64 { return uint64(number) << 32 }

// link identifies the frame that another one follows. The first frame of a log
// follows the zero link.
type link struct {
	end      uint64
	checksum uint32
}

type frameHeader struct {
	checksum        uint32
	runID           uint64
	address         uint64
	syncedAddress   uint64
	previous        link
	frameBytes      uint32
	payloadBytes    uint32
	payloadChecksum uint32
}

func (h frameHeader) getLink() link { return link{h.address + uint64(h.frameBytes), h.checksum} }

// finishFrame completes frame, whose first payloadBytes after the header are
// filled in, with its header and padding. It returns the link to the frame.
func finishFrame(frame []byte, payloadBytes int, header frameHeader, salt uint32) link {
	payload := frame[frameHeaderBytes : frameHeaderBytes+payloadBytes]
	clear(frame[frameHeaderBytes+payloadBytes:])
	header.frameBytes = uint32(len(frame))
	copy(frame, frameMagic)
	fields := binary.LittleEndian.AppendUint64(frame[8:8], header.runID)
	fields = binary.LittleEndian.AppendUint64(fields, header.address)
	fields = binary.LittleEndian.AppendUint64(fields, header.syncedAddress)
	fields = binary.LittleEndian.AppendUint64(fields, header.previous.end)
	fields = binary.LittleEndian.AppendUint32(fields, header.previous.checksum)
	fields = binary.LittleEndian.AppendUint32(fields, header.frameBytes)
	fields = binary.LittleEndian.AppendUint32(fields, uint32(payloadBytes))
	fields = binary.LittleEndian.AppendUint32(fields, Checksum(0, payload))
	header.checksum = Checksum(salt, fields)
	binary.LittleEndian.PutUint32(frame[4:], header.checksum)
	return header.getLink()
}

// decodeFrameHeader reports whether data, read at offset of a segment file,
// starts with an intact header that was written at that offset.
func decodeFrameHeader(data []byte, offset int64, salt uint32) (frameHeader, bool) {
	if len(data) < frameHeaderBytes || string(data[:len(frameMagic)]) != frameMagic {
		return frameHeader{}, false
	}
	reader := wire.NewReader(data[len(frameMagic):frameHeaderBytes])
	header := frameHeader{
		checksum:        reader.Uint32(),
		runID:           reader.Uint64(),
		address:         reader.Uint64(),
		syncedAddress:   reader.Uint64(),
		previous:        link{end: reader.Uint64(), checksum: reader.Uint32()},
		frameBytes:      reader.Uint32(),
		payloadBytes:    reader.Uint32(),
		payloadChecksum: reader.Uint32(),
	}
	return header, header.checksum == Checksum(salt, data[8:frameHeaderBytes]) &&
		getOffset(header.address) == offset &&
		header.frameBytes%vfs.SectorBytes == 0 &&
		uint64(header.frameBytes) >= frameHeaderBytes+uint64(header.payloadBytes)
}

// Record is the unit of Append and of replay.
type Record struct {
	// Header is small. Append copies it.
	Header []byte
	// Data is readable by address. Append keeps a reference until it is synced.
	Data []byte
	// Address is that of Data[0]. Append and replay set it.
	Address uint64
}

func getPrefixedLength(data []byte) int { return (bits.Len(uint(len(data))|1)+6)/7 + len(data) }

func (r *Record) getEncodedLength() int {
	return getPrefixedLength(r.Header) + getPrefixedLength(r.Data)
}

// decodeRecords calls visit for each record in the payload of the frame at frameAddress.
func decodeRecords(payload []byte, frameAddress uint64, visit func(Record) error) error {
	reader := wire.NewReader(payload)
	for reader.Remaining() > 0 {
		record := Record{Header: reader.Bytes(), Data: reader.Bytes()}
		if err := reader.Err(); err != nil {
			return errors.Join(ErrCorrupt, err)
		}
		record.Address = frameAddress + uint64(frameHeaderBytes+reader.Offset()-len(record.Data))
		if err := visit(record); err != nil {
			return err
		}
	}
	return nil
}
