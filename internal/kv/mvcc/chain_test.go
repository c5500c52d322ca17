package mvcc

import (
	"math/rand/v2"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestSeekInLongChainTakesFewSteps(t *testing.T) {
	const versionCount, maxStepCount = 100_000, 1000
	store := newTestStore(t, Config{})
	writeVersions := func() {
		for range versionCount {
			store.mustApply(t, makePut("hot", ""))
		}
	}
	checkSeeks := func(store testStore, firstRevision int64) {
		t.Helper()
		random := rand.New(rand.NewPCG(1, 0))
		for range 1000 {
			revision := firstRevision + random.Int64N(store.Revision()-firstRevision)
			version, stepCount := store.getLatest(store.findKey([]byte("hot"))), 0
			for ; version.modRevision > revision; stepCount++ {
				version = store.stepToward(version, revision)
			}
			if version.modRevision != revision || stepCount > maxStepCount {
				t.Fatalf("found revision %d in %d steps, expected %d in at most %d", version.modRevision, stepCount, revision, maxStepCount)
			}
		}
	}
	writeVersions()
	checkSeeks(store, 2)
	checkSeeks(store.restart(t), 2)

	// The new versions reuse the records at which older skip links point.
	require.NoError(t, store.Compact(versionCount/2))
	store.trim()
	writeVersions()
	checkSeeks(store, versionCount/2)
}
