package hedging

import (
	"slices"
	"testing"
	"time"
)

// reconnectAll closes the connections of p, and returns the URLs in use a minute later. A dial of a URL without a server fails.
func reconnectAll(p *Policy, servers map[string]Identity, start time.Time) []string {
	for _, m := range p.ListMembers() {
		p.RemoveMember(m, errFailed, start)
	}
	return runDialsForMinute(p, servers, start)
}

func runDialsForMinute(p *Policy, servers map[string]Identity, start time.Time) (urls []string) {
	for now := start; now.Sub(start) < time.Minute; now = now.Add(100 * time.Millisecond) {
		for _, e := range p.Maintain(now).Dials {
			if identity, isUp := servers[e.URL]; isUp {
				p.RecordConnection(e, identity, 0, now)
			} else {
				p.RecordDialFailure(e, now)
			}
		}
	}
	for _, m := range p.ListMembers() {
		urls = append(urls, m.Endpoint.URL)
	}
	slices.Sort(urls)
	return urls
}

func TestAdvertisedURLNeedsProofOfTheSameRunningCluster(t *testing.T) {
	members := []Advertisement{{MemberID: 1, URLs: []string{"private-1", "public-1"}}, {MemberID: 2, URLs: []string{"private-2", "public-2"}}}
	for name, test := range map[string]struct {
		givenURL             string
		given, advertised    []uint64
		expectsAdvertisedURL bool
	}{
		"copy":                            {"name", []uint64{1, 2}, []uint64{3, 4}, false},
		"copy beside a second URL":        {"public-1", []uint64{1, 2}, []uint64{3, 4}, false},
		"copy beside an advertised URL":   {"private-1", []uint64{1}, []uint64{3}, false},
		"copy with release 0.5.0":         {"name", []uint64{1, 2}, nil, false},
		"given member with release 0.5.0": {"name", nil, nil, false},
		"restarted peer":                  {"name", []uint64{1, 2}, []uint64{3, 1}, true},
	} {
		p := New([]string{test.givenURL}, 1, startTime)
		urls := reconnectAll(p, map[string]Identity{
			test.givenURL: {ClusterID: 1, MemberID: 1, Members: members, Incarnations: test.given},
			"private-2":   {ClusterID: 1, MemberID: 2, Members: members, Incarnations: test.advertised},
		}, startTime)
		if slices.Contains(urls, "private-2") != test.expectsAdvertisedURL {
			t.Errorf("%s: the URLs in use are %v", name, urls)
		}
		// The given URL is gone, and the process is new. It has first the history of its predecessor, and then that of a copy.
		for index, history := range [][]uint64{test.advertised, {8}} {
			identity := Identity{ClusterID: 1, MemberID: 2, Members: members, Incarnations: append([]uint64{uint64(10 + index)}, history...)}
			urls = reconnectAll(p, map[string]Identity{"private-2": identity}, startTime.Add(time.Duration(1+index)*time.Minute))
			if slices.Contains(urls, "private-2") != (test.expectsAdvertisedURL && index == 0) {
				t.Errorf("%s: the URLs in use after a restart with the history %v are %v", name, history, urls)
			}
		}
	}
}

func TestProxiesAndMembersAreNeverMixed(t *testing.T) {
	proxy, member := Identity{ClusterID: 1, MemberID: 2, IsForeign: true, LacksRequestIDs: true}, Identity{ClusterID: 1, MemberID: 1}
	p, now := New([]string{"proxy", "member"}, 1, startTime), startTime
	for _, step := range []struct {
		name     string
		run      func(*Policy, map[string]Identity, time.Time) []string
		servers  map[string]Identity
		expected []string
	}{
		{"only the proxy is up", runDialsForMinute, map[string]Identity{"proxy": proxy}, []string{"proxy"}},
		{"the member starts", runDialsForMinute, map[string]Identity{"proxy": proxy, "member": member}, []string{"proxy"}},
		{"the proxy stops", reconnectAll, map[string]Identity{"member": member}, []string{"member"}},
		{"the proxy returns", runDialsForMinute, map[string]Identity{"proxy": proxy, "member": member}, []string{"member"}},
		{"the member stops", reconnectAll, map[string]Identity{"proxy": proxy}, nil},
	} {
		if urls := step.run(p, step.servers, now); !slices.Equal(urls, step.expected) {
			t.Fatalf("%s: the URLs in use are %v, expected %v", step.name, urls, step.expected)
		}
		now = now.Add(time.Minute)
	}
}
