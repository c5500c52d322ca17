package hedging

import (
	"slices"
	"time"
)

// fullHistoryLength is the length from which Identity.Incarnations may have dropped a running peer.
const fullHistoryLength = 64

// checkAdvertisedURLs reports whether the learned URL of m may be used. A copy of the volumes has the same IDs and URLs, but knows no
// process of the given cluster. A proof holds for all later processes at its URL, and for each other URL that checkUnprovenURL accepts.
func (p *Policy) checkAdvertisedURLs(m *Member, now time.Time) bool {
	isKnown := func(incarnation uint64) bool { return slices.Contains(m.identity.Incarnations, incarnation) }
	hasProof := slices.ContainsFunc(p.endpoints, func(e *Endpoint) bool { return slices.ContainsFunc(e.incarnations, isKnown) })
	p.trustsAdvertisedURLs = p.trustsAdvertisedURLs || hasProof
	if e := m.Endpoint; hasProof || p.trustsAdvertisedURLs && e.incarnations != nil {
		e.incarnations, e.verifier, e.needsProof = m.identity.Incarnations, nil, false
		return true
	}
	return p.trustsAdvertisedURLs && !m.Endpoint.needsProof && p.checkUnprovenURL(m, now)
}

// checkUnprovenURL rejects m, which has no known incarnation, while a usable voter of the given cluster has peers. Without such a voter,
// m may belong to the majority from which the given member is isolated. Only voters are compared, because only they all probe each other.
func (p *Policy) checkUnprovenURL(m *Member, now time.Time) bool {
	incarnationCount := len(m.identity.Incarnations)
	verifier := p.selectMemberWhere(func(other *Member) bool {
		return !other.hasFailed() && len(other.Endpoint.incarnations) > 1 && p.isVoter(other)
	})
	if verifier == nil || !p.isVoter(m) || incarnationCount == 0 || incarnationCount >= fullHistoryLength {
		return true
	}
	// A process without peers may be a member that has just restarted, so its rejection is not permanent.
	if incarnationCount > 1 {
		m.Endpoint.verifier = verifier
		if !verifier.IsSuspect() {
			p.setPenalty(verifier, 1, now) // The probe shows whether verifier has a quorum.
		}
	}
	return false
}

// confirmUnrelatedEndpoints keeps the URLs that were rejected for verifier, which has a quorum, unused even after verifier has failed.
func (p *Policy) confirmUnrelatedEndpoints(verifier *Member) {
	for _, e := range p.endpoints {
		if e.verifier == verifier {
			e.verifier, e.needsProof = nil, true
		}
	}
}

func (p *Policy) isVoter(m *Member) bool {
	return slices.ContainsFunc(p.endpoints, func(e *Endpoint) bool { return e.memberID == m.identity.MemberID && !e.isReplica })
}
