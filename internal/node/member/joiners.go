package member

import (
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// An added member learns its ID from a description, and can receive data from then on.
//
// Invariant: a member gives that description only after its host record has the added member's peer URLs, or that
// write has failed. So no commit waits for the record, and no erased initial member waits for a member that never asked.

// describeToJoiner implements transport.Config.DescribeToJoiner. The joiner repeats a query that gets nil.
func (m *Member) describeToJoiner() []byte {
	description := m.describeSelf()
	if description == nil {
		return nil
	}
	urls := formation.ListUnstartedURLs(description.Position.Configuration)
	if description.IsFormed && len(urls) > 0 && len(m.config.getOwnURLs()) > 0 {
		// Queries must not accumulate behind a hung disk.
		if !m.hostRecords.membershipMutex.TryLock() {
			return nil
		}
		defer m.hostRecords.membershipMutex.Unlock()
		m.recordJoiners(*description, urls)
	}
	lineage := m.lineage.current.Load()
	description.Source, description.ForcedClusterID = lineage.Source, lineage.Forced.ClusterID
	return formation.AppendDescription(nil, *description)
}

// recordJoiners requires hostRecords.membershipMutex. It keeps the rest of the record, which may be evidence against the data directory.
func (m *Member) recordJoiners(own formation.Identity, urls []string) {
	record, _ := m.hostRecords.readMembershipRecord()
	if record.ClusterID != own.ClusterID && !record.Replaces(own) {
		record = m.newHostRecord(raft.Status{})
	}
	if record.AddJoiners(urls) {
		// updateHostRecords reports a directory that cannot be used.
		_ = m.hostRecords.writeRecord(m.hostRecords.membershipName, formation.AppendHostRecord(nil, record))
	}
}
