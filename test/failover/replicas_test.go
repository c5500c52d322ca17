package failover_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/failover"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// addLearner starts a permanent learner with arguments.
func addLearner(t *testing.T, cluster *harness.Cluster, arguments ...string) *harness.Member {
	client := cluster.NewClient(cluster.Members[0])
	member := require.Value(cluster.NewMember())
	member.Arguments = append(member.Arguments, arguments...)
	harness.WaitUntil(t, "the learner is added", func() bool {
		return discardValue(client.MemberAddAsLearner(t.Context(), []string{member.PeerURL})) == nil
	})
	harness.RequireNoError(t, member.Start())
	harness.WaitUntil(t, "the learner has published its URL", func() bool {
		for _, listed := range require.Value(client.MemberList(t.Context())).Members {
			if slices.Contains(listed.ClientURLs, member.ClientURL) {
				return true
			}
		}
		return false
	})
	return member
}

func TestClientsUseTheReplicasOfTheirZoneAndOutlastThem(t *testing.T) {
	cluster := startCluster(t, harness.Options{Arguments: []string{"--max-learners=6"}})
	voter := cluster.Members[0]
	for i := range 6 {
		addLearner(t, cluster, fmt.Sprint("--zone=zone", i/2))
	}
	local := cluster.Members[1:3]
	localIDs := []uint64{cluster.GetMemberID(local[0]), cluster.GetMemberID(local[1])}
	proxy := cluster.NewProxy("--zone=zone0")
	proxy.Arguments[0] = "--endpoints=" + voter.ClientURL
	cluster.StartMembers(proxy)
	clients := []*clientv3.Client{cluster.NewClient(proxy)}
	for range 3 {
		clients = append(clients, newClient(t, cluster, clientv3.Config{Endpoints: []string{voter.ClientURL}}, failover.WithZone("zone0")))
	}
	ctx := harness.NewContext(t)
	var sessions []*concurrency.Session
	var watches []clientv3.WatchChan
	for _, client := range clients {
		harness.WaitUntil(t, "the client uses a replica of its zone", func() bool {
			return slices.Contains(localIDs, require.Value(client.Get(ctx, "key")).Header.MemberId)
		})
		responses, _ := startWatch(ctx, client, "data/")
		sessions, watches = append(sessions, require.Value(concurrency.NewSession(client, concurrency.WithTTL(6)))), append(watches, responses)
	}
	for _, replica := range local {
		harness.RequireNoError(t, replica.Pause())
	}
	var writers errgroup.Group
	writeCounts := make([]int64, len(clients))
	for i, client := range clients {
		writers.Go(func() (err error) {
			writeCounts[i], err = writeUntil(ctx, client, time.Now().Add(7*time.Second))
			return err
		})
	}
	harness.RequireNoError(t, writers.Wait())
	lastRevision := require.Value(cluster.NewClient(voter).Get(ctx, "key")).Header.Revision
	expectedRevision := int64(1)
	for i, session := range sessions {
		expectedRevision += writeCounts[i]
		requireRevisions(t, watches[i], 2, lastRevision)
		if session.Ctx().Err() != nil {
			t.Errorf("client %d has lost its lease", i)
		}
	}
	if lastRevision != expectedRevision {
		t.Errorf("the revision is %d, expected %d", lastRevision, expectedRevision)
	}
}
