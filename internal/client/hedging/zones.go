package hedging

import (
	"cmp"
	"time"
)

// A fault shows only in a comparison, and the members of a zone may share one. See journal/slow-zone-clients.md. The invariants are:
//
//   - The two connections are in different zones, if an endpoint of the same role allows that. Calls still follow compareRanks.
//   - A zone is faulty from the failure of a member in it until a member in it is not suspect. Members without a zone have none.
//   - While a member of another zone is not suspect, a faulty zone gets one dial, and then backs off as one endpoint does.
//     Its new members are on probation. So a client's dials and stream moves do not grow with the size of that zone.

// PreferZone ranks the members in zone before the others of their role.
func (p *Policy) PreferZone(zone string) { p.zone = zone }

// compareConnectionRanks orders the endpoint that should have a connection first.
func compareConnectionRanks(a, b *Endpoint) int {
	return cmp.Or(compareRoles(a, b), compareBools(a.isRedundant, b.isRedundant), compareRanks(a, b))
}

// markRedundantEndpoints sets isRedundant, and must follow each change of compareRanks.
func (p *Policy) markRedundantEndpoints() {
	var best *Endpoint
	for _, m := range p.members {
		if !m.hasFailed() && (best == nil || compareRanks(m.Endpoint, best) < 0) {
			best = m.Endpoint
		}
	}
	for _, e := range p.endpoints {
		e.isRedundant = best != nil && e.zone == best.zone && compareRanks(best, e) < 0
	}
}

// recordZoneFault follows the failure of the member at e.
func (p *Policy) recordZoneFault(e *Endpoint) {
	if e.zone == "" || p.zoneFaults[e.zone] != nil {
		return
	}
	if p.zoneFaults == nil {
		p.zoneFaults = make(map[string]*failureSeries)
	}
	p.zoneFaults[e.zone] = &failureSeries{}
}

func (p *Policy) updateZoneFaults() {
	for _, m := range p.members {
		if m.hasFailed() {
			p.recordZoneFault(m.Endpoint)
		}
	}
	for _, m := range p.members {
		if !m.IsSuspect() {
			delete(p.zoneFaults, m.Endpoint.zone)
		}
	}
}

// findZoneFault returns the dials into the zone of e if that is faulty and a member of another one is not suspect, and otherwise nil.
func (p *Policy) findZoneFault(e *Endpoint) *failureSeries {
	if len(p.zoneFaults) == 0 || !p.members.hasUnsuspectedMember() {
		return nil
	}
	return p.zoneFaults[e.zone]
}

// getDialTime returns when the backoffs of e and of its zone end.
func (p *Policy) getDialTime(e *Endpoint, bounds backoff) time.Time {
	dialTime := e.getRetryTime(bounds)
	if fault := p.findZoneFault(e); fault != nil && fault.getRetryTime(bounds).After(dialTime) {
		return fault.getRetryTime(bounds)
	}
	return dialTime
}

// getTurnTime rotates the dials into a faulty zone, so that two dead members do not hide a healthy third.
func (p *Policy) getTurnTime(e *Endpoint) time.Time {
	if p.findZoneFault(e) == nil {
		return time.Time{}
	}
	return e.lastFailureTime
}
