package member

import (
	"fmt"
	"slices"
	"strings"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/shell"
	"steadykv.example/steadykv/internal/consensus/formation"
)

// queryFormerPeers returns the responses of the recorded peers that expect this empty member, which listed does not name.
// While the error is not nil, this member must not form a cluster. The wait has no timeout, because those peers may have the only data.
func (m *Member) queryFormerPeers(listed []formation.Peer) (responses []formation.Identity, err error) {
	// The operator ends the wait by deleting the record.
	record, paths := m.hostRecords.readMembershipRecord()
	var awaited []formation.Peer
	for _, result := range m.querier.queryEach(m.ctx, record.ListFormerPeers(m.config.describeInitialMember(listed)), nil) {
		healthStatus := formation.PeerUnknown
		if result.err == nil {
			healthStatus = record.JudgeFormerPeer(result.response, m.config.Name, m.config.getOwnURLs())
		} else if config.AreLoopback(result.peer.PeerURLs) && m.hostRecords.hasDeletedData(result.peer.PeerURLs, record.ClusterID) {
			healthStatus = formation.PeerWithoutData
		}
		switch healthStatus {
		case formation.PeerExpectsMember:
			responses = append(responses, result.response)
		case formation.PeerReleasedMember:
			m.recordMissedRemoval(record, result.response)
			return nil, nil
		case formation.PeerUnknown:
			awaited = append(awaited, result.peer)
		}
	}
	if len(awaited) > 0 {
		for index, path := range paths {
			paths[index] = shell.Quote(path)
		}
		err = fmt.Errorf("the data directory is empty, but this peer URL was a member of cluster %x, whose data may be on %s; "+
			"start those members to rejoin them, or, to abandon that cluster and form an empty one, run `rm %s`",
			record.ClusterID, formatPeers(awaited), strings.Join(paths, " "))
	}
	return responses, err
}

// recordMissedRemoval keeps the members that have missed it too from stopping the new cluster.
func (m *Member) recordMissedRemoval(record formation.HostRecord, response formation.Identity) {
	if response.Position.Configuration.IsRemoved(record.ID) && !m.isRemovedPredecessor(record.ClusterID, record.ID) {
		// updateHostRecords reports a directory that cannot be used.
		_ = m.hostRecords.writeRecord(getRemovalRecordName(record.ClusterID, record.ID), formation.AppendHostRecord(nil, record))
	}
}

// formatPeers uses the syntax of --initial-cluster. A peer without a name has only its URL.
func formatPeers(peers []formation.Peer) string {
	var entries []string
	for _, peer := range peers {
		for _, url := range peer.PeerURLs {
			entries = append(entries, strings.TrimPrefix(peer.Name+"="+url, "="))
		}
	}
	return strings.Join(slices.Sorted(slices.Values(entries)), ",")
}
