package proxy_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func assertGet(t *testing.T, url string, expectedCode int, expectedText string) {
	t.Helper()
	if code, response := sendHTTP(t, http.DefaultClient, url, ""); code != expectedCode || !strings.Contains(response, expectedText) {
		t.Errorf("%s got %d %q, expected %d with %q", url, code, response, expectedCode, expectedText)
	}
}

func TestProbesFollowTheQuorum(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 2)
	ctx := harness.NewContext(t)
	harness.EnableAuth(ctx, cluster.NewClient(proxy))
	assertGet(t, proxy.ClientURL+"/readyz?verbose", http.StatusOK, "[+]linearizable_read ok")
	assertGet(t, proxy.ClientURL+"/health", http.StatusOK, `"health":"true"`)
	assertGet(t, proxy.ClientURL+"/version", http.StatusOK, `"etcdserver":"3.`)
	health := grpc_health_v1.NewHealthClient(dialWithoutRetries(t, proxy))
	waitForHealth := func(expected grpc_health_v1.HealthCheckResponse_ServingStatus) {
		harness.WaitUntil(t, "the health service reports "+expected.String(), func() bool {
			return require.Value(health.Check(ctx, &grpc_health_v1.HealthCheckRequest{})).Status == expected
		})
	}
	waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
	cluster.Members[0].Kill()
	assertGet(t, proxy.ClientURL+"/readyz", http.StatusServiceUnavailable, "[-]linearizable_read")
	assertGet(t, proxy.ClientURL+"/health", http.StatusServiceUnavailable, `"health":"false"`)
	assertGet(t, proxy.ClientURL+"/livez", http.StatusOK, "ok")
	waitForHealth(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	cluster.StartMembers(cluster.Members[0])
	cluster.WaitForMembers(proxy)
}

func TestEtcdctlWorks(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 1)
	assertEtcdctlWorks(t, cluster, proxy)
}

func TestEtcdctlWorksWithEtcdAsTheCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{UseEtcd: true})
	assertEtcdctlWorks(t, cluster, cluster.StartProxy())
}

func assertEtcdctlWorks(t *testing.T, cluster *harness.Cluster, proxy *harness.Member) {
	for _, test := range [][2]string{
		{"put key value", "OK"}, {"get key", "value"}, {"get --prefix --stream k", "value"}, {"lease grant 60", "granted"}, {"lock name echo locked", "locked"},
		{"member list", cluster.Members[0].ClientURL}, {"endpoint status", proxy.ClientURL}, {"endpoint health -w json", `"health":true`},
		{"compact 2", "compacted"}, {"auth status", "false"}, {"snapshot save " + filepath.Join(t.TempDir(), "backup"), "saved"},
	} {
		if output := harness.RunCommand(t, cluster.NewEtcdctl(append([]string{"--endpoints=" + proxy.ClientURL}, strings.Fields(test[0])...)...)); !strings.Contains(output, test[1]) {
			t.Errorf("etcdctl %s printed %q, expected %q", test[0], output, test[1])
		}
	}
}

func TestCompressedCallsWork(t *testing.T) {
	_, proxy := startProxiedCluster(t, 1)
	ctx, kv, value := harness.NewContext(t), pb.NewKVClient(dialWithoutRetries(t, proxy)), harness.NewRandomValue(1<<20)
	require.Value(kv.Put(ctx, &pb.PutRequest{Key: []byte("key"), Value: []byte(value)}, grpc.UseCompressor(gzip.Name)))
	if response := require.Value(kv.Range(ctx, &pb.RangeRequest{Key: []byte("key")}, grpc.UseCompressor(gzip.Name))); string(response.Kvs[0].Value) != value {
		t.Error("the value differs")
	}
}

func TestAdvertisedURLKeepsDiscoveringClientsOnTheProxy(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 1)
	proxy.Kill()
	proxy.Arguments = append(proxy.Arguments, "--advertise-client-urls="+proxy.ClientURL)
	cluster.StartMembers(proxy)
	client := cluster.NewClient(proxy)
	if err := client.Sync(harness.NewContext(t)); err != nil || !slices.Equal(client.Endpoints(), []string{proxy.ClientURL}) {
		t.Errorf("Sync returned %v and the endpoints %q, expected %s", err, client.Endpoints(), proxy.ClientURL)
	}
}

// lockResult is the response to a JSON request for a lock.
type lockResult struct {
	statusCode int
	Header     struct {
		Revision int64 `json:"revision,string"`
	} `json:"header"`
}

