package auth_test

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// openStaticWatches returns once the Config.Token of each watch has expired.
func openStaticWatches(t *testing.T, cluster *harness.Cluster, endpoints []string) (watches []clientv3.WatchChan) {
	conn := connect(t, cluster, 1)
	for range 18 {
		sent, _ := metadata.FromOutgoingContext(logIn(t, conn, "root"))
		client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Token: sent.Get("token")[0], Logger: zap.NewNop()})
		harness.RequireNoError(t, err)
		t.Cleanup(func() { client.Close() })
		watches = append(watches, openWatches(t, client, 3)...)
	}
	time.Sleep(expiryDelay)
	return watches
}

func expectEventsDuring(t *testing.T, duration time.Duration, writer *harness.Member, watches []clientv3.WatchChan) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		expectEvent(t, writer, watches)
	}
}

func TestRebalancingKeepsWatchesWithExpiredStaticTokens(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(3, formatJWTFlag(t)))
	cluster.Members[0].Kill()
	watches := openStaticWatches(t, cluster, cluster.Endpoints())
	cluster.StartMembers(cluster.Members[0])
	expectEventsDuring(t, 25*time.Second, cluster.Members[1], watches)
}

func TestSlowMemberKeepsWatchesWithExpiredStaticTokens(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(3, formatJWTFlag(t)))
	watches, leader := openStaticWatches(t, cluster, cluster.Endpoints()), findLeaderAsRoot(t, cluster)
	cluster.SetFault(cluster.ListOthers(leader)[0], harness.Fault{Link: transport.LinkFault{Delay: 130 * time.Millisecond}})
	expectEventsDuring(t, 8*time.Second, leader, watches)
}

func TestDrainKeepsWatchesWithExpiredStaticTokens(t *testing.T) {
	t.Parallel()
	harness.RunInPrivateNetwork(t, func() {
		options := harness.NewFaultOptions(3, formatJWTFlag(t))
		options.UseNamespaces = true
		cluster := startCluster(t, options)
		watches, leader := openStaticWatches(t, cluster, cluster.Endpoints()), findLeaderAsRoot(t, cluster)
		faultTarget := cluster.ListOthers(leader)[0]
		cluster.SetFault(faultTarget, harness.Fault{Process: harness.ProcessFault{PauseDuration: 150 * time.Millisecond, PausePeriod: 250 * time.Millisecond}})
		harness.WaitUntil(t, "the member drains", func() bool {
			expectEventsDuring(t, time.Second, leader, watches)
			return cluster.ReadMetric(faultTarget, "steadykv_client_drains_total") > 0
		})
		expectEventsDuring(t, 8*time.Second, leader, watches)
	})
}

func TestWatchesWithExpiredStaticTokensOutlastAHungDisk(t *testing.T) {
	cluster := startCluster(t, harness.NewFaultOptions(3, formatJWTFlag(t), harness.SmallBufferFlag))
	watches, leader := openStaticWatches(t, cluster, cluster.Endpoints()), findLeaderAsRoot(t, cluster)
	faultTarget := cluster.ListOthers(leader)[0]
	cluster.HangDiskWithWriter(faultTarget, newRootClient(t, []string{leader.ClientURL}))
	expectEventsDuring(t, 5*time.Second, leader, watches)
	cluster.SetFault(faultTarget, harness.Fault{})
	expectEventsDuring(t, 5*time.Second, leader, watches)
}

func TestWatchesWithExpiredStaticTokensOutlastACut(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 689, "invalid auth token")
	cluster := startCluster(t, harness.NewFaultOptions(3, formatJWTFlag(t)))
	watches, leader := openStaticWatches(t, cluster, cluster.Endpoints()), findLeaderAsRoot(t, cluster)
	faultTarget := cluster.ListOthers(leader)[0]
	cluster.SetFault(faultTarget, harness.NewIsolation())
	time.Sleep(3 * time.Second)
	cluster.SetFault(faultTarget, harness.Fault{})
	expectEventsDuring(t, 3*time.Second, leader, watches)
}

func TestForwardedWatchesWithExpiredStaticTokensOutlastRecovery(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(3, formatJWTFlag(t), harness.SmallBufferFlag))
	leader := findLeaderAsRoot(t, cluster)
	forwarder := cluster.ListOthers(leader)[0]
	cluster.HangDiskWithWriter(forwarder, newRootClient(t, []string{leader.ClientURL}))
	watches := openStaticWatches(t, cluster, []string{forwarder.ClientURL})
	expectEvent(t, leader, watches)
	cluster.SetFault(forwarder, harness.Fault{})
	expectEventsDuring(t, 30*time.Second, leader, watches)
}

// After a password change, the next login presents an invalid token and gets no proof.
func TestWatchesWithPasswordButNoLoginProofLeaveCutOffMember(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(3, formatJWTFlag(t)))
	leader := findLeaderAsRoot(t, cluster)
	followers := cluster.ListOthers(leader)
	var clients []*clientv3.Client
	for range 16 {
		clients = append(clients, newRootClient(t, harness.ListEndpoints(followers)))
	}
	_, err := newRootClient(t, []string{leader.ClientURL}).UserChangePassword(harness.NewContext(t), "root", password)
	harness.RequireNoError(t, err)
	var watches []clientv3.WatchChan
	for _, client := range clients {
		watches = append(watches, openWatches(t, client, 1)...)
	}
	time.Sleep(expiryDelay)
	cluster.SetFault(followers[0], harness.NewIsolation())
	expectEvent(t, leader, watches)
}

func TestSlowMemberMovesWatchesOfClientsThatGetNoLoginProof(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(3, formatJWTFlag(t)))
	slow := cluster.ListOthers(findLeaderAsRoot(t, cluster))[0]
	conn := connect(t, cluster, slices.Index(cluster.Members, slow))
	stream, err := pb.NewWatchClient(conn).Watch(metadata.AppendToOutgoingContext(logIn(t, conn, "root"), rpctypes.MetadataClientAPIVersionKey, "3.4"))
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
	_, err = stream.Recv()
	harness.RequireNoError(t, err)
	cluster.SetFault(slow, harness.Fault{Link: transport.LinkFault{Delay: 130 * time.Millisecond}})
	for err == nil { // Progress precedes the end.
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.Unavailable {
		t.Fatalf("the stream ended with %v, expected Unavailable", err)
	}
}
