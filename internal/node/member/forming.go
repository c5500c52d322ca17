package member

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/storage"
)

const (
	// notAddedTimeout is how long a running cluster may deny this member, because
	// the responses can come from members that have not seen its addition yet.
	notAddedTimeout = 10 * time.Second
	// waitLogInterval is the period of the log line that names the missing members.
	waitLogInterval = 5 * time.Second
	// absentInitialMemberTimeout is how long a majority of restored members waits for the others. One that
	// starts later does not count until it has caught up.
	absentInitialMemberTimeout = 3 * time.Second
)

// forming is the state of a member that polls its peers until it has formed or joined a cluster.
type forming struct {
	*Member
	identity formation.Identity
	// peers includes this member.
	peers []formation.Peer
	// joinsOnly is true if this member never forms a cluster.
	joinsOnly bool
	gate      restoreGate
	// expectedAt is the time of the last dial from a cluster that expects this member's ID.
	expectedAt time.Time
	// minorityAt is the last time at which no majority of peers ran.
	minorityAt time.Time
}

// round is the result of one poll.
type round struct {
	responses []formation.Identity
	mayForm   bool
	// minInitialMemberCount members, including this one, may form the cluster.
	minInitialMemberCount int
	// failures has the reasons why no cluster may result.
	failures error
}

// forbidForming takes the reason, and does nothing if that is nil.
func (r *round) forbidForming(reason error) {
	r.mayForm, r.failures = r.mayForm && reason == nil, errors.Join(r.failures, reason)
}

// newForming fails if the flags and the directory allow neither to form nor to join a cluster.
func (m *Member) newForming(store *storage.Storage, recorded formation.Identity) (*forming, error) {
	// After a restore at other addresses, --initial-cluster may still list the former ones. One of another member is a mistake.
	ownURLs := m.config.getOwnURLs()
	if restored := recorded.Position.Configuration; restored != nil && formation.FindByPeerURLs(restored, ownURLs) == nil {
		ownURLs = slices.Concat(ownURLs, m.config.AdvertisePeerURLs)
	}
	peers := formation.ListRestoredPeers(recorded, m.config.Name, ownURLs)
	// A quarantine leaves the lineage without the forced state.
	if lineage := m.lineage.current.Load(); lineage.Forced.ClusterID != 0 && store.Machine().Origin() != 0 {
		peers = m.listForcedPeers(lineage.Source)
	}
	if peers == nil {
		if m.config.FormationError != nil {
			return nil, m.config.FormationError
		}
		peers = m.config.InitialCluster
	}
	nonce := recorded.Nonce
	if nonce == 0 {
		nonce = rand.Uint64() | 1
	}
	identity, err := formation.NewIdentity(m.config.Name, m.config.InitialClusterToken, peers, nonce, store.Machine().Origin())
	if err != nil {
		return nil, err
	}
	if err := formation.CheckRestored(recorded, identity); err != nil {
		return nil, err
	}
	identity.MaxVersion, identity.InitialCopyLimit = m.config.getMaxVersion(), m.config.InitialCopyLimit
	identity.MayHaveReportedOtherID = recorded.Nonce != 0
	// A restored directory is for a new cluster, whichever way its member joined the old one.
	joinsOnly := m.config.JoinsExistingCluster && identity.StateDigest == 0
	if joinsOnly && len(peers) == 1 {
		return nil, errors.New("--initial-cluster-state=existing, but --initial-cluster names no other member and the data directory is empty")
	}
	// Without a host record, a single initial member has no peer to ask whether it was erased after its cluster grew.
	record, _ := m.hostRecords.readMembershipRecord()
	if len(peers) == 1 && identity.StateDigest == 0 && len(record.ListFormerPeers(m.config.describeInitialMember(peers))) == 0 {
		if clusterID := m.transport.WaitForDialingCluster(m.ctx); clusterID != 0 {
			return nil, fmt.Errorf("the data directory is empty and --initial-cluster names only this member, but cluster %x expects a member at its peer URL; "+
				"to rejoin it, list its members in --initial-cluster with --initial-cluster-state=existing; to form a new cluster, stop those members first", clusterID)
		}
	}
	// A new cluster would elect a leader without the quarantined data, and then delete it.
	hasQuarantine := store.GetQuarantineReason() != ""
	if hasQuarantine && len(peers) == 1 {
		return nil, m.newUnrepairableError(store)
	}
	return &forming{Member: m, identity: identity, peers: peers, joinsOnly: joinsOnly || hasQuarantine, gate: m.newRestoreGate(store), minorityAt: time.Now()}, nil
}

