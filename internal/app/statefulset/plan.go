package statefulset

import (
	"context"
	"errors"
	"fmt"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/storage"
)

// startPlan has what Kubernetes contributes to the flags of an empty pod.
type startPlan struct {
	replicaCount int
	// excessClaim, unless empty, may have the data of an earlier cluster, and no pod answers for it.
	excessClaim string
	// formationRecord, unless empty, is the ConfigMap which says that the release has had a cluster.
	formationRecord string
}

// readStartPlan asks only the first pod to look for an earlier cluster, because no cluster forms without it.
func (p *pod) readStartPlan(ctx context.Context) (plan startPlan, err error) {
	plan.replicaCount, err = p.scale.readReplicaCount(ctx)
	if err != nil || p.ordinal != 0 || !p.needsJoin() {
		return plan, err
	}
	claims, err := p.scale.listClaims(ctx)
	plan.excessClaim = findExcessClaim(claims, plan.replicaCount)
	hasFormed, recordErr := p.scale.readFormationRecord(ctx)
	// A restored directory has no identity either, but forms no empty cluster.
	if hasFormed && !storage.HasCheckpoint(vfs.OS{}, p.Settings.DataDirectory) {
		plan.formationRecord = p.setName + formationRecordSuffix
	}
	return plan, errors.Join(err, recordErr)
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

// checkFounding returns the reason why the pod founds no cluster, or nil.
func (s startPlan) checkFounding() error {
	switch {
	case s.excessClaim != "":
		return fmt.Errorf("this pod is empty, and the claim %s beyond the replica count may have data; scale up to include it, or delete it to allow a new cluster", s.excessClaim)
	case s.formationRecord != "":
		return fmt.Errorf("this pod is empty, but this release has had a cluster; if no other pod has its data, restore a backup, "+
			"or allow an empty cluster with `kubectl annotate configmap %s %s-`", s.formationRecord, formationAnnotation)
	}
	return nil
}

// checkEmptyStart fails if the empty pod with ordinal can neither found nor join a cluster.
func (s startPlan) checkEmptyStart(ordinal int) error {
	switch {
	case ordinal >= s.replicaCount:
		return fmt.Errorf("this pod is empty, and its ordinal %d is beyond the replica count %d", ordinal, s.replicaCount)
	case s.replicaCount == 1:
		return s.checkFounding()
	}
	return nil
}
