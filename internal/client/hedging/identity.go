package hedging

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// minorityDelay is how long a dial delays the first choice of a cluster, if the dials in progress could change it.
const minorityDelay = 5 * time.Second

var (
	// ErrMismatchedCluster is wrapped by the Err of a member of another cluster.
	ErrMismatchedCluster = errors.New("the endpoint belongs to another cluster")
	errDuplicate         = errors.New("the endpoint leads to a member that is connected already")
	errMixedServers      = errors.New("the endpoints lead to both proxies and members, and only one kind is used at a time; give only one kind")
	errUnrelatedProcess  = errors.New("the advertised URL leads to a process that no given endpoint knows, which may run on a copy of the cluster's volumes; if it does not, give this URL as an endpoint")
)

// Identity is what a new connection reports.
type Identity struct {
	ClusterID, MemberID uint64
	// Members may be stale or empty.
	Members []Advertisement
	// Succession is set for another cluster than the proxy's.
	Succession Succession
	// IsForeign is set for a server that cannot report a Succession, such as etcd. Clusters with equal flags then have equal IDs.
	IsForeign bool
	// MayReportEarlyProgress is set if the server's progress for a whole watch stream can precede events that it covers.
	MayReportEarlyProgress bool
	// LacksRequestIDs is set for a server that has no sessions, such as a proxy or etcd.
	LacksRequestIDs bool
	// Incarnations is that of requestid.SuccessionMethod. It is nil for a server that has no such field.
	Incarnations []uint64
	// HasFewClients is set if the member had few connections when this one began. So it holds for few at any time, however a fleet grows.
	HasFewClients bool
}

// GetIdentity returns what m's connection has reported, without the members and incarnations.
func (m *Member) GetIdentity() Identity { return m.identity }

// HasUniqueID reports whether no other cluster has the result of GetClusterID.
func (p *Policy) HasUniqueID() bool { return p.hasUniqueID }

// HasRequestIDs reports whether the calls go to servers with sessions, and so not to proxies or etcd.
func (p *Policy) HasRequestIDs() bool { return p.hasRequestIDs }

// GetClusterID returns the ID of the cluster of all members, or 0 before the first.
func (p *Policy) GetClusterID() uint64 { return p.clusterID }

// RecordConnection ends a dial. roundTrip is the time that the request for identity took.
// The member is used only after Maintain has admitted it.
func (p *Policy) RecordConnection(e *Endpoint, identity Identity, roundTrip time.Duration, now time.Time) *Member {
	e.dialTime, e.isConnected, e.clusterID, e.succession = time.Time{}, true, identity.ClusterID, identity.Succession
	m := &Member{Endpoint: e, identity: identity, connectTime: now, pingTime: now, roundTrip: roundTrip, minRoundTrip: roundTrip}
	p.arrivals = append(p.arrivals, m)
	p.wakeAt(now)
	return m
}

// RecordDialFailure ends a dial.
func (p *Policy) RecordDialFailure(e *Endpoint, now time.Time) {
	e.dialTime, e.clusterID = time.Time{}, 0
	p.recordFailure(&e.failureSeries, true, now)
	p.wakeAt(now)
}

// selectCluster returns the cluster to serve, or 0 while too few endpoints have answered.
//
// The first is the one that most given endpoints report, so that one wrong endpoint misleads no proxy. Only a cluster for which
// mayFollow holds replaces it: if none of its members answers and a majority of the given endpoints agree, or as the result of findRestoredCluster.
func (p *Policy) selectCluster(now time.Time) uint64 {
	given := p.endpoints[:p.endpoints.countGivenEndpoints()]
	var leadingID uint64
	leadingCount, responseCount, awaitedCount, isComplete := 0, 0, 0, true
	for _, e := range given {
		if e.clusterID == 0 {
			isComplete = isComplete && (e.hasFailed() || p.isDialOverdue(e, now))
			if p.clusterID == 0 && !e.hasFailed() && !p.isDue(e.dialTime.Add(minorityDelay), now) {
				awaitedCount++
			}
			continue
		}
		count := 0
		for _, other := range given {
			if other.clusterID == e.clusterID {
				count++
			}
		}
		responseCount++
		if count > leadingCount {
			leadingID, leadingCount = e.clusterID, count
		}
	}
	isComplete = isComplete && (awaitedCount == 0 || responseCount+awaitedCount <= 2*leadingCount)
	isUnanimous := leadingCount == responseCount && leadingCount >= targetMembers
	hasMajority := 2*leadingCount > len(given)
	isCurrent := func(e *Endpoint) bool { return e.clusterID == p.clusterID }
	if p.clusterID == 0 && (isComplete || isUnanimous || hasMajority) {
		return leadingID
	}
	if hasMajority && !slices.ContainsFunc(p.endpoints, isCurrent) && p.history.mayFollow(leadingID, p.findSuccession(leadingID)) {
		return leadingID
	}
	return cmp.Or(p.findRestoredCluster(), p.clusterID)
}

