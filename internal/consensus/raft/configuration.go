package raft

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
)

// Member is one server of a Configuration.
type Member struct {
	ID         uint64
	Name       string
	PeerURLs   []string
	ClientURLs []string
	// IsLearner marks a member that is part of no quorum. A restarted voter
	// that awaits promotion keeps IsLearner false.
	IsLearner bool
	// IsJoining marks a learner that was added as a voter, and that the leader makes
	// one once it has caught up.
	IsJoining bool
	// IsReplica marks a learner that the operator's limit of learners ignores. It needs cluster version 4.
	IsReplica bool
	// Incarnation is the process that the member's latest promotion entry
	// named, or 0 if there was none.
	Incarnation uint64
	// Generation identifies the member's current disk. It is 0 until the first
	// promotion of a member that was added, or migrated from cluster version 1.
	Generation uint64
	Placement
}

// IsPermanentLearner reports whether the API shows the member as a learner.
func (m *Member) IsPermanentLearner() bool { return m.IsLearner && !m.IsJoining }

// Configuration is the cluster's membership. It is immutable and shared by pointer.
type Configuration struct {
	// Members is sorted by ID.
	Members []Member
	// RemovedIDs lists the latest maxRemovedIDs former members in order of removal.
	RemovedIDs []uint64
	// IsResizing announces that a cluster with an even number of voters is about
	// to gain or lose one. Unverified disks are then no quorum merely because all voters answer.
	IsResizing bool
	// CopyLimit needs cluster version 4. Read it with GetCopyLimit.
	CopyLimit CopyLimit
	// Version is the cluster version, or 0 for version 1. Read it with GetVersion.
	Version version.Cluster
	// RecoveryEntry is the latest one, or zero.
	RecoveryEntry RecoveryEntry
	// EarlierRecoveries has the former values of RecoveryEntry, oldest first. In cluster version 3, only it has those without accepted disks.
	EarlierRecoveries []RecoveryEntry
	// RevisionJump needs cluster version 4.
	RevisionJump RevisionJump
}

// RecoveryEntry is the first entry of a leader that was elected without a verified majority. A member has writes that were
// lost if it committed another entry at Index, or an earlier one with a term above PreviousTerm, that of Index-1.
type RecoveryEntry struct{ Index, Term, PreviousTerm uint64 }

func appendRecoveryEntry(destination []byte, entry RecoveryEntry) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(destination, entry.Index), entry.Term), entry.PreviousTerm)
}

func readRecoveryEntry(reader *wire.Reader) RecoveryEntry {
	return RecoveryEntry{reader.Uvarint(), reader.Uvarint(), reader.Uvarint()}
}

func appendRecoveryEntries(destination []byte, entries []RecoveryEntry) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(entries)))
	for _, entry := range entries {
		destination = appendRecoveryEntry(destination, entry)
	}
	return destination
}

func readRecoveryEntries(reader *wire.Reader) (entries []RecoveryEntry) {
	count := reader.Count()
	if count > maxEarlierRecoveries {
		reader.Fail(fmt.Sprintf("%d earlier recoveries, expected at most %d", count, maxEarlierRecoveries))
		return nil
	}
	for range count {
		entries = append(entries, readRecoveryEntry(reader))
	}
	return entries
}

// GetVersion returns the cluster version. The configuration may be nil.
func (c *Configuration) GetVersion() version.Cluster {
	if c == nil {
		return version.Cluster1
	}
	return max(c.Version, version.Cluster1)
}

// NewConfiguration returns the configuration that consists of members.
func NewConfiguration(members []Member) *Configuration {
	return &Configuration{Members: slices.SortedFunc(slices.Values(members), compareMemberIDs)}
}

func compareMemberIDs(a, b Member) int { return cmp.Compare(a.ID, b.ID) }

// clone returns a copy whose members can be modified. URL slices stay shared.
func (c *Configuration) clone() *Configuration {
	cloned := *c
	cloned.Members, cloned.RemovedIDs = slices.Clone(c.Members), slices.Clip(c.RemovedIDs)
	return &cloned
}

// FindMember returns the member with id, or nil. The configuration may be nil.
func (c *Configuration) FindMember(id uint64) *Member {
	if c == nil {
		return nil
	}
	for i := range c.Members {
		if c.Members[i].ID == id {
			return &c.Members[i]
		}
	}
	return nil
}

// IsVoter reports whether id is a member and not a learner.
func (c *Configuration) IsVoter(id uint64) bool {
	member := c.FindMember(id)
	return member != nil && !member.IsLearner
}

// getGeneration returns the generation that is named for id, or 0.
func (c *Configuration) getGeneration(id uint64) uint64 {
	if member := c.FindMember(id); member != nil {
		return member.Generation
	}
	return 0
}

// HasForgottenRemovalsOf reports whether RemovedIDs is full, and may have dropped the removal of a member whose log ends with earlier.
// Such a log ends near that removal, and so lacks the one in the middle of RemovedIDs.
func (c *Configuration) HasForgottenRemovalsOf(earlier *Configuration) bool {
	return len(c.RemovedIDs) >= maxRemovedIDs && !earlier.IsRemoved(c.RemovedIDs[maxRemovedIDs/2])
}

// IsRemoved reports whether id is a former member. The configuration may be nil.
func (c *Configuration) IsRemoved(id uint64) bool {
	return c != nil && slices.Contains(c.RemovedIDs, id)
}

