package hedging

import (
	"testing"
	"time"
)

// moveEndpoints makes every endpoint of p lead to the cluster id for a minute.
func moveEndpoints(p *Policy, id uint64, succession Succession, start time.Time) {
	for _, m := range p.ListMembers() {
		p.RemoveMember(m, errFailed, start)
	}
	for now := start; now.Sub(start) < time.Minute; now = now.Add(100 * time.Millisecond) {
		for _, e := range p.Maintain(now).Dials {
			p.RecordConnection(e, Identity{ClusterID: id, MemberID: uint64(1 + getIndex(e)), Succession: succession}, 0, now)
		}
	}
}

func TestProxyFollowsOnlyLaterRestoredClusters(t *testing.T) {
	p := New([]string{"0", "1", "2"}, 1, startTime)
	for index, step := range []struct {
		name       string
		id         uint64
		succession Succession
		expectedID uint64
	}{
		{"first cluster", 1, Succession{false, 100}, 1},
		{"new empty cluster", 2, Succession{false, 200}, 1},
		{"restore with a slow clock", 3, Succession{true, 50}, 3},
		{"replaced cluster", 1, Succession{false, 100}, 3},
		{"second restore", 4, Succession{true, 300}, 4},
		{"replaced restore", 3, Succession{true, 50}, 4},
		{"unknown earlier restore", 5, Succession{true, 250}, 4},
		{"reinstated cluster", 1, Succession{true, 301}, 1},
		{"restore that it replaces", 4, Succession{true, 300}, 1},
		{"restore by an earlier release", 6, Succession{true, 0}, 6},
		{"cluster that it replaces", 1, Succession{true, 301}, 6},
	} {
		moveEndpoints(p, step.id, step.succession, startTime.Add(time.Duration(index)*time.Minute))
		if p.GetClusterID() != step.expectedID {
			t.Fatalf("%s: cluster ID %d, expected %d", step.name, p.GetClusterID(), step.expectedID)
		}
	}
}

// The given URL is down, and another cluster answers at the advertised one.
func TestProxyFollowsNoClusterAtAnAdvertisedURL(t *testing.T) {
	for name, other := range map[string]Identity{
		"restored": {ClusterID: 2, MemberID: 9, Succession: Succession{IsRestored: true, Epoch: 200}}, "etcd with the same IDs": {ClusterID: 1, MemberID: 1, IsForeign: true},
	} {
		p := New([]string{"given"}, 1, startTime)
		own := Identity{ClusterID: 1, MemberID: 1, Members: []Advertisement{{MemberID: 1, URLs: []string{"advertised"}}}, IsForeign: other.IsForeign}
		if !own.IsForeign {
			own.Incarnations = []uint64{1}
		}
		member := p.RecordConnection(p.Maintain(startTime).Dials[0], own, 0, startTime)
		p.Maintain(startTime)
		p.RemoveMember(member, errFailed, startTime)
		for now := startTime; now.Sub(startTime) < time.Minute; now = now.Add(100 * time.Millisecond) {
			for _, e := range p.Maintain(now).Dials {
				if e.URL == "given" {
					p.RecordDialFailure(e, now)
				} else {
					p.RecordConnection(e, other, 0, now)
				}
			}
			if len(p.ListMembers()) > 0 || p.GetClusterID() != 1 {
				t.Fatalf("%s: the proxy has %d members of cluster %d, expected none of cluster 1", name, len(p.ListMembers()), p.GetClusterID())
			}
		}
	}
}

func TestProxyFollowsARestoreAtAGivenNameOfAnAdvertisedURL(t *testing.T) {
	p := New([]string{"name-1", "name-2", "name-3"}, 1, startTime)
	members := []Advertisement{{MemberID: 1, URLs: []string{"address-1"}}, {MemberID: 2, URLs: []string{"address-2"}}, {MemberID: 3, URLs: []string{"address-3"}}}
	runDials := func(start time.Time, identify func(memberID uint64) Identity) {
		for now := start; now.Sub(start) < time.Minute; now = now.Add(100 * time.Millisecond) {
			for _, e := range p.Maintain(now).Dials {
				if identity := identify(uint64(e.URL[len(e.URL)-1] - '0')); identity.ClusterID == 0 {
					p.RecordDialFailure(e, now)
				} else {
					p.RecordConnection(e, identity, 0, now)
				}
			}
		}
	}
	runDials(startTime, func(memberID uint64) Identity {
		return Identity{ClusterID: 1, MemberID: memberID, Members: members, Incarnations: []uint64{1}}
	})
	for _, m := range p.ListMembers() {
		p.RemoveMember(m, errFailed, startTime.Add(time.Minute))
	}
	runDials(startTime.Add(time.Minute), func(memberID uint64) (identity Identity) {
		if memberID == 3 {
			identity = Identity{ClusterID: 2, MemberID: 9, Succession: Succession{IsRestored: true}}
		}
		return identity
	})
	if p.GetClusterID() != 2 {
		t.Errorf("the cluster ID is %d, expected 2", p.GetClusterID())
	}
}
