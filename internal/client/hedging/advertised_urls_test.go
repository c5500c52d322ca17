package hedging

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

// mixedNetwork has the URLs "public-1", "url-2" and "url-3" of three members. The URL "name" also leads to member 1.
type mixedNetwork struct {
	policy *Policy
	now    time.Time
	// incarnations has the URLs that accept connections.
	incarnations map[string][]uint64
	// isolatedURL redirects each probe. replicaURL is advertised by a replica.
	isolatedURL, replicaURL string
}

func newMixedNetwork(givenURL string, seed uint64, incarnations map[string][]uint64) *mixedNetwork {
	return &mixedNetwork{policy: New([]string{givenURL}, seed, startTime), now: startTime, incarnations: maps.Clone(incarnations)}
}

// runPolicy returns each URL that was in use during duration.
func (n *mixedNetwork) runPolicy(duration time.Duration) []string {
	p, usedURLs := n.policy, map[string]bool{}
	memberIDs := map[string]uint64{"name": 1, "public-1": 1, "url-2": 2, "url-3": 3}
	var members []Advertisement
	for _, url := range []string{"public-1", "url-2", "url-3"} {
		members = append(members, Advertisement{MemberID: memberIDs[url], URLs: []string{url}, IsReplica: url == n.replicaURL})
	}
	for endTime := n.now.Add(duration); n.now.Before(endTime); n.now = n.now.Add(10 * time.Millisecond) {
		plan := p.Maintain(n.now)
		for _, e := range plan.Dials {
			if incarnations, isUp := n.incarnations[e.URL]; isUp {
				p.RecordConnection(e, Identity{ClusterID: 1, MemberID: memberIDs[e.URL], Members: members, Incarnations: incarnations}, 0, n.now)
			} else {
				p.RecordDialFailure(e, n.now)
			}
		}
		for _, m := range plan.Probes {
			probe, outcome := p.NewProbe(m, n.now), OutcomeResponse
			if m.Endpoint.URL == n.isolatedURL {
				outcome = OutcomeRedirect
			}
			p.RecordOutcome(&probe, p.Advance(&probe, n.now).CopyIndex, outcome, n.now)
			p.FinishCall(&probe, n.now)
		}
		for _, m := range p.ListMembers() {
			usedURLs[m.Endpoint.URL] = true
		}
	}
	return slices.Sorted(maps.Keys(usedURLs))
}

func (n *mixedNetwork) stopServer(url string) {
	delete(n.incarnations, url)
	for _, m := range n.policy.ListMembers() {
		if m.Endpoint.URL == url {
			n.policy.RemoveMember(m, errFailed, n.now)
		}
	}
}

func TestOneRealAdvertisedURLDoesNotAdmitACopyAtTheOthers(t *testing.T) {
	for seed := range uint64(20) {
		for _, givenURL := range []string{"public-1", "name"} {
			n := newMixedNetwork(givenURL, seed, map[string][]uint64{"name": {1, 2, 3}, "public-1": {1, 2, 3}, "url-2": {5, 4, 6}, "url-3": {6, 4, 5}})
			urls := n.runPolicy(time.Minute)
			n.stopServer("name")
			n.stopServer("public-1")
			if urls = append(urls, n.runPolicy(time.Minute)...); slices.Contains(urls, "url-2") || slices.Contains(urls, "url-3") {
				t.Fatalf("seed %d, given URL %s: the client has used the copy: %v", seed, givenURL, urls)
			}
			n.incarnations["public-1"], n.incarnations["url-2"] = []uint64{7, 2}, []uint64{2, 7}
			if urls = n.runPolicy(5 * time.Minute); !slices.Equal(urls, []string{"public-1", "url-2"}) {
				t.Fatalf("seed %d, given URL %s: the URLs in use are %v, expected both that lead to the cluster", seed, givenURL, urls)
			}
		}
	}
}

func TestIsolatedVoterLeadsToItsRestartedPeersAtOnce(t *testing.T) {
	for seed := range uint64(20) {
		for _, givenURL := range []string{"public-1", "name"} {
			n := newMixedNetwork(givenURL, seed, map[string][]uint64{givenURL: {1, 2, 3}, "url-2": {5, 6, 2}, "url-3": {6, 5, 3}})
			n.isolatedURL = givenURL
			if urls := n.runPolicy(100 * time.Millisecond); !slices.Contains(urls, "url-2") && !slices.Contains(urls, "url-3") {
				t.Errorf("seed %d, given URL %s: the URLs in use are %v, expected url-2 or url-3", seed, givenURL, urls)
			}
		}
	}
}

// A power loss ends all known processes, and a restart keeps their incarnations.
func TestOnlyAPowerLossCostsARefusedConnection(t *testing.T) {
	var members []Advertisement
	for id := range uint64(20) {
		members = append(members, Advertisement{MemberID: 1 + id, URLs: []string{fmt.Sprint("url-", 1+id)}, IsReplica: id >= 3})
	}
	newServers := func(incarnations ...uint64) map[string]Identity {
		servers := map[string]Identity{}
		for _, member := range members {
			servers[member.URLs[0]] = Identity{ClusterID: 1, MemberID: member.MemberID, Members: members, Incarnations: incarnations}
		}
		return servers
	}
	for seed := range uint64(20) {
		p, now := New([]string{"url-1"}, seed, startTime), startTime
		runDialsForMinute(p, newServers(1), now)
		for _, step := range []struct {
			incarnations  []uint64
			expectedCount int
		}{{[]uint64{1, 2}, 0}, {[]uint64{3}, 1}} {
			now = now.Add(time.Hour)
			for _, m := range p.ListMembers() {
				p.RemoveMember(m, errFailed, now)
			}
			servers, refusedCount := newServers(step.incarnations...), 0
			for endTime := now.Add(time.Minute); now.Before(endTime); now = now.Add(100 * time.Millisecond) {
				plan := p.Maintain(now)
				for _, e := range plan.Dials {
					p.RecordConnection(e, servers[e.URL], 0, now)
				}
				for _, m := range plan.Retired {
					if errors.Is(m.Err, errUnrelatedProcess) {
						refusedCount++
					}
				}
			}
			if refusedCount != step.expectedCount || !p.IsReady() {
				t.Fatalf("seed %d, incarnations %v: %d connections were refused, expected %d; IsReady=%v", seed, step.incarnations, refusedCount, step.expectedCount, p.IsReady())
			}
		}
	}
}

