package formation

import (
	"cmp"
	"maps"
	"slices"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// finalSessionReportCount exceeds the queries in which a peer can still report its session with an earlier process of the member.
const finalSessionReportCount = 5

// Location has the peer URLs that the latest known membership lists for one member.
// A copy of a data directory has the member's ID and keys, so only its address distinguishes it from the original.
type Location struct {
	clusterID, id uint64
	// writeEnd and index are those of the description from which PeerURLs is.
	writeEnd raft.LogEnd
	index    uint64
	// sessionReportCounts has, by peer ID, the number of consecutive descriptions that report a session with the member.
	sessionReportCounts map[uint64]int
	// outageReportCounts has, by peer ID, the number of responses since the latest one from a serving peer. It is nil unless isClusterServing.
	outageReportCounts map[uint64]int

	PeerURLs []string
	// IsOnNewHost is set unless the host record shows that the member has had sessions on this machine.
	IsOnNewHost bool
}

// NewLocation returns the location of the formed member own, according to its own description.
func NewLocation(own Identity) Location {
	location := Location{clusterID: own.ClusterID, id: own.ID, sessionReportCounts: map[uint64]int{}}
	location.Update(own)
	return location
}

// findPeerURLs returns the member's peer URLs in description, or nil if that is of another cluster or lacks the member.
func (l *Location) findPeerURLs(description Identity) []string {
	if !description.IsFormed || description.ClusterID != l.clusterID {
		return nil
	}
	if member := description.Position.Configuration.FindMember(l.id); member != nil {
		return member.PeerURLs
	}
	return nil
}

// Update takes PeerURLs from description, which can be any member's, unless its log is an earlier one.
func (l *Location) Update(description Identity) {
	order := cmp.Compare(description.Position.Index, l.index)
	// An importing member, a new one and release 0.4.0 report no term.
	if description.WriteEnd.Term != 0 && l.writeEnd.Term != 0 {
		order = cmp.Or(cmp.Compare(description.WriteEnd.Term, l.writeEnd.Term), order)
	}
	if peerURLs := l.findPeerURLs(description); peerURLs != nil && order >= 0 {
		l.writeEnd, l.index, l.PeerURLs = description.WriteEnd, description.Position.Index, peerURLs
	}
}

// RecordSessionReport takes a response to a process that has started no session, so a session that it reports is another process's.
// A peer can withdraw its report until it has repeated it finalSessionReportCount times.
func (l *Location) RecordSessionReport(response Identity) {
	if l.findPeerURLs(response) == nil {
		return
	}
	l.recordServingState(response)
	if slices.ContainsFunc(response.ConnectedPeers, func(peer ReplacedMember) bool { return peer.ID == l.id }) {
		l.sessionReportCounts[response.ID]++
	} else if l.sessionReportCounts[response.ID] < finalSessionReportCount {
		delete(l.sessionReportCounts, response.ID)
	}
}

// recordServingState updates isClusterServing. An election must not reset it, so that takes finalSessionReportCount responses of one peer.
func (l *Location) recordServingState(response Identity) {
	switch {
	case !l.IsOnNewHost || response.ID == l.id || !response.Position.Configuration.IsVoter(response.ID):
		// A learner reports that it serves for a while after its voters are lost.
	case response.IsServing && response.Position.Configuration.IsVoter(l.id):
		l.outageReportCounts = map[uint64]int{}
	case l.isClusterServing():
		if l.outageReportCounts[response.ID]++; l.outageReportCounts[response.ID] == finalSessionReportCount {
			l.outageReportCounts = nil
		}
	}
}

// isClusterServing reports whether the peers of a voter on a new host serve without it. It is false for any other member.
func (l *Location) isClusterServing() bool { return l.outageReportCounts != nil }

// NeedsDial reports whether the process may be a copy even if it reaches itself at PeerURLs: the original has a session, or may be down.
func (l *Location) NeedsDial() bool { return len(l.sessionReportCounts) > 0 || l.isClusterServing() }

// ListReportingIDs returns the peers whose report of a session with another process stands.
func (l *Location) ListReportingIDs() []uint64 {
	return slices.Collect(maps.Keys(l.sessionReportCounts))
}

// ListDialedURLs returns the URLs at one of which dialer has reached the process that it took for expectedID, or nil if that is another member.
func (l *Location) ListDialedURLs(dialer Identity, expectedID uint64) []string {
	if expectedID != l.id {
		return nil
	}
	return l.findPeerURLs(dialer)
}

// IsConfirmedBy reports whether a process at an unknown one of dialedURLs is at one of PeerURLs.
func (l *Location) IsConfirmedBy(dialedURLs []string) bool {
	return len(dialedURLs) > 0 && !slices.ContainsFunc(dialedURLs, func(url string) bool { return !slices.Contains(l.PeerURLs, url) })
}
