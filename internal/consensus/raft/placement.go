package raft

import (
	"encoding/binary"
	"fmt"
	"math"

	"steadykv.example/steadykv/internal/base/wire"
)

// Placement has the attributes of a member that guide handoffs and clients. No vote or quorum depends on them.
// They are zero below cluster version 4.
type Placement struct {
	// Zone is the member's --zone. Members with the same one, unless it is empty, can fail together.
	Zone string `json:"zone,omitempty"`
	// LeaderPriority ranks the healthy voters as leaders. The highest is preferred.
	LeaderPriority int16 `json:"leader_priority,omitempty"`
	// IsCordoned makes the member give up its clients and leadership. It still votes.
	IsCordoned bool `json:"is_cordoned,omitempty"`
}

// appendPlacement appends:
//
//	zone | leader priority as uint16, uvarint | is cordoned bool
func appendPlacement(destination []byte, placement Placement) []byte {
	destination = binary.AppendUvarint(wire.AppendString(destination, placement.Zone), uint64(uint16(placement.LeaderPriority)))
	return wire.AppendBool(destination, placement.IsCordoned)
}

func readPlacement(reader *wire.Reader) Placement {
	zone, priority := reader.Text(), reader.Uvarint()
	if priority > math.MaxUint16 {
		reader.Fail(fmt.Sprintf("leader priority %d exceeds 16 bits", priority))
	}
	return Placement{Zone: zone, LeaderPriority: int16(priority), IsCordoned: reader.Bool()}
}

// setsPlacement reports whether a change of this type sets one field of a Placement.
func (t ChangeType) setsPlacement() bool {
	return t == ChangeZone || t == ChangeLeaderPriority || t == ChangeCordon
}

// applyToPlacement returns placement with the field that the change sets.
func (c Change) applyToPlacement(placement Placement) Placement {
	switch c.Type {
	case ChangeZone:
		placement.Zone = c.Member.Zone
	case ChangeLeaderPriority:
		placement.LeaderPriority = c.Member.LeaderPriority
	case ChangeCordon:
		placement.IsCordoned = c.Member.IsCordoned
	}
	return placement
}

// validateCordon requires that the voters without a cordon remain a majority, because only they take clients and leadership.
func (c Change) validateCordon(configuration *Configuration) error {
	cordonedCount := 0
	for _, member := range configuration.Members {
		if !member.IsLearner && (member.IsCordoned || member.ID == c.Member.ID) {
			cordonedCount++
		}
	}
	if voterCount := configuration.CountVoters(); 2*cordonedCount >= voterCount {
		return fmt.Errorf("%w: %d of %d voters would be cordoned, and the others must be a majority", ErrInvalidChange, cordonedCount, voterCount)
	}
	return nil
}
