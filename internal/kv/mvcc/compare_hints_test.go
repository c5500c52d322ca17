package mvcc

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func encodeValueCompare(key, operand string) []byte {
	return AppendTxn(nil, &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte(key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(operand)}}}})
}

func TestHintDecidesOnlyItsOwnVersion(t *testing.T) {
	first, second := appendOwnChecksum("first"), appendOwnChecksum("other")
	store, encoded := newTestStore(t, Config{}), encodeValueCompare("a", first)
	var hints CompareHints
	store.mustApply(t, makePut("a", first))
	hints.AddHints(store.AppendCompareHints(nil, encoded), encoded)
	store.mustApply(t, makePut("a", second))
	currentHints := store.AppendCompareHints(nil, encoded)
	store = store.restart(t).corruptValue(second)
	if err := store.PrepareTxn(encoded, DigestProvesInequality, hints); err == nil {
		t.Error("the hint for an earlier version with the same digest decides the compare")
	}
	hints.AddHints(currentHints, encoded)
	if err := store.PrepareTxn(encoded, DigestProvesInequality, hints); err != nil {
		t.Errorf("the hint for the current version does not decide the compare: %v", err)
	}
}

func FuzzAddHints(f *testing.F) {
	store, encoded := newTestStore(f, Config{}), encodeValueCompare("a", "value")
	store.mustApply(f, makePut("a", "value"))
	f.Add(store.AppendCompareHints(nil, encoded), encoded)
	f.Fuzz(func(t *testing.T, encodedHints, encoded []byte) {
		var hints CompareHints
		if hints.AddHints(encodedHints, encoded); len(hints.hints) > len(encodedHints) {
			t.Fatalf("%d bytes gave %d hints", len(encodedHints), len(hints.hints))
		}
	})
}
