package failover_test

import (
	"context"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// dialRouter is the network of one client.
type dialRouter struct {
	mutex sync.Mutex
	// routes replaces addresses. A dial of one that it maps to "" fails.
	routes      map[string]string
	connections []routedConnection
}

type routedConnection struct {
	*net.TCPConn
	dialedAddress string
}

func (r *dialRouter) newClient(t *testing.T, cluster *harness.Cluster, url string) *clientv3.Client {
	return newClient(t, cluster, clientv3.Config{Endpoints: []string{url}, DialOptions: []grpc.DialOption{grpc.WithContextDialer(r.dial)}})
}

func (r *dialRouter) dial(ctx context.Context, address string) (net.Conn, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	target, hasRoute := r.routes[address]
	if !hasRoute {
		target = address
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err == nil {
		r.connections = append(r.connections, routedConnection{connection.(*net.TCPConn), address})
	}
	return connection, err
}

// setRoutes makes the servers close all connections.
func (r *dialRouter) setRoutes(routes map[string]string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.routes = routes
	for _, connection := range r.connections {
		_ = connection.CloseWrite() // It fails if the client has closed it.
	}
}

func (r *dialRouter) countConnections(url string) (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, connection := range r.connections {
		if connection.dialedAddress == getAddress(url) {
			count++
		}
	}
	return count
}

func getAddress(url string) string { return strings.TrimPrefix(url, "http://") }

// getUnadvertisedURL returns another name of member's client URL.
func getUnadvertisedURL(member *harness.Member) string {
	return strings.Replace(member.ClientURL, "127.0.0.1", "localhost", 1)
}

// startClusterAndCopy starts one voter, and another on a copy of its data. The copy listens at the URL that both advertise.
func startClusterAndCopy(t *testing.T, configureMember func(*harness.Member)) (given, copied *harness.Cluster) {
	copied = harness.NewCluster(t, harness.Options{ConfigureMember: configureMember})
	twin := copied.Members[0]
	given = startCluster(t, harness.Options{ConfigureMember: configureMember, Arguments: []string{"--advertise-client-urls=" + twin.ClientURL}})
	original, ctx := given.Members[0], harness.NewContext(t)
	clusterID := require.Value(given.NewClient().Put(ctx, "seed", "")).Header.ClusterId
	harness.RequireNoError(t, original.Terminate(harness.Timeout))
	harness.RequireNoError(t, os.CopyFS(twin.DataDirectory, os.DirFS(original.DataDirectory)))
	twin.Arguments = append(twin.Arguments, "--initial-advertise-peer-urls="+original.PeerURL, "--initial-cluster="+original.InitialCluster)
	copied.StartMembers(twin)
	given.StartMembers(original)
	if copyID := require.Value(copied.NewClient().Get(ctx, "seed")).Header.ClusterId; copyID != clusterID {
		t.Fatalf("the copy has the cluster ID %x, expected %x", copyID, clusterID)
	}
	return given, copied
}

// requireCopyUnused takes a client that reaches only copied, until endOutage has run.
func requireCopyUnused(t *testing.T, client *clientv3.Client, copied *harness.Cluster, endOutage func()) {
	shortCtx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := client.Get(shortCtx, "seed"); err == nil {
		t.Error("the copy has answered a read")
	}
	endOutage()
	ctx := harness.NewContext(t)
	require.Value(client.Put(ctx, "after", ""))
	if count := require.Value(copied.NewClient().Get(ctx, "after")).Count; count != 0 {
		t.Error("the copy has an acknowledged put")
	}
}

func TestClientDoesNotMoveToACopyOfTheVolumes(t *testing.T) {
	t.Parallel()
	for release, build := range map[string]func(testing.TB) string{"current": harness.BuildSteadykv, "0.5.0": harness.LatestRelease.Build} {
		t.Run(release, func(t *testing.T) {
			given, copied := startClusterAndCopy(t, func(member *harness.Member) { member.Binary = build(t) })
			client := newClient(t, given, clientv3.Config{})
			require.Value(client.Put(harness.NewContext(t), "before", ""))
			given.Members[0].Kill()
			requireCopyUnused(t, client, copied, func() { given.StartMembers(given.Members[0]) })
		})
	}
}

func TestClientDoesNotMoveToACopyAtAURLThatHadLedToItsCluster(t *testing.T) {
	given, copied := startClusterAndCopy(t, nil)
	givenAddress, advertisedAddress := getAddress(given.Members[0].ClientURL), getAddress(copied.Members[0].ClientURL)
	router := &dialRouter{routes: map[string]string{advertisedAddress: givenAddress}}
	client := router.newClient(t, given, given.Members[0].ClientURL)
	require.Value(client.Put(harness.NewContext(t), "at the given URL", ""))
	router.setRoutes(map[string]string{givenAddress: "", advertisedAddress: givenAddress})
	require.Value(client.Put(harness.NewContext(t), "at the advertised URL", ""))
	router.setRoutes(map[string]string{givenAddress: ""})
	requireCopyUnused(t, client, copied, func() { router.setRoutes(nil) })
}

// The client sees only the isolated voter, and a majority that runs on copies of its peers' data.
func TestClientOfAnIsolatedVoterDoesNotMoveToACopyOfItsPeers(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	isolated, peers := cluster.Members[0], cluster.Members[1:]
	putThroughEachMember(t, cluster)
	cluster.SetFault(isolated, harness.NewIsolation())
	cluster.WaitForLeader(peers...)
	for _, peer := range peers {
		peer.Kill()
		cluster.CopyData(peer)
		peer.DataDirectory += ".copy"
	}
	cluster.StartMembers(peers...)
	router := new(dialRouter)
	client := router.newClient(t, cluster, isolated.ClientURL)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		if _, err := client.Put(ctx, "key", ""); err == nil {
			t.Fatal("the copy has acknowledged a put")
		}
	}
	if router.countConnections(peers[0].ClientURL)+router.countConnections(peers[1].ClientURL) == 0 {
		t.Error("the client has not dialed the copy")
	}
}

// No two running processes on different sides have heard each other.
func TestNewClientOfAnIsolatedVoterUsesItsRestartedPeersAtOnce(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	isolated, peers := cluster.Members[0], cluster.Members[1:]
	putThroughEachMember(t, cluster)
	cluster.SetFault(isolated, harness.NewIsolation())
	for _, peer := range peers {
		harness.RequireNoError(t, peer.Terminate(harness.Timeout))
	}
	cluster.StartMembers(peers...)
	router := new(dialRouter)
	require.Value(router.newClient(t, cluster, isolated.ClientURL).Put(harness.NewContext(t), "key", ""))
	for _, peer := range peers {
		if count := router.countConnections(peer.ClientURL); count > 1 {
			t.Errorf("the client has connected to %s %d times, expected at most once", peer.Name, count)
		}
	}
}

func TestNewClientWithANameOfARestartedIsolatedVoterUsesItsPeers(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	isolated, peers := cluster.Members[0], cluster.Members[1:]
	putThroughEachMember(t, cluster)
	blockedIDs := []uint64{cluster.GetMemberID(isolated)}
	harness.RequireNoError(t, isolated.Terminate(harness.Timeout))
	for _, peer := range peers {
		cluster.SetFault(peer, harness.Fault{Link: transport.LinkFault{BlockedIn: blockedIDs, BlockedOut: blockedIDs}})
	}
	harness.RequireNoError(t, isolated.Start())
	cluster.WaitForStatus(isolated, "runs", func(harness.Status) bool { return true })
	require.Value(newClient(t, cluster, clientv3.Config{Endpoints: []string{getUnadvertisedURL(isolated)}}).Put(harness.NewContext(t), "key", ""))
}

// putThroughEachMember returns once the members have heard each other.
func putThroughEachMember(t *testing.T, cluster *harness.Cluster) {
	for _, member := range cluster.Members {
		require.Value(cluster.NewClient(member).Put(harness.NewContext(t), "key", ""))
	}
}

func TestClientWhoseGivenMemberIsGoneSurvivesACrashOfAllOthers(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{getUnadvertisedURL(cluster.Members[0])}})
	require.Value(client.Put(harness.NewContext(t), "key", ""))
	cluster.Members[0].Kill()
	for range 2 {
		require.Value(client.Put(harness.NewContext(t), "key", ""))
		cluster.Kill()
		cluster.StartMembers(cluster.Members[1:]...)
	}
	require.Value(client.Put(harness.NewContext(t), "key", ""))
}