// The process at url-2 is refused while it has no peers, and must not stay refused.
func TestRestartedMemberIsUsedAfterTheGivenOneHasStopped(t *testing.T) {
	checkRestartedMemberIsUsed(t, []uint64{5, 6, 3})
}

func TestMemberWithOnlyRebootedPeersIsUsedAfterTheGivenOneHasStopped(t *testing.T) {
	knownbug.ExpectFailure(t, 1681, "expected url-2")
	checkRestartedMemberIsUsed(t, []uint64{5, 6})
}

func checkRestartedMemberIsUsed(t *testing.T, incarnations []uint64) {
	n := newMixedNetwork("public-1", 1, map[string][]uint64{"public-1": {1, 2, 3}, "url-2": {5}})
	n.runPolicy(time.Minute)
	n.stopServer("public-1")
	n.incarnations["url-2"] = incarnations
	if urls := n.runPolicy(3 * time.Second); !slices.Contains(urls, "url-2") {
		t.Errorf("the URLs in use are %v, expected url-2", urls)
	}
}

func TestCopyIsNotUsedWhileTheGivenMemberIsIsolated(t *testing.T) {
	n := newMixedNetwork("public-1", 1, map[string][]uint64{"public-1": {1}, "url-2": {5, 4, 6}, "url-3": {6, 4, 5}})
	n.isolatedURL = "public-1"
	if urls := n.runPolicy(time.Minute); !slices.Equal(urls, []string{"public-1"}) {
		t.Errorf("the client has used the copy: %v", urls)
	}
}

// The given member has been isolated since its reboot. Its responses and those of its peers equal those of TestCopyIsNotUsedWhileTheGivenMemberIsIsolated.
func TestGivenNameOfAnIsolatedMemberLeadsToTheMajority(t *testing.T) {
	knownbug.ExpectFailure(t, 1681, "the client has not reached the majority")
	n := newMixedNetwork("name", 1, map[string][]uint64{"name": {7}, "url-2": {2, 1, 3}, "url-3": {3, 1, 2}})
	n.isolatedURL = "name"
	if urls := n.runPolicy(time.Minute); !slices.Contains(urls, "url-2") && !slices.Contains(urls, "url-3") {
		t.Errorf("the client has not reached the majority: %v", urls)
	}
}

// checkLearnedURL gives the client the advertised URL of a member that reports the incarnations in given. url-2 reports learned.
func checkLearnedURL(t *testing.T, given, learned []uint64, isolatedURL, replicaURL string, timeout time.Duration) {
	for seed := range uint64(20) {
		n := newMixedNetwork("public-1", seed, map[string][]uint64{"public-1": given, "url-2": learned})
		n.isolatedURL, n.replicaURL = isolatedURL, replicaURL
		if urls := n.runPolicy(timeout); !slices.Contains(urls, "url-2") {
			t.Fatalf("seed %d: the URLs in use within %v are %v, expected url-2", seed, timeout, urls)
		}
	}
}

func TestOneCommonIncarnationAdmitsAReplicaOrItsVoter(t *testing.T) {
	checkLearnedURL(t, []uint64{1, 2}, []uint64{5, 6, 2}, "", "public-1", 100*time.Millisecond)
	checkLearnedURL(t, []uint64{1, 3}, []uint64{5, 3}, "", "url-2", 100*time.Millisecond)
}

// In each case, a copy of the volumes at url-2 would give the same responses.
func TestGivenAdvertisedURLLeadsToMembersWithoutACommonIncarnation(t *testing.T) {
	fullHistory := make([]uint64, 64)
	for index := range fullHistory {
		fullHistory[index] = uint64(100 + index)
	}
	for name, test := range map[string]struct {
		given, learned          []uint64
		isolatedURL, replicaURL string
		timeout                 time.Duration
	}{
		"isolated since its start":     {[]uint64{1}, []uint64{5, 6}, "public-1", "", 100 * time.Millisecond},
		"isolated from rebooted peers": {[]uint64{1, 2, 3}, []uint64{5, 6}, "public-1", "", 5 * time.Second},
		"given replica":                {[]uint64{1, 2}, []uint64{5, 6}, "", "public-1", 100 * time.Millisecond},
		"learned replica":              {[]uint64{1, 3}, []uint64{5, 6}, "", "url-2", 100 * time.Millisecond},
		"learned history has wrapped":  {[]uint64{1, 2, 3}, fullHistory, "", "", 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, 1681, "expected url-2")
			checkLearnedURL(t, test.given, test.learned, test.isolatedURL, test.replicaURL, test.timeout)
		})
	}
}

func TestGivenAdvertisedURLLeadsToAMemberThatReportsNoIncarnation(t *testing.T) {
	knownbug.ExpectFailure(t, 1882, "expected url-2")
	checkLearnedURL(t, []uint64{1, 2, 3}, nil, "", "", 100*time.Millisecond)
}
