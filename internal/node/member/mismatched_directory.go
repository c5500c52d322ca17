package member

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/peer/transport"
)

// directoryCheckInterval is the period at which a member asks its peers about a directory that they have not confirmed.
const directoryCheckInterval = time.Second

// maxUnaddedDialers bounds node.unaddedDialerIDs.
const maxUnaddedDialers = 64

func (n *node) describeDirectory(status raft.Status) formation.Directory {
	identity := n.identity
	identity.Succession = n.member.GetSuccession()
	return formation.Directory{
		Identity: identity, Latest: status.Configuration, LastIndex: status.LastIndex,
		OwnURLs: n.config.getOwnURLs(), Others: n.config.listOthers(n.config.InitialCluster),
	}
}

// confirmDirectory delays the start of a member that could serve without any member
// of --initial-cluster: as the single voter, or in a cluster of other machines.
func (n *node) confirmDirectory(recordedURLs []string) error {
	status := n.replica.GetRaftStatus()
	directory := n.describeDirectory(status)
	isUnverified := status.DiskStatus == raft.DiskUnverified
	// kubeadm's first member lists no peer, so only their dials can contradict it.
	if directory.IsSingleVoter() && isUnverified || directory.HasOtherAddress() {
		_ = wait.Sleep(n.ctx, n.transport.GetRemainingDialWait())
	}
	if !directory.IsSingleVoter() && !directory.HasOtherAddress() && directory.CountUnknownPeers() < len(directory.Others) && directory.CheckMember(n.config.Name, nil) == nil {
		return nil
	}
	// Flags that lack this member's name say nothing about its cluster, and others with an outdated peer URL nothing about its address.
	ignoresFlags := n.config.HasOutdatedInitialCluster && n.config.FormationError != nil
	// A stale disk cannot elect itself, and catches up with any leader that dials it.
	mayHaveGrown := n.canElectItself(status) && (isUnverified || n.config.JoinsExistingCluster)
	// A MemberAdd for a listed peer does not end the wait, because an old copy gets the same call. See journal/etcd-habits.md.
	mayBeCopy := status.Configuration.GetCopyLimit().GetCount() > 0
	for {
		responses, err := n.checkDirectoryWithPeers(n.ctx)
		if err != nil || ignoresFlags {
			return err
		}
		mayBeMismatched := !n.config.HasOutdatedInitialCluster && (directory.MayBeMismatched(responses) || n.config.JoinsExistingCluster && directory.MayBeOfOtherMember(n.config.Name, responses))
		mayBeOutdated := mayHaveGrown && (mayBeCopy && directory.MayBeOutdated(responses, recordedURLs) || isUnverified && directory.HasUnresponsiveLearner(responses))
		if !mayBeMismatched && !mayBeOutdated {
			return nil
		}
		n.disk.setRetriedError(fmt.Errorf("data directory %q of cluster %x lacks members of --initial-cluster or has them only as learners, so it may be an old copy or another cluster's; "+
			"start those members, or correct --initial-cluster, which must not list a member before its addition", n.config.DataDirectory, n.identity.ClusterID))
		if err := wait.Sleep(n.ctx, directoryCheckInterval); err != nil {
			return err
		}
	}
}

// detectMismatchedDirectory stops a running member on the evidence of its peers' answers and dials.
func (n *node) detectMismatchedDirectory(ctx context.Context) error {
	// At another address, the directory may lack the member that was added there.
	needsCurrentMembers := n.describeDirectory(n.replica.GetRaftStatus()).HasOtherAddress()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.detectPreviousCluster(ctx) })
	group.Go(func() error { return n.detectReplacement(ctx) })
	group.Go(func() error { return overrideGuard{n}.detectOverride(ctx) })
	group.Go(func() error { return detectForgottenRemoval(ctx, n) })
	group.Go(func() error { return n.measureServingPeriod(ctx) })
	group.Go(func() error {
		for confirmationCount := 0; ctx.Err() == nil; _ = wait.Sleep(ctx, directoryCheckInterval) {
			// A leader says nothing about the peers that are outside its cluster.
			hasLeader := n.replica.GetLeader() != 0
			if hasLeader && confirmationCount >= n.describeDirectory(n.replica.GetRaftStatus()).CountUnknownPeers() && !needsCurrentMembers && !n.hasDeferredLearner() {
				break
			}
			responses, err := n.checkDirectoryWithPeers(ctx)
			if err != nil {
				return err
			}
			confirmationCount = n.describeDirectory(n.replica.GetRaftStatus()).CountConfirmations(responses)
			needsCurrentMembers = needsCurrentMembers && !hasLeader
		}
		return nil
	})
	return group.Wait()
}

