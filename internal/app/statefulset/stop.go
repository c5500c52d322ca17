package statefulset

import (
	"context"
	"errors"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// stopTimeout bounds how long a terminating pod waits for a leader, for the first status of its member, or for its own removal while the quorum does not need it.
	stopTimeout = 30 * time.Second
	// minRedundantVoterCount is the size from which a cluster can serve without one voter.
	minRedundantVoterCount = 3
)

// StopCheck is what a member knows about the effect of a stop. It is zero if the member does not vote.
type StopCheck struct {
	VoterCount int
	HasLeader  bool
	// Err says why the remaining voters would not serve.
	Err error
}

// delayStop keeps a terminating pod running while the quorum needs it, because the StatefulSet controller replaces a pod whatever
// the state of those with lower ordinals. A pod beyond the replica count also waits for its removal. The grace period bounds the wait.
func (p *pod) delayStop(ctx context.Context) {
	// check is the latest that the member has answered.
	check := StopCheck{VoterCount: minRedundantVoterCount}
	for deadline := time.Now().Add(stopTimeout); ; {
		replicaCount, scaleErr := p.scale.readRemainingCount(ctx)
		if errors.Is(scaleErr, errInaccessible) || scaleErr == nil && replicaCount == 0 {
			return
		}
		isExcess := scaleErr == nil && p.ordinal >= replicaCount
		var removalErr error
		if isExcess {
			removalErr = p.reconcileMembers(ctx, replicaCount)
		}
		endpoints := []string{p.clientURL.String()}
		for ordinal := range replicaCount {
			if ordinal != p.ordinal {
				endpoints = append(endpoints, p.formatURL(p.clientURL, ordinal))
			}
		}
		current, checkErr := p.CheckStop(ctx, endpoints, func(name string) bool {
			return name == p.Settings.Name || isExcess && p.parseOrdinal(name) >= replicaCount
		})
		if checkErr == nil {
			check = current
		}
		if !isExcess && check.VoterCount < minRedundantVoterCount {
			return
		}
		if check.Err != nil && check.HasLeader {
			deadline = time.Now().Add(stopTimeout)
		}
		err := errors.Join(checkErr, check.Err, removalErr)
		if err == nil || time.Now().After(deadline) || wait.Sleep(ctx, retryInterval) != nil {
			return
		}
		p.logWarning("delaying the stop of this pod", err)
	}
}
