// Package requestid lets a proxy send one write to several members. It has the IDs of such
// writes, their gRPC methods, and the replicated table that applies each at most once.
package requestid

import (
	"encoding/binary"

	"steadykv.example/steadykv/internal/base/wire"
)

const (
	// MinSessionSlots and MaxSessionSlots bound the slots of one session.
	MinSessionSlots, MaxSessionSlots = 8, 4096
	// SessionBytes and IDBytes are the lengths of the encodings.
	SessionBytes = 16
	IDBytes      = SessionBytes + 12
)

// Session names the slots that one log entry opened.
type Session struct {
	// Index is that of the entry. Secret is a random number that only the proxy and the members
	// know. It also tells apart sessions with the same Index, before and after a restore.
	Index, Secret uint64
}

// ID names a write. Each write of a slot has a higher Sequence than the one before, starting at 1.
type ID struct {
	Session
	Slot     uint32
	Sequence uint64
}

// AppendSession appends SessionBytes bytes.
func AppendSession(destination []byte, session Session) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(destination, session.Index), session.Secret)
}

// ReadSession reads the output of AppendSession.
func ReadSession(reader *wire.Reader) Session { return Session{reader.Uint64(), reader.Uint64()} }

// AppendID appends IDBytes bytes.
func AppendID(destination []byte, id ID) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(AppendSession(destination, id.Session), id.Slot), id.Sequence)
}

// ReadID reads the output of AppendID.
func ReadID(reader *wire.Reader) ID { return ID{ReadSession(reader), reader.Uint32(), reader.Uint64()} }