// checkDirectoryWithPeers fails if the peers' answers show that the directory is another cluster's, or an old copy that would elect itself.
func (n *node) checkDirectoryWithPeers(ctx context.Context) ([]formation.Identity, error) {
	directory := n.describeDirectory(n.replica.GetRaftStatus())
	peers := directory.Others
	for _, member := range directory.Latest.Members {
		isListed := slices.ContainsFunc(peers, func(peer formation.Peer) bool { return slices.Contains(member.PeerURLs, peer.PeerURLs[0]) })
		if directory.IsSingleVoter() && member.IsLearner && !isListed {
			peers = append(peers, formation.Peer{Name: member.Name, PeerURLs: member.PeerURLs})
		}
	}
	responses, _ := n.querier.queryPeers(ctx, peers)
	// The status must not be older than the responses.
	status := n.replica.GetRaftStatus()
	directory = n.describeDirectory(status)
	err := directory.CheckCluster(responses)
	if err == nil && !n.config.HasOutdatedInitialCluster {
		err = directory.CheckMember(n.config.Name, responses)
	}
	if err != nil {
		return nil, fmt.Errorf("data directory %q %w", n.config.DataDirectory, err)
	}
	override := overrideGuard{n}
	if err := override.checkOverride(responses); err != nil {
		return nil, err
	}
	for _, response := range responses {
		if err := override.checkRestoreMistake(response); err != nil {
			return nil, err
		}
		if err := n.checkDeferredLearner(response); err != nil {
			return nil, err
		}
		isOutdated := directory.IsOutdatedBy(response, status.LastIndex)
		if n.member.node.Load() != nil {
			// A learner can hear of a commit or a promotion before the status of its running leader has the entry.
			isOutdated = directory.LacksSender(response)
		}
		if n.canElectItself(status) && isOutdated {
			return nil, n.rejectOutdatedDirectory(response.ID)
		}
	}
	return responses, nil
}

func (n *node) canElectItself(status raft.Status) bool {
	return status.DiskStatus != raft.DiskStale && n.describeDirectory(status).IsSingleVoter()
}

// rejectsUnknownMembers holds for a single voter. It needs no unknown leader, and only a rejected dialer describes its log.
func (m *Member) rejectsUnknownMembers() bool {
	n := m.node.Load()
	return n != nil && n.canElectItself(n.replica.GetRaftStatus())
}

// checkUnknownDialer stops a single voter if the dialer, a member of its cluster that directory lacks, shows that it is an old copy.
func (n *node) checkUnknownDialer(dial transport.MismatchedDial, directory formation.Directory) error {
	dialer, err := formation.DecodeDescription(dial.Description)
	if err != nil {
		// A broken connection loses the description. The next dial has it.
		return nil
	}
	if !directory.LacksSender(dialer) {
		if !slices.Contains(n.unaddedDialerIDs, dial.DialerID) && len(n.unaddedDialerIDs) < maxUnaddedDialers {
			n.unaddedDialerIDs = append(n.unaddedDialerIDs, dial.DialerID)
			n.logger.Warn("a peer has joined by an addition that this member lacks; add it again, and start it on an empty directory",
				"peer", replica.FormatID(dial.DialerID), "name", dialer.Name)
		}
		return nil
	}
	return n.rejectOutdatedDirectory(dial.DialerID)
}

// rejectOutdatedDirectory does not let the directory catch up: if it has ever elected itself,
// it has other entries than its cluster with the same indexes and terms.
func (n *node) rejectOutdatedDirectory(witnessID uint64) error {
	cause := fmt.Errorf("data directory %q is from a time when this member was the only voter, and member %s shows that the cluster has grown since; %s",
		n.config.DataDirectory, replica.FormatID(witnessID), describeReplacement(n.config.DataDirectory))
	n.cancel(cause)
	if err := n.storage.MarkDiverged(cause.Error()); err != nil {
		n.logger.Error("cannot record that the data directory is outdated; do not start this member on it", "error", err)
	}
	return cause
}
