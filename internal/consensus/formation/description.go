package formation

import (
	"fmt"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

const descriptionVersion = 2

// AppendDescription appends identity with the fields that no data directory records:
//
//	version byte | max cluster version byte | commit index uint64 | length-prefixed identity | length-prefixed first configuration |
//	is-serving byte | has-unconfirmed-addition byte | optional token digest uint64 |
//	from release 0.5.0 on: succession | succession age, serving duration in nanoseconds uint64 | initial copy limit byte | write end index, term uint64 |
//	after release 0.5.0: source voters | serving predecessor's cluster ID uint64, length-prefixed member name | connected peers |
//	may-have-reported-other-ID byte | report recipients | cluster version bytes of the two configurations | is-forced byte |
//	length-prefixed source configuration, or length 0 | forced cluster ID uint64 | is-unchanged byte | has-taken-source-URL byte
//
// A reader ignores any later fields.
func AppendDescription(destination []byte, identity Identity) []byte {
	return appendDescription(destination, identity, version.MaxCluster)
}

// AppendCompatibleDescription is AppendDescription for a reader that may run release 0.5.0, and must stop for a cluster of a later version.
// It encodes the configurations in cluster version 4 at most, which has the same fields. DecodeDescription restores their versions.
func AppendCompatibleDescription(destination []byte, identity Identity) []byte {
	return appendDescription(destination, identity, version.Cluster4)
}

// limitVersion returns configuration, or a copy of it with maxVersion if that is lower.
func limitVersion(configuration *raft.Configuration, maxVersion version.Cluster) *raft.Configuration {
	if configuration.GetVersion() <= maxVersion {
		return configuration
	}
	limited := *configuration
	limited.Version = maxVersion
	return &limited
}

func appendDescription(destination []byte, identity Identity, maxVersion version.Cluster) []byte {
	versions := []byte{byte(identity.Position.Configuration.GetVersion()), byte(identity.FirstConfiguration.GetVersion())}
	identity.Position.Configuration, identity.FirstConfiguration = limitVersion(identity.Position.Configuration, maxVersion), limitVersion(identity.FirstConfiguration, maxVersion)
	destination = appendUint64s(append(destination, descriptionVersion, byte(identity.MaxVersion)), identity.CommitIndex)
	destination = wire.AppendString(destination, string(AppendIdentity(nil, identity)))
	destination = wire.AppendString(destination, string(raft.AppendConfiguration(nil, identity.FirstConfiguration)))
	destination = wire.AppendBool(wire.AppendBool(destination, identity.IsServing), identity.HasUnconfirmedAddition)
	destination = appendUint64s(destination, identity.TokenDigest)
	if !identity.StopsIfReplaced {
		return destination
	}
	destination = appendUint64s(appendSuccession(destination, identity.Succession), uint64(identity.SuccessionAge), uint64(identity.ServingDuration))
	destination = appendUint64s(append(destination, byte(identity.InitialCopyLimit)), identity.WriteEnd.Index, identity.WriteEnd.Term)
	if identity.LacksReturnSurvey {
		return destination
	}
	destination = appendUint64s(appendMembers(destination, identity.SourceVoters), identity.ServingPredecessor.ClusterID)
	destination = appendMembers(wire.AppendString(destination, identity.ServingPredecessor.MemberName), identity.ConnectedPeers)
	destination = append(appendMembers(wire.AppendBool(destination, identity.MayHaveReportedOtherID), identity.ReportRecipients), versions...)
	destination = appendSource(wire.AppendBool(destination, identity.IsForced), identity.Source)
	destination = wire.AppendBool(appendUint64s(destination, identity.ForcedClusterID), identity.IsUnchanged)
	return wire.AppendBool(destination, identity.HasTakenSourceURL)
}

// DecodeDescription decodes the output of AppendDescription, or of AppendIdentity, with which releases up to 0.3.0 answer.
func DecodeDescription(data []byte) (Identity, error) {
	if len(data) == 0 || data[0] != descriptionVersion {
		identity, err := DecodeIdentity(data)
		identity.FirstConfiguration, identity.MayHaveReportedOtherID = identity.Position.Configuration, true
		return identity, err
	}
	reader := wire.NewReader(data[1:])
	maxVersion, commitIndex, encodedIdentity, encodedConfiguration := reader.Byte(), reader.Uint64(), reader.Text(), reader.Text()
	isServing, hasUnconfirmedAddition, tokenDigest := reader.Bool(), reader.Bool(), uint64(0)
	if reader.Remaining() > 0 {
		tokenDigest = reader.Uint64()
	}
	identity, err := DecodeIdentity([]byte(encodedIdentity))
	identity.StopsIfReplaced = reader.Remaining() > 0
	if identity.StopsIfReplaced {
		identity.Succession = readSuccession(reader)
		identity.SuccessionAge, identity.ServingDuration = time.Duration(reader.Uint64()), time.Duration(reader.Uint64())
		identity.InitialCopyLimit = raft.CopyLimit(reader.Byte())
		identity.WriteEnd = raft.LogEnd{Index: reader.Uint64(), Term: reader.Uint64()}
		identity.LacksReturnSurvey = reader.Remaining() == 0
	}
	if reader.Remaining() > 0 {
		identity.SourceVoters = readMembers(reader)
	}
	if reader.Remaining() > 0 {
		identity.ServingPredecessor = ServingPredecessor{ClusterID: reader.Uint64(), MemberName: reader.Text()}
	}
	if reader.Remaining() > 0 {
		identity.ConnectedPeers = readMembers(reader)
	}
	identity.MayHaveReportedOtherID = true
	if reader.Remaining() > 0 {
		identity.MayHaveReportedOtherID, identity.ReportRecipients = reader.Bool(), readMembers(reader)
	}
	var versions [2]byte
	if reader.Remaining() > 0 {
		versions = [2]byte{reader.Version("cluster", byte(version.MaxCluster)), reader.Version("cluster", byte(version.MaxCluster))}
	}
	identity.IsForced = reader.Remaining() > 0 && reader.Bool()
	var encodedSource []byte
	if reader.Remaining() > 0 {
		encodedSource, identity.ForcedClusterID, identity.IsUnchanged = reader.Bytes(), reader.Uint64(), reader.Bool()
	}
	identity.HasTakenSourceURL = reader.Remaining() > 0 && reader.Bool()
	if err := reader.Err(); err != nil {
		return Identity{}, fmt.Errorf("decode description: %w", err)
	}
	if err == nil && len(encodedSource) > 0 {
		identity.Source, err = raft.DecodeConfiguration(encodedSource)
	}
	if err != nil {
		return Identity{}, err
	}
	if identity.FirstConfiguration, err = raft.DecodeConfiguration([]byte(encodedConfiguration)); err != nil {
		return Identity{}, err
	}
	for i, configuration := range []*raft.Configuration{identity.Position.Configuration, identity.FirstConfiguration} {
		if configuration.Version == version.Cluster4 {
			configuration.Version = max(configuration.Version, version.Cluster(versions[i]))
		}
	}
	identity.MaxVersion, identity.CommitIndex, identity.IsServing = version.Cluster(maxVersion), commitIndex, isServing
	identity.HasUnconfirmedAddition, identity.TokenDigest = hasUnconfirmedAddition, tokenDigest
	return identity, nil
}

// IsAddedBy reports whether the member is an initial one, or committed has its addition. Until a member that
// joined commits a configuration, committed is that of Position, which a peer may have reported before its commit.
func (i Identity) IsAddedBy(committed *raft.Configuration) bool {
	return i.Position.Index == 0 || committed != i.Position.Configuration && (committed.FindMember(i.ID) != nil || committed.IsRemoved(i.ID))
}

// HasToken reports whether the ID of a present or former member shows that the
// cluster was formed with token. peers adds to the peer URLs that an initial member may have had.
func (i Identity) HasToken(token string, peers []Peer) bool {
	current := i.Position.Configuration
	peers = slices.Clone(peers)
	for _, member := range slices.Concat(current.Members, i.FirstConfiguration.Members) {
		peers = append(peers, Peer{PeerURLs: member.PeerURLs})
	}
	return slices.ContainsFunc(peers, func(peer Peer) bool {
		id := computeInitialMemberID(token, peer.PeerURLs)
		return current.FindMember(id) != nil || current.IsRemoved(id)
	})
}
