package requestid

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// A member tells a proxy that a write had the critical priority, because only root may list the limits. The etcd
// response then starts with a field that etcd does not have, which a proxy of release 0.4.0 passes to its client:
//
//	the tag of priorityField | the length of the prefix of the first key that has the priority, fixed32

const (
	priorityField = 20_000
	// MaxPriorityBytes bounds what AppendPriority adds.
	MaxPriorityBytes = 8
)

var priorityTag = protowire.AppendTag(nil, priorityField, protowire.Fixed32Type)

// Priority applies to the caller's writes whose first keys share PrefixLength bytes with that of one write.
type Priority struct {
	IsCritical   bool
	PrefixLength int
}

// AppendPriority follows AppendOutcome of nil.
func AppendPriority(destination []byte, priority Priority) []byte {
	if !priority.IsCritical {
		return destination
	}
	return protowire.AppendFixed32(append(destination, priorityTag...), uint32(priority.PrefixLength))
}

// CutPriority takes the response of DecodeOutcome.
func CutPriority(response []byte) (_ Priority, rest []byte) {
	rest, hasTag := bytes.CutPrefix(response, priorityTag)
	if !hasTag || len(rest) < protowire.SizeFixed32() {
		return Priority{}, response
	}
	return Priority{IsCritical: true, PrefixLength: int(binary.LittleEndian.Uint32(rest))}, rest[protowire.SizeFixed32():]
}
