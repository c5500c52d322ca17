package formation

import (
	"fmt"

	"steadykv.example/steadykv/internal/base/wire"
)

const (
	revisionRecordVersion = 1
	// maxRecordedRevision is the first integer that a float64 cannot tell from its successor.
	maxRecordedRevision = 1 << 53
)

// AppendRevisionRecord appends a machine's record of a revision that a cluster served ahead of the clock:
//
//	version byte | revision uint64
func AppendRevisionRecord(destination []byte, revision uint64) []byte {
	return appendUint64s(append(destination, revisionRecordVersion), revision)
}

// DecodeRevisionRecord decodes the output of AppendRevisionRecord.
func DecodeRevisionRecord(data []byte) (revision uint64, err error) {
	reader := wire.NewReader(data)
	reader.Version("revision record", revisionRecordVersion)
	if revision = reader.Uint64(); revision >= maxRecordedRevision {
		reader.Fail("the revision exceeds 2^53")
	}
	if err := reader.Finish(); err != nil {
		return 0, fmt.Errorf("decode revision record: %w", err)
	}
	return revision, nil
}
