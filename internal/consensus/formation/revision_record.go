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

// RevisionRecord is a machine's record of a revision that a cluster served ahead of the clock. Epoch is that of the cluster's Succession.
type RevisionRecord struct {
	Revision, ClusterID, Epoch uint64
}

// PrecedesEmptyCluster reports whether own's cluster began without data after that of r, so that it continues none of its revisions.
// Epoch 0, that of a cluster that a release before 0.5.0 formed, is unknown and precedes nothing.
func (r RevisionRecord) PrecedesEmptyCluster(own Identity, succession Succession) bool {
	return own.StateDigest == 0 && own.ClusterID != r.ClusterID && !succession.IsReinstated && len(succession.Replaced) == 0 && r.Epoch != 0 && r.Epoch < succession.Epoch
}

// AppendRevisionRecord appends the encoding of record:
//
//	version byte | revision, cluster ID, epoch uint64
func AppendRevisionRecord(destination []byte, record RevisionRecord) []byte {
	return appendUint64s(append(destination, revisionRecordVersion), record.Revision, record.ClusterID, record.Epoch)
}

// DecodeRevisionRecord decodes the output of AppendRevisionRecord.
func DecodeRevisionRecord(data []byte) (RevisionRecord, error) {
	reader := wire.NewReader(data)
	reader.Version("revision record", revisionRecordVersion)
	record := RevisionRecord{Revision: reader.Uint64(), ClusterID: reader.Uint64(), Epoch: reader.Uint64()}
	if record.Revision >= maxRecordedRevision {
		reader.Fail("the revision exceeds 2^53")
	}
	if err := reader.Finish(); err != nil {
		return RevisionRecord{}, fmt.Errorf("decode revision record: %w", err)
	}
	return record, nil
}
