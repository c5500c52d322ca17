package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/storage"
)

const (
	// dialerLifetime is how long a dial shows that its member runs. That member dials again twice in this time.
	dialerLifetime = 1200 * time.Millisecond
	// maxGateDialers bounds restoreGate.dialers.
	maxGateDialers = 64
	// formation.ServingReports.Timeout is the longer of minServingReportDuration and servingReportTimeouts election timeouts.
	minServingReportDuration = 5 * time.Second
	servingReportTimeouts    = 5
	// reportPropagationTimeout bounds how long a member delays its exit for the other initial members. It exceeds one of their rounds with unreachable peers.
	reportPropagationTimeout = 3 * discoveryTimeout
)

var errAwaitingDials = errors.New("listening for the members of an earlier cluster")

// restoreGate keeps a restored member from forming a cluster while the one that it would replace runs.
type restoreGate struct {
	member *Member
	store  *storage.Storage
	// recorded has the clusters of the backup and of the host record, and running the last ones that have answered or dialed.
	recorded, running []formation.Identity
	dialers           map[uint64]recentDialer
	// isOpen saves the queries of unreachable machines while the initial members finish their agreement.
	isOpen  bool
	reports formation.ServingReports
}

type recentDialer struct {
	identity formation.Identity
	dialedAt time.Time
}

// describeBackup returns an identity with the membership in the backup, which is nil unless this directory was restored from one that has it.
func (m *Member) describeBackup() formation.Identity {
	return formation.Identity{Position: raft.Position{Configuration: m.lineage.current.Load().Source}}
}

func (m *Member) newRestoreGate(store *storage.Storage) restoreGate {
	record, _ := m.hostRecords.readMembershipRecord()
	recorded := slices.DeleteFunc([]formation.Identity{record.Identity, m.describeBackup()}, func(cluster formation.Identity) bool { return cluster.Position.Configuration == nil })
	reports := formation.ServingReports{Timeout: max(minServingReportDuration, servingReportTimeouts*m.config.ElectionTimeout)}
	return restoreGate{member: m, store: store, recorded: recorded, dialers: map[uint64]recentDialer{}, reports: reports}
}

// listEarlierClusters returns every description of another cluster that the gate has.
func (g *restoreGate) listEarlierClusters() []formation.Identity {
	return slices.Concat(g.recorded, g.running)
}

// takeDialers returns the members that have dialed within dialerLifetime.
func (g *restoreGate) takeDialers() (dialers []formation.Identity) {
	maps.DeleteFunc(g.dialers, func(_ uint64, dialer recentDialer) bool { return time.Since(dialer.dialedAt) > dialerLifetime })
	dials := g.member.transport.MismatchedDials()
	for range len(dials) {
		identity, err := formation.DecodeDescription((<-dials).Description)
		if err == nil && len(g.dialers) < maxGateDialers {
			g.dialers[identity.ID] = recentDialer{identity, time.Now()}
		}
	}
	for _, dialer := range g.dialers {
		dialers = append(dialers, dialer.identity)
	}
	return dialers
}

// checkPredecessors returns a reason to wait, or a conflict, with which the member exits. It decides only once enough
// initial members run, so that the members of a cluster can be restored one after the other.
func (g *restoreGate) checkPredecessors(own formation.Identity, initialMembers []formation.Identity, hasEnoughInitialMembers bool) (waitReason, conflict error) {
	m, dialers := g.member, g.takeDialers()
	g.isOpen = g.isOpen && hasEnoughInitialMembers
	if g.isOpen || !hasEnoughInitialMembers {
		return nil, nil
	}
	if m.transport.GetRemainingDialWait() > 0 {
		return errAwaitingDials, nil
	}
	found := formation.Predecessors{Own: own, Recorded: g.recorded}
	peers := formation.ListPredecessorPeers(own, slices.Concat(g.recorded, dialers), m.config.InitialCluster)
	results := m.querier.queryEach(m.ctx, peers, nil)
	for _, result := range results {
		if result.err == nil && result.response.IsFormed {
			found.Running = append(found.Running, result.response)
		} else if errors.Is(result.err, transport.RejectionUnavailable) {
			found.Loading = append(found.Loading, result.peer)
		}
	}
	// An initial member that has formed the new cluster meanwhile dials too.
	found.Running = slices.DeleteFunc(append(found.Running, g.takeDialers()...), func(other formation.Identity) bool {
		return slices.Contains(other.InitialMemberNonces, own.Nonce)
	})
	// A cluster that the operator then stops is still an earlier one.
	if len(found.Running) > 0 {
		g.running = found.Running
	}
	serving, majority := formation.CheckPredecessors(found)
	hasPausedPeer := slices.ContainsFunc(results, func(result queryResult) bool { return errors.Is(result.err, transport.ErrNoResponse) })
	g.reports.Update(found.Running, serving, hasPausedPeer, time.Now())
	if sender, isFinal := g.reports.FindSender(time.Now()); sender != nil {
		if !isFinal {
			return fmt.Errorf("member %q of the earlier cluster serves, or has not yet noticed the loss of its leader", sender.Name), nil
		}
		// Otherwise the next outage of that cluster would let this member replace it.
		return nil, g.stopForServingPredecessor(own.AddServingPredecessor(formation.ServingPredecessor{ClusterID: sender.ClusterID, MemberName: sender.Name}, initialMembers))
	}
	if majority != nil {
		return fmt.Errorf("this restore replaces a cluster of which a majority still runs; stop %s", formatPeers(majority)), nil
	}
	waitReason, conflict = g.checkRemainingMembers(own, results)
	g.isOpen = waitReason == nil && conflict == nil
	return waitReason, conflict
}

