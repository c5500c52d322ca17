// Package formation decides whether a member with a new data directory forms a
// cluster or joins one. It has no I/O.
//
// Each initial member durably records a random nonce. Once it has seen every
// nonce it records their hash as the tentative cluster ID, and once every member
// reports that ID the cluster is formed. An erased member has a new nonce, so it
// can neither pass for an initial member nor start a second cluster while any formed
// member exists.
//
// A majority of restored members may form their cluster without the others, whose
// nonces are then 0, and who join it later. These invariants make that safe:
//
//   - A restored member records its nonce only with its first tentative ID. Until then no cluster can form with it.
//   - A directory belongs to at most one cluster, so two majorities cannot both serve.
//   - A process never drops an initial member from its tentative ID. Of two IDs that
//     a common initial member has reported, one therefore covers the other's initial members,
//     and the larger set cannot agree once the smaller one has formed.
//   - An ID with an absent member is formed once a majority has reported no other. Every other cluster needs one of that majority.
package formation

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"steadykv.example/steadykv/internal/base/shell"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// ErrNotAdded means that a cluster answered, but does not list this member's
// peer URLs. The response may come from a member that lags.
var ErrNotAdded = errors.New("this member is not part of the running cluster")

// Peer is one member named by --initial-cluster.
type Peer struct {
	Name     string
	PeerURLs []string
}

// NewIdentity returns the identity of a new directory for the member name of peers.
func NewIdentity(name, token string, peers []Peer, nonce, stateDigest uint64) (Identity, error) {
	identity := Identity{Name: name, Nonce: nonce, StateDigest: stateDigest}
	var members []raft.Member
	for _, peer := range peers {
		peerURLs := slices.Sorted(slices.Values(peer.PeerURLs))
		id := computeInitialMemberID(token, peerURLs)
		if slices.ContainsFunc(members, func(other raft.Member) bool { return other.ID == id }) {
			return Identity{}, fmt.Errorf("--initial-cluster lists the peer URLs %q twice", peerURLs)
		}
		members = append(members, raft.Member{ID: id, Name: peer.Name, PeerURLs: peerURLs})
		if peer.Name == name {
			identity.ID = id
		}
	}
	if identity.ID == 0 {
		return Identity{}, fmt.Errorf("--initial-cluster has no member with --name=%q", name)
	}
	identity.Position.Configuration = raft.NewConfiguration(members)
	return identity, nil
}

func computeInitialMemberID(token string, peerURLs []string) uint64 {
	return xxhash.Sum64(wire.AppendStrings(wire.AppendString(nil, token), slices.Sorted(slices.Values(peerURLs)))) | 1
}

// ListRestoredPeers returns the members that were given to the restore of recorded, if there are several and one of them
// has name and any of ownURLs. As in etcd, they replace the server's list, which can describe the cluster at any earlier time.
func ListRestoredPeers(recorded Identity, name string, ownURLs []string) (peers []Peer) {
	if recorded.StateDigest == 0 || len(recorded.Position.Configuration.Members) == 1 {
		return nil
	}
	isListed := false
	for _, member := range recorded.Position.Configuration.Members {
		peers = append(peers, Peer{Name: member.Name, PeerURLs: member.PeerURLs})
		isListed = isListed || member.Name == name && (len(ownURLs) == 0 || haveCommonURL(member.PeerURLs, ownURLs))
	}
	if !isListed {
		return nil
	}
	return peers
}

// CheckRestored rejects to form a cluster of one from a directory that was
// restored for several members. etcd keeps the membership given to the restore,
// so its procedures omit --initial-cluster, and each member would then run alone.
func CheckRestored(recorded, next Identity) error {
	if recorded.StateDigest == 0 || len(recorded.Position.Configuration.Members) == 1 || len(next.Position.Configuration.Members) > 1 {
		return nil
	}
	var entries []string
	for _, member := range recorded.Position.Configuration.Members {
		for _, url := range member.PeerURLs {
			entries = append(entries, member.Name+"="+url)
		}
	}
	return fmt.Errorf("the data directory was restored for a cluster of several members; start with --initial-cluster=%s",
		shell.Quote(strings.Join(slices.Sorted(slices.Values(entries)), ",")))
}

// IsInitialMember reports whether the cluster was formed with this very directory.
func (i Identity) IsInitialMember() bool { return slices.Contains(i.InitialMemberNonces, i.Nonce) }

// Advance returns the identity that follows own, given the other members'
// answers. The caller makes it durable before it answers a query with it.
// With joinsOnly the member never forms a cluster.
func Advance(own Identity, responses []Identity, joinsOnly bool) (Identity, error) {
	return AdvanceWithMinCount(own, responses, joinsOnly, len(own.Position.Configuration.Members))
}

// AdvanceWithMinCount is Advance for a cluster that minInitialMemberCount of its members may form, which must be a majority.
func AdvanceWithMinCount(own Identity, responses []Identity, joinsOnly bool, minInitialMemberCount int) (Identity, error) {
	var newest *Identity
	for i := range responses {
		if responses[i].IsFormed && (newest == nil || responses[i].Position.Index > newest.Position.Index) {
			newest = &responses[i]
		}
	}
	switch {
	case newest != nil:
		return joinCluster(own, *newest)
	case joinsOnly:
		return own, nil
	}
	return formCluster(own, responses, minInitialMemberCount)
}

