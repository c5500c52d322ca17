package raft

import (
	"errors"
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
)

const (
	// maxMembers bounds voters plus learners.
	maxMembers = 64
	// maxRemovedIDs bounds Configuration.RemovedIDs.
	maxRemovedIDs = 1024
)

// ChangeType selects a membership change.
type ChangeType uint8

const (
	// ChangeAdd adds Member (ID, PeerURLs, IsLearner, IsReplica). The requester chooses a random ID.
	ChangeAdd ChangeType = iota + 1
	// ChangePromote turns the permanent learner Member.ID into a voter.
	ChangePromote
	// ChangeUpdate replaces the PeerURLs of Member.ID.
	ChangeUpdate
	// ChangePublish replaces the Name and ClientURLs of Member.ID.
	ChangePublish
	// ChangeRemove removes Member.ID.
	ChangeRemove
	// ChangeCopyLimit sets CopyLimit, and names no member. It needs cluster version 4.
	ChangeCopyLimit
	// ChangeZone, ChangeLeaderPriority and ChangeCordon each set one field of the Placement of Member.ID. They need cluster version 4.
	ChangeZone
	ChangeLeaderPriority
	ChangeCordon
)

// Change is a request to change one member, or the copy limit.
type Change struct {
	Type      ChangeType
	Member    Member
	CopyLimit CopyLimit
}

// Errors of Propose and ProposeChange. Test for them with errors.Is.
var (
	ErrNotLeader = errors.New("member is not the leader")
	// ErrBusy means that the request was not appended and can be repeated
	// shortly: a handoff or another change is in progress, or the log is full.
	ErrBusy = errors.New("leader cannot append now")

	ErrMemberExists     = errors.New("member ID already exists")
	ErrPeerURLExists    = errors.New("peer URL already exists")
	ErrMemberNotFound   = errors.New("member not found")
	ErrMemberNotLearner = errors.New("member is not a learner")
	ErrLearnerNotReady  = errors.New("learner has not caught up with the leader")
	ErrTooManyLearners  = errors.New("too many learners")
	ErrQuorumLoss       = errors.New("change would lose the active quorum")
	ErrInvalidChange    = errors.New("invalid membership change")
)

// AppendChange appends the encoding of change:
//
//	version byte | type byte | member (see AppendConfiguration) | only for ChangeCopyLimit: copy limit byte |
//	only for a change of the placement: placement (see appendPlacement) | only for ChangeAdd with IsReplica: true
func AppendChange(destination []byte, change Change) []byte {
	destination = appendMember(append(destination, formatVersion, byte(change.Type)), &change.Member)
	if change.Type == ChangeCopyLimit {
		destination = append(destination, byte(change.CopyLimit))
	}
	if change.Type.setsPlacement() {
		destination = appendPlacement(destination, change.Member.Placement)
	}
	if change.Type == ChangeAdd && change.Member.IsReplica {
		destination = wire.AppendBool(destination, true)
	}
	return destination
}

// DecodeChange decodes the output of AppendChange.
func DecodeChange(data []byte) (Change, error) {
	reader := wire.NewReader(data)
	readVersion(reader)
	change := Change{Type: ChangeType(reader.Byte()), Member: readMember(reader)}
	if change.Type == ChangeCopyLimit {
		change.CopyLimit = CopyLimit(reader.Byte())
	}
	if change.Type.setsPlacement() {
		change.Member.Placement = readPlacement(reader)
	}
	change.Member.IsReplica = change.Type == ChangeAdd && reader.Remaining() > 0 && reader.Bool()
	if err := reader.Finish(); err != nil {
		return Change{}, fmt.Errorf("decode membership change: %w", err)
	}
	return change, nil
}

// IsReflectedIn reports whether configuration has the effect of the change. A
// requester repeats a change until its applied configuration reflects it.
func (c Change) IsReflectedIn(configuration *Configuration) bool {
	if c.Type == ChangeCopyLimit {
		return configuration.GetVersion() >= version.Cluster4 && configuration.CopyLimit == c.CopyLimit
	}
	member := configuration.FindMember(c.Member.ID)
	if member == nil {
		return c.Type == ChangeRemove && configuration.IsRemoved(c.Member.ID)
	}
	switch c.Type {
	case ChangeAdd:
		return true
	case ChangePromote:
		return !member.IsLearner
	case ChangeUpdate:
		return slices.Equal(member.PeerURLs, c.Member.PeerURLs)
	case ChangePublish:
		return member.Name == c.Member.Name && slices.Equal(member.ClientURLs, c.Member.ClientURLs)
	default:
		return c.Type.setsPlacement() && c.applyToPlacement(member.Placement) == member.Placement
	}
}

