package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/requestid"
)

const (
	captureVersion = 1
	// captureVersionWithRequests is written once there is a session of request IDs, which needs cluster version 2.
	captureVersionWithRequests = 2
	// captureVersionWithGaps is written with a revision gap or a pending jump. Release 0.4.0 cannot read it.
	captureVersionWithGaps = 3
	// captureVersionWithLimits is written with a limit, a lease owner or a disk shortage.
	captureVersionWithLimits = 4
	// captureVersionWithLeaseCheckpoints is written from the first lease checkpoint on.
	captureVersionWithLeaseCheckpoints = 5
)

// Metadata is the replicated state other than keys and membership.
type Metadata struct {
	Leases       *lease.Table
	Auth         *auth.State
	Alarms       []Alarm
	DiskShortage DiskShortage
	// Limits and LeaseOwners are nil if they are empty.
	Limits      *limit.Table
	LeaseOwners *limit.LeaseOwners
	// Origin identifies the backup and the options that the cluster was
	// restored from. It is 0 for a cluster that started empty.
	Origin uint64
	// PendingJump is set from a restore to the new cluster's first entry.
	PendingJump PendingJump
	// isJumpUnmarked is set for a PendingJump without pendingJumpMark.
	isJumpUnmarked bool
	// RevisionGaps are those of the key store.
	RevisionGaps mvcc.RevisionGaps

	sessions sessionTable
	requests requestid.Table
}

// DropRequestSessions removes the sessions of request IDs, with their secrets.
func (m *Metadata) DropRequestSessions() { m.requests = requestid.Table{} }

// Capture describes the state after one entry. With the keys at Revision, it is
// the whole state. Later entries do not change it.
type Capture struct {
	Position        raft.Position
	Revision        int64
	CompactRevision int64
	Metadata
}

// Capture returns the state between two entries. Its cost does not depend on
// the number of keys, leases or users.
func (m *Machine) Capture() *Capture {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	return m.captureLocked()
}

// OpenView returns a Capture and the keys that belong to it. The caller closes the view.
func (m *Machine) OpenView() (*Capture, *mvcc.View) {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	return m.captureLocked(), m.store.OpenView()
}

// Install replaces the metadata and the applied position with those of capture.
// The caller fills the key store, for example with an mvcc.Builder.
func (m *Machine) Install(capture *Capture) {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	m.installLocked(capture)
}

// captureLocked requires applyMutex.
func (m *Machine) captureLocked() *Capture {
	return &Capture{
		Position: m.applied, Revision: m.store.Revision(), CompactRevision: m.store.CompactRevision(),
		Metadata: Metadata{
			Leases: m.leases.Clone(), Auth: m.Auth(), Alarms: m.Alarms(), Origin: m.Origin(), sessions: m.sessions.clone(),
			requests: m.requests.Clone(), PendingJump: m.pendingJump, isJumpUnmarked: m.isJumpUnmarked, RevisionGaps: m.store.RevisionGaps(),
			Limits: m.limits.Load(), LeaseOwners: m.leaseOwners.Clone(), DiskShortage: m.GetDiskShortage(),
		},
	}
}

// installLocked requires applyMutex.
func (m *Machine) installLocked(capture *Capture) {
	m.auth.Replace(capture.Auth)
	m.leases.Replace(capture.Leases)
	m.alarms.Store(&capture.Alarms)
	m.diskShortage.Store(new(capture.DiskShortage))
	m.limits.Store(capture.Limits)
	m.leaseOwners.Replace(capture.LeaseOwners)
	m.origin.Store(capture.Origin)
	m.pendingJump, m.isJumpUnmarked = capture.PendingJump, capture.isJumpUnmarked
	m.store.SetRevisionGaps(capture.RevisionGaps)
	m.sessions, m.hashCheck = capture.sessions.clone(), hashCheck{}
	m.requests = capture.requests.Clone()
	m.sessionSlotCount.Store(int64(m.requests.CountSlots()))
	m.metadataLog = metadataLog{startIndex: capture.Position.Index}
	m.setApplied(capture.Position)
}