func TestClientWithOneGivenMemberSurvivesRebootsOfAllMembers(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{getUnadvertisedURL(cluster.Members[0])}})
	require.Value(client.Put(harness.NewContext(t), "key", ""))
	cluster.Kill()
	for _, member := range cluster.Members {
		cluster.DeleteMarkers(member)
	}
	cluster.StartMembers(cluster.Members...)
	for _, member := range cluster.Members {
		require.Value(client.Put(harness.NewContext(t), "key", ""))
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		require.Value(client.Put(harness.NewContext(t), "key", ""))
		cluster.DeleteMarkers(member)
		cluster.StartMembers(member)
	}
}

// The given URL is advertised by no member, so only the incarnations show that the others belong to its cluster.
func TestClientWithOneGivenNameMovesToTheAdvertisedURLs(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	member, ctx := cluster.Members[0], harness.NewContext(t)
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{getUnadvertisedURL(member)}})
	require.Value(client.Put(ctx, "key", ""))
	member.Kill()
	require.Value(client.Put(ctx, "key", ""))
}

func TestClientOfAProxyAndMembersFailsNoWrite(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	endpoints := []string{cluster.StartProxy().ClientURL, cluster.Members[0].ClientURL}
	var clients []*clientv3.Client
	for range 24 {
		clients = append(clients, newClient(t, cluster, clientv3.Config{Endpoints: endpoints}))
	}
	putWithEachClient := func() {
		for _, client := range clients {
			_, err := client.Put(harness.NewContext(t), "key", "")
			harness.RequireNoError(t, err)
		}
	}
	putWithEachClient()
	for _, member := range cluster.Members {
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		putWithEachClient()
		cluster.StartMembers(member)
		putWithEachClient()
	}
}

