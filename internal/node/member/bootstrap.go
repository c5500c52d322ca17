package member

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/storage"
)

const (
	discoveryInterval = 25 * time.Millisecond
	discoveryTimeout  = 2 * time.Second
	// notAddedTimeout is how long a running cluster may deny this member, because
	// the answers can come from members that have not seen its addition yet.
	notAddedTimeout = 10 * time.Second
	// waitLogInterval is the period of the log line that names the missing members.
	waitLogInterval = 5 * time.Second
)

// run is the life of a member, from opening its directory until Stop.
func (m *Member) run() {
	defer m.transport.Close()
	store, err := m.openStorage(storage.Config{
		FS: m.config.FS, Directory: m.config.DataDirectory, OpenMarker: m.openMarker, Logger: m.config.Logger,
		SegmentBytes: m.config.SegmentBytes, Machine: state.Config{Store: mvcc.Config{MemoryBytes: m.config.Limits.StoreBytes}},
		RestoredLogBytes: min(m.config.MaxLogBytes, storage.DefaultRestoredLogBytes),
	})
	if err != nil {
		m.cancel(err)
		return
	}
	n, err := m.prepareNode(store)
	if err != nil {
		m.cancel(err)
		store.CloseWithoutFlush()
		return
	}
	m.node.Store(n)
	close(m.started)
	n.run()
}

func (m *Member) openMarker(encodedIdentity []byte) (storage.Marker, error) {
	identity, err := formation.DecodeIdentity(encodedIdentity)
	if err != nil || !identity.IsFormed {
		return nil, err
	}
	marker, err := storage.OpenFileMarker(m.config.MarkerDirectory, identity.ClusterID, identity.ID)
	if m.markerError.Store(nil); err != nil {
		m.markerError.Store(&err)
	}
	return marker, err
}

// prepareNode establishes the member's identity, forming or joining a cluster if necessary.
func (m *Member) prepareNode(store *storage.Storage) (*node, error) {
	restored := store.TakeRestored()
	var recorded formation.Identity
	if encoded := store.ReadIdentity(); encoded != nil {
		var err error
		if recorded, err = formation.DecodeIdentity(encoded); err != nil {
			return nil, fmt.Errorf("data directory %q: %w", m.config.DataDirectory, err)
		}
	}
	if recorded.IsFormed {
		var err error
		if recorded.FirstConfiguration, err = store.ReadFirstConfiguration(); err != nil {
			m.config.Logger.Warn("cannot read the cluster's first members; an empty peer may need --initial-cluster-state=existing", "error", err)
		}
		n := newNode(m, store, recorded, restored, false)
		// No answer may precede the node, because a sole voter relies on the first one that it gets.
		m.loadedNode.Store(n)
		m.identity.Store(&recorded)
		n.deferLearners()
		return n, n.validateDirectory()
	}
	predecessor := m.readHostRecord(m.getMembershipRecordPath())
	identity, err := m.formCluster(store, recorded, predecessor)
	if err != nil {
		return nil, err
	}
	switch {
	case !identity.IsFounder():
		restored.DiskStatus = raft.DiskStale
	case identity.Nonce == recorded.Nonce:
		// An earlier process drew the nonce, so the directory may be an old copy.
		restored.DiskStatus = raft.DiskUnverified
	default:
		restored.DiskStatus = raft.DiskVerified
	}
	// Only the founders' first peer URLs prove the cluster's token, so they must outlive the founders' directories.
	if !identity.IsFounder() {
		if err := store.WriteFirstConfiguration(identity.FirstConfiguration); err != nil {
			return nil, err
		}
	}
	if err := store.WriteInitialStatus(&restored); err != nil {
		return nil, err
	}
	if err := m.recordIdentity(store, identity, identity); err != nil {
		return nil, err
	}
	m.config.Logger.Info("became a member of the cluster", "cluster_id", replica.FormatID(identity.ClusterID),
		"member_id", replica.FormatID(identity.ID), "is_founder", identity.IsFounder())
	n := newNode(m, store, identity, restored, restored.DiskStatus == raft.DiskVerified)
	n.startPeerURLHistory(nil)
	return n, nil
}