// listForcedPeers returns this member alone, with its peer URLs in the flags or else in earlier, or nil if neither has any.
func (m *Member) listForcedPeers(earlier *raft.Configuration) []formation.Peer {
	peerURLs := m.config.AdvertisePeerURLs
	for _, member := range earlier.Members {
		if len(peerURLs) == 0 && member.Name == m.config.Name {
			peerURLs = member.PeerURLs
		}
	}
	if len(peerURLs) == 0 {
		return nil
	}
	return []formation.Peer{{Name: m.config.Name, PeerURLs: peerURLs}}
}

// formCluster returns a formed identity with its succession. Neither is recorded yet.
func (m *Member) formCluster(store *storage.Storage, recorded formation.Identity) (formation.Identity, error) {
	f, err := m.newForming(store, recorded)
	if err != nil {
		return recorded, err
	}
	defer m.guard.formationWait.Store(nil)
	// A quarantine of the identity leaves the lineage, which still describes this member's cluster.
	startedAt, ownSuccession := time.Now(), m.lineage.current.Load().Succession
	for loggedAt := startedAt; ; {
		// Until the cluster is formed, a stored digest marks the restore's list, which a start with wrong flags must not replace.
		stored := f.identity
		if recorded.StateDigest != 0 {
			stored = recorded
		}
		stored.Nonce, stored.StateDigest = f.identity.Nonce, recorded.StateDigest
		// No cluster forms with a nonce before its member has reported a tentative ID. A nonce from an earlier
		// process would make the disk unverified, and a restored majority with such a disk elects no leader.
		if f.identity.StateDigest != 0 && f.identity.ClusterID == 0 {
			stored.Nonce = recorded.Nonce
		}
		if err := m.recordIdentity(store, stored, f.identity); err != nil {
			return recorded, err
		}
		current, err := f.pollPeers()
		if err != nil {
			return recorded, err
		}
		// The proposal is public before the cluster ID, so every initial member merges all of them.
		f.identity.Succession = m.lineage.publishSuccession(formation.ProposeSuccession(f.identity, f.gate.listEarlierClusters(), startedAt)).Succession
		f.identity, err = formation.AdvanceWithMinCount(f.identity, current.responses, !current.mayForm, current.minInitialMemberCount)
		if f.identity.IsFormed {
			f.identity.Succession = f.identity.MergeSuccessions(current.responses)
			if store.GetQuarantineReason() != "" && ownSuccession.FollowsCluster(f.identity.ClusterID, current.responses) {
				return recorded, fmt.Errorf("--initial-cluster leads to cluster %x, which is older than this member's; list the members of the restored or forced cluster, or replace this member: %w",
					f.identity.ClusterID, m.newUnrepairableError(store))
			}
			return f.identity.InheritSource(current.responses), nil
		}
		if err != nil && (!errors.Is(err, formation.ErrNotAdded) || time.Since(startedAt) > notAddedTimeout) {
			// The peers poll too, and should report the conflict before this member exits.
			_ = wait.Sleep(m.ctx, 10*discoveryInterval)
			return recorded, err
		}
		if f.identity.StateDigest != 0 && recorded.StateDigest == 0 && len(f.peers) > 1 {
			current.forbidForming(errors.New("the restore listed no other member; to run this one alone, list only it in --initial-cluster"))
		}
		const waitText = "waiting for a running cluster, or for every initial member to start"
		reason := errors.Join(err, current.failures)
		if reason != nil {
			m.guard.formationWait.Store(new(fmt.Sprintf("%s: %s", waitText, strings.ReplaceAll(reason.Error(), "\n", "; "))))
		}
		if time.Since(loggedAt) > waitLogInterval {
			loggedAt = time.Now()
			m.config.Logger.Warn(waitText, "error", reason)
		}
		if err := wait.Sleep(m.ctx, discoveryInterval); err != nil {
			return recorded, err
		}
	}
}