// Validate returns the error that etcd gives for the change in configuration,
// such as ErrMemberNotFound. A requester calls it once, before the first
// attempt, because ProposeChange accepts a change that is already reflected.
func (c Change) Validate(configuration *Configuration) error {
	id := c.Member.ID
	member := configuration.FindMember(id)
	switch {
	case configuration == nil || c.Type < ChangeAdd || c.Type > ChangeCordon:
		return fmt.Errorf("%w: type %d for member %x", ErrInvalidChange, c.Type, id)
	case c.Type == ChangeCopyLimit && configuration.GetVersion() < version.Cluster4:
		return fmt.Errorf("%w: the number of disk copies is %v until the cluster version rises from %d to %d",
			ErrInvalidChange, configuration.GetCopyLimit(), configuration.GetVersion(), version.Cluster4)
	case c.Type == ChangeCopyLimit:
		return nil
	case c.Type.setsPlacement() && configuration.GetVersion() < version.Cluster4:
		return fmt.Errorf("%w: zones, leader priorities and cordons need cluster version %d, and the cluster has version %d",
			ErrInvalidChange, version.Cluster4, configuration.GetVersion())
	case c.Type != ChangeAdd && member == nil:
		return fmt.Errorf("%w: %x", ErrMemberNotFound, id)
	case c.Type == ChangeAdd && (member != nil || configuration.IsRemoved(id)):
		return fmt.Errorf("%w: %x", ErrMemberExists, id)
	case c.Type == ChangeAdd && id == 0:
		return fmt.Errorf("%w: member ID is 0", ErrInvalidChange)
	case c.Type == ChangeAdd && len(configuration.Members) >= maxMembers:
		return fmt.Errorf("%w: the cluster has the maximum of %d members", ErrInvalidChange, maxMembers)
	case c.Type == ChangePromote && !member.IsPermanentLearner():
		return fmt.Errorf("%w: %x", ErrMemberNotLearner, id)
	case c.Type == ChangeCordon && c.Member.IsCordoned && !member.IsLearner:
		return c.validateCordon(configuration)
	case c.Type == ChangeAdd || c.Type == ChangeUpdate:
		return c.validatePeerURLs(configuration)
	default:
		return nil
	}
}

func (c Change) validatePeerURLs(configuration *Configuration) error {
	if len(c.Member.PeerURLs) == 0 {
		return fmt.Errorf("%w: member %x has no peer URL", ErrInvalidChange, c.Member.ID)
	}
	for _, other := range configuration.Members {
		for _, url := range c.Member.PeerURLs {
			if other.ID != c.Member.ID && slices.Contains(other.PeerURLs, url) {
				return fmt.Errorf("%w: %q belongs to member %x", ErrPeerURLExists, url, other.ID)
			}
		}
	}
	return nil
}

// applyTo returns configuration with the change, which must be valid in it.
func (c Change) applyTo(configuration *Configuration) *Configuration {
	next := configuration.clone()
	member := next.FindMember(c.Member.ID)
	switch c.Type {
	case ChangeAdd:
		added := c.Member
		added.Incarnation, added.Generation, added.IsJoining = 0, 0, false
		next.Members = append(next.Members, added)
		slices.SortFunc(next.Members, compareMemberIDs)
	case ChangePromote:
		member.IsLearner, member.IsJoining, member.IsReplica = false, false, false
	case ChangeUpdate:
		member.PeerURLs = c.Member.PeerURLs
	case ChangePublish:
		member.Name, member.ClientURLs = c.Member.Name, c.Member.ClientURLs
	case ChangeCopyLimit:
		next.CopyLimit = c.CopyLimit
	case ChangeZone, ChangeLeaderPriority, ChangeCordon:
		member.Placement = c.applyToPlacement(member.Placement)
	case ChangeRemove:
		next.Members = slices.DeleteFunc(next.Members, func(other Member) bool { return other.ID == c.Member.ID })
		next.RemovedIDs = append(next.RemovedIDs, c.Member.ID)
		next.RemovedIDs = next.RemovedIDs[max(0, len(next.RemovedIDs)-maxRemovedIDs):]
	}
	return next
}
