package member

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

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
	// A member reports that it serves for a while after it has lost its leader or has resumed. Only a report
	// that lasts for minServingReportDuration, and for servingReportTimeouts election timeouts, stops a restored member.
	minServingReportDuration = 5 * time.Second
	servingReportTimeouts    = 5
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
	isOpen bool
	// servingSince is the first of the consecutive checks in which a member of the earlier cluster has reported that it serves, or zero.
	servingSince time.Time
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
	return restoreGate{member: m, store: store, recorded: recorded, dialers: map[uint64]recentDialer{}}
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
func (g *restoreGate) checkPredecessors(own formation.Identity, hasEnoughInitialMembers bool) (waitReason, conflict error) {
	m, dialers := g.member, g.takeDialers()
	servingSince := g.servingSince
	g.isOpen, g.servingSince = g.isOpen && hasEnoughInitialMembers, time.Time{}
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
	if serving != nil {
		g.servingSince = cmp.Or(servingSince, time.Now())
		if time.Since(g.servingSince) < max(minServingReportDuration, servingReportTimeouts*m.config.ElectionTimeout) {
			return fmt.Errorf("member %q of the earlier cluster serves, or has not yet noticed the loss of its leader", serving.Name), nil
		}
		// Otherwise the next outage of that cluster would let this member replace it.
		return nil, m.recordConflict(g.store, describeServingPredecessor(*serving), formation.Succession{})
	}
	if majority != nil {
		return fmt.Errorf("this restore replaces a cluster of which a majority still runs; stop %s", formatPeers(majority)), nil
	}
	waitReason, conflict = g.checkRemainingMembers(results)
	g.isOpen = waitReason == nil && conflict == nil
	return waitReason, conflict
}

// checkRemainingMembers is the part of checkPredecessors for --force-new-cluster.
func (g *restoreGate) checkRemainingMembers(results []queryResult) (waitReason, conflict error) {
	forced := g.member.lineage.current.Load().Forced
	if forced.ClusterID == 0 {
		return nil, nil
	}
	var stopped []formation.Peer
	for _, result := range results {
		switch {
		case result.err == nil:
			isFinal, err := forced.CheckRemainingMember(result.response)
			if isFinal {
				return nil, g.member.recordConflict(g.store, err.Error(), formation.Succession{})
			}
			waitReason = errors.Join(waitReason, err)
		case errors.Is(result.err, transport.RejectionUnavailable), errors.Is(result.err, transport.ErrNoResponse):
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

func describeServingPredecessor(serving formation.Identity) string {
	return fmt.Sprintf("it was restored in place of a member of cluster %x, which still serves on member %q; "+
		"to rejoin that cluster, empty the directory, and list its members in --initial-cluster", serving.ClusterID, serving.Name)
}