// formCluster returns a formed identity, which is not recorded yet.
func (m *Member) formCluster(store *storage.Storage, recorded, predecessor formation.Identity) (formation.Identity, error) {
	// After a restore at other addresses, --initial-cluster may still list the former ones. One of another member is a mistake.
	ownURLs := m.getOwnURLs()
	if restored := recorded.Position.Configuration; restored != nil && formation.FindByPeerURLs(restored, ownURLs) == nil {
		ownURLs = slices.Concat(ownURLs, m.config.AdvertisePeerURLs)
	}
	peers := formation.ListRestoredPeers(recorded, m.config.Name, ownURLs)
	if peers == nil {
		if m.config.FormationError != nil {
			return recorded, m.config.FormationError
		}
		peers = m.config.InitialCluster
	}
	nonce := recorded.Nonce
	if nonce == 0 {
		nonce = rand.Uint64() | 1
	}
	identity, err := formation.NewIdentity(m.config.Name, m.config.InitialClusterToken, peers, nonce, store.Machine().Origin())
	if err != nil {
		return identity, err
	}
	if err := formation.CheckRestored(recorded, identity); err != nil {
		return identity, err
	}
	identity.MaxVersion = m.getMaxVersion()
	// A restored directory is for a new cluster, whichever way its member joined the old one.
	joinsOnly := m.config.JoinsExistingCluster && identity.StateDigest == 0
	if joinsOnly && len(peers) == 1 {
		return identity, errors.New("--initial-cluster-state=existing, but --initial-cluster names no other member and the data directory is empty")
	}
	// A sole founder has no peer to ask whether it was wiped after its cluster grew.
	if len(peers) == 1 && identity.StateDigest == 0 {
		if clusterID := m.transport.WaitForDialingCluster(m.ctx); clusterID != 0 {
			return identity, fmt.Errorf("the data directory is empty and --initial-cluster names only this member, but cluster %x expects a member at its peer URL; "+
				"to rejoin it, list its members in --initial-cluster with --initial-cluster-state=existing; to form a new cluster, stop those members first", clusterID)
		}
	}
	// A new cluster would elect a leader without the quarantined data, and then delete it.
	hasQuarantine := store.GetQuarantineReason() != ""
	if hasQuarantine && len(peers) == 1 {
		return identity, m.newUnrepairableError(store)
	}
	startedAt, loggedAt := time.Now(), time.Now()
	var expectedAt time.Time
	formerPeers := formation.ListFormerPeers(predecessor, m.config.InitialClusterToken, peers)
	for !identity.IsFormed {
		// Until the cluster is formed, a stored digest marks the restore's list, which a start with wrong flags must not replace.
		stored := identity
		if recorded.StateDigest != 0 {
			stored = recorded
		}
		stored.Nonce, stored.StateDigest = nonce, recorded.StateDigest
		if err := m.recordIdentity(store, stored, identity); err != nil {
			return identity, err
		}
		answers, failures := m.queryPeers(m.ctx, m.listOthers(peers))
		mayForm := !joinsOnly && !hasQuarantine
		if mayForm {
			if identity.StateDigest == 0 && !slices.ContainsFunc(answers, func(answer formation.Identity) bool { return answer.IsFormed }) {
				// All founders may have been wiped after their cluster grew.
				formerAnswers, formerErr := m.queryFormerPeers(predecessor, formerPeers, time.Since(startedAt))
				answers, failures = append(answers, formerAnswers...), errors.Join(failures, formerErr)
				mayForm = m.transport.GetRemainingDialWait() == 0 && formerErr == nil
				dialers, expectation := m.takeDialers(identity)
				if answers, failures = append(answers, dialers...), errors.Join(failures, expectation); expectation != nil {
					expectedAt = time.Now()
				}
			}
			answers, err = dropOtherTokens(answers, m.config.InitialClusterToken, peers)
			mayForm, failures = mayForm && time.Since(expectedAt) > discoveryTimeout, errors.Join(failures, err)
			if identity.StateDigest == 0 {
				answers, err = formation.DropReplacedClusters(identity, predecessor, answers)
				mayForm, failures = mayForm && err == nil, errors.Join(failures, err)
			}
		}
		answers, err = formation.SelectCluster(identity, answers)
		failures = errors.Join(failures, err)
		identity, err = formation.Advance(identity, answers, !mayForm)
		if err != nil && (!errors.Is(err, formation.ErrNotAdded) || time.Since(startedAt) > notAddedTimeout) {
			// The peers poll too, and should report the conflict before this member exits.
			_ = wait.Sleep(m.ctx, 10*discoveryInterval)
			return identity, err
		}
		if time.Since(loggedAt) > waitLogInterval {
			loggedAt = time.Now()
			if identity.StateDigest != 0 && recorded.StateDigest == 0 {
				failures = errors.Join(failures, errors.New("the restore listed no other member; to run this one alone, list only it in --initial-cluster"))
			}
			m.config.Logger.Warn("waiting for a running cluster, or for every initial member to start", "error", errors.Join(err, failures))
		}
		if !identity.IsFormed && wait.Sleep(m.ctx, discoveryInterval) != nil {
			return identity, m.ctx.Err()
		}
	}
	return identity, nil
}

// recordIdentity makes stored durable, and only then identity, which has the same nonce, visible to peers.
func (m *Member) recordIdentity(store *storage.Storage, stored, identity formation.Identity) error {
	if encoded := formation.AppendIdentity(nil, stored); !bytes.Equal(encoded, store.ReadIdentity()) {
		if err := store.WriteIdentity(encoded); err != nil {
			return err
		}
	}
	m.identity.Store(&identity)
	return nil
}

