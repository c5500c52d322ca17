package hedging

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

const (
	tierVoterCount, tierZoneCount = 5, 3
	tierStep                      = 50 * time.Millisecond
)

// tier is a client of five voters and some replicas, whose URLs are their indexes. Member i is in zone i%3.
type tier struct {
	*Policy
	advertisements []Advertisement
	isFrozen       func(index int) bool
	now            time.Time
}

func listTierMembers(replicaCount int) (members []Advertisement) {
	for i := range tierVoterCount + replicaCount {
		members = append(members, Advertisement{MemberID: uint64(1 + i), URLs: []string{strconv.Itoa(i)}, Zone: strconv.Itoa(i % tierZoneCount), IsReplica: i >= tierVoterCount})
	}
	return members
}

// startTier returns a client that was given the voters, after it has settled.
func startTier(seed uint64, replicaCount int, zone string, isFrozen func(index int) bool) *tier {
	c := &tier{Policy: New([]string{"0", "1", "2", "3", "4"}, seed, startTime), advertisements: listTierMembers(replicaCount), isFrozen: isFrozen, now: startTime}
	c.PreferZone(zone)
	for c.now.Sub(startTime) < 2*time.Minute {
		c.step()
	}
	return c
}

func (c *tier) step() {
	c.now = c.now.Add(tierStep)
	for _, m := range c.StartPings(time.Second, c.now) {
		if !c.isFrozen(getIndex(m.Endpoint)) {
			c.RecordPing(m, c.now)
		}
	}
	if wakeTime := c.GetWakeTime(); wakeTime.IsZero() || wakeTime.After(c.now) {
		return
	}
	plan := c.Maintain(c.now)
	for _, m := range plan.Probes {
		c.finishProbe(m, !c.isFrozen(getIndex(m.Endpoint)), c.now)
	}
	for _, e := range plan.Dials {
		if !c.isFrozen(getIndex(e)) {
			c.RecordConnection(e, Identity{ClusterID: 1, MemberID: uint64(1 + getIndex(e)), Members: c.advertisements, Incarnations: []uint64{1}}, 0, c.now)
		}
	}
}

func (c *tier) getUsedIndex() int { return getIndex(c.SelectMember().Endpoint) }

func TestClientsSpreadEvenly(t *testing.T) {
	const clientCount = 900
	for name, test := range map[string]struct {
		replicaCount int
		zone         string
		frozen       []int
		expected     []int
	}{
		"one replica shares with the voters": {1, "", nil, []int{0, 1, 2, 3, 4, 5}},
		"six replicas spare the voters":      {6, "", nil, []int{5, 6, 7, 8, 9, 10}},
		"a third of them are frozen":         {6, "", []int{5, 9}, []int{6, 7, 8, 10}},
		"own zone":                           {9, "0", nil, []int{6, 9, 12}},
		"own zone is frozen":                 {9, "0", []int{6, 9, 12}, []int{5, 7, 8, 10, 11, 13}},
		"own zone without replicas":          {0, "1", nil, []int{1, 4}},
		"unknown zone":                       {6, "other", nil, []int{5, 6, 7, 8, 9, 10}},
	} {
		counts := map[int]int{}
		for seed := range uint64(clientCount) {
			counts[startTier(seed, test.replicaCount, test.zone, func(index int) bool { return slices.Contains(test.frozen, index) }).getUsedIndex()]++
		}
		mean := clientCount / len(test.expected)
		if len(counts) != len(test.expected) || slices.ContainsFunc(test.expected, func(index int) bool { return 4*counts[index] < 3*mean || 4*counts[index] > 5*mean }) {
			t.Errorf("%s: the members have %v clients, expected about %d on each of %v", name, counts, mean, test.expected)
		}
	}
}

func TestClientsLeaveAFrozenThirdOfTheReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		zone     string
		isFrozen func(index int) bool
		timeout  time.Duration
	}{
		"their whole zone": {"0", func(index int) bool { return index%tierZoneCount == 0 }, 3 * time.Second},
		"in each zone":     {"", func(index int) bool { return index >= 25 }, 6 * time.Second},
	} {
		for seed := range uint64(1000) {
			c := startTier(seed, 30, test.zone, func(int) bool { return false })
			c.isFrozen = test.isFrozen
			for freezeTime := c.now; c.isFrozen(c.getUsedIndex()); c.step() {
				if c.now.Sub(freezeTime) > test.timeout {
					t.Fatalf("%s: client %d uses a frozen replica after %s", name, seed, test.timeout)
				}
			}
		}
	}
}

// startSlowDials returns a new client of 36 endpoints that answer no dial for duration, and its dials in order.
func startSlowDials(duration time.Duration) (p *Policy, dials []*Endpoint) {
	var urls []string
	for i := range 36 {
		urls = append(urls, strconv.Itoa(i))
	}
	p = New(urls, 1, startTime)
	for now := startTime; now.Sub(startTime) < duration; now = now.Add(tierStep) {
		if wakeTime := p.GetWakeTime(); !wakeTime.IsZero() && !wakeTime.After(now) {
			dials = append(dials, p.Maintain(now).Dials...)
		}
	}
	return p, dials
}

func TestStartingClientBacksOffWhileHandshakesQueue(t *testing.T) {
	for duration, expectedCount := range map[time.Duration]int{600 * time.Millisecond: 3, 2 * time.Second: 4, 8 * time.Second: 6} {
		if _, dials := startSlowDials(duration); len(dials) != expectedCount {
			t.Errorf("%d dials within %s, expected %d", len(dials), duration, expectedCount)
		}
	}
}

func TestConnectedClientAbandonsOnlyTheDialsThatItWouldNotUse(t *testing.T) {
	p, dials := startSlowDials(2 * time.Second)
	now := startTime.Add(2 * time.Second)
	for _, e := range dials[1:3] {
		p.RecordConnection(e, Identity{ClusterID: 1, MemberID: uint64(1 + getIndex(e))}, 0, now)
	}
	if abandoned := p.Maintain(now).Abandoned; !slices.Equal(abandoned, dials[3:]) {
		t.Errorf("abandoned %v, expected %v", abandoned, dials[3:])
	}
}
