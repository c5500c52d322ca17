package raft

import (
	"encoding/binary"
	"fmt"

	"steadykv/internal/wire"
)

// formatVersion is the first byte of every encoding of this package but a configuration's.
const formatVersion = 1

// EntryType says how to interpret Entry.Data.
type EntryType uint8

const (
	// EntryCommand holds one opaque batch of client commands.
	EntryCommand EntryType = iota
	// EntryNoop has no data. A new leader appends one to commit earlier terms.
	EntryNoop
	// EntryConfiguration holds a whole Configuration, effective when appended.
	EntryConfiguration
)

// Entry is one record of the replicated log. Except for Address, it is
// immutable once the core has output it.
type Entry struct {
	Index uint64
	Term  uint64
	Type  EntryType
	Data  []byte
	// Address is the local storage address of Data[0]. Storage sets it; the
	// core neither reads nor sends it.
	Address uint64
}

// DiskStatus says whether a member's disk is known to hold everything that the
// member ever acknowledged. A higher value is less trusted.
type DiskStatus uint8

const (
	// DiskVerified means that the disk is not behind its restart marker.
	DiskVerified DiskStatus = iota
	// DiskUnverified means that there is no marker, as after a reboot.
	DiskUnverified
	// DiskStale means that the disk is empty, corrupt or known to be old.
	DiskStale
)

// String returns "verified", "unverified" or "stale".
func (s DiskStatus) String() string {
	return [...]string{"verified", "unverified", "stale"}[min(s, DiskStale)]
}

// HardState is the consensus state that must be durable besides the log.
type HardState struct {
	Term uint64
	// Vote is the member that received this member's vote in Term, or 0.
	Vote uint64
	// DiskStatus survives restarts, so that a second restart cannot turn an
	// old disk into a verified one. Only promotion resets it.
	DiskStatus DiskStatus
}

// AppendHardState appends the encoding of state:
//
//	version byte | term uvarint | vote uint64 | disk status byte
func AppendHardState(destination []byte, state HardState) []byte {
	destination = binary.AppendUvarint(append(destination, formatVersion), state.Term)
	return append(binary.LittleEndian.AppendUint64(destination, state.Vote), byte(state.DiskStatus))
}

// DecodeHardState decodes the output of AppendHardState.
func DecodeHardState(data []byte) (HardState, error) {
	reader := wire.NewReader(data)
	readVersion(reader)
	state := HardState{Term: reader.Uvarint(), Vote: reader.Uint64(), DiskStatus: readDiskStatus(reader)}
	if err := reader.Finish(); err != nil {
		return HardState{}, fmt.Errorf("decode hard state: %w", err)
	}
	return state, nil
}

// Position identifies a committed entry and the configuration in effect there.
type Position struct {
	Index uint64
	Term  uint64
	// Configuration is nil in an empty state machine.
	Configuration *Configuration
}

// AppendPosition appends the encoding of position:
//
//	version byte | index uvarint | term uvarint | has configuration bool | configuration
func AppendPosition(destination []byte, position Position) []byte {
	destination = binary.AppendUvarint(append(destination, formatVersion), position.Index)
	destination = binary.AppendUvarint(destination, position.Term)
	destination = wire.AppendBool(destination, position.Configuration != nil)
	if position.Configuration == nil {
		return destination
	}
	return AppendConfiguration(destination, position.Configuration)
}

// DecodePosition decodes the output of AppendPosition.
func DecodePosition(data []byte) (Position, error) {
	reader := wire.NewReader(data)
	readVersion(reader)
	position := Position{Index: reader.Uvarint(), Term: reader.Uvarint()}
	if reader.Bool() {
		position.Configuration = readConfiguration(reader)
	}
	if err := reader.Finish(); err != nil {
		return Position{}, fmt.Errorf("decode position: %w", err)
	}
	return position, nil
}

func readVersion(reader *wire.Reader) { reader.Version("format", formatVersion) }

func readDiskStatus(reader *wire.Reader) DiskStatus {
	status := DiskStatus(reader.Byte())
	if status > DiskStale {
		reader.Fail(fmt.Sprintf("unknown disk status %d", status))
	}
	return status
}
