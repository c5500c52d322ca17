package resume

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"steadykv.example/steadykv/internal/base/wire"
)

// The file that keeps the records across a graceful restart is:
//
//	version (1) | count (uvarint) | count records as in a page | CRC-32 (IEEE) of all that (4)
const maxEncodedRecordBytes = len(Key{}) + 2*binary.MaxVarintLen64

// GetMaxFileBytes returns an upper bound of the size of a file that r can hold completely.
func (r *Records) GetMaxFileBytes() int64 { return int64(r.maxCount+1) * int64(maxEncodedRecordBytes) }

// EncodeFile returns all records, or nil if there is none.
func (r *Records) EncodeFile() []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.table) == 0 {
		return nil
	}
	data := binary.AppendUvarint([]byte{recordsVersion}, uint64(len(r.table)))
	for key, interval := range r.table {
		data = appendRecord(data, key, interval)
	}
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// ImportFile adds the records of EncodeFile. It omits those that end after storeRevision, which describe another state.
func (r *Records) ImportFile(data []byte, storeRevision int64) error {
	bodyBytes := len(data) - crc32.Size
	if bodyBytes < 0 || crc32.ChecksumIEEE(data[:bodyBytes]) != binary.LittleEndian.Uint32(data[bodyBytes:]) {
		return errors.New("the idle records do not match their checksum")
	}
	reader := wire.NewReader(data[:bodyBytes])
	reader.Version("idle records", recordsVersion)
	entries, err := readRecords(reader)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.interval.Through <= storeRevision {
			r.addEntry(entry)
		}
	}
	return nil
}
