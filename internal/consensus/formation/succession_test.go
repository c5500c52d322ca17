package formation

import (
	"testing"
	"time"
)

// Bugs 2020 and 2030.
func TestCorrectAdoptionTime(t *testing.T) {
	epochTime := time.Now().Truncate(time.Second)
	own := Identity{IsFormed: true, ClusterID: 1, Succession: NewSuccession(epochTime)}
	// The times are relative to the epoch.
	for name, test := range map[string]struct{ recorded, reported, expected time.Duration }{
		"earlier peer":           {time.Minute, time.Second, time.Second},
		"later peer":             {time.Second, time.Minute, time.Second},
		"peer with a small skew": {time.Minute, -maxEpochSkew / 2, 0},
		"peer before the epoch":  {time.Second, -time.Hour, time.Second},
		"both before the epoch":  {-time.Second, -time.Hour, -time.Second},
	} {
		peer := own
		peer.DescribedAt, peer.SuccessionAge = epochTime.Add(time.Hour), time.Hour-test.reported
		if actual := own.CorrectAdoptionTime([]Identity{peer}, epochTime.Add(test.recorded)).Sub(epochTime); actual != test.expected {
			t.Errorf("%s: the adoption time is %v after the epoch, expected %v", name, actual, test.expected)
		}
	}
}