// A member of 0.5.0 reports no incarnation, so the client can use the others only once its given member is upgraded.
func TestClientWithOneGivenMemberFindsTheOthersAfterARollingUpgrade(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3, ConfigureMember: func(member *harness.Member) { member.Binary = harness.LatestRelease.Build(t) }})
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{cluster.Members[0].ClientURL}})
	for _, member := range cluster.Members {
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		member.Binary = harness.BuildSteadykv(t)
		cluster.StartMembers(member)
		require.Value(client.Put(harness.NewContext(t), "key", ""))
	}
	cluster.Members[0].Kill()
	require.Value(client.Put(harness.NewContext(t), "key", ""))
}

// checkRollback returns the members to release 0.5.0 one at a time, and then kills the first. The client is given the first givenCount.
func checkRollback(t *testing.T, givenCount int) {
	cluster := startCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-cluster-version=4"}})
	client := newClient(t, cluster, clientv3.Config{Endpoints: harness.ListEndpoints(cluster.Members[:givenCount])})
	require.Value(client.Put(harness.NewContext(t), "key", ""))
	for _, member := range cluster.Members {
		member.Kill()
		member.Binary = harness.LatestRelease.Build(t)
		cluster.StartMembers(member)
	}
	cluster.Members[0].Kill()
	cluster.WaitForLeader(cluster.Members[1:]...)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if _, err := client.Get(ctx, "key"); err != nil {
		t.Errorf("the client has not reached the majority after the rollback: %v", err)
	}
}

func TestClientWithAllMembersGivenSurvivesARollback(t *testing.T) { checkRollback(t, 3) }

func TestClientWhoseGivenMemberIsGoneSurvivesARollback(t *testing.T) {
	knownbug.ExpectFailure(t, 1882, "the client has not reached the majority after the rollback")
	checkRollback(t, 1)
}
