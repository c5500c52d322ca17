package resume

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// The file that keeps the records across a restart is:
//
//	records, as in a page | CRC-32 (IEEE) of them (4)

// typicalEncodedRecordBytes is the size of a record that spans up to 2^28 revisions, and ends near the previous one.
const typicalEncodedRecordBytes = len(Key{}) + 6

// GetMaxFileBytes returns an upper bound of the size of a file that r can hold completely.
func (r *Records) GetMaxFileBytes() int64 { return int64(r.maxCount+1) * int64(maxEncodedRecordBytes) }

func (r *Records) getCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.table.count
}

// EncodeFile returns all records, or nil if there is none.
func (r *Records) EncodeFile() []byte {
	recordCount := r.getCount()
	if recordCount == 0 {
		return nil
	}
	encoder := newRecordEncoder(recordCount * typicalEncodedRecordBytes)
	for chunkIndex := uint64(0); r.visitChunk(chunkIndex, 0, encoder.appendRecord); {
		chunkIndex++
	}
	return binary.LittleEndian.AppendUint32(encoder.data, crc32.ChecksumIEEE(encoder.data))
}

// ImportFile adds the records of EncodeFile.
func (r *Records) ImportFile(data []byte) error {
	bodyBytes := len(data) - crc32.Size
	if bodyBytes < 0 || crc32.ChecksumIEEE(data[:bodyBytes]) != binary.LittleEndian.Uint32(data[bodyBytes:]) {
		return errors.New("the idle records do not match their checksum")
	}
	return r.ImportRecords(data[:bodyBytes])
}
