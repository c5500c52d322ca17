package formation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

const (
	// maxReplacedMembers bounds Succession.Replaced. The members of the oldest clusters are dropped.
	maxReplacedMembers = 256
	lineageVersion     = 1
)

// Succession orders the clusters that have used one peer URL.
type Succession struct {
	// Epoch is the Unix time in milliseconds of the formation or reinstatement, raised above that
	// of every earlier cluster that an initial member knew. It is 0 if a release before 0.5.0 formed the cluster.
	Epoch uint64
	// Replaced has the members of earlier clusters whose peer URLs this one took. It is empty unless the cluster was restored or reinstated.
	Replaced []ReplacedMember
	// IsReinstated is true once an operator has returned to this cluster after another had stopped it.
	IsReinstated bool
}

// ReplacedMember is the ID of a member, and its raft.Member.Generation or 0.
type ReplacedMember struct{ ID, Generation uint64 }

// Lineage is what a data directory records about the clusters before and after its own.
type Lineage struct {
	Succession Succession
	// AdoptedAt is the local time at which Succession took effect.
	AdoptedAt time.Time
	// Reinstatement, unless its Epoch is 0, replaces Succession if the operator overrides the stop of this member.
	Reinstatement Succession
	// Source is the membership in the backup from which the cluster was restored, or nil.
	Source *raft.Configuration
	Forced ForcedState
}

// ListSourceVoters returns the voters of Source, for Identity.SourceVoters, and their peer URLs.
func (l Lineage) ListSourceVoters() (voters []ReplacedMember, peers []Peer) {
	if l.Source == nil {
		return nil, nil
	}
	for _, member := range l.Source.Members {
		if !member.IsLearner {
			voters, peers = append(voters, ReplacedMember{member.ID, member.Generation}), append(peers, Peer{Name: member.Name, PeerURLs: member.PeerURLs})
		}
	}
	return voters, peers
}

// HasSourceVoterAt reports whether Source has a voter with a generation at a peer URL of configuration.
// Succession.Replaced cannot show that, because it also has the members of host records.
func (l Lineage) HasSourceVoterAt(configuration *raft.Configuration) bool {
	return slices.ContainsFunc(listSharedMembers(l.Source, configuration), func(member raft.Member) bool { return !member.IsLearner && member.Generation != 0 })
}

// InheritSource returns i, which has just joined its cluster, with the source that one of that cluster's responses has.
func (i Identity) InheritSource(responses []Identity) Identity {
	for _, response := range responses {
		if response.ClusterID == i.ClusterID && response.Source != nil {
			i.Source, i.ForcedClusterID = response.Source, response.ForcedClusterID
		}
	}
	return i
}

// NewSuccession returns the succession of a cluster that forms at now and replaces none.
func NewSuccession(now time.Time) Succession {
	return Succession{Epoch: uint64(max(now.UnixMilli(), 1))} //nolint:forbidigo // Clusters share no other clock. Known epochs and generations override it.
}

// Merge returns the succession that has the information of both s and other, which belong to one cluster.
func (s Succession) Merge(other Succession) Succession {
	merged := Succession{Epoch: max(s.Epoch, other.Epoch), IsReinstated: s.IsReinstated || other.IsReinstated}
	for _, member := range slices.Concat(s.Replaced, other.Replaced) {
		if len(merged.Replaced) < maxReplacedMembers && !slices.Contains(merged.Replaced, member) {
			merged.Replaced = append(merged.Replaced, member)
		}
	}
	return merged
}

// Equal reports whether s and other have the same fields.
func (s Succession) Equal(other Succession) bool {
	return s.Epoch == other.Epoch && s.IsReinstated == other.IsReinstated && slices.Equal(s.Replaced, other.Replaced)
}

// Succeed returns s for a cluster of the members own that follows earlier. It is s itself if they have no common peer URL.
func (s Succession) Succeed(own *raft.Configuration, earlier Identity) Succession {
	var replaced []ReplacedMember
	for _, member := range listSharedMembers(earlier.Position.Configuration, own) {
		replaced = append(replaced, ReplacedMember{member.ID, member.Generation})
	}
	if len(replaced) == 0 {
		return s
	}
	return s.Merge(Succession{Epoch: earlier.Succession.Epoch + 1, Replaced: append(replaced, earlier.Succession.Replaced...)})
}

