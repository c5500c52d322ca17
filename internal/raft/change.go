package raft

import (
	"errors"
	"fmt"

	"steadykv/internal/wire"
)

// ChangeType selects a membership change.
type ChangeType uint8

const (
	// ChangeAdd adds Member (ID, PeerURLs, IsLearner). The requester chooses a random ID.
	ChangeAdd ChangeType = iota + 1
	// ChangePromote turns the permanent learner Member.ID into a voter.
	ChangePromote
	// ChangeUpdate replaces the PeerURLs of Member.ID.
	ChangeUpdate
	// ChangePublish replaces the Name and ClientURLs of Member.ID.
	ChangePublish
	// ChangeRemove removes Member.ID.
	ChangeRemove
)

// Change is a request to change one member.
type Change struct {
	Type   ChangeType
	Member Member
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
	ErrQuorumLoss       = errors.New("change would lose the active quorum")
	ErrInvalidChange    = errors.New("invalid membership change")
)

// AppendChange appends the encoding of change:
//
//	version byte | type byte | member (see AppendConfiguration)
func AppendChange(destination []byte, change Change) []byte {
	return appendMember(append(destination, formatVersion, byte(change.Type)), &change.Member)
}

// DecodeChange decodes the output of AppendChange.
func DecodeChange(data []byte) (Change, error) {
	reader := wire.NewReader(data)
	readVersion(reader)
	change := Change{Type: ChangeType(reader.Byte()), Member: readMember(reader)}
	if err := reader.Finish(); err != nil {
		return Change{}, fmt.Errorf("decode membership change: %w", err)
	}
	return change, nil
}

// IsReflectedIn reports whether configuration has the effect of the change. A
// requester repeats a change until its applied configuration reflects it.
func (c Change) IsReflectedIn(configuration *Configuration) bool { panic("not implemented") }

// Validate returns the error that etcd gives for the change in configuration,
// such as ErrMemberNotFound. A requester calls it once, before the first
// attempt, because ProposeChange accepts a change that is already reflected.
func (c Change) Validate(configuration *Configuration) error { panic("not implemented") }
