package formation

import (
	"encoding/binary"
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

const (
	revisionRecordVersion = 1
	// unknownSourceID stands for the members of a backup that has no membership, such as one of etcd.
	unknownSourceID = 0
	// maxRecordedRevision is the first integer that a float64 cannot tell from its successor.
	maxRecordedRevision = 1 << 53
)

// RevisionRecord is a machine's record of a revision that a cluster served ahead of the clock.
type RevisionRecord struct {
	Revision, ClusterID, Epoch uint64
	// MemberIDs has the members of the cluster, of its backup, and of the clusters that it has replaced.
	MemberIDs []uint64
}

// NewRevisionRecord describes own's cluster, whose membership is current or else unchanged. Revision is 0.
func NewRevisionRecord(own Identity, lineage Lineage, current *raft.Configuration) RevisionRecord {
	var ids []uint64
	for _, configuration := range []*raft.Configuration{own.Position.Configuration, current, lineage.Source} {
		if configuration == nil {
			continue
		}
		for _, member := range configuration.Members {
			ids = append(ids, member.ID)
		}
	}
	for _, member := range lineage.Succession.Replaced {
		ids = append(ids, member.ID)
	}
	if own.StateDigest != 0 && lineage.Source == nil && own.IsInitialMember() {
		ids = append(ids, unknownSourceID)
	}
	slices.Sort(ids)
	return RevisionRecord{ClusterID: own.ClusterID, Epoch: lineage.Succession.Epoch, MemberIDs: slices.Compact(ids)}
}

// AppliesTo reports whether r may be of a history that own's clients have seen. A restore takes over
// the clients of the peer URLs that it reuses, whatever its backup is. Any other record needs a common member.
func (r RevisionRecord) AppliesTo(own Identity, lineage Lineage, current *raft.Configuration, isAtOwnURLs, isRestoring bool) bool {
	ownIDs := NewRevisionRecord(own, lineage, current).MemberIDs
	hasCommonMember := slices.ContainsFunc(r.MemberIDs, func(id uint64) bool { return slices.Contains(ownIDs, id) })
	if isRestoring {
		return isAtOwnURLs || hasCommonMember
	}
	// With the same token and peer URLs, a new, empty cluster has the member IDs of an earlier one.
	isLaterEmptyCluster := own.StateDigest == 0 && !lineage.Succession.IsReinstated && r.Epoch < lineage.Succession.Epoch
	return isAtOwnURLs && (r.ClusterID == own.ClusterID || hasCommonMember && !isLaterEmptyCluster)
}

// AppendRevisionRecord appends the encoding of record:
//
//	version byte | revision, cluster ID, epoch uint64 | member count uvarint | member IDs uint64
func AppendRevisionRecord(destination []byte, record RevisionRecord) []byte {
	destination = appendUint64s(append(destination, revisionRecordVersion), record.Revision, record.ClusterID, record.Epoch)
	return appendUint64s(binary.AppendUvarint(destination, uint64(len(record.MemberIDs))), record.MemberIDs...)
}

// DecodeRevisionRecord decodes the output of AppendRevisionRecord.
func DecodeRevisionRecord(data []byte) (RevisionRecord, error) {
	reader := wire.NewReader(data)
	reader.Version("revision record", revisionRecordVersion)
	record := RevisionRecord{Revision: reader.Uint64(), ClusterID: reader.Uint64(), Epoch: reader.Uint64()}
	for range reader.Count() {
		record.MemberIDs = append(record.MemberIDs, reader.Uint64())
	}
	if record.Revision >= maxRecordedRevision {
		reader.Fail("the revision exceeds 2^53")
	}
	if err := reader.Finish(); err != nil {
		return RevisionRecord{}, fmt.Errorf("decode revision record: %w", err)
	}
	return record, nil
}