// stopForServingPredecessor returns the conflict once every running recipient has adopted own.ServingPredecessor, or after reportPropagationTimeout.
// After an immediate exit they would lack enough initial members to query the earlier cluster, and could later form during its outage.
func (g *restoreGate) stopForServingPredecessor(own formation.Identity) error {
	m, reason := g.member, describeServingPredecessor(own.ServingPredecessor)
	// The conflict must outlast a crash during the wait. recordConflict repeats the write, and logs its error.
	_ = g.store.MarkConflict(reason)
	m.identity.Store(&own)
	ctx, cancel := context.WithTimeout(m.ctx, reportPropagationTimeout)
	defer cancel()
	lacksReport := func(result queryResult) bool {
		if result.err != nil {
			return errors.Is(result.err, transport.RejectionUnavailable) || errors.Is(result.err, transport.ErrNoResponse)
		}
		return result.response.IsRecipientOf(own) && !result.response.IsFormed && result.response.ServingPredecessor.ClusterID == 0
	}
	for slices.ContainsFunc(m.querier.queryEach(ctx, m.config.listOthers(own.ListPeers()), nil), lacksReport) {
		if wait.Sleep(ctx, discoveryInterval) != nil {
			break
		}
	}
	return m.recordConflict(g.store, reason, formation.Succession{})
}

// checkRemainingMembers is the part of checkPredecessors for --force-new-cluster.
func (g *restoreGate) checkRemainingMembers(own formation.Identity, results []queryResult) (waitReason, conflict error) {
	forced := g.member.lineage.current.Load().Forced
	if forced.ClusterID == 0 {
		return nil, nil
	}
	var stopped []formation.Peer
	for _, result := range slices.Concat(results, g.queryOtherFormerPeers(own, results)) {
		switch {
		case result.err == nil && result.response.Nonce == own.Nonce && !result.response.IsFormed:
			// A former peer URL leads to this process.
		case result.err == nil:
			isFinal, err := forced.CheckRemainingMember(result.response)
			if isFinal {
				return nil, g.member.recordConflict(g.store, err.Error(), formation.Succession{})
			}
			waitReason = errors.Join(waitReason, err)
		case errors.Is(result.err, transport.RejectionUnavailable), errors.Is(result.err, transport.ErrNoResponse):
			g.reports.HasAwaitedMember = true
			waitReason = errors.Join(waitReason, fmt.Errorf("the log of %s is unknown, because that member is loading or paused; "+
				"let it start, or stop it, which loses the writes that only it has", formatPeers([]formation.Peer{result.peer})))
		default:
			stopped = append(stopped, result.peer)
		}
	}
	if waitReason == nil && stopped != nil {
		g.member.config.Logger.Warn("the new cluster lacks the writes that only these members have, which do not answer", "members", formatPeers(stopped))
	}
	return waitReason, nil
}

// queryOtherFormerPeers asks the members of the earlier cluster that results lacks, which are all if the forced member has a new peer URL.
// It returns nil if one of them still serves that cluster, because the forced member is then a copy for a drill.
func (g *restoreGate) queryOtherFormerPeers(own formation.Identity, results []queryResult) []queryResult {
	peers := slices.DeleteFunc(formation.ListPredecessorPeers(own, nil, g.member.describeBackup().ListPeers()), func(peer formation.Peer) bool {
		return slices.ContainsFunc(results, func(result queryResult) bool { return slices.Equal(result.peer.PeerURLs, peer.PeerURLs) })
	})
	earlierClusterID := g.member.lineage.current.Load().Forced.ClusterID
	isServing := func(response formation.Identity) bool {
		return response.IsServing && response.ClusterID == earlierClusterID
	}
	otherResults := g.member.querier.queryEach(g.member.ctx, peers, isServing)
	if responses, _ := splitResults(otherResults); slices.ContainsFunc(responses, isServing) {
		return nil
	}
	return otherResults
}

func describeServingPredecessor(serving formation.ServingPredecessor) string {
	return fmt.Sprintf("it was restored in place of a member of cluster %x, which still serves on member %q; "+
		"to rejoin that cluster, move away the directory, which may have the only copy of some writes, and list its members in --initial-cluster; for a drill, restore at peer URLs that it does not list", serving.ClusterID, serving.MemberName)
}
