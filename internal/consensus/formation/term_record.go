package formation

import (
	"fmt"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

const termRecordVersion = 1

// TermRecord is a machine's record of raft.Status.TermStarts. It outlasts the data directory.
type TermRecord struct {
	ClusterID  uint64
	TermStarts []raft.RecoveryEntry
}

// AppendTermRecord appends the encoding of record:
//
//	version byte | cluster ID uint64 | raft.EncodeRecoveries
func AppendTermRecord(destination []byte, record TermRecord) []byte {
	return append(appendUint64s(append(destination, termRecordVersion), record.ClusterID), raft.EncodeRecoveries(record.TermStarts)...)
}

// DecodeTermRecord decodes the output of AppendTermRecord.
func DecodeTermRecord(data []byte) (record TermRecord, err error) {
	reader := wire.NewReader(data)
	reader.Version("term record", termRecordVersion)
	record.ClusterID = reader.Uint64()
	if err = reader.Err(); err == nil {
		record.TermStarts, err = raft.DecodeRecoveries(reader.Raw(reader.Remaining()))
	}
	if err != nil {
		return TermRecord{}, fmt.Errorf("decode term record: %w", err)
	}
	return record, nil
}
