package api

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestOnlyResumptionsAndLongSeriesOfWatchesAreHeld(t *testing.T) {
	var series watchSeries
	now := time.Now()
	countWaiting := func(watchCount int, startRevision int64) (count int) {
		for range watchCount {
			now = now.Add(time.Millisecond)
			if !series.addWatch(&pb.WatchCreateRequest{StartRevision: startRevision}, now) {
				count, now = count+1, now.Add(time.Second)
			}
			series.lastTime = now
		}
		return count
	}
	if count := countWaiting(1000, 1); count != 1 {
		t.Errorf("%d of the first watches of a stream waited, expected 1", count)
	}
	now = now.Add(maxLongSeriesGap)
	if count := countWaiting(1000, 1); count != longSeriesLength {
		t.Errorf("%d watches waited after a pause, expected %d", count, longSeriesLength)
	}
	if count := countWaiting(1000, 0); count != 1000 {
		t.Errorf("%d of 1000 watches without a start revision waited", count)
	}
}
