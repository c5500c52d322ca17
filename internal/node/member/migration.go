package member

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/peer/transport"
)

const (
	// earlierReleaseTimeout is how long a peer may answer with an earlier release before this
	// member exits. An operator who restarts all members at once finds some of them still stopping.
	earlierReleaseTimeout = 10 * time.Second
	migrationPollInterval = 100 * time.Millisecond
)

// waitForMigratingPeer holds back a directory below version.MinCluster until the operator evidently migrates the whole cluster. The node's
// first write makes the directory unreadable for its release, which an attempt at a rolling upgrade must not do. Safety does not depend on this wait.
func (n *node) waitForMigratingPeer() error {
	status := n.replica.GetRaftStatus()
	directory := n.describeDirectory(status)
	directoryVersion := max(n.identity.Position.Configuration.GetVersion(), status.CommittedConfiguration.GetVersion())
	if directoryVersion >= version.MinCluster {
		return nil
	}
	defer n.disk.retriedError.Store(nil)
	peers, waitLog := listAllPeers(directory), rate.Sometimes{Interval: waitLogInterval}
	for startedAt := time.Now(); ; {
		responses, queryErr := n.querier.queryPeers(n.ctx, peers)
		hasMigratingPeer, err := findMigratingPeer(n.identity.ClusterID, responses, queryErr)
		switch {
		case err == nil && (hasMigratingPeer || directory.IsSingleVoter()):
			return nil
		case err == nil:
			err = errors.New("no other member answers; start this release on them too, and list a current one in --initial-cluster")
		case time.Since(startedAt) > earlierReleaseTimeout:
			return fmt.Errorf("data directory %q is at cluster version %d, which has no rolling upgrade: %w; the data is unchanged, so either "+
				"start the earlier release again, or stop all members and then start this release on each", n.config.DataDirectory, directoryVersion, err)
		}
		n.disk.retriedError.Store(new(fmt.Errorf("waiting to migrate from cluster version %d: %w", directoryVersion, err)))
		waitLog.Do(func() { n.logger.Warn("waiting to migrate", "cluster_version", directoryVersion, "error", err) })
		if err := wait.Sleep(n.ctx, migrationPollInterval); err != nil {
			return err
		}
	}
}

// listAllPeers returns the other members of the directory's configuration, and the remaining ones of --initial-cluster.
func listAllPeers(directory formation.Directory) []formation.Peer {
	peers := slices.DeleteFunc(slices.Clone(directory.Others), func(peer formation.Peer) bool {
		return formation.FindByPeerURLs(directory.Latest, peer.PeerURLs) != nil
	})
	for _, member := range directory.Latest.Members {
		if member.ID != directory.Identity.ID {
			peers = append(peers, formation.Peer{Name: member.Name, PeerURLs: member.PeerURLs})
		}
	}
	return peers
}

// findMigratingPeer takes the results of queryPeers, and reports whether a member of clusterID is ready for the migration or past it.
// The error names a member that runs below version.MinCluster, unless the cluster has left it behind.
func findMigratingPeer(clusterID uint64, responses []formation.Identity, queryErr error) (isFound bool, err error) {
	if errors.Is(queryErr, transport.ErrOldRelease) {
		err = queryErr
	}
	for _, response := range responses {
		if response.ClusterID != clusterID {
			continue
		}
		switch versionErr := response.CheckVersion(); {
		case versionErr != nil:
			err = versionErr
		case response.Position.Configuration.GetVersion() >= version.MinCluster:
			return true, nil
		default:
			isFound = true
		}
	}
	return isFound, err
}

// describeMigration returns the elements of Status.Errors that name the voters for which the migration waits.
func (n *node) describeMigration(status raft.Status) (descriptions []string) {
	current := status.Configuration.GetVersion()
	if current >= version.MinCluster || status.Recovery == raft.RecoveryNone {
		return nil
	}
	for _, id := range n.replica.ListUnreportedVoters() {
		if missing := status.Configuration.FindMember(id); missing != nil {
			descriptions = append(descriptions, fmt.Sprintf("the migration from cluster version %d waits for voter %q (%x); start this release on it", current, missing.Name, id))
		}
	}
	return descriptions
}
