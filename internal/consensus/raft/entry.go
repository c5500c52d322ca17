package raft

import (
	"encoding/binary"
	"fmt"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
)

// formatVersion is the first byte of every encoding of this package but a configuration's and a hard state's.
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
// immutable once the core has output it. Core.ReleaseEntries ends the life of Data.
type Entry struct {
	Index uint64
	Term  uint64
	Type  EntryType
	Data  []byte
	// Address is the local storage address of Data[0]. Storage sets it; the
	// core neither reads nor sends it.
	Address uint64

	// buffer, unless nil, holds Data and belongs to the log.
	buffer *pool.Buffer
}

// DiskStatus says whether a member's disk is known to hold everything that the
// member ever acknowledged. A higher value is less trusted.
type DiskStatus uint8

const (
	// DiskVerified means that the disk matches its restart marker, or that a promotion or a token has proved it current.
	DiskVerified DiskStatus = iota
	// DiskUnverified means that no marker matches, as after a reboot.
	DiskUnverified
	// DiskStale means that the disk is empty, corrupt or known to be old.
	DiskStale
	// diskMismatched means that the configuration names another disk of the member. It
	// is the counting member's health status, and is never sent or stored.
	diskMismatched
)

// String returns "verified", "unverified" or "stale".
func (s DiskStatus) String() string {
	return [...]string{"verified", "unverified", "stale"}[min(s, DiskStale)]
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
