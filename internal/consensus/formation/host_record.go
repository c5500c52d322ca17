package formation

import (
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// A host record describes the member that ran last at some peer URLs. It outlasts the data directory.
//
//	The data directory   The record has                                        The member
//	is empty             another name, token or peer authority, or is missing  founds a cluster with --initial-cluster
//	is empty             peers that the flag lacks                             asks them (JudgeFormerPeer)
//	is formed            a commit and a member that the log lacks              has a stale disk (ShowsRollback)
//	is formed            a cluster that replaces its own                       stops (Survey.FindReplacement)
//
// Invariant: the record's CommitIndex was durable in the data directory, so an intact directory is never behind it.

// hostRecordVersion follows descriptionVersion, because release 0.4.0 stores a bare description.
const hostRecordVersion = 3

// HostRecord is the zero value if there is none.
type HostRecord struct {
	Identity
	// DataDirectory is an absolute path.
	DataDirectory string
	// Authorities has the digests of the certificates that the member trusted for peers.
	Authorities []string
	// JoinerURLs has the peer URLs of the added members that may have data, but have not published a name.
	JoinerURLs []string
}

// AppendHostRecord appends the encoding of record:
//
//	version byte | length-prefixed description | data directory | authorities | joiner URLs
func AppendHostRecord(destination []byte, record HostRecord) []byte {
	destination = wire.AppendBytes(append(destination, hostRecordVersion), AppendDescription(nil, record.Identity))
	destination = wire.AppendStrings(wire.AppendString(destination, record.DataDirectory), record.Authorities)
	return wire.AppendStrings(destination, record.JoinerURLs)
}

// DecodeHostRecord decodes the output of AppendHostRecord or AppendDescription.
func DecodeHostRecord(data []byte) (HostRecord, error) {
	if len(data) == 0 || data[0] != hostRecordVersion {
		identity, err := DecodeDescription(data)
		// That release records commits that its disk lacks.
		identity.CommitIndex = 0
		return HostRecord{Identity: identity}, err
	}
	reader := wire.NewReader(data[1:])
	description, record := reader.Bytes(), HostRecord{DataDirectory: reader.Text(), Authorities: reader.Strings(), JoinerURLs: reader.Strings()}
	err := reader.Finish()
	if err == nil {
		record.Identity, err = DecodeDescription(description)
	}
	if err != nil {
		return HostRecord{}, fmt.Errorf("decode host record: %w", err)
	}
	return record, nil
}

// InitialMember has the settings of an empty member that say whether it continues a HostRecord.
type InitialMember struct {
	Name, Token string
	Authorities []string
	// Listed is --initial-cluster.
	Listed []Peer
}

// ListFormerPeers returns the recorded peers that may have data and that initial member does not list.
// Another name, token or authority asks for a new cluster, and has none.
func (r HostRecord) ListFormerPeers(initialMember InitialMember) (peers []Peer) {
	if !r.IsFormed {
		return nil
	}
	own := r.Position.Configuration.FindMember(r.ID)
	hasName := r.Name == initialMember.Name || own != nil && own.Name == initialMember.Name
	hasToken := r.TokenDigest == ComputeTokenDigest(initialMember.Token) || r.HasToken(initialMember.Token, initialMember.Listed)
	hasAuthority := len(r.Authorities) == 0 || len(initialMember.Authorities) == 0 ||
		slices.ContainsFunc(r.Authorities, func(digest string) bool { return slices.Contains(initialMember.Authorities, digest) })
	if !hasName || !hasToken || !hasAuthority {
		return nil
	}
	for _, member := range r.Position.Configuration.Members {
		if member.ID != r.ID && hasStarted(member) && !hasPeerAt(initialMember.Listed, member.PeerURLs) {
			peers = append(peers, Peer{Name: member.Name, PeerURLs: member.PeerURLs})
		}
	}
	for _, url := range r.JoinerURLs {
		if urls := []string{url}; !hasPeerAt(initialMember.Listed, urls) && !hasPeerAt(peers, urls) {
			peers = append(peers, Peer{PeerURLs: urls})
		}
	}
	return peers
}

// ListUnstartedURLs returns the peer URLs of the added members that have not published a name. configuration may be nil.
func ListUnstartedURLs(configuration *raft.Configuration) (urls []string) {
	if configuration == nil {
		return nil
	}
	for _, member := range configuration.Members {
		if !hasStarted(member) {
			urls = append(urls, member.PeerURLs...)
		}
	}
	return urls
}

// AddJoiners adds urls to JoinerURLs, and reports whether one was missing.
func (r *HostRecord) AddJoiners(urls []string) (isChanged bool) {
	for _, url := range urls {
		if !slices.Contains(r.JoinerURLs, url) {
			r.JoinerURLs, isChanged = append(r.JoinerURLs, url), true
		}
	}
	return isChanged
}

// KeepJoiners copies those JoinerURLs of previous whose members lack a name in r or in latest, which r may be behind.
func (r *HostRecord) KeepJoiners(previous HostRecord, latest *raft.Configuration) {
	if previous.ClusterID != r.ClusterID {
		return
	}
	unstartedURLs := slices.Concat(ListUnstartedURLs(r.Position.Configuration), ListUnstartedURLs(latest))
	for _, url := range previous.JoinerURLs {
		if slices.Contains(unstartedURLs, url) {
			r.JoinerURLs = append(r.JoinerURLs, url)
		}
	}
}

// hasStarted reports whether member may have data. An added member publishes its name once it runs.
func hasStarted(member raft.Member) bool { return member.Name != "" || member.Incarnation != 0 }

// PeerHealthStatus is what the response of a former peer means for an empty member.
type PeerHealthStatus int

const (
	// PeerUnknown is for a peer that does not answer, or whose log is too old to decide. The member waits.
	PeerUnknown PeerHealthStatus = iota
	// PeerWithoutData is for one that is empty, or in a cluster without the member.
	PeerWithoutData
	// PeerExpectsMember is for one whose cluster the member rejoins.
	PeerExpectsMember
	// PeerReleasedMember is for one whose cluster has removed or moved the member. No other peer is then awaited.
	PeerReleasedMember
)

// JudgeFormerPeer evaluates answer for the empty member name at peerURLs.
func (r HostRecord) JudgeFormerPeer(response Identity, name string, peerURLs []string) PeerHealthStatus {
	if !response.IsFormed {
		return PeerWithoutData
	}
	listed := FindByPeerURLs(response.Position.Configuration, peerURLs)
	switch {
	case listed != nil && listed.Name == name:
		return PeerExpectsMember
	case response.ClusterID != r.ClusterID:
		return PeerWithoutData
	case response.Position.Configuration.IsRemoved(r.ID), listed == nil && response.CommitIndex > r.Position.Index:
		return PeerReleasedMember
	}
	return PeerUnknown
}

// ShowsRollback reports whether the directory of own, whose log ends at lastIndex with latest, is a copy from before its cluster grew.
func (r HostRecord) ShowsRollback(own Identity, latest *raft.Configuration, lastIndex uint64) bool {
	if !r.IsFormed || r.ClusterID != own.ClusterID || r.ID != own.ID || r.CommitIndex <= lastIndex {
		return false
	}
	return slices.ContainsFunc(r.Position.Configuration.Members, func(member raft.Member) bool {
		known := latest.FindMember(member.ID)
		isJoiner := slices.ContainsFunc(member.PeerURLs, func(url string) bool { return slices.Contains(r.JoinerURLs, url) })
		return isJoiner && known == nil || hasStarted(member) && (known == nil || !hasStarted(*known) || known.IsLearner && !member.IsLearner)
	})
}
