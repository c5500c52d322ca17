package statefulset

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// startPlan has what Kubernetes contributes to the flags of an empty pod.
type startPlan struct {
	replicaCount int
	// olderClaim, unless empty, may have the data of an earlier cluster, and no pod answers for it.
	olderClaim string
}

// readStartPlan asks only the first pod to look for claims, because no cluster forms without it.
func (p *pod) readStartPlan(ctx context.Context) (plan startPlan, err error) {
	plan.replicaCount, err = p.scale.readReplicaCount(ctx)
	if err != nil || p.ordinal != 0 || !p.needsJoin() {
		return plan, err
	}
	claims, err := p.scale.listClaims(ctx)
	plan.olderClaim = findOlderClaim(claims, plan.replicaCount)
	return plan, err
}

// findOlderClaim returns the name of a claim beyond replicaCount that predates the first pod's, or "".
// An installation creates the first pod's claim first, so that one has been replaced.
func findOlderClaim(claims []claim, replicaCount int) string {
	firstIndex := slices.IndexFunc(claims, func(c claim) bool { return c.parseOrdinal() == 0 })
	for _, c := range claims {
		if firstIndex >= 0 && c.parseOrdinal() >= replicaCount && c.Metadata.CreationTimestamp.Before(claims[firstIndex].Metadata.CreationTimestamp) {
			return c.Metadata.Name
		}
	}
	return ""
}

func (c claim) parseOrdinal() int {
	ordinal, err := strconv.Atoi(c.Metadata.Name[strings.LastIndex(c.Metadata.Name, "-")+1:])
	if err != nil {
		return -1
	}
	return ordinal
}

// describeOlderClaim says why the pod founds no cluster.
func (s startPlan) describeOlderClaim() error {
	return fmt.Errorf("this pod is empty, and the older claim %s may have data; scale up to include it, or delete it to allow a new cluster", s.olderClaim)
}

// checkEmptyStart fails if the empty pod with ordinal can neither found nor join a cluster.
func (s startPlan) checkEmptyStart(ordinal int) error {
	switch {
	case ordinal >= s.replicaCount:
		return fmt.Errorf("this pod is empty, and its ordinal %d is beyond the replica count %d", ordinal, s.replicaCount)
	case s.olderClaim != "" && s.replicaCount == 1:
		return s.describeOlderClaim()
	}
	return nil
}
