package member

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/storage"
)

const (
	discoveryInterval = 25 * time.Millisecond
	discoveryTimeout  = 2 * time.Second
)

// run is the life of a member, from opening its directory until Stop.
func (m *Member) run() {
	defer m.transport.Close()
	if m.config.MemoryShortage != nil {
		<-m.ctx.Done()
		return
	}
	store, err := m.openStorage(storage.Config{
		CheckMemory: m.newLoadingCheck(),
		FS:          m.config.FS, Directory: m.config.DataDirectory, OpenMarker: m.disk.openMarker, Logger: m.config.Logger,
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
	store.SetTurn(n.newMaintenanceTurn())
	m.node.Store(n)
	close(m.started)
	n.run()
}

// prepareNode establishes the member's identity, forming or joining a cluster if necessary.
func (m *Member) prepareNode(store *storage.Storage) (*node, error) {
	if err := m.lineage.load(store); err != nil {
		return nil, err
	}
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
		if err := m.markRolledBackDisk(store, recorded, &restored); err != nil {
			return nil, err
		}
		n := newNode(m, store, recorded, restored, false)
		n.location.recognizeOriginal()
		// No response may precede the node, because a single voter relies on the first one that it gets.
		m.loadedNode.Store(n)
		m.identity.Store(&recorded)
		n.deferLearners()
		return n, n.validateDirectory()
	}
	if err := selectLayout(store, m.config.getMaxVersion()); err != nil {
		return nil, err
	}
	identity, err := m.formCluster(store, recorded)
	if err != nil {
		return nil, err
	}
	if err := selectLayout(store, identity.Position.Configuration.GetVersion()); err != nil {
		return nil, err
	}
	switch {
	case !identity.IsInitialMember():
		restored.DiskStatus = raft.DiskStale
	case identity.Nonce == recorded.Nonce:
		// An earlier process drew the nonce, so the directory may be an old copy.
		restored.DiskStatus = raft.DiskUnverified
	default:
		restored.DiskStatus = raft.DiskVerified
	}
	// Only the initial members' first peer URLs prove the cluster's token, so they must outlive the initial members' directories.
	if !identity.IsInitialMember() {
		if err := store.WriteFirstConfiguration(identity.FirstConfiguration); err != nil {
			return nil, err
		}
	}
	if err := m.lineage.adoptSuccession(store, identity.Succession); err != nil {
		return nil, err
	}
	restored.HardState.Term = m.selectFirstTerm(identity, store.Machine(), restored.HardState.Term)
	if err := store.WriteInitialStatus(&restored); err != nil {
		return nil, err
	}
	if err := m.recordIdentity(store, identity, identity); err != nil {
		return nil, err
	}
	// A restored directory has its own source. Any other can have an outdated one, which a quarantine has left.
	if store.Machine().Origin() == 0 && identity.Source != m.lineage.current.Load().Source {
		err := m.lineage.updateLineage(store, func(lineage *formation.Lineage) {
			lineage.Source, lineage.Forced.ClusterID = identity.Source, identity.ForcedClusterID
		})
		if err != nil {
			return nil, err
		}
	}
	m.guard.hasFormedRestore.Store(identity.StateDigest != 0 && identity.IsInitialMember())
	m.config.Logger.Info("became a member of the cluster", "cluster_id", replica.FormatID(identity.ClusterID),
		"member_id", replica.FormatID(identity.ID), "is_founder", identity.IsInitialMember())
	n := newNode(m, store, identity, restored, restored.DiskStatus == raft.DiskVerified)
	n.startPeerURLHistory(nil)
	return n, nil
}

// recordIdentity makes stored durable, and only then identity visible to peers. They have the same nonce if identity has a cluster ID.
func (m *Member) recordIdentity(store *storage.Storage, stored, identity formation.Identity) error {
	if encoded := formation.AppendIdentity(nil, stored); !bytes.Equal(encoded, store.ReadIdentity()) {
		if err := store.WriteIdentity(encoded); err != nil {
			return err
		}
	}
	m.identity.Store(&identity)
	return nil
}

// describeSelf returns this member's identity with its current configuration, or nil before it has one.
func (m *Member) describeSelf() *formation.Identity {
	recorded := m.identity.Load()
	if recorded == nil {
		return nil
	}
	identity := *recorded
	identity.InitialCopyLimit, identity.WriteEnd = m.config.InitialCopyLimit, raft.LogEnd{}
	identity.MaxVersion, identity.FirstConfiguration, identity.CommitIndex = m.config.getMaxVersion(), cmp.Or(identity.FirstConfiguration, identity.Position.Configuration), 0
	identity.TokenDigest = formation.ComputeTokenDigest(m.config.InitialClusterToken)
	lineage := m.lineage.current.Load()
	identity.StopsIfReplaced, identity.Succession = true, lineage.Succession
	now := time.Now()
	identity.SuccessionAge, identity.ServingDuration = max(now.Sub(lineage.AdoptedAt), 0), m.guard.serving.getDuration(now)
	identity.SourceVoters, _ = lineage.ListSourceVoters()
	identity.HasTakenSourceURL = lineage.HasSourceVoterAt(identity.FirstConfiguration)
	identity.IsForced, identity.Source, identity.ForcedClusterID, identity.IsUnchanged = lineage.Forced.ClusterID != 0, nil, 0, false
	if n := cmp.Or(m.node.Load(), m.loadedNode.Load()); n != nil {
		current := n.replica.GetStatus()
		status := current.Raft
		identity.IsServing, identity.HasUnconfirmedAddition = n.isServing(status), !n.identity.IsAddedBy(status.CommittedConfiguration)
		identity.IsUnchanged = identity.IsServing && n.isUnchanged()
		position := raft.Position{Index: status.LastIndex, Configuration: status.Configuration}
		// A member whose addition a single voter lost in a crash would make that voter's directory look outdated.
		if status.Role == raft.RoleLeader && status.Configuration.CountVoters() == 1 {
			position = n.machine.Applied()
		}
		identity.CommitIndex = status.CommitIndex
		if !status.IsImporting {
			identity.WriteEnd = current.DurableWriteEnd
		}
		if position.Index > identity.Position.Index && position.Configuration != nil {
			identity.Position = position
		}
	}
	return &identity
}

func (m *Member) encodeIdentity(appendEncoding func([]byte, formation.Identity) []byte) []byte {
	if identity := m.describeSelf(); identity != nil {
		return appendEncoding(nil, *identity)
	}
	return nil
}

func (m *Member) respondToDiscovery() []byte { return m.encodeIdentity(formation.AppendIdentity) }

func (m *Member) describeIdentity() []byte {
	return m.encodeIdentity(func(destination []byte, identity formation.Identity) []byte {
		return formation.AppendCompatibleDescription(destination, m.addConnectedPeers(identity))
	})
}

func (m *Member) addConnectedPeers(identity formation.Identity) formation.Identity {
	for _, member := range identity.Position.Configuration.Members {
		if m.transport.GetLinkStats(member.ID).Mode != transport.ModeDown {
			identity.ConnectedPeers = append(identity.ConnectedPeers, formation.ReplacedMember{ID: member.ID, Generation: member.Generation})
		}
	}
	return identity
}

func (m *Member) newUnrepairableError(store *storage.Storage) error {
	quarantine := store.ListQuarantines()[0]
	return fmt.Errorf("no other member can repair data directory %q: %s; start the other members first if there are any; otherwise %s",
		m.config.DataDirectory, quarantine.Reason, describeExport(quarantine.Path))
}

// validateDirectory rejects a directory that this member cannot safely run on.
func (n *node) validateDirectory() error {
	configuration := n.replica.GetRaftStatus().Configuration
	// An emptied directory has only the initial configuration. If the cluster has
	// grown since, its other members dial this one.
	if n.isRepair && configuration.CountVoters() == 1 && len(n.config.InitialCluster) == 1 &&
		n.transport.WaitForDialingCluster(n.ctx) != n.identity.ClusterID {
		return n.member.newUnrepairableError(n.storage)
	}
	for _, other := range configuration.Members {
		if other.Name == n.config.Name && other.ID != n.identity.ID && n.identity.Name != n.config.Name {
			return fmt.Errorf("data directory %q belongs to member %q, not to --name=%q", n.config.DataDirectory, n.identity.Name, n.config.Name)
		}
	}
	if err := n.waitForMigratingPeer(); err != nil {
		return err
	}
	if err := n.checkReplacementAtStart(); err != nil {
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
