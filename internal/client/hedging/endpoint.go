package hedging

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxLearnedEndpoints bounds the endpoints that membership lists add.
	maxLearnedEndpoints = 256
	// stableDuration is the age of a connection from which its failure does not count as a repeated one.
	stableDuration = time.Minute
)

// Endpoint is a URL at which a member may be reached.
type Endpoint struct {
	URL string

	// weight is a rendezvous hash. A proxy prefers the lowest, so all proxies together
	// use the members evenly, and again once a failed one is back.
	weight uint64
	// isFallback ranks the endpoint after all others.
	isFallback bool
	// isLocal is set for a URL of the proxy's own machine. isPreferred ranks the only such one of its group first.
	isLocal, isPreferred bool
	// zone and isReplica are those of the member that advertises the URL. rankRolesAndZones derives the other two.
	zone                               string
	isReplica, isSpared, isInOtherZone bool
	// isRedundant is set if the best usable member outranks the endpoint, and has the same zone.
	isRedundant bool
	// isGiven is set for a URL of New, and isAdvertised for one in the membership.
	isGiven, isAdvertised bool
	// clusterID is that of the latest connection, or 0 after a failed dial.
	clusterID uint64
	// succession is that of the latest connection.
	succession Succession
	// memberID is that of the member that advertises the URL, or 0.
	memberID uint64

	// dialTime is the start of the dial in progress, or zero.
	dialTime                  time.Time
	isConnected, hasConnected bool
	failureSeries
}

// failureSeries is the state of a backoff. The zero value has had no failure.
type failureSeries struct {
	// The current series of failures began at firstFailureTime. jitter, from 0.5 to 1, scales the backoff.
	firstFailureTime, lastFailureTime time.Time
	jitter                            float64
}

// Advertisement is a member that serves calls, with those of its client URLs that the proxy may use.
type Advertisement struct {
	MemberID  uint64
	URLs      []string
	Zone      string
	IsReplica bool
}

// compareRanks orders the endpoint that should get calls first.
func compareRanks(a, b *Endpoint) int {
	return cmp.Or(compareRoles(a, b), compareBools(a.isInOtherZone, b.isInOtherZone), cmp.Compare(a.weight, b.weight))
}

// compareRoles has the criteria that precede the zone.
func compareRoles(a, b *Endpoint) int {
	return cmp.Or(compareBools(a.isFallback, b.isFallback), compareBools(b.isPreferred, a.isPreferred), compareBools(a.isSpared, b.isSpared))
}

// backoff bounds the time between attempts to use an endpoint.
type backoff struct{ minDelay, maxDelay time.Duration }

// getRetryTime waits for about as long as the series has lasted.
func (s *failureSeries) getRetryTime(bounds backoff) time.Time {
	delay := min(max(s.lastFailureTime.Sub(s.firstFailureTime), bounds.minDelay), bounds.maxDelay)
	return s.lastFailureTime.Add(time.Duration(s.jitter * float64(delay)))
}

func (e *Endpoint) isInUse() bool { return e.isConnected || !e.dialTime.IsZero() }

func (s *failureSeries) hasFailed() bool { return s.jitter != 0 }

func (p *Policy) recordFailure(s *failureSeries, isRepeated bool, now time.Time) {
	if !isRepeated || !s.hasFailed() {
		s.firstFailureTime = now
	}
	s.lastFailureTime, s.jitter = now, 0.5+p.random.Float64()/2
}

func (p *Policy) addEndpoint(url string) *Endpoint {
	digest := xxhash.NewWithSeed(p.seed)
	_, _ = digest.WriteString(url)
	e := &Endpoint{URL: url, weight: digest.Sum64(), isLocal: p.isLocal != nil && p.isLocal(url)}
	p.endpoints = append(p.endpoints, e)
	return e
}

// SetMembership replaces the learned endpoints with those of a linearizable list.
func (p *Policy) SetMembership(members []Advertisement, now time.Time) {
	for _, e := range p.endpoints {
		e.isAdvertised, e.memberID = false, 0
	}
	p.learnEndpoints(members)
	p.endpoints = slices.DeleteFunc(p.endpoints, func(e *Endpoint) bool {
		return !e.isGiven && !e.isAdvertised && !e.isInUse()
	})
	p.wakeAt(now)
}

// learnEndpoints adds one URL for each member, so that all members have the same chance. Unless canCheckURLs holds, it only describes the given ones.
func (p *Policy) learnEndpoints(members []Advertisement) {
	for _, member := range members[:min(len(members), maxLearnedEndpoints)] {
		urls := slices.DeleteFunc(slices.Clone(member.URLs), func(url string) bool {
			return slices.ContainsFunc(members, func(other Advertisement) bool {
				return other.MemberID != member.MemberID && slices.Contains(other.URLs, url)
			}) || !p.proof.canCheckURLs() && !p.endpoints.isGivenURL(url)
		})
		if len(urls) == 0 {
			continue
		}
		index := slices.IndexFunc(p.endpoints, func(e *Endpoint) bool { return slices.Contains(urls, e.URL) })
		if index < 0 {
			index = len(p.endpoints)
			p.addEndpoint(urls[0])
		}
		e := p.endpoints[index]
		e.isAdvertised, e.memberID, e.zone, e.isReplica = true, member.MemberID, member.Zone, member.IsReplica
	}
	// A single URL that no member advertises as its own may be a balancer's, which can lead to two members.
	if first := p.endpoints[0]; p.endpoints.countGivenEndpoints() == 1 && !first.isAdvertised && len(members) > 1 {
		p.endpoints = slices.Insert(p.endpoints, 1, &Endpoint{URL: first.URL, weight: first.weight + 1, isGiven: true, isLocal: first.isLocal})
	}
}

// rankEndpoints prefers the advertised endpoints, or the given ones while no other seems to be reachable.
func (p *Policy) rankEndpoints(now time.Time) {
	unreachableCount := 0
	for _, e := range p.endpoints[p.endpoints.countGivenEndpoints():] {
		if e.hasConnected {
			unreachableCount = 0
			break
		}
		if p.isDialOverdue(e, now) || !p.isDue(e.getRetryTime(holdDown), now) {
			unreachableCount++
		}
	}
	// Some of many replicas are always down.
	isConfined := unreachableCount > p.rankRolesAndZones()/2 || p.needsGivenEndpoint()
	for _, e := range p.endpoints {
		e.isFallback = isConfined && !e.isGiven || !isConfined && !e.isAdvertised
	}
	for _, e := range p.endpoints {
		// If several members share the proxy's machine, so does their network.
		isAlsoLocal := func(other *Endpoint) bool { return other != e && other.isLocal && other.isFallback == e.isFallback }
		e.isPreferred = e.isLocal && !slices.ContainsFunc(p.endpoints, isAlsoLocal)
	}
	p.markRedundantEndpoints()
}

// PreferLocalMember ranks the member on the proxy's machine first. If that machine's
// links lose packets, only this member is reached without TCP's retransmissions.
func (p *Policy) PreferLocalMember(isLocal func(url string) bool) {
	p.isLocal = isLocal
	for _, e := range p.endpoints {
		e.isLocal = isLocal(e.URL)
	}
}

// IsPreferred reports whether e is the only endpoint on the proxy's machine.
func (e *Endpoint) IsPreferred() bool { return e.isPreferred }

func (p *Policy) isDialOverdue(e *Endpoint, now time.Time) bool {
	return !e.dialTime.IsZero() && p.isDue(e.dialTime.Add(dialStagger+p.ownDelay.getMargin()), now)
}
