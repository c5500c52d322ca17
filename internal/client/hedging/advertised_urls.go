package hedging

import "slices"

// A copy of the cluster's volumes has the same IDs and advertised URLs, but other processes. So a connection to a URL that
// was not given is used only if it reports an incarnation that an earlier connection has reported, beginning with a given one.
// No URL is ever trusted for what it, or another one, has led to before.

// maxKnownIncarnations bounds processProof.incarnations. It is enough for the reports of four connections.
const maxKnownIncarnations = 256

// processProof has what is known of the processes of the current cluster.
type processProof struct {
	// incarnations begins with those of the latest connection. It is empty if the servers report none, as up to release 0.5.0.
	incarnations []uint64
	// hasFailed is set if the latest connection had no known incarnation.
	hasFailed bool
}

// checkConnection reports whether a connection that has reported incarnations leads to the cluster of the given endpoints, and if so, adds them.
func (p *processProof) checkConnection(incarnations []uint64, isGiven bool) bool {
	isReported := func(incarnation uint64) bool { return slices.Contains(incarnations, incarnation) }
	p.hasFailed = !isGiven && !slices.ContainsFunc(p.incarnations, isReported)
	if !p.hasFailed {
		known := slices.Concat(incarnations, slices.DeleteFunc(p.incarnations, isReported))
		p.incarnations = known[:min(len(known), maxKnownIncarnations)]
	}
	return !p.hasFailed
}

// canCheckURLs reports whether a URL that was not given can be shown to lead to the current cluster.
func (p *processProof) canCheckURLs() bool { return len(p.incarnations) > 0 }

// needsGivenEndpoint reports whether all known processes may have ended, as in a power loss. Each other URL would then cost a dial in vain.
func (p *Policy) needsGivenEndpoint() bool { return p.proof.hasFailed && len(p.members) == 0 }