// listSharedMembers returns the members of configuration, which may be nil, that have a peer URL of other.
func listSharedMembers(configuration, other *raft.Configuration) []raft.Member {
	if configuration == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(configuration.Members), func(member raft.Member) bool { return FindByPeerURLs(other, member.PeerURLs) == nil })
}

// MergeSuccessions returns i's succession with those of the responses from its cluster.
func (i Identity) MergeSuccessions(responses []Identity) Succession {
	merged := i.Succession
	for _, response := range responses {
		if response.ClusterID == i.ClusterID {
			merged = merged.Merge(response.Succession)
		}
	}
	return merged
}

// FollowsCluster reports whether s is of a restored, forced or reinstated cluster, and is later than all that the members of clusterID report.
// The members of one reinstated cluster have different epochs until their next start.
func (s Succession) FollowsCluster(clusterID uint64, responses []Identity) bool {
	return len(s.Replaced) > 0 && !slices.ContainsFunc(responses, func(response Identity) bool {
		return response.ClusterID == clusterID && (response.Succession.Epoch >= s.Epoch || s.IsReinstated && response.Succession.IsReinstated)
	})
}

// appendSuccession appends:
//
//	epoch uint64 | is reinstated bool | replaced members
func appendSuccession(destination []byte, succession Succession) []byte {
	return appendMembers(wire.AppendBool(appendUint64s(destination, succession.Epoch), succession.IsReinstated), succession.Replaced)
}

func readSuccession(reader *wire.Reader) Succession {
	return Succession{Epoch: reader.Uint64(), IsReinstated: reader.Bool(), Replaced: readMembers(reader)}
}

// appendMembers appends:
//
//	count uvarint | members
//	member: ID uint64 | generation uint64
func appendMembers(destination []byte, members []ReplacedMember) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(members)))
	for _, member := range members {
		destination = appendUint64s(destination, member.ID, member.Generation)
	}
	return destination
}

func readMembers(reader *wire.Reader) (members []ReplacedMember) {
	for range reader.Count() {
		members = append(members, ReplacedMember{reader.Uint64(), reader.Uint64()})
	}
	return members
}

// AppendLineage appends the encoding of lineage:
//
//	version byte | succession | adoption time in Unix milliseconds varint | reinstatement | length-prefixed source configuration, or length 0 |
//	forced cluster ID, log end index, term, write end index, term uint64
func AppendLineage(destination []byte, lineage Lineage) []byte {
	destination = appendSuccession(append(destination, lineageVersion), lineage.Succession)
	destination = binary.AppendVarint(destination, lineage.AdoptedAt.UnixMilli()) //nolint:forbidigo // It must outlast the process.
	destination = appendSuccession(destination, lineage.Reinstatement)
	forced := lineage.Forced
	return appendUint64s(appendSource(destination, lineage.Source), forced.ClusterID, forced.LogEnd.Index, forced.LogEnd.Term, forced.WriteEnd.Index, forced.WriteEnd.Term)
}

// appendSource appends the length-prefixed source, which may be nil.
func appendSource(destination []byte, source *raft.Configuration) []byte {
	var encoded []byte
	if source != nil {
		// The new cluster may be held at version 4, and release 0.5.0 must then read this. Only the members matter.
		encoded = raft.AppendConfiguration(nil, limitVersion(source, version.Cluster4))
	}
	return wire.AppendBytes(destination, encoded)
}

// DecodeLineage decodes the output of AppendLineage.
func DecodeLineage(data []byte) (Lineage, error) {
	reader := wire.NewReader(data)
	reader.Version("lineage", lineageVersion)
	lineage := Lineage{Succession: readSuccession(reader), AdoptedAt: time.UnixMilli(reader.Varint()), Reinstatement: readSuccession(reader)} //nolint:forbidigo // See AppendLineage.
	source := reader.Bytes()
	lineage.Forced = ForcedState{ClusterID: reader.Uint64(), LogEnd: raft.LogEnd{Index: reader.Uint64(), Term: reader.Uint64()}}
	lineage.Forced.WriteEnd = raft.LogEnd{Index: reader.Uint64(), Term: reader.Uint64()}
	err := reader.Finish()
	if err == nil && len(source) > 0 {
		lineage.Source, err = raft.DecodeConfiguration(source)
	}
	if err != nil {
		return Lineage{}, fmt.Errorf("decode lineage: %w", err)
	}
	return lineage, nil
}
