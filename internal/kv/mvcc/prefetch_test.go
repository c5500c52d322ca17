package mvcc

import (
	"math/rand/v2"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

// The transactions have absent, deleted and nested first keys, and one in ten is truncated.
func TestPrefetchChangesNoResult(t *testing.T) {
	config := Config{RecentHistoryBytes: 10_000}
	prefetched, plain := newTestStore(t, config), newTestStore(t, config)
	g := &generator{Rand: rand.New(rand.NewPCG(1, 0)), keyCount: 20_000}
	for round := range 600 {
		transactions := make([][]byte, g.IntN(PrefetchGroupTxns+1))
		for i := range transactions {
			g.revision = plain.Revision()
			request := g.makeTxn(0)
			if !g.isOneIn(100) {
				request.Compare, request.Success = nil, append(request.Success[:0], makePut(string(g.makeKey()), string(g.makeValue())))
			}
			transactions[i] = AppendTxn(nil, request)
			if g.isOneIn(10) {
				transactions[i] = transactions[i][:g.IntN(len(transactions[i]))]
			}
		}
		prefetched.PrefetchTxns(transactions)
		for _, encoded := range transactions {
			address, _ := plain.log.write(encoded)
			_, _ = prefetched.log.write(encoded)
			_, expectedErr := plain.ApplyTxn(encoded, address, ApplyOptions{})
			if _, err := prefetched.ApplyTxn(encoded, address, ApplyOptions{KeepsLock: true}); (err == nil) != (expectedErr == nil) {
				t.Fatalf("round %d: error %v, expected %v", round, err, expectedErr)
			}
		}
		prefetched.ReleaseLock()
		if round%100 == 99 {
			for _, store := range []testStore{prefetched, plain} {
				require.NoError(t, store.Compact(store.Revision()))
				store.trim()
			}
		}
		if prefetched.Hash() != plain.Hash() || prefetched.Stats() != plain.Stats() {
			t.Fatalf("round %d: stats %+v, expected %+v and the same hash", round, prefetched.Stats(), plain.Stats())
		}
	}
	prefetched.Close()
	prefetched.PrefetchTxns([][]byte{nil, nil})
	if !prefetched.mutex.TryLock() {
		t.Fatal("PrefetchTxns left a closed store locked")
	}
	prefetched.mutex.Unlock()
}
