package hedging

import "slices"

// endpointList starts with the given endpoints.
type endpointList []*Endpoint

func (l endpointList) findEndpoint(url string) *Endpoint {
	if index := slices.IndexFunc(l, func(e *Endpoint) bool { return e.URL == url }); index >= 0 {
		return l[index]
	}
	return nil
}

func (l endpointList) isGivenURL(url string) bool {
	e := l.findEndpoint(url)
	return e != nil && e.isGiven
}

func (l endpointList) countGivenEndpoints() int {
	if index := slices.IndexFunc(l, func(e *Endpoint) bool { return !e.isGiven }); index >= 0 {
		return index
	}
	return len(l)
}

// memberList is a set of connections.
type memberList []*Member

// hasDuplicate reports whether a connection to e that reports memberID would add nothing. It may have another path than an unresponsive one.
// A proxy reports the ID of whichever member it uses, so only an equal URL suggests the same proxy, and a balancer may lead to another.
func (l memberList) hasDuplicate(e *Endpoint, memberID uint64) bool {
	return slices.ContainsFunc(l, func(m *Member) bool {
		return m.identity.MemberID == memberID && !m.isUnresponsive && (!m.identity.LacksRequestIDs || m.Endpoint.URL == e.URL && !m.hasFailed())
	})
}

// mayShareFault reports whether one fault explains delays at a and b. A zone does so only beside a member of another one.
func (l memberList) mayShareFault(a, b *Endpoint) bool {
	return a == b || a.zone == b.zone && slices.ContainsFunc(l, func(m *Member) bool { return m.Endpoint.zone != a.zone })
}

func (l memberList) hasUnsuspectedMember() bool {
	return slices.ContainsFunc(l, func(m *Member) bool { return !m.IsSuspect() })
}
