package hedging

import (
	"testing"
	"time"

	"steadykv/internal/knownbug"
)

// connectTwoOfThree returns a policy and the endpoint that it does not use.
func connectTwoOfThree() (p *Policy, unused *Endpoint) {
	p = New([]string{"0", "1", "2"}, 1, startTime)
	for index, e := range p.Maintain(startTime).Dials {
		p.RecordConnection(e, Identity{ClusterID: 1, MemberID: uint64(1 + index)}, 0, startTime)
	}
	p.Maintain(startTime)
	for _, e := range p.endpoints {
		if !e.isConnected {
			unused = e
		}
	}
	return p, unused
}

func TestProxyWithoutAServingMemberIgnoresTheHoldDown(t *testing.T) {
	p, unused := connectTwoOfThree()
	now := startTime.Add(time.Hour)
	p.RecordDialFailure(unused, startTime)
	p.RecordDialFailure(unused, now)
	for _, m := range p.members {
		p.setPenalty(m, failedPenalty, now)
	}
	for deadline := now.Add(4 * time.Second); len(p.Maintain(now).Dials) == 0; now = now.Add(100 * time.Millisecond) {
		if now.After(deadline) {
			t.Fatal("the proxy stays on members that answer pings but serve no call")
		}
	}
}

func TestProxyFollowsARestoreToOneMember(t *testing.T) {
	knownbug.ExpectFailure(t, 405, "refuses the restored cluster")
	p, _ := connectTwoOfThree()
	restored := p.members[0].Endpoint
	for _, m := range p.ListMembers() {
		p.RemoveMember(m, errFailed, startTime)
	}
	for now := startTime; now.Sub(startTime) < time.Minute; now = now.Add(100 * time.Millisecond) {
		for _, e := range p.Maintain(now).Dials {
			if e == restored {
				p.RecordConnection(e, Identity{ClusterID: 2, MemberID: 9}, 0, now)
			} else {
				p.RecordDialFailure(e, now)
			}
		}
	}
	if p.GetClusterID() != 2 {
		t.Error("the proxy refuses the restored cluster")
	}
}
