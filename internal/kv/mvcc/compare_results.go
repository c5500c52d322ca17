package mvcc

import (
	"encoding/binary"
	"errors"

	"steadykv.example/steadykv/internal/base/wire"
)

// CompareResults holds the results of the value compares of one entry, so that its replay reads no value.
type CompareResults struct {
	// Encoded has a uvarint for each evaluated compare: twice its number of keys, plus 1 if it holds.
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
	results := t.options.CompareResults
	if results != nil && results.IsReplayed {
		result, length := binary.Uvarint(results.Encoded)
		if length <= 0 {
			return false, 0, errors.New("mvcc: the entry has more value compares than recorded results")
		}
		results.Encoded = results.Encoded[length:]
		return result&1 != 0, int(result >> 1), nil
	}
	holds, keyCount, err = t.evaluateValues(compare)
	if results != nil {
		results.Encoded = binary.AppendUvarint(results.Encoded, uint64(keyCount)<<1|uint64(getFlag(holds, 1)))
	}
	return holds, keyCount, err
}
