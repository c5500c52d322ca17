package formation

import (
	"encoding/binary"
	"fmt"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

const formatVersion = 1

// Identity is what a data directory records about its member and cluster. With
// the member's current configuration it is also the response to a discovery query.
type Identity struct {
	Name string
	ID   uint64
	// Nonce is random and distinguishes this directory from any earlier or later
	// directory of the same member.
	Nonce uint64
	// StateDigest identifies the restored state that the cluster started from. It is 0 for an empty one.
	StateDigest uint64
	// ClusterID is a hash of InitialMemberNonces. It is 0 or tentative until IsFormed.
	ClusterID           uint64
	InitialMemberNonces []uint64
	IsFormed            bool
	// Position has the membership. Its Index says how recent that is.
	Position raft.Position

	// Only a description has the remaining fields.

	// MaxVersion is the highest cluster version that the member allows, or 0 if unknown.
	MaxVersion  version.Cluster
	CommitIndex uint64
	// FirstConfiguration is the one with which the directory formed or joined the cluster.
	FirstConfiguration *raft.Configuration
	// IsServing is true while the member has a leader, a verified and working disk, and its whole history.
	IsServing bool
	// HasUnconfirmedAddition is true until a member that joined knows that its own addition is committed.
	HasUnconfirmedAddition bool
	// TokenDigest identifies the --initial-cluster-token of the process, which need not be the cluster's. It is 0 if unknown.
	TokenDigest uint64
	// StopsIfReplaced is false for releases before 0.5.0, which report none of the following fields.
	StopsIfReplaced bool
	// Succession is a proposal until IsFormed. SuccessionAge is the time since the member adopted it.
	Succession    Succession
	SuccessionAge time.Duration
	// ServingDuration is the time for which the member has served without an outage.
	ServingDuration time.Duration
	// InitialCopyLimit is the --initial-disk-copies of the process.
	InitialCopyLimit raft.CopyLimit
	// WriteEnd is that of raft.Core.GetDurableWriteEnd. It is zero during an import, and until the log is loaded.
	WriteEnd raft.LogEnd
	// LacksReturnSurvey is true for release 0.5.0, which reports none of the following fields, and a ServingDuration without a survey before it.
	LacksReturnSurvey bool
	// SourceVoters has the voters in the backup from which this cluster was restored. It is nil for one that etcd wrote, in a clone, and up to release 0.5.0.
	SourceVoters []ReplacedMember
	// ServingPredecessor is zero unless this unformed, restored member is about to exit for it. Releases up to 0.5.0 report none.
	ServingPredecessor ServingPredecessor
	// ConnectedPeers has the members with which this one has a working session. It is nil in a host record, and up to release 0.5.0.
	ConnectedPeers []ReplacedMember
	// MayHaveReportedOtherID is false while the directory has reported no tentative ClusterID but the present one. It is true up to release 0.5.0.
	MayHaveReportedOtherID bool
	// ReportRecipients has the initial members that ran when ServingPredecessor was found, with their nonces as generations.
	ReportRecipients []ReplacedMember
	// IsForced is true if --force-new-cluster made this cluster. It is false up to release 0.5.0.
	IsForced bool
	// Source and ForcedClusterID are those of Lineage, in a response to a member that joins. They are zero in any other description, and up to release 0.5.0.
	Source          *raft.Configuration
	ForcedClusterID uint64
	// IsUnchanged is true if this process has formed the restored cluster, and no write has raised the revision since.
	IsUnchanged bool
	// HasTakenSourceURL is the result of Lineage.HasSourceVoterAt for FirstConfiguration. It is false up to release 0.5.0.
	HasTakenSourceURL bool
}

// AppendIdentity appends the encoding of identity:
//
//	version byte | name | ID, nonce, state digest, cluster ID uint64 |
//	initial member count uvarint | initial member nonces uint64 | is formed bool | position
func AppendIdentity(destination []byte, identity Identity) []byte {
	destination = wire.AppendString(append(destination, formatVersion), identity.Name)
	destination = appendUint64s(destination, identity.ID, identity.Nonce, identity.StateDigest, identity.ClusterID)
	destination = binary.AppendUvarint(destination, uint64(len(identity.InitialMemberNonces)))
	destination = wire.AppendBool(appendUint64s(destination, identity.InitialMemberNonces...), identity.IsFormed)
	return raft.AppendPosition(destination, identity.Position)
}

func appendUint64s(destination []byte, values ...uint64) []byte {
	for _, value := range values {
		destination = binary.LittleEndian.AppendUint64(destination, value)
	}
	return destination
}

// DecodeIdentity decodes the output of AppendIdentity.
func DecodeIdentity(data []byte) (Identity, error) {
	reader := wire.NewReader(data)
	reader.Version("format", formatVersion)
	identity := Identity{
		Name: reader.Text(), ID: reader.Uint64(), Nonce: reader.Uint64(), StateDigest: reader.Uint64(), ClusterID: reader.Uint64(),
	}
	for range reader.Count() {
		identity.InitialMemberNonces = append(identity.InitialMemberNonces, reader.Uint64())
	}
	identity.IsFormed = reader.Bool()
	encodedPosition := reader.Raw(reader.Remaining())
	err := reader.Err()
	if err == nil {
		identity.Position, err = raft.DecodePosition(encodedPosition)
	}
	if err == nil && identity.Position.Configuration == nil {
		err = fmt.Errorf("%w: no configuration", wire.ErrMalformed)
	}
	if err != nil {
		return Identity{}, fmt.Errorf("decode identity: %w", err)
	}
	return identity, nil
}
