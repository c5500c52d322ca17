package mvcc

import (
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
)

// SalvageTxn is ApplyTxn for an offline store that lacks the earlier state. It applies the puts that depend on no
// compare, lease or earlier version, and removes every other key that encoded may have changed.
// If salvaged, the result of such a replay, is not nil, it applies only the puts of the keys in salvaged, and removes nothing.
func (s *Store) SalvageTxn(encoded []byte, address uint64, salvaged *Store) error {
	t := transaction{session: session{Store: s, mode: modeApply}, address: address}
	t.lock()
	defer t.end()
	reader := readTxnVersion(wire.NewReader(encoded))
	t.planSalvage(reader, true, 0)
	if salvaged != nil {
		t.steps = slices.DeleteFunc(t.steps, func(step operation) bool {
			return step.kind != kindPut || salvaged.findLiveVersion(salvaged.findKey(step.query.keys.Key), latestRevision) == nil
		})
	}
	err := reader.Finish()
	if err == nil {
		err = t.captureBase()
	}
	if err == nil {
		_, err = t.execute()
	}
	return err
}

// planSalvage decodes a txn, and adds its writes to steps. isCertain means that it was executed whatever the state.
func (t *transaction) planSalvage(reader *wire.Reader, isCertain bool, depth int) {
	if depth > maxTxnDepth {
		reader.Fail("transaction nesting is too deep")
	}
	for range reader.Count() {
		readComparison(reader)
		isCertain = false
	}
	for _, isSuccessBranch := range [2]bool{true, false} {
		for range reader.Count() {
			var step operation
			step.read(reader)
			switch isBranchCertain := isCertain && isSuccessBranch; {
			case step.kind == kindTxn:
				t.planSalvage(reader, isBranchCertain, depth+1)
			case step.kind == kindPut && isBranchCertain && step.lease == 0 && step.flags&(flagIgnoreValue|flagIgnoreLease) == 0:
				t.steps = append(t.steps, step)
			case step.kind != kindRange:
				t.steps = append(t.steps, operation{kind: kindDelete, query: rangeQuery{keys: step.query.keys}})
			}
		}
	}
}

// FinishSalvage compacts the history of SalvageTxn, whose revisions are not the cluster's.
func (s *Store) FinishSalvage() { s.finishLoading(s.Revision()+1, s.Revision()+1) }
