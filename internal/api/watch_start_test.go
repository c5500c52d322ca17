package api

import (
	"testing"
	"time"
)

func TestOnlyLongSeriesOfWatchesShareAuthConfirmations(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	var confirmations authConfirmations
	now := time.Now()
	countConfirmations := func(watchCount int) (count int) {
		for range watchCount {
			now = now.Add(200 * time.Microsecond)
			if !confirmations.isShared(now) {
				count, now = count+1, now.Add(roundTrip)
				confirmations.record(now)
			}
		}
		return count
	}
	if count := countConfirmations(1000); count != maxSerialConfirmations+1 {
		t.Errorf("1,000 watches within 200 ms took %d confirmations, expected %d", count, maxSerialConfirmations+1)
	}
	now = now.Add(confirmationPause)
	if count := countConfirmations(maxSerialConfirmations); count != maxSerialConfirmations {
		t.Errorf("%d watches after a pause took %d confirmations, expected one each", maxSerialConfirmations, count)
	}
}
