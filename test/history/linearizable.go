package history

import (
	"time"

	"github.com/anishathalye/porcupine"
)

// linearizationTimeout bounds the search for one key.
const linearizationTimeout = time.Minute

// registerStep is what one operation did to one key. The value 0 means absent.
type registerStep struct {
	reads, writes           bool
	readValue, writtenValue uint64
}

// checkLinearizable has porcupine search, key by key, for an order that explains
// the values that clients saw. It ignores the revisions in the responses. The
// change log only says which unknown outcomes and expiries took effect.
func (c *checker) checkLinearizable() {
	steps := map[string][]porcupine.Operation{}
	add := func(key string, step registerStep, call, end time.Duration) {
		steps[key] = append(steps[key], porcupine.Operation{Input: step, Call: int64(call), Return: int64(end)})
	}
	addChange := func(revision int64, call time.Duration) {
		change := c.getChange(revision)
		for _, event := range change.Events {
			add(event.Key, registerStep{true, true, event.Previous.Value, event.Value}, call, change.ObservedAt)
		}
	}
	for revision := range c.iterateRevisions(0) {
		if c.getExpiredLease(revision) != 0 {
			addChange(revision, 0)
		}
	}
	for _, operation := range c.Operations {
		if revision := c.appliedAs[operation]; revision != 0 {
			addChange(revision, operation.Call)
		}
		branch := operation.getBranch(operation.CompareFailed)
		for i, result := range operation.Results[:min(len(branch), len(operation.Results))] {
			for key, step := range c.splitByKey(branch[i], result) {
				add(key, step, operation.Call, operation.Return)
			}
		}
	}
	for key, operations := range steps {
		register := porcupine.Model{
			Init: func() any { return c.model.getVersion(key, c.InitialRevision).Value },
			Step: func(state, input, _ any) (bool, any) {
				step := input.(registerStep)
				isLegal := !step.reads || step.readValue == state.(uint64)
				if step.writes {
					return isLegal, step.writtenValue
				}
				return isLegal, state
			},
		}
		if result := porcupine.CheckOperationsTimeout(register, operations, linearizationTimeout); result != porcupine.Ok {
			c.report(ErrNotLinearizable, "porcupine returned %s for the %d operations on %q", result, len(operations), key)
			return
		}
	}
}

// splitByKey leaves out reads at a pinned revision or with a limit.
func (c *checker) splitByKey(request Request, result Result) map[string]registerStep {
	if request.Revision != 0 || request.Limit != 0 {
		return nil
	}
	step := registerStep{reads: !request.OmitsPrevious, writes: request.Kind != KindRange, writtenValue: request.Value}
	steps := map[string]registerStep{}
	for _, key := range c.model.listKeys(request.Key, request.End) {
		steps[key] = step
	}
	for _, version := range result.KeyValues {
		step.readValue = version.Value
		steps[version.Key] = step
	}
	return steps
}
