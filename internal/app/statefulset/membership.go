package statefulset

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// callTimeout bounds the calls to one endpoint in one attempt.
const callTimeout = 5 * time.Second

type clusterCall func(context.Context, *clientv3.Client, *clientv3.MemberListResponse) error

// callCluster calls use with the first of replicaCount pods and this one that has a quorum, and with the members that it lists.
func (p *pod) callCluster(ctx context.Context, replicaCount int, use clusterCall) error {
	var failures []error
	for ordinal := range max(replicaCount, p.ordinal+1) {
		endpoint := p.formatURL(p.clientURL, ordinal)
		isListed, err := p.callEndpoint(ctx, endpoint, use)
		if isListed {
			return err
		}
		failures = append(failures, fmt.Errorf("%s: %w", endpoint, err))
	}
	return errors.Join(failures...)
}

func (p *pod) callEndpoint(ctx context.Context, endpoint string, use clusterCall) (isListed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client, err := p.NewClient(ctx, endpoint)
	if err != nil {
		return false, err
	}
	defer client.Close()
	listed, err := client.MemberList(ctx)
	if err != nil {
		return false, err
	}
	// A stale DNS record can lead to a pod of another StatefulSet.
	if !slices.ContainsFunc(listed.Members, func(member *pb.Member) bool { return p.findOrdinal(member.PeerURLs) >= 0 }) {
		return false, fmt.Errorf("cluster %x has no pod of the StatefulSet %q", listed.Header.ClusterId, p.setName)
	}
	return true, use(ctx, client, listed)
}

func (p *pod) isOwnMember(member *pb.Member) bool { return p.findOrdinal(member.PeerURLs) == p.ordinal }

// reconcileMembers removes the pods beyond the replica count, and adds this one if it has no cluster.
func (p *pod) reconcileMembers(ctx context.Context, lastCount int) error {
	return p.callCluster(ctx, lastCount, func(ctx context.Context, client *clientv3.Client, listed *clientv3.MemberListResponse) error {
		members := listed.Members
		// A count that is read after the list covers every pod that has added itself to it.
		replicaCount, err := p.scale.readReplicaCount(ctx)
		if err != nil || replicaCount == 0 {
			return err
		}
		// The highest ordinals go first, because those pods may have stopped.
		slices.SortFunc(members, func(a, b *pb.Member) int { return p.findOrdinal(b.PeerURLs) - p.findOrdinal(a.PeerURLs) })
		var failures []error
		for _, member := range members {
			if p.findOrdinal(member.PeerURLs) >= replicaCount {
				p.Logger.Info("removing a member beyond the replica count", "peer_urls", member.PeerURLs, "replica_count", replicaCount)
				_, err := client.MemberRemove(ctx, member.ID)
				failures = append(failures, err)
			}
		}
		if p.ordinal < replicaCount && !slices.ContainsFunc(members, p.isOwnMember) && p.needsJoin() {
			p.Logger.Info("adding this member to the cluster", "replica_count", replicaCount)
			_, err := client.MemberAdd(ctx, []string{p.peerURL.String()})
			failures = append(failures, err)
		}
		return errors.Join(failures...)
	})
}