// dropOtherTokens removes the answers of clusters that were not formed with token, and describes them in the error.
func dropOtherTokens(answers []formation.Identity, token string, peers []formation.Peer) (kept []formation.Identity, err error) {
	for _, answer := range answers {
		if !answer.IsFormed || answer.HasToken(token, peers) || answer.IsConfiguredWithToken(token, answers) {
			kept = append(kept, answer)
		} else {
			err = fmt.Errorf("member %q runs cluster %x, which knows no founder with --initial-cluster-token=%q; "+
				"join that cluster with --initial-cluster-state=existing, or, to give up its data for a new cluster, empty that member", answer.Name, answer.ClusterID, token)
		}
	}
	return kept, err
}

func (m *Member) getMaxVersion() version.Cluster {
	return cmp.Or(m.config.MaxClusterVersion, version.MaxCluster)
}

// encodeIdentity returns this member's identity with its current configuration, or nil before it has one.
func (m *Member) encodeIdentity(appendEncoding func([]byte, formation.Identity) []byte) []byte {
	recorded := m.identity.Load()
	if recorded == nil {
		return nil
	}
	identity := *recorded
	identity.MaxVersion, identity.FirstConfiguration, identity.CommitIndex = m.getMaxVersion(), cmp.Or(identity.FirstConfiguration, identity.Position.Configuration), 0
	identity.TokenDigest = formation.ComputeTokenDigest(m.config.InitialClusterToken)
	if n := cmp.Or(m.node.Load(), m.loadedNode.Load()); n != nil {
		status := n.replica.GetRaftStatus()
		identity.IsServing, identity.HasUnconfirmedAddition = n.isServing(status), !n.identity.IsAddedBy(status.CommittedConfiguration)
		position := raft.Position{Index: status.LastIndex, Configuration: status.Configuration}
		// A member whose addition a sole voter lost in a crash would make that voter's directory look outdated.
		if status.Role == raft.RoleLeader && status.Configuration.CountVoters() == 1 {
			position = n.machine.Applied()
		}
		if identity.CommitIndex = status.CommitIndex; position.Index > identity.Position.Index && position.Configuration != nil {
			identity.Position = position
		}
	}
	return appendEncoding(nil, identity)
}

func (m *Member) answerDiscovery() []byte { return m.encodeIdentity(formation.AppendIdentity) }

func (m *Member) describeIdentity() []byte { return m.encodeIdentity(formation.AppendDescription) }

// getOwnURLs returns this member's entry in --initial-cluster, which is empty if the flags give no peer URL.
func (m *Member) getOwnURLs() []string {
	for _, peer := range m.config.InitialCluster {
		if peer.Name == m.config.Name {
			return peer.PeerURLs
		}
	}
	return nil
}

func (m *Member) listOthers(peers []formation.Peer) []formation.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer formation.Peer) bool { return peer.Name == m.config.Name })
}

// queryPeers returns the identities of the peers that answer, and the errors of those that do not.
func (m *Member) queryPeers(ctx context.Context, peers []formation.Peer) ([]formation.Identity, error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	answers := make([]formation.Identity, len(peers))
	failures := make([]error, len(answers))
	var queries sync.WaitGroup
	for i, peer := range peers {
		queries.Go(func() { answers[i], failures[i] = m.queryPeer(ctx, peer) })
	}
	queries.Wait()
	return slices.DeleteFunc(answers, func(answer formation.Identity) bool { return answer.ID == 0 }), errors.Join(failures...)
}

func (m *Member) queryPeer(ctx context.Context, peer formation.Peer) (formation.Identity, error) {
	var err error
	for _, url := range peer.PeerURLs {
		var answer []byte
		if answer, err = m.transport.Query(ctx, url); err == nil {
			return formation.DecodeDescription(answer)
		}
	}
	return formation.Identity{}, fmt.Errorf("member %q: %w", peer.Name, err)
}

func (m *Member) newUnrepairableError(store *storage.Storage) error {
	quarantine := store.ListQuarantines()[0]
	return fmt.Errorf("no other member can repair data directory %q: %s; start the other members first if there are any; otherwise %s",
		m.config.DataDirectory, quarantine.Reason, describeExport(quarantine.Path))
}

// validateDirectory refuses a directory that this member cannot safely run on.
func (n *node) validateDirectory() error {
	configuration := n.replica.GetRaftStatus().Configuration
	// An emptied directory has only the initial configuration. If the cluster has
	// grown since, its other members dial this one.
	if n.isRepair && configuration.CountVoters() == 1 && len(n.config.InitialCluster) == 1 &&
		n.transport.WaitForDialingCluster(n.ctx) != n.identity.ClusterID {
		return n.newUnrepairableError(n.storage)
	}
	for _, other := range configuration.Members {
		if other.Name == n.config.Name && other.ID != n.identity.ID && n.identity.Name != n.config.Name {
			return fmt.Errorf("data directory %q belongs to member %q, not to --name=%q", n.config.DataDirectory, n.identity.Name, n.config.Name)
		}
	}
	if err := n.waitForMigratingPeer(); err != nil {
		return err
	}
	recordedURLs := n.readPeerURLHistory()
	if err := n.confirmDirectory(recordedURLs); err != nil {
		return err
	}
	if err := n.checkPreviousCluster(); err != nil {
		return err
	}
	n.startPeerURLHistory(recordedURLs)
	return nil
}
