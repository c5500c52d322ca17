package mvcc

import (
	"encoding/binary"
	"errors"

	"steadykv.example/steadykv/internal/base/wire"
)

// CompareResults holds the results of the value compares of one entry, so that its replay reads no value.
type CompareResults struct {
	// Encoded has a uvarint for each evaluated compare: twice its number of keys, plus 1 if it holds.
	// With an EntryBudget, a second one follows: the work that its values were charged.
	Encoded []byte
	// IsReplayed makes ApplyTxn consume Encoded instead of appending to it.
	IsReplayed bool
	// HasCompares is set once ApplyTxn has decoded a value compare, in any branch.
	HasCompares bool
	// TxnCount counts the transactions that ApplyTxn has decoded completely.
	TxnCount int
}

// HasValueCompares reports whether encoded compares a value in any branch.
func HasValueCompares(encoded []byte) bool {
	return len(appendValueCompares(nil, readTxnVersion(wire.NewReader(encoded)), 0)) > 0
}

// evaluateValuesOnce is evaluateValues, unless the result is recorded.
func (t *transaction) evaluateValuesOnce(compare *comparison) (holds bool, keyCount int, err error) {
	if err := t.chargeComparedKeys(compare); err != nil {
		return false, 0, err
	}
	results, earlierWork := t.options.CompareResults, t.budget.usedWork
	if results != nil && results.IsReplayed {
		reader := wire.NewReader(results.Encoded)
		result := reader.Uvarint()
		if t.budget.isLimited() {
			t.budget.charge(int64(reader.Uvarint()))
		}
		if reader.Err() != nil {
			return false, 0, errors.New("mvcc: the entry has more value compares than recorded results")
		}
		results.Encoded = results.Encoded[reader.Offset():]
		return result&1 != 0, int(result >> 1), t.budget.getError()
	}
	holds, keyCount, err = t.evaluateValues(compare)
	if results != nil {
		results.Encoded = binary.AppendUvarint(results.Encoded, uint64(keyCount)<<1|uint64(getFlag(holds, 1)))
		if t.budget.isLimited() {
			results.Encoded = binary.AppendUvarint(results.Encoded, uint64(t.budget.usedWork-earlierWork))
		}
	}
	return holds, keyCount, err
}
