package hedging

import (
	"testing"
	"time"
)

func TestSlowMajorityOutvotesAFastMismatchedEndpoint(t *testing.T) {
	const mismatchedID, majorityID = 1, 2
	for dialDuration, expectedID := range map[time.Duration]uint64{minorityDelay / 2: majorityID, 2 * minorityDelay: mismatchedID} {
		p, now := New([]string{"0", "1", "2"}, 1, startTime), startTime
		dials := p.Maintain(now).Dials
		p.RecordConnection(dials[0], Identity{ClusterID: mismatchedID, MemberID: 1}, 0, now)
		for ; now.Sub(startTime) < dialDuration; now = now.Add(100 * time.Millisecond) {
			dials = append(dials, p.Maintain(now).Dials...)
		}
		for index, e := range dials[1:] {
			p.RecordConnection(e, Identity{ClusterID: majorityID, MemberID: uint64(2 + index)}, 0, now)
		}
		p.Maintain(now)
		if p.GetClusterID() != expectedID {
			t.Errorf("dialDuration=%v: cluster ID %d, expected %d", dialDuration, p.GetClusterID(), expectedID)
		}
	}
}
