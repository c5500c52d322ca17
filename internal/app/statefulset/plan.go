package statefulset

import (
	"context"
	"fmt"
)

// startPlan has what Kubernetes contributes to the flags of an empty pod.
type startPlan struct {
	replicaCount int
	// excessClaim, unless empty, may have the data of an earlier cluster, and no pod answers for it.
	excessClaim string
}

// readStartPlan asks only the first pod to look for claims, because no cluster forms without it.
func (p *pod) readStartPlan(ctx context.Context) (plan startPlan, err error) {
	plan.replicaCount, err = p.scale.readReplicaCount(ctx)
	if err != nil || p.ordinal != 0 || !p.needsJoin() {
		return plan, err
	}
	claims, err := p.scale.listClaims(ctx)
	plan.excessClaim = findExcessClaim(claims, plan.replicaCount)
	return plan, err
}

// findExcessClaim returns the name of a claim beyond replicaCount that may have data, or "".
// A new pending claim has none, so it does not block an installation that is scaled down because its last pods found no node.
func findExcessClaim(claims []claim, replicaCount int) string {
	for _, c := range claims {
		if c.ordinal >= replicaCount && c.mayHaveData() {
			return c.Metadata.Name
		}
	}
	return ""
}

// describeExcessClaim says why the pod founds no cluster.
func (s startPlan) describeExcessClaim() error {
	return fmt.Errorf("this pod is empty, and the claim %s beyond the replica count may have data; scale up to include it, or delete it to allow a new cluster", s.excessClaim)
}

// checkEmptyStart fails if the empty pod with ordinal can neither found nor join a cluster.
func (s startPlan) checkEmptyStart(ordinal int) error {
	switch {
	case ordinal >= s.replicaCount:
		return fmt.Errorf("this pod is empty, and its ordinal %d is beyond the replica count %d", ordinal, s.replicaCount)
	case s.excessClaim != "" && s.replicaCount == 1:
		return s.describeExcessClaim()
	}
	return nil
}