// CountVoters returns the number of members that are not learners.
func (c *Configuration) CountVoters() int {
	voterCount := 0
	for i := range c.Members {
		if !c.Members[i].IsLearner {
			voterCount++
		}
	}
	return voterCount
}

// CountLimitedLearners returns the number of permanent learners that are not replicas.
func (c *Configuration) CountLimitedLearners() int {
	learnerCount := 0
	for i := range c.Members {
		if c.Members[i].IsPermanentLearner() && !c.Members[i].IsReplica {
			learnerCount++
		}
	}
	return learnerCount
}

// AppendConfiguration appends the encoding of configuration:
//
//	cluster version byte | member count uvarint | members | removed count uvarint | removed IDs uint64 | is resizing bool
//	member: ID uint64 | name | peer URLs | client URLs | is learner bool | incarnation uint64
//
// From cluster version 2 on, each member ends with: generation uint64 | is joining bool,
// and the whole with: recovery entry. Version 3 adds: earlier recovery count uvarint | recovery entries
//
// Version 4 adds: copy limit byte, which is 0 for any number, and otherwise the count + 1 |
// revision jump's index uvarint | its clock uvarint | for each member: placement (see appendPlacement) | is replica bool
//
//	recovery entry: index uvarint | term uvarint | previous term uvarint
func AppendConfiguration(destination []byte, configuration *Configuration) []byte {
	destination = binary.AppendUvarint(append(destination, byte(configuration.GetVersion())), uint64(len(configuration.Members)))
	for i := range configuration.Members {
		destination = appendMember(destination, &configuration.Members[i])
		if configuration.Version >= version.Cluster2 {
			destination = binary.LittleEndian.AppendUint64(destination, configuration.Members[i].Generation)
			destination = wire.AppendBool(destination, configuration.Members[i].IsJoining)
		}
	}
	destination = wire.AppendBool(appendIDs(destination, configuration.RemovedIDs), configuration.IsResizing)
	if configuration.Version >= version.Cluster2 {
		destination = appendRecoveryEntry(destination, configuration.RecoveryEntry)
	}
	if configuration.Version >= version.Cluster3 {
		destination = appendRecoveryEntries(destination, configuration.EarlierRecoveries)
	}
	if configuration.Version >= version.Cluster4 {
		destination = append(destination, byte(configuration.CopyLimit))
		destination = binary.AppendUvarint(binary.AppendUvarint(destination, configuration.RevisionJump.Index), configuration.RevisionJump.ClockMicros)
		for i := range configuration.Members {
			destination = appendPlacement(destination, configuration.Members[i].Placement)
			destination = wire.AppendBool(destination, configuration.Members[i].IsReplica)
		}
	}
	return destination
}

// DecodeConfiguration decodes the output of AppendConfiguration. The result
// does not alias data.
func DecodeConfiguration(data []byte) (*Configuration, error) {
	reader := wire.NewReader(data)
	configuration := readConfiguration(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode configuration: %w", err)
	}
	return configuration, nil
}

func readConfiguration(reader *wire.Reader) *Configuration {
	configuration := &Configuration{}
	if encoded := version.Cluster(reader.Version("cluster", byte(version.MaxCluster))); encoded > version.Cluster1 {
		configuration.Version = encoded
	}
	var previousID uint64
	for range reader.Count() {
		member := readMember(reader)
		if configuration.Version >= version.Cluster2 {
			member.Generation, member.IsJoining = reader.Uint64(), reader.Bool()
		}
		if member.ID <= previousID {
			reader.Fail("member IDs are not positive and ascending")
			break
		}
		previousID = member.ID
		configuration.Members = append(configuration.Members, member)
	}
	configuration.RemovedIDs = readIDs(reader)
	configuration.IsResizing = reader.Bool()
	if configuration.Version >= version.Cluster2 {
		configuration.RecoveryEntry = readRecoveryEntry(reader)
	}
	if configuration.Version >= version.Cluster3 {
		configuration.EarlierRecoveries = readRecoveryEntries(reader)
	}
	if configuration.Version >= version.Cluster4 {
		configuration.CopyLimit = CopyLimit(reader.Byte())
		configuration.RevisionJump = RevisionJump{reader.Uvarint(), reader.Uvarint()}
		for i := range configuration.Members {
			configuration.Members[i].Placement = readPlacement(reader)
			configuration.Members[i].IsReplica = reader.Bool()
		}
	}
	return configuration
}

func appendMember(destination []byte, member *Member) []byte {
	destination = wire.AppendString(binary.LittleEndian.AppendUint64(destination, member.ID), member.Name)
	destination = wire.AppendStrings(wire.AppendStrings(destination, member.PeerURLs), member.ClientURLs)
	return binary.LittleEndian.AppendUint64(wire.AppendBool(destination, member.IsLearner), member.Incarnation)
}

func readMember(reader *wire.Reader) Member {
	return Member{
		ID: reader.Uint64(), Name: reader.Text(), PeerURLs: reader.Strings(), ClientURLs: reader.Strings(),
		IsLearner: reader.Bool(), Incarnation: reader.Uint64(),
	}
}

func appendIDs(destination []byte, ids []uint64) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(ids)))
	for _, id := range ids {
		destination = binary.LittleEndian.AppendUint64(destination, id)
	}
	return destination
}

func readIDs(reader *wire.Reader) []uint64 {
	var ids []uint64
	for range reader.Count() {
		ids = append(ids, reader.Uint64())
	}
	return ids
}
