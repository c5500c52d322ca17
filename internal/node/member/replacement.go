package member

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/storage"
)

// This file collects the inputs of formation.Survey, and stops the member on its result.

const (
	// startSurveyTimeout bounds how long an unreachable peer delays a start while no member serves.
	startSurveyTimeout = time.Second
	// sessionSetupDuration is the time in which a starting member has a session with each running peer.
	sessionSetupDuration = time.Second
)

// identityGuard is the state of the checks against other clusters at this member's addresses.
type identityGuard struct {
	serving servingPeriod
	// mismatchedPeerFound holds a value once a peer URL has rejected this member's cluster ID.
	mismatchedPeerFound chan struct{}
	// hasYielded is set if this member has stopped for the cluster that it was to replace.
	hasYielded atomic.Bool
	// hasFormedRestore is set if this process has formed a restored cluster. firstRevision is 0 until that has made its revision jump.
	hasFormedRestore atomic.Bool
	firstRevision    atomic.Int64
	// formationWait, unless nil, is why the member has not formed or joined a cluster.
	formationWait atomic.Pointer[string]
	// rollbackWait, unless nil, is why the host record has made the disk stale.
	rollbackWait atomic.Pointer[string]
	// recordedMembership is the one that the host record had at the start, unless that was of another cluster.
	recordedMembership atomic.Pointer[raft.Configuration]
}

// GetSuccession returns how the member's cluster relates to earlier ones.
func (m *Member) GetSuccession() formation.Succession { return m.lineage.getSuccession() }

// IsRestored reports whether the member's cluster began with a restore, or was reinstated after one.
func (m *Member) IsRestored() bool {
	n := m.node.Load()
	return n != nil && (n.identity.StateDigest != 0 || m.GetSuccession().IsReinstated)
}

// isUnchanged implements formation.Identity.IsUnchanged for a member that serves.
func (n *node) isUnchanged() bool {
	// The restored state is at index 1, and the next entry makes the jump.
	if !n.guard.hasFormedRestore.Load() || n.machine.Applied().Index < 2 {
		return false
	}
	store := n.machine.Store()
	n.guard.firstRevision.CompareAndSwap(0, max(store.CompactRevision(), store.RevisionGaps().GetLatestEnd(), 1))
	return store.Revision() == n.guard.firstRevision.Load()
}

// recordConflict stops the member, and every later one until the operator deletes a file. That one then adopts reinstatement.
func (m *Member) recordConflict(store *storage.Storage, reason string, reinstatement formation.Succession) error {
	cause := m.lineage.newConflictError(store, reason)
	// Serving ends now, however slow the disk is.
	m.cancel(cause)
	// In the other order, a crash would look like the deletion of the file.
	err := store.MarkConflict(reason)
	if err == nil {
		err = m.lineage.updateLineage(store, func(lineage *formation.Lineage) { lineage.Reinstatement = reinstatement })
	}
	if err != nil {
		m.config.Logger.Error("cannot record the conflict with another cluster; do not start this member on the same data directory", "error", err)
	}
	return cause
}

func (n *node) stopAsReplaced(own, replacement formation.Identity) error {
	reason := fmt.Sprintf("its cluster %x was replaced by cluster %x at the peer URL of member %q; "+
		"to join that cluster, move the directory away and start again, after `etcdctl member add` unless that cluster lists this member", own.ClusterID, replacement.ClusterID, replacement.Name)
	return n.member.recordConflict(n.storage, reason, own.PlanReinstatement(replacement))
}

// listUnconnectedPeers splits the other members by whether this one has a session with them.
func (n *node) listUnconnectedPeers() (unconnected []formation.Peer, connectedIDs []uint64) {
	for _, member := range n.replica.GetRaftStatus().Configuration.Members {
		switch {
		case member.ID == n.identity.ID:
		case n.transport.GetLinkStats(member.ID).Mode == transport.ModeDown:
			unconnected = append(unconnected, formation.Peer{Name: member.Name, PeerURLs: member.PeerURLs})
		default:
			connectedIDs = append(connectedIDs, member.ID)
		}
	}
	return unconnected, connectedIDs
}

// checkReplacementAtStart asks every peer, before this member can vote or serve.
func (n *node) checkReplacementAtStart() error {
	ctx, cancel := context.WithTimeout(n.ctx, startSurveyTimeout)
	defer cancel()
	peers, _ := n.listUnconnectedPeers()
	// While the cluster serves, this member adds no risk, and detectReplacement and detectOverride decide. Only a voter has a session with every member.
	responses, _ := splitResults(n.querier.queryEach(ctx, append(peers, overrideGuard{n}.listSourcePeers()...), func(response formation.Identity) bool {
		return response.ClusterID == n.identity.ClusterID && response.IsServing && response.Position.Configuration.IsVoter(response.ID)
	}))
	record, _ := n.hostRecords.readMembershipRecord()
	own, reinstatement := *n.member.describeSelf(), n.lineage.current.Load().Reinstatement
	n.location.updateLocation(append(responses, own)...)
	survey := formation.Survey{Own: own, Responses: responses, HostRecord: record.Identity, IsStarting: true}
	if reinstatement.Epoch != 0 {
		survey.Reinstatement = reinstatement.Merge(formation.NewSuccession(time.Now()))
	}
	if replacement := survey.FindReplacement(); replacement != nil {
		return n.stopAsReplaced(own, *replacement)
	}
	if err := (overrideGuard{n}).checkOverride(responses); err != nil {
		return err
	}
	succession := own.MergeSuccessions(responses).Merge(survey.Reinstatement)
	if succession.Equal(own.Succession) {
		return nil
	}
	if err := n.lineage.adoptSuccession(n.storage, succession); err != nil {
		n.logger.Warn("cannot record which clusters this one has replaced", "error", err)
	}
	return nil
}

// detectReplacement surveys the peers whenever one is unconnected, once another cluster has answered at a peer URL.
// The transport reports that only once, and the earlier session with that peer can still count as connected then.
func (n *node) detectReplacement(ctx context.Context) error {
	startedAt := time.Now()
	wait.ForSignal(ctx, n.guard.mismatchedPeerFound)
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, directoryCheckInterval) {
		if unconnected, _ := n.listUnconnectedPeers(); len(unconnected) == 0 {
			continue
		}
		survey := formation.Survey{IsStarting: time.Since(startedAt) < sessionSetupDuration}
		survey.Responses, _ = n.querier.queryPeers(ctx, n.member.describeSelf().ListPeers())
		if err := n.checkSurvey(ctx, survey); err != nil {
			return err
		}
	}
	return nil
}

// checkSurvey completes survey with the state of this running member, and stops it on the result.
func (n *node) checkSurvey(ctx context.Context, survey formation.Survey) error {
	survey.Own = *n.member.describeSelf()
	_, survey.ConnectedIDs = n.listUnconnectedPeers()
	if replacement := survey.FindReplacement(); replacement != nil && ctx.Err() == nil {
		return n.stopAsReplaced(survey.Own, *replacement)
	}
	return nil
}
