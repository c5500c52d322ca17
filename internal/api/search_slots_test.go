package api

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLongSearchesTakeTurnsAndNoneBlocksTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := make(searchSlots, 1)
		acquireSlot := func(keyCount int64, expectedWait time.Duration) func() {
			t.Helper()
			startTime := time.Now()
			release, err := slots.acquire(t.Context(), keyCount)
			if actualWait := time.Since(startTime); err != nil || actualWait != expectedWait {
				t.Fatalf("keyCount=%d waited %v with error %v, expected %v", keyCount, actualWait, err, expectedWait)
			}
			return release
		}
		releaseBlocked := acquireSlot(minSearchedKeys, 0)
		acquireSlot(minSearchedKeys-1, 0)()
		release := acquireSlot(minSearchedKeys, maxSearchSlotDuration)
		releaseBlocked()
		release()
		acquireSlot(minSearchedKeys, 0)()
	})
}