// pollPeers returns an error only if the member must exit.
func (f *forming) pollPeers() (current round, err error) {
	current.responses, current.failures = f.querier.queryPeers(f.ctx, f.config.listOthers(f.peers))
	current.mayForm, current.minInitialMemberCount = !f.joinsOnly, len(f.peers)
	hasFormedResponse := slices.ContainsFunc(current.responses, func(response formation.Identity) bool { return response.IsFormed })
	isRestored := f.identity.StateDigest != 0
	if !f.joinsOnly {
		if isRestored {
			if reporting, isFound := f.identity.AdoptServingPredecessor(current.responses); isFound && !hasFormedResponse {
				return current, f.gate.stopForServingPredecessor(reporting)
			}
			f.allowMajority(&current)
			waitReason, conflict := f.gate.checkPredecessors(f.identity, current.responses, !hasFormedResponse && len(current.responses)+1 >= current.minInitialMemberCount)
			if conflict != nil {
				return current, conflict
			}
			current.forbidForming(waitReason)
		} else if !hasFormedResponse {
			f.seekFormerCluster(&current)
		}
		record, _ := f.hostRecords.readMembershipRecord()
		current.responses, err = formation.DropOtherTokens(f.config.describeInitialMember(f.peers), record, current.responses)
		current.mayForm, current.failures = current.mayForm && time.Since(f.expectedAt) > discoveryTimeout, errors.Join(current.failures, err)
		if !isRestored {
			current.responses, err = formation.DropReplacedClusters(f.identity, record.Identity, current.responses)
			current.forbidForming(err)
		}
	}
	current.responses, err = formation.SelectCluster(f.identity, current.responses)
	current.failures = errors.Join(current.failures, err)
	return current, nil
}

// allowMajority lowers current.minInitialMemberCount once a majority of restored members has waited for the others.
func (f *forming) allowMajority(current *round) {
	majority := len(f.peers)/2 + 1
	// A member that is loading may be of the earlier cluster.
	if len(current.responses)+1 < majority || errors.Is(current.failures, transport.RejectionUnavailable) {
		f.minorityAt = time.Now()
	}
	if time.Since(f.minorityAt) < absentInitialMemberTimeout {
		return
	}
	if record, _ := f.hostRecords.readMembershipRecord(); f.identity.MayHaveFormed(record.Identity, current.responses) {
		current.failures = errors.Join(current.failures, fmt.Errorf("this machine has already run cluster %x from the same backup, "+
			"so a majority does not suffice; restore and start every member, or restore with only those that you have in --initial-cluster", record.ClusterID))
		return
	}
	current.minInitialMemberCount = majority
}

// seekFormerCluster adds the recorded peers and the dialers to current, because all initial members may have been erased after their cluster grew.
func (f *forming) seekFormerCluster(current *round) {
	formerResponses, waitReason := f.queryFormerPeers(f.peers)
	current.forbidForming(waitReason)
	current.mayForm = current.mayForm && f.transport.GetRemainingDialWait() == 0
	dialers, expectation := f.takeDialers(f.identity)
	current.responses = slices.Concat(current.responses, formerResponses, dialers)
	current.forbidForming(expectation)
	if expectation != nil {
		f.expectedAt = time.Now()
	}
}
