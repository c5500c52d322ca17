package sim

import (
	"errors"
	"slices"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

const lostCompareCounter = "result of a compare lost"

// isCompareResultLost reports whether all members run, and the one that has applied most waits for a value
// that a fault has destroyed on every member. Only an export and a restore end that state.
func (s *simulation) isCompareResultLost() bool {
	members := s.listMembers()
	if slices.Contains(members, nil) {
		return false
	}
	return slices.ContainsFunc(members, func(blocked *process) bool {
		value, isValueError := errors.AsType[*mvcc.ValueError](blocked.replica.GetApplyError())
		isAhead := func(p *process) bool { return p.machine.Applied().Index > blocked.machine.Applied().Index }
		return isValueError && value.IsLost && s.isLostValueError(value) && !slices.ContainsFunc(members, isAhead)
	})
}