func joinCluster(own, formed Identity) (Identity, error) {
	if err := formed.CheckVersion(); err != nil {
		return own, err
	}
	peerURLs := own.Position.Configuration.FindMember(own.ID).PeerURLs
	member := FindByPeerURLs(formed.Position.Configuration, peerURLs)
	// Entries of one name can belong to two members, and the response can predate the addition of the second.
	if member == nil || slices.ContainsFunc(peerURLs, func(url string) bool { return !slices.Contains(member.PeerURLs, url) }) {
		return own, fmt.Errorf("%w: cluster %x has no member with the peer URLs %q; run `etcdctl member add` first, and use all variables that it prints",
			ErrNotAdded, formed.ClusterID, peerURLs)
	}
	if own.StateDigest != 0 && own.StateDigest != formed.StateDigest {
		return own, fmt.Errorf("the data directory holds a restored backup, but the running cluster %x did not start from that backup; "+
			"stop all members and restore each from the same file, or empty this directory", formed.ClusterID)
	}
	formed.Name, formed.ID, formed.Nonce = own.Name, member.ID, own.Nonce
	return formed, nil
}

// FindByPeerURLs returns the member that has any of peerURLs, or nil.
func FindByPeerURLs(configuration *raft.Configuration, peerURLs []string) *raft.Member {
	for i, member := range configuration.Members {
		if haveCommonURL(member.PeerURLs, peerURLs) {
			return &configuration.Members[i]
		}
	}
	return nil
}

func haveCommonURL(a, b []string) bool {
	return slices.ContainsFunc(a, func(url string) bool { return slices.Contains(b, url) })
}

func formCluster(own Identity, responses []Identity, minInitialMemberCount int) (Identity, error) {
	members := own.Position.Configuration.Members
	hasSameID := func(a, b raft.Member) bool { return a.ID == b.ID }
	for _, response := range responses {
		if err := response.CheckVersion(); err != nil {
			return own, err
		}
		if !slices.EqualFunc(response.Position.Configuration.Members, members, hasSameID) {
			err := fmt.Errorf("member %q has a different --initial-cluster or --initial-cluster-token", response.Name)
			if own.StateDigest != 0 {
				err = fmt.Errorf("%w; start every restored member with the same token, because the one given to the restore is ignored", err)
			}
			return own, err
		}
		if response.StateDigest != own.StateDigest {
			return own, fmt.Errorf("member %q starts from different data; restore every member from the same backup file, with the same release and --bump-revision", response.Name)
		}
	}
	all := append([]Identity{own}, responses...)
	nonces, initialMemberCount := make([]uint64, len(members)), 0
	for i, member := range members {
		if index := slices.IndexFunc(all, func(identity Identity) bool { return identity.ID == member.ID }); index >= 0 {
			nonces[i] = all[index].Nonce
			initialMemberCount++
		}
	}
	if initialMemberCount < minInitialMemberCount {
		return own, nil
	}
	for _, proposer := range all {
		// A restarted member adopts no ID, so that restarts end any wait for an absent member.
		mayAdopt := proposer.ID == own.ID || own.ClusterID == 0 && !own.MayHaveReportedOtherID && slices.Contains(proposer.InitialMemberNonces, own.Nonce)
		if mayAdopt && hasAbsentMember(proposer.InitialMemberNonces, nonces) {
			own.InitialMemberNonces, own.ClusterID = proposer.InitialMemberNonces, proposer.ClusterID
			return formWithAbsentMember(own, responses), nil
		}
	}
	clusterVersion := own.MaxVersion
	for _, response := range responses {
		clusterVersion = min(clusterVersion, response.MaxVersion)
	}
	if err := checkCopyLimit(own, responses, clusterVersion); err != nil {
		return own, err
	}
	clusterID := computeClusterID(nonces, clusterVersion)
	own.MayHaveReportedOtherID = own.MayHaveReportedOtherID || own.ClusterID != 0 && own.ClusterID != clusterID
	own.InitialMemberNonces, own.ClusterID = nonces, clusterID
	if slices.ContainsFunc(responses, func(response Identity) bool { return response.ClusterID != own.ClusterID }) {
		return own, nil
	}
	return completeFormation(own, clusterVersion), nil
}

// computeClusterID includes clusterVersion, so initial members that agree on the ID agree on the version.
func computeClusterID(nonces []uint64, clusterVersion version.Cluster) uint64 {
	return xxhash.Sum64(append(appendUint64s(nil, nonces...), byte(clusterVersion))) | 1
}

// hasAbsentMember reports whether proposedNonces, which may be nil, has a member whose element of presentNonces is 0.
func hasAbsentMember(proposedNonces, presentNonces []uint64) bool {
	return len(proposedNonces) == len(presentNonces) && !slices.EqualFunc(proposedNonces, presentNonces, func(proposed, present uint64) bool { return proposed == 0 || present != 0 })
}

// formWithAbsentMember forms the tentative cluster of own if it is the only one that a majority has reported.
func formWithAbsentMember(own Identity, responses []Identity) Identity {
	agreeingIDs := map[uint64]bool{}
	for _, member := range append([]Identity{own}, responses...) {
		if member.ClusterID == own.ClusterID && !member.MayHaveReportedOtherID {
			agreeingIDs[member.ID] = true
		}
	}
	if len(agreeingIDs) <= len(own.InitialMemberNonces)/2 {
		return own
	}
	// Only the ID shows which version the absent member allows.
	for clusterVersion := version.MinCluster; clusterVersion <= own.MaxVersion; clusterVersion++ {
		if computeClusterID(own.InitialMemberNonces, clusterVersion) == own.ClusterID {
			return completeFormation(own, clusterVersion)
		}
	}
	return own
}

func completeFormation(own Identity, clusterVersion version.Cluster) Identity {
	configuration := raft.NewConfiguration(own.Position.Configuration.Members)
	for i, nonce := range own.InitialMemberNonces {
		configuration.Members[i].Generation = nonce
	}
	configuration.Version, configuration.CopyLimit = clusterVersion, own.InitialCopyLimit
	own.IsFormed, own.Position.Configuration = true, configuration
	return own
}