// AppendCapture appends the encoding of capture:
//
//	version byte | length uvarint | raft.AppendPosition | revision varint |
//	compact revision varint | origin 8 bytes | lease.AppendLeases | auth.AppendState |
//	count uvarint | count * (member ID 8 bytes | alarm type varint) | sessions |
//	from version 2: requestid.AppendTable | from version 3: encodePendingJump | mvcc.AppendRevisionGaps |
//	from version 4: limit.AppendTable | limit.AppendLeaseOwners | appendDiskShortage | from version 5: lease.AppendCheckpoints
func AppendCapture(destination []byte, capture *Capture) []byte {
	formatVersion := byte(captureVersion)
	checkpointOrder, _ := capture.Leases.GetCheckpointState()
	if checkpointOrder != (lease.CheckpointOrder{}) {
		formatVersion = captureVersionWithLeaseCheckpoints
	} else if capture.Limits != nil || capture.LeaseOwners != nil || capture.DiskShortage != (DiskShortage{}) {
		formatVersion = captureVersionWithLimits
	} else if len(capture.RevisionGaps) > 0 || capture.PendingJump != JumpNone {
		formatVersion = captureVersionWithGaps
	} else if capture.requests.CountSlots() > 0 {
		formatVersion = captureVersionWithRequests
	}
	destination = wire.AppendBytes(append(destination, formatVersion), raft.AppendPosition(nil, capture.Position))
	destination = binary.AppendVarint(binary.AppendVarint(destination, capture.Revision), capture.CompactRevision)
	destination = binary.LittleEndian.AppendUint64(destination, capture.Origin)
	destination = auth.AppendState(lease.AppendLeases(destination, capture.Leases.List()), capture.Auth)
	destination = binary.AppendUvarint(destination, uint64(len(capture.Alarms)))
	for _, alarm := range capture.Alarms {
		destination = appendAlarm(destination, alarm)
	}
	destination = capture.sessions.appendTo(destination)
	if formatVersion >= captureVersionWithRequests {
		destination = requestid.AppendTable(destination, &capture.requests)
	}
	if formatVersion >= captureVersionWithGaps {
		destination = mvcc.AppendRevisionGaps(append(destination, capture.encodePendingJump()), capture.RevisionGaps)
	}
	if formatVersion >= captureVersionWithLimits {
		destination = limit.AppendLeaseOwners(limit.AppendTable(destination, capture.Limits), capture.LeaseOwners)
		destination = appendDiskShortage(destination, capture.DiskShortage)
	}
	if formatVersion >= captureVersionWithLeaseCheckpoints {
		destination = lease.AppendCheckpoints(destination, checkpointOrder, capture.Leases.ListCheckpoints())
	}
	return destination
}

// DecodeCapture decodes the output of AppendCapture. The result does not alias data.
func DecodeCapture(data []byte) (*Capture, error) {
	reader := wire.NewReader(data)
	formatVersion := reader.Version("format", captureVersionWithLeaseCheckpoints)
	encodedPosition := reader.Bytes()
	capture := &Capture{
		Revision: reader.Varint(), CompactRevision: reader.Varint(),
		Metadata: Metadata{Origin: reader.Uint64(), Leases: lease.ReadTable(reader), Auth: auth.ReadState(reader)},
	}
	for range reader.Count() {
		capture.Alarms = append(capture.Alarms, readAlarm(reader))
	}
	if !slices.IsSortedFunc(capture.Alarms, compareAlarms) {
		reader.Fail("unsorted alarms")
	}
	capture.sessions = readSessionTable(reader)
	if formatVersion >= captureVersionWithRequests {
		capture.requests = requestid.ReadTable(reader)
	}
	if formatVersion >= captureVersionWithGaps {
		capture.decodePendingJump(reader.Byte())
		capture.RevisionGaps = mvcc.ReadRevisionGaps(reader, capture.Revision)
	}
	if formatVersion >= captureVersionWithLimits {
		capture.Limits, capture.LeaseOwners, capture.DiskShortage = limit.ReadTable(reader), limit.ReadLeaseOwners(reader), readDiskShortage(reader)
	}
	if formatVersion >= captureVersionWithLeaseCheckpoints {
		capture.Leases.LoadCheckpoints(reader)
	}
	if capture.PendingJump > JumpCompactingHistory {
		reader.Fail(fmt.Sprintf("unknown pending jump %d", capture.PendingJump))
	}
	err := reader.Finish()
	if err == nil {
		capture.Position, err = raft.DecodePosition(encodedPosition)
	}
	if err != nil {
		return nil, fmt.Errorf("decode state metadata: %w", err)
	}
	return capture, nil
}
