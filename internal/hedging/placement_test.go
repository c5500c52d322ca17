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

func TestProxyPrefersTheMemberOnItsMachine(t *testing.T) {
	knownbug.ExpectFailure(t, 412, "expected the local member")
	const localURL = "http://127.0.0.1:2379"
	for seed := range uint64(20) {
		if first := New([]string{"http://192.0.2.1:2379", "http://192.0.2.2:2379", localURL}, seed, startTime).Maintain(startTime).Dials[0]; first.URL != localURL {
			t.Fatalf("seed %d prefers %s, expected the local member", seed, first.URL)
		}
	}
}

func TestProxyDialsOnceBothMembersAreSuspect(t *testing.T) {
	knownbug.ExpectFailure(t, 404, "waits for the trials")
	p, _ := connectTwoOfThree()
	for _, m := range p.members {
		p.SuspectMember(m, startTime)
	}
	if len(p.Maintain(startTime).Dials)+len(p.Maintain(startTime.Add(outageDialSpread)).Dials) == 0 {
		t.Error("the proxy waits for the trials of both members, which outlast a short lease")
	}
}
