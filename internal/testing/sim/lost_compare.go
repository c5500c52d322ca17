package sim

import (
	"errors"
	"slices"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const lostCompareCounter = "result of a compare lost"

func (p *process) addCompareHints(command state.Command) state.Command {
	if p.parameters.omitsCompareHints {
		return command
	}
	return p.machine.AddCompareHints(command)
}

// isCompareResultLost reports whether all members run, and the one that has applied most waits for a value
// that a fault has destroyed on every member. Only an export and a restore end that state.
func (s *simulation) isCompareResultLost() bool {
	members := s.listMembers()
	if slices.Contains(members, nil) {
		return false
	}
	return slices.ContainsFunc(members, func(blocked *process) bool {
		value, isValueError := errors.AsType[*mvcc.ValueError](blocked.replica.Applier().GetBlockedEntry().Cause)
		isAhead := func(p *process) bool { return p.machine.Applied().Index > blocked.machine.Applied().Index }
		return isValueError && value.IsLost && s.isLostValueError(value) && !slices.ContainsFunc(members, isAhead)
	})
}

// confirmCompareResultIsLost ends a run in that state only if no member leaves it within progressTimeout,
// and still checks the history of each. Otherwise the cluster must converge.
func (s *simulation) confirmCompareResultIsLost() {
	s.runFor(progressTimeout)
	if !s.isCompareResultLost() {
		s.checkConvergence()
		return
	}
	s.count(lostCompareCounter)
	for _, p := range s.listMembers() {
		if !p.machine.IsImporting() && p.machine.Store().HasCompleteHistory() {
			if !p.canConfirmLostValues() {
				p.fail("full liveness", "member %d cannot ask every peer for a lost value", p.id)
			}
			p.checkHistory()
		}
	}
}