// findRestoredCluster returns the ID of a restored cluster that is at a given URL and at that of a current member, if the latest dial of each endpoint has
// failed or reached that cluster. Otherwise it returns 0. A URL that is only advertised can lead to any cluster from this network.
func (p *Policy) findRestoredCluster() uint64 {
	index := slices.IndexFunc(p.endpoints, func(e *Endpoint) bool {
		isAtURLOfMember := func(other *Endpoint) bool { return other.isAdvertised && other.clusterID == e.clusterID }
		return e.isGiven && e.clusterID != 0 && p.history.mayFollow(e.clusterID, e.succession) && slices.ContainsFunc(p.endpoints, isAtURLOfMember)
	})
	if index < 0 || slices.ContainsFunc(p.endpoints, func(e *Endpoint) bool {
		hasRival := e.clusterID == p.clusterID || e.isGiven && e.clusterID != 0
		return e.clusterID != p.endpoints[index].clusterID && (hasRival || !e.hasFailed())
	}) {
		return 0
	}
	return p.endpoints[index].clusterID
}

// findSuccession returns the latest one that a given endpoint of clusterID has reported.
func (p *Policy) findSuccession(clusterID uint64) (latest Succession) {
	for _, e := range p.endpoints {
		if e.isGiven && e.clusterID == clusterID && cmp.Or(cmp.Compare(e.succession.Epoch, latest.Epoch), compareBools(e.succession.IsRestored, latest.IsRestored)) > 0 {
			latest = e.succession
		}
	}
	return latest
}

func (p *Policy) admitArrivals(now time.Time, plan *Plan) {
	if len(p.arrivals) == 0 {
		return
	}
	formerID := p.clusterID
	p.clusterID = p.selectCluster(now)
	if p.clusterID == 0 {
		return
	}
	if p.clusterID != formerID {
		p.history.replaceCluster(formerID, p.findSuccession(p.clusterID))
		p.hasUniqueID, p.hasRequestIDs, p.proof = false, false, processProof{}
	}
	p.adoptRequestIDs(now, plan)
	p.hasUniqueID = p.hasUniqueID || p.hasRequestIDs && slices.ContainsFunc(p.arrivals, func(m *Member) bool { return m.identity.ClusterID == p.clusterID && !m.identity.IsForeign })
	if formerID == 0 {
		// The dials may have been slow, but a delay that is too short costs only copies within the budget.
		distance := min(p.arrivals[0].roundTrip, minDelay)
		p.readDelay.quantile, p.writeDelay.quantile = p.readDelay.quantile+distance, p.writeDelay.quantile+distance
	}
	for _, m := range slices.Clone(p.arrivals) {
		if !p.admitMember(m, now) {
			plan.Retired = append(plan.Retired, m)
		}
	}
	p.arrivals = nil
	// Otherwise retireExcess could prefer silent members to the new one, and the next dial would follow at once.
	p.checkPings(now)
}

// adoptRequestIDs ends the use of proxies once a member has arrived, unless one of them is still usable.
// The two kinds are never mixed, because a proxy rejects a request ID, and neither checks the fence of the other.
func (p *Policy) adoptRequestIDs(now time.Time, plan *Plan) {
	isMember := func(m *Member) bool { return m.identity.ClusterID == p.clusterID && !m.identity.LacksRequestIDs }
	if p.hasRequestIDs || p.IsReady() || !slices.ContainsFunc(p.arrivals, isMember) {
		return
	}
	p.hasRequestIDs, plan.AdoptsRequestIDs = true, true
	for _, m := range slices.Clone(p.members) {
		p.RemoveMember(m, errFailed, now)
		plan.Retired = append(plan.Retired, m)
	}
}

func (p *Policy) admitMember(m *Member, now time.Time) bool {
	switch e := m.Endpoint; {
	case m.identity.ClusterID != p.clusterID:
		p.RemoveMember(m, fmt.Errorf("%w: its cluster ID is %x, expected %x; the proxy follows only a restore at a given endpoint, and uses any other cluster after a restart",
			ErrMismatchedCluster, m.identity.ClusterID, p.clusterID), now)
		return false
	case m.identity.LacksRequestIDs == p.hasRequestIDs:
		p.RemoveMember(m, errMixedServers, now)
		return false
	case !p.proof.checkConnection(m.identity.Incarnations, e.isGiven):
		e.clusterID = 0 // It must not keep selectCluster from following a restore.
		p.RemoveMember(m, errUnrelatedProcess, now)
		return false
	case p.members.hasDuplicate(e, m.identity.MemberID):
		p.RemoveMember(m, errDuplicate, now)
		return false
	case e.hasFailed() && p.countUsableMembers() >= targetMembers, p.findZoneFault(e) != nil:
		p.setPenalty(m, probationPenalty, now)
	case e.hasFailed() && p.countUsableMembers() > 0, e.isReplica && p.countUsableMembers() >= targetMembers:
		// A new replica may still be catching up.
		p.setPenalty(m, 1, now)
	}
	p.learnEndpoints(m.identity.Members)
	m.Endpoint.hasConnected, m.identity.Members, m.identity.Incarnations, p.members = true, nil, nil, append(p.members, m)
	return true
}
