package failover_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"steadykv.example/steadykv/failover"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

func TestOutsideModuleLinksNoServerPackage(t *testing.T) {
	t.Parallel()
	const module = "steadykv.example/steadykv"
	root, directory := require.Value(filepath.Abs("../..")), t.TempDir()
	requirements := strings.Replace(string(require.Value(os.ReadFile(root+"/go.mod"))), "module "+module, "module example.com/agent", 1)
	for name, content := range map[string]string{
		"go.mod":  fmt.Sprintf("%s\nrequire %s v0.0.0\nreplace %[2]s => %s\n", requirements, module, root),
		"go.sum":  string(require.Value(os.ReadFile(root + "/go.sum"))),
		"main.go": "package main\nimport \"" + module + "/failover\"\nfunc main() { println(failover.New) }\n",
	} {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	runGo := func(arguments ...string) string {
		command := exec.CommandContext(t.Context(), "go", arguments...)
		command.Dir = directory
		return harness.RunCommand(t, command)
	}
	runGo("build", "-buildvcs=false", "-o", os.DevNull)
	shared := []string{
		"base/apierror", "base/keyrange", "base/pool", "base/version", "base/wait", "base/wire", "base/zone",
		"kv/auth/claims", "kv/requestid", "kv/watch/resume", "rpc/grpcclient", "rpc/grpcwire",
	}
	for _, path := range strings.Fields(runGo("list", "-buildvcs=false", "-deps")) {
		name, isInternal := strings.CutPrefix(path, module+"/internal/")
		if isInternal && !strings.HasPrefix(name, "client/") && !slices.Contains(shared, name) || strings.Contains(path, "prometheus") || strings.Contains(path, "bbolt") {
			t.Errorf("an importer of the package links %s", path)
		}
	}
}

// countResources returns the goroutines and the descriptors of this process.
func countResources() [2]int {
	return [2]int{runtime.NumGoroutine(), len(require.Value(os.ReadDir("/dev/fd")))}
}

// The test is not parallel, because it counts the resources of the process.
func TestCloseReleasesGoroutinesAndConnections(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	ctx, before := harness.NewContext(t), countResources()
	for range 20 {
		configCtx, cancel := context.WithCancel(ctx)
		client := newClient(t, cluster, clientv3.Config{Context: configCtx})
		cancel() // As in clientv3, that does not close the client.
		startWatch(ctx, client, "key")
		<-require.Value(client.KeepAlive(ctx, require.Value(client.Grant(ctx, 60)).ID))
		require.Value(client.Put(ctx, "key", strings.Repeat("v", 100<<10)))
		unread := require.Value(pb.NewWatchClient(client.ActiveConnection()).Watch(ctx))
		harness.RequireNoError(t, unread.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: 1}}}))
		harness.RequireNoError(t, client.Close())
	}
	harness.WaitUntil(t, fmt.Sprint("the goroutines and descriptors are at most ", before), func() bool {
		after := countResources()
		return after[0] <= before[0] && after[1] <= before[1]
	})
}

func TestSetEndpointsSelectsAnotherCluster(t *testing.T) {
	first, second := startCluster(t, harness.Options{}), harness.StartCluster(t, harness.Options{MemberCount: 3})
	ctx, client := harness.NewContext(t), newClient(t, first, clientv3.Config{})
	require.Value(client.Put(ctx, "key", "first"))
	client.SetEndpoints(second.Members[0].ClientURL)
	require.Value(client.Put(ctx, "key", "second"))
	harness.RequireNoError(t, client.Sync(ctx))
	for cluster, expected := range map[*harness.Cluster]string{first: "first", second: "second"} {
		if response := require.Value(cluster.NewClient().Get(ctx, "key")); len(response.Kvs) != 1 || string(response.Kvs[0].Value) != expected {
			t.Errorf("the %s cluster has %v", expected, response.Kvs)
		}
	}
	for _, member := range second.Members {
		if id := require.Value(client.Status(ctx, member.ClientURL)).Header.MemberId; id != second.GetMemberID(member) {
			t.Errorf("Status of %s came from the member %x", member.Name, id)
		}
	}
}

func TestSetEndpointsSelectsAnotherClusterAfterAListOfBoth(t *testing.T) {
	first, second := startCluster(t, harness.Options{}), harness.StartCluster(t, harness.Options{})
	ctx, client := harness.NewContext(t), newClient(t, first, clientv3.Config{})
	firstID := require.Value(client.Put(ctx, "key", "")).Header.ClusterId
	client.SetEndpoints(append(first.Endpoints(), second.Endpoints()...)...)
	require.Value(client.Put(ctx, "key", ""))
	client.SetEndpoints(second.Endpoints()...)
	if require.Value(client.Put(ctx, "key", "")).Header.ClusterId == firstID {
		t.Error("a write reached the cluster that SetEndpoints has removed")
	}
}

func TestWaitingCallFollowsSetEndpoints(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	dialed := make(chan struct{}, 1)
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{"unix:absent"}, DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			if address == "unix:absent" {
				dialed <- struct{}{}
				return nil, os.ErrNotExist
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}),
	}})
	go func() {
		<-dialed
		<-dialed
		client.SetEndpoints(cluster.Endpoints()...)
	}()
	require.Value(client.Put(harness.NewContext(t), "key", ""))
}

func TestDialOptionsApply(t *testing.T) {
	cluster := startCluster(t, harness.Options{Authority: testcert.NewAuthority(t)})
	var callCount atomic.Int64
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{"127.0.0.1:1"}, DialOptions: []grpc.DialOption{
		grpc.WithTransportCredentials(credentials.NewTLS(cluster.ClientTLS)),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(cluster.Members[0].ClientURL, "https://"))
		}),
		grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			callCount.Add(1)
			return invoke(ctx, method, request, response, conn, options...)
		}),
	}})
	require.Value(client.Put(harness.NewContext(t), "key", ""))
	if callCount.Load() != 1 {
		t.Errorf("the interceptor saw %d calls, expected 1", callCount.Load())
	}
}

func TestNewRejectsInvalidEndpoints(t *testing.T) {
	for expected, endpoints := range map[string][]string{"no available endpoints": nil, "needs a host and a port": {"host"}, "scheme": {"ftp://host:21"}} {
		if _, err := failover.New(clientv3.Config{Endpoints: endpoints}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("New with %q returned %v, expected %q", endpoints, err, expected)
		}
	}
}

// A client that sends without reading must not deadlock with the session, which answers each cancellation at once.
func TestRequestsAreAcceptedWhileResponsesAreUnread(t *testing.T) {
	const watchCount = 10_000
	cluster := startCluster(t, harness.Options{})
	stream := require.Value(pb.NewWatchClient(newClient(t, cluster, clientv3.Config{}).ActiveConnection()).Watch(harness.NewContext(t)))
	for id := range int64(watchCount) {
		harness.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key"), WatchId: id + 1}}}))
	}
	for id := range int64(watchCount) {
		harness.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id + 1}}}))
	}
	for i := range int64(2 * watchCount) {
		if response := require.Value(stream.Recv()); response.WatchId != i%watchCount+1 || response.Canceled != (i >= watchCount) {
			t.Fatalf("response %d is %v", i, response)
		}
	}
}
