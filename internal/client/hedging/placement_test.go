package hedging

import (
	"slices"
	"testing"
	"time"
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
	for name, c := range map[string]struct {
		isRestored, isAdvertised, hasRemainingMember bool
		expectedID                                   uint64
	}{
		"restore": {true, true, false, 2}, "empty cluster": {false, true, false, 1}, "no member's URL": {true, false, false, 1}, "old member answers": {true, true, true, 1},
	} {
		p, unused := connectTwoOfThree()
		restored := p.members[0].Endpoint
		if c.isAdvertised {
			p.SetMembership([]Advertisement{{MemberID: 1, URLs: []string{restored.URL}}}, startTime)
		}
		for _, m := range p.ListMembers() {
			p.RemoveMember(m, errFailed, startTime)
		}
		for now := startTime; now.Sub(startTime) < time.Minute; now = now.Add(100 * time.Millisecond) {
			for _, e := range p.Maintain(now).Dials {
				switch {
				case e == restored:
					p.RecordConnection(e, Identity{ClusterID: 2, MemberID: 9, Succession: Succession{IsRestored: c.isRestored}}, 0, now)
				case e == unused && c.hasRemainingMember:
					p.RecordConnection(e, Identity{ClusterID: 1, MemberID: 3}, 0, now)
				default:
					p.RecordDialFailure(e, now)
				}
			}
		}
		if p.GetClusterID() != c.expectedID {
			t.Errorf("%s: cluster ID %d, expected %d", name, p.GetClusterID(), c.expectedID)
		}
	}
}

func TestProxyPrefersTheMemberOnItsMachine(t *testing.T) {
	for seed := range uint64(20) {
		p := New([]string{"0", "1", "local"}, seed, startTime)
		p.PreferLocalMember(func(url string) bool { return url == "local" })
		if first := p.Maintain(startTime).Dials[0]; first.URL != "local" {
			t.Fatalf("seed %d prefers %s, expected the local member", seed, first.URL)
		}
	}
}

func TestProxyPrefersNoneOfSeveralLocalMembers(t *testing.T) {
	p := New([]string{"0", "1", "remote"}, 1, startTime)
	p.PreferLocalMember(func(url string) bool { return url != "remote" })
	p.Maintain(startTime)
	if slices.ContainsFunc(p.endpoints, (*Endpoint).IsPreferred) {
		t.Error("an endpoint is preferred")
	}
}

func TestProxyDialsOnceBothMembersAreSuspect(t *testing.T) {
	for _, passesProbe := range []bool{false, true} {
		p, _ := connectTwoOfThree()
		for _, m := range p.members {
			p.SuspectMember(m, startTime)
		}
		dialCount := len(p.Maintain(startTime).Dials)
		if passesProbe {
			p.finishProbe(p.members[0], true, startTime.Add(probeInterval))
		}
		dialCount += len(p.Maintain(startTime.Add(outageDialSpread)).Dials)
		if (dialCount == 0) != passesProbe {
			t.Errorf("%d dials with passesTrial=%t", dialCount, passesProbe)
		}
	}
}
