package api

import (
	"testing"
	"time"
)

func TestOnlyALongFirstSeriesOfWatchesSuspendsThePacing(t *testing.T) {
	now := time.Now()
	for series, expected := range map[watchSeries]bool{
		{length: minUnpacedLength, beginsStream: true, lastTime: now}:     true,
		{length: minUnpacedLength - 1, beginsStream: true, lastTime: now}: false,
		{length: maxUnpacedLength + 1, beginsStream: true, lastTime: now}: false,
		{length: minUnpacedLength, lastTime: now}:                         false,
	} {
		var tracker resumptionTracker
		tracker.recordWatch(&series)
		if actual := tracker.isResuming(now.Add(unpacedDuration / 2)); actual != expected || tracker.isResuming(now.Add(unpacedDuration)) {
			t.Errorf("series=%+v: isResuming=%t, expected %t until unpacedDuration", series, actual, expected)
		}
	}
}
