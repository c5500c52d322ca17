package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/app/server"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// joinAttemptCount attempts outlast an election, or a restart of the cluster.
	joinAttemptCount  = 10
	joinRetryInterval = 500 * time.Millisecond
	// joinSpacing separates the starts of replicas that join at once. Each costs every voter several TLS handshakes.
	joinSpacing = 150 * time.Millisecond
)

func newReplicaCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "replica --endpoints URLS [-- MEMBER_FLAGS]",
		Short: "Run a replica, which serves clients but does not vote",
		Long: `Run a replica: a permanent learner that serves every call and adds almost no load to the leader.

With an empty data directory, it first adds itself to the cluster at --endpoints. Later starts
use only the data directory. MEMBER_FLAGS and the ETCD_* variables are those of any member,
without --initial-cluster. To take a replica out for good, run "etcdctl member remove".`,
		Example: "  steadykv replica --endpoints 10.0.0.1:2379 -- --name replica1 --zone a \\\n" +
			"    --listen-peer-urls http://10.0.0.7:2380 --listen-client-urls http://10.0.0.7:2379",
		RunE: func(command *cobra.Command, memberFlags []string) error {
			if len(memberFlags) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; put member flags after --", memberFlags[0])
			}
			settings, err := config.Load(memberFlags, os.Environ())
			if err != nil {
				return err
			}
			if settings.ShowVersion {
				printVersion(command.OutOrStdout())
				return nil
			}
			settings.JoinsExistingCluster = true
			if server.NeedsJoin(settings.DataDirectory) {
				if err := joinAsReplica(command.Context(), &flags, settings); err != nil {
					return fmt.Errorf("join the cluster at %s: %w", strings.Join(flags.endpoints, ","), err)
				}
			}
			return runServer(command.Context(), settings, server.Run)
		},
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return fmt.Errorf("%w; put member flags after --", err) })
	flags.register(command)
	flags.registerCredentials(command)
	return command
}

// joinAsReplica makes the cluster list this member, and sets settings.InitialCluster.
func joinAsReplica(ctx context.Context, flags *clientFlags, settings *config.Config) error {
	if settings.FormationError != nil {
		return settings.FormationError
	}
	client, err := flags.newEtcdClient(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	self := config.Peer{Name: settings.Name, PeerURLs: config.FormatURLs(settings.AdvertisePeerURLs)}
	var members []*pb.Member
	for attemptCount := 1; ; attemptCount++ {
		members, err = ensureReplica(ctx, client, self.PeerURLs, flags.timeout)
		if !isJoinRepeatable(err) || attemptCount == joinAttemptCount || wait.Sleep(ctx, joinRetryInterval) != nil {
			break
		}
	}
	switch {
	case errors.Is(err, rpctypes.ErrTooManyLearners):
		return fmt.Errorf("%w; --max-learners limits replicas too until the cluster version is 4", err)
	case errors.Is(err, rpctypes.ErrUserEmpty), errors.Is(err, rpctypes.ErrPermissionDenied):
		return fmt.Errorf("%w; pass --user or --cert of a user with the root role", err)
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w; check --endpoints and the TLS flags, and that `steadykv status` shows a leader", err)
	case err != nil:
		return err
	}
	settings.InitialCluster, settings.HasOutdatedInitialCluster = []config.Peer{self}, false
	for _, member := range members {
		peer := config.Peer{Name: member.Name, PeerURLs: member.PeerURLs}
		if peer.Name == self.Name {
			// The name selects this member's own entry.
			peer.Name = ""
		}
		if !member.IsLearner {
			settings.InitialCluster = append(settings.InitialCluster, peer)
		}
	}
	return wait.Sleep(ctx, computeJoinDelay(members))
}

// computeJoinDelay takes the members just after this replica's addition. It is the last of the learners that have not yet published a client URL.
func computeJoinDelay(members []*pb.Member) time.Duration {
	joiningCount := 0
	for _, member := range members {
		if member.IsLearner && len(member.ClientURLs) == 0 {
			joiningCount++
		}
	}
	return time.Duration(max(joiningCount-1, 0)) * joinSpacing
}

// isJoinRepeatable includes the rejection that follows an earlier attempt with an unknown outcome.
func isJoinRepeatable(err error) bool {
	code := status.Code(err)
	if etcdError, isEtcdError := errors.AsType[rpctypes.EtcdError](err); isEtcdError {
		code = etcdError.Code()
	}
	return code == codes.Unavailable || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, rpctypes.ErrPeerURLExist)
}

// ensureReplica adds a replica with peerURLs unless the cluster lists one, and returns the members.
func ensureReplica(ctx context.Context, client *clientv3.Client, peerURLs []string, timeout time.Duration) ([]*pb.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	listed, err := client.MemberList(ctx)
	if err != nil {
		return nil, err
	}
	for _, member := range listed.Members {
		switch {
		case !slices.ContainsFunc(member.PeerURLs, func(url string) bool { return slices.Contains(peerURLs, url) }):
			if err := checkPeerScheme(member, peerURLs[0]); err != nil {
				return nil, err
			}
		case member.IsLearner:
			return listed.Members, nil
		default:
			return nil, fmt.Errorf("the voter %q has the peer URLs %q; give the replica its own --listen-peer-urls", member.Name, member.PeerURLs)
		}
	}
	added, err := clientv3.RetryClusterClient(client).MemberAdd(ctx, api.NewReplicaAddRequest(peerURLs))
	if err != nil {
		return nil, clientv3.ContextError(ctx, err)
	}
	return added.Members, nil
}

// checkPeerScheme rejects a replica that could never connect to member, before it is added.
func checkPeerScheme(member *pb.Member, peerURL string) error {
	if len(member.PeerURLs) > 0 && strings.HasPrefix(member.PeerURLs[0], "https:") != strings.HasPrefix(peerURL, "https:") {
		return fmt.Errorf("the peer URLs %q of member %q and %q of this replica must use one scheme", member.PeerURLs[0], member.Name, peerURL)
	}
	return nil
}
