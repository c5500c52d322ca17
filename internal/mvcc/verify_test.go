package mvcc

import (
	"crypto/rand"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func (s testStore) damageResidentValue(key string) {
	stored := s.getResidentValue(s.getLatest(s.findKey([]byte(key))))
	stored[len(stored)-1] ^= 1
}

func TestHashKVRevealsWrongResidentValue(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "value-a"), makePut("b", "value-b"))
	expected, err := store.HashKV(0)
	requireNoError(t, err)
	store.damageResidentValue("b")
	if actual, err := store.HashKV(0); err != nil || actual.Hash == expected.Hash {
		t.Fatalf("HashKV returned %+v and %v with a wrong value, and %+v without", actual, err, expected)
	}
	store.requireValue(t, "b", "value-b")
	if response, err := store.apply(makeValueCompare("b", pb.Compare_EQUAL, "value-b")); err != nil || !response.Succeeded {
		t.Fatalf("a compare with the written value returned %v and %v", response, err)
	}
	store.repair(t)
	if actual, err := store.HashKV(0); err != nil || actual != expected || store.Stats().RepairedValues != 1 {
		t.Fatalf("HashKV returned %+v and %v after %d repairs, expected %+v after 1", actual, err, store.Stats().RepairedValues, expected)
	}
}

func TestVerifierReachesEveryValueInBoundedSteps(t *testing.T) {
	const keyCount = 100
	store := newTestStore(t, Config{BatchKeys: 2})
	for index := range keyCount {
		store.mustApply(t, makePut(fmt.Sprint(index), "value"))
	}
	residentBytes := store.Stats().ResidentBytes
	var verifier Verifier
	for range 2 {
		for index := range keyCount {
			store.damageResidentValue(fmt.Sprint(index))
		}
		for step := range keyCount {
			if wrongCount := verifier.Step(store.Store, 1); wrongCount != 1 {
				t.Fatalf("step %d with maxBytes=1 found %d wrong values, expected 1", step, wrongCount)
			}
		}
		store.repair(t)
		if wrongCount, actual := store.VerifyResidentValues(), store.Stats().ResidentBytes; wrongCount != 0 || actual != residentBytes {
			t.Fatalf("the repair left %d wrong values and %d resident bytes, expected 0 and %d", wrongCount, actual, residentBytes)
		}
	}
}

func BenchmarkVerifyResidentValues(b *testing.B) {
	store, value := newTestStore(b, Config{}), make([]byte, 4000)
	_, _ = rand.Read(value) // It never fails.
	for index := range 100000 {
		store.mustApply(b, makePut(fmt.Sprint(index), string(value)))
	}
	b.SetBytes(store.Stats().ResidentBytes)
	for b.Loop() {
		store.VerifyResidentValues()
	}
}