// startLock requests the lock "lock", and returns once it has contenderCount contenders. The channel receives the response.
func startLock(t *testing.T, client *clientv3.Client, proxy *harness.Member, contenderCount int64) (clientv3.LeaseID, <-chan lockResult) {
	ctx, result := harness.NewContext(t), make(chan lockResult, 1)
	lease := require.Value(client.Grant(ctx, 600)).ID
	go func() {
		code, body := sendHTTP(t, http.DefaultClient, proxy.ClientURL+"/v3/lock/lock", fmt.Sprintf(`{"name":"bG9jaw==","lease":"%d"}`, lease))
		response := lockResult{statusCode: code}
		_ = json.Unmarshal([]byte(body), &response) // An error leaves revision 0.
		result <- response
	}()
	harness.WaitUntil(t, "the contender has its key", func() bool { return countContenders(ctx, client) == contenderCount })
	return lease, result
}

func countContenders(ctx context.Context, client *clientv3.Client) int64 {
	return require.Value(client.Get(ctx, "lock/", clientv3.WithPrefix())).Count
}

func TestLockHasOneHolderWhileEachMemberHangs(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 3)
	ctx, client := harness.NewContext(t), cluster.NewClient(proxy)
	holder, result := startLock(t, client, proxy, 1)
	<-result
	for _, member := range cluster.Members {
		waiter, result := startLock(t, client, proxy, 2)
		harness.RequireNoError(t, member.Pause())
		if count := countContenders(ctx, client); count != 2 || len(result) > 0 {
			t.Fatalf("the lock has %d contenders and %d more holders, expected 2 and 0", count, len(result))
		}
		releaseRevision := require.Value(client.Revoke(ctx, holder)).Header.Revision
		if response := <-result; response.statusCode != http.StatusOK || response.Header.Revision < releaseRevision {
			t.Fatalf("the waiter got %+v, expected the lock from revision %d", response, releaseRevision)
		}
		harness.RequireNoError(t, member.Resume())
		cluster.WaitForMembers(member)
		holder = waiter
		if countContenders(ctx, client) != 1 {
			t.Fatal("the holder has lost its key")
		}
		if cluster.ReadMetric(member, `grpc_server_started_total{grpc_method="Lock",grpc_service="v3lockpb.Lock",grpc_type="unary"}`) > 0 {
			t.Errorf("%s got a Lock call", member.Name)
		}
	}
}

func TestStopFinishesCallsAndEndsStreams(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 1)
	ctx, conn, direct := harness.NewContext(t), dialWithoutRetries(t, proxy), cluster.NewClient()
	require.Value(direct.Put(ctx, "key", harness.NewRandomValue(1<<20)))
	_, held := startLock(t, direct, proxy, 1)
	<-held
	_, waiting := startLock(t, direct, proxy, 2)
	watch, _ := openWatch(ctx, conn, &pb.WatchCreateRequest{Key: []byte("key")})
	unread := startRange(ctx, conn, &pb.RangeRequest{Key: []byte("key")})
	require.Value(unread.Header())
	harness.RequireNoError(t, proxy.Signal(syscall.SIGTERM))
	if _, err := watch.Recv(); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "the proxy is stopping") {
		t.Errorf("the watch ended with %v, expected an error after which clients resume", err)
	}
	harness.RequireNoError(t, unread.RecvMsg(&pb.RangeResponse{}))
	harness.RequireNoError(t, proxy.Wait())
	if code, count := (<-waiting).statusCode, countContenders(ctx, direct); code != http.StatusServiceUnavailable || count != 1 {
		t.Errorf("the waiter got %d and %d keys remain, expected 503 and the holder's", code, count)
	}
}

func TestSystemdIsNotifiedWithoutAMember(t *testing.T) {
	t.Parallel()
	proxy := harness.NewCluster(t, harness.Options{}).NewProxy()
	address := &net.UnixAddr{Net: "unixgram", Name: "@steadykv-test-" + proxy.ClientURL}
	socket := require.Value(net.ListenUnixgram(address.Net, address))
	defer socket.Close()
	harness.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(harness.Timeout)))
	waitForState := func(expected string) {
		for state, buffer := "", make([]byte, 1024); state != expected; {
			state = string(buffer[:require.Value(socket.Read(buffer))])
		}
	}
	proxy.Environment = append(proxy.Environment, "NOTIFY_SOCKET="+address.Name, "WATCHDOG_USEC=400000")
	harness.RequireNoError(t, proxy.Start())
	waitForState("READY=1")
	assertGet(t, proxy.ClientURL+"/livez", http.StatusOK, "ok")
	waitForState("WATCHDOG=1")
	harness.RequireNoError(t, proxy.Terminate(harness.Timeout))
	waitForState("STOPPING=1")
}
