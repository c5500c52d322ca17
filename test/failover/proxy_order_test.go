package failover_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/failover"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

const delayedValue = "the canceled value"

// delayingLink forwards connections to a member. It holds the data that contains delayedValue until release is closed, and drops all that follows it.
type delayingLink struct {
	url     string
	release chan struct{}
	onHold  func()
}

func startDelayingLink(t *testing.T, member *harness.Member, onHold func()) *delayingLink {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	link := &delayingLink{url: "http://" + listener.Addr().String(), release: make(chan struct{}), onHold: onHold}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go link.forwardConnection(t.Context(), source, getAddress(member.ClientURL))
		}
	}()
	return link
}

func (l *delayingLink) forwardConnection(ctx context.Context, source net.Conn, address string) {
	defer source.Close()
	target, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer target.Close()
	go func() { _, _ = io.Copy(source, target) }()
	for buffer := make([]byte, 64<<10); err == nil; {
		var byteCount int
		byteCount, err = source.Read(buffer)
		if bytes.Contains(buffer[:byteCount], []byte(delayedValue)) {
			l.onHold()
			select {
			case <-l.release:
				_, _ = target.Write(buffer[:byteCount])
			case <-ctx.Done():
			}
			<-ctx.Done()
			return
		}
		_, _ = target.Write(buffer[:byteCount]) // After a failure, the proxy's calls on source time out.
	}
}

// proxyFailure is a case of checkOrderAfterProxyFailure.
type proxyFailure struct {
	// usesMember replaces the second proxy with the member. addsRole makes the canceled write a change of users.
	usesMember, addsRole bool
	// firstBinary and memberBinary, unless they are empty, run the first proxy and the member.
	firstBinary, memberBinary string
	connect                   func(clientv3.Config) (*clientv3.Client, error)
}

// checkOrderAfterProxyFailure cancels a write while the link behind its proxy holds it, kills that proxy, and writes at the other endpoint.
func checkOrderAfterProxyFailure(t *testing.T, test proxyFailure) {
	// The advertised URL leads to the link too, so the first proxy has no way around it.
	cluster := harness.NewCluster(t, harness.Options{})
	member, ctx := cluster.Members[0], harness.NewContext(t)
	canceledCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	link := startDelayingLink(t, member, cancel)
	member.Arguments = append(member.Arguments, "--advertise-client-urls="+link.url)
	member.Binary = cmp.Or(test.memberBinary, member.Binary)
	cluster.StartMembers(member)
	first, second := require.Value(cluster.Cluster.NewProxy([]string{link.url})), member
	first.Binary = cmp.Or(test.firstBinary, first.Binary)
	cluster.StartMembers(first)
	if !test.usesMember {
		second = cluster.StartProxy()
	}
	router := &dialRouter{routes: map[string]string{getAddress(second.ClientURL): ""}}
	client := require.Value(test.connect(clientv3.Config{
		Endpoints: []string{first.ClientURL, second.ClientURL}, DialOptions: []grpc.DialOption{grpc.WithContextDialer(router.dial)}, Logger: zap.NewNop(),
	}))
	defer client.Close()
	require.Value(client.Put(ctx, "key", "first"))
	if test.addsRole && discardValue(client.RoleAdd(canceledCtx, delayedValue)) == nil || !test.addsRole && discardValue(client.Put(canceledCtx, "key", delayedValue)) == nil {
		t.Fatal("a write has succeeded without reaching the member")
	}
	first.Kill()
	router.setRoutes(nil)
	harness.WaitUntil(t, "a later put succeeds", func() bool { return discardValue(client.Put(ctx, "key", "later")) == nil })

	// Whether it takes effect or not, the held put is a log entry.
	lastIndex := require.Value(cluster.GetStatus(member)).RaftAppliedIndex
	close(link.release)
	harness.WaitUntil(t, "the held put is in the log", func() bool { return require.Value(cluster.GetStatus(member)).RaftAppliedIndex > lastIndex })
	if value := string(require.Value(client.Get(ctx, "key")).Kvs[0].Value); value != "later" {
		t.Errorf("the key has %q: the canceled put was applied after a later one", value)
	}
	if roles := require.Value(client.RoleList(ctx)).Roles; len(roles) > 0 {
		t.Errorf("the roles are %q: the canceled change was applied after a later put", roles)
	}
}

func connectWithPackage(config clientv3.Config) (*clientv3.Client, error) {
	return failover.New(config)
}

func TestPutCanceledAtAFailedProxyDoesNotOvertakeOneThroughAnotherProxy(t *testing.T) {
	t.Parallel()
	checkOrderAfterProxyFailure(t, proxyFailure{connect: connectWithPackage})
}

func TestPutCanceledAtAFailedProxyDoesNotOvertakeOneAtAMember(t *testing.T) {
	t.Parallel()
	checkOrderAfterProxyFailure(t, proxyFailure{usesMember: true, connect: connectWithPackage})
}

func TestChangeOfUsersCanceledAtAFailedProxyDoesNotOvertakeAPut(t *testing.T) {
	t.Parallel()
	checkOrderAfterProxyFailure(t, proxyFailure{addsRole: true, connect: connectWithPackage})
}

// These changes have a request ID, also with a guard and beside an alarm.
func TestChangesOfUsersAndAlarmsBehindAProxyHaveTheirResults(t *testing.T) {
	cluster, ctx := startCluster(t, harness.Options{MemberCount: 3}), harness.NewContext(t)
	endpoints := []string{cluster.StartProxy().ClientURL}
	client := newClient(t, cluster, clientv3.Config{Endpoints: endpoints})
	require.Value(client.UserAdd(ctx, "root", "password"))
	require.Value(client.UserGrantRole(ctx, "root", "root"))
	require.Value(client.AuthEnable(ctx))
	root := newClient(t, cluster, clientv3.Config{Endpoints: endpoints, Username: "root", Password: "password"})
	if _, err := root.UserAdd(ctx, "root", "other"); !errors.Is(err, rpctypes.ErrUserAlreadyExist) {
		t.Errorf("err=%v, expected %v", err, rpctypes.ErrUserAlreadyExist)
	}
	for _, action := range []pb.AlarmRequest_AlarmAction{pb.AlarmRequest_ACTIVATE, pb.AlarmRequest_DEACTIVATE} {
		// A new client has to open its session first.
		connection := newClient(t, cluster, clientv3.Config{Endpoints: endpoints, Username: "root", Password: "password"}).ActiveConnection()
		response := require.Value(pb.NewMaintenanceClient(connection).Alarm(ctx, &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}))
		if len(response.Alarms) != 1 {
			t.Errorf("%v has returned the alarms %v, expected one", action, response.Alarms)
		}
	}
	require.Value(root.Put(ctx, "key", ""))
}

// dialFirstAvailable connects to the first of urls that accepts.
func dialFirstAvailable(ctx context.Context, urls []string) (connection net.Conn, err error) {
	for _, url := range urls {
		if connection, err = new(net.Dialer).DialContext(ctx, "tcp", getAddress(url)); err == nil {
			break
		}
	}
	return connection, err
}

func TestPutCanceledBehindABalancerOfConnectionsDoesNotOvertake(t *testing.T) {
	t.Parallel()
	checkOrderAfterProxyFailure(t, proxyFailure{connect: func(config clientv3.Config) (*clientv3.Client, error) {
		urls := config.Endpoints
		config.Endpoints = urls[:1]
		config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return dialFirstAvailable(ctx, urls) })}
		return connectWithPackage(config)
	}})
}

// The client's connection outlasts the first proxy.
func TestPutCanceledBehindABalancerOfCallsDoesNotOvertake(t *testing.T) {
	t.Parallel()
	checkOrderAfterProxyFailure(t, proxyFailure{connect: func(config clientv3.Config) (*clientv3.Client, error) {
		config.Endpoints, config.DialOptions = []string{startCallBalancer(t, config.Endpoints, func(*http.Request) bool { return false })}, nil
		return connectWithPackage(config)
	}})
}

// startCallBalancer returns the URL of an HTTP/2 server that forwards calls to the first available of urls. It never answers those for which isLost holds.
func startCallBalancer(t *testing.T, urls []string, isLost func(*http.Request) bool) string {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	forwarder := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", getAddress(urls[0])
		},
		Transport: &http.Transport{
			Protocols: protocols, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return dialFirstAvailable(ctx, urls) },
		},
		ErrorLog: log.New(io.Discard, "", 0),
	}
	balancer := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isLost(request) {
			<-request.Context().Done()
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	balancer.Config.Protocols = protocols
	balancer.Start()
	t.Cleanup(balancer.Close)
	return balancer.URL
}

// Bug 2342. The balancer sends the first call of a method to a frozen proxy.
func TestLostCallAtABalancerBlocksNoWrite(t *testing.T) {
	t.Parallel()
	checkWritesAfterLostCalls(t, func(_ context.Context, callNumber int32, _ <-chan struct{}) bool { return callNumber == 1 })
}

// Bug 2390. As with slow commits, the first call of a method is answered after its retry has started, and no retry is answered in time.
func TestRetryDoesNotDiscardTheResponseOfASlowCall(t *testing.T) {
	t.Parallel()
	checkWritesAfterLostCalls(t, func(ctx context.Context, callNumber int32, retryStarted <-chan struct{}) bool {
		select {
		case <-retryStarted:
		case <-ctx.Done():
		}
		return callNumber > 1
	})
}

// checkWritesAfterLostCalls expects puts to succeed although a balancer drops the Open or Retire calls for which isLost holds. callNumber starts at 1.
func checkWritesAfterLostCalls(t *testing.T, isLost func(ctx context.Context, callNumber int32, retryStarted <-chan struct{}) bool) {
	for _, method := range []string{requestid.ClientOpenMethod, requestid.RetireMethod} {
		t.Run(path.Base(method), func(t *testing.T) {
			t.Parallel()
			cluster, ctx := harness.StartCluster(t, harness.Options{}), harness.NewContext(t)
			canceledCtx, cancel := context.WithCancel(ctx)
			defer cancel()
			var callCount atomic.Int32
			retryStarted := make(chan struct{})
			url := startCallBalancer(t, []string{cluster.StartProxy().ClientURL}, func(request *http.Request) bool {
				if request.URL.Path == pb.KV_DeleteRange_FullMethodName {
					cancel()
					return true
				}
				if request.URL.Path != method {
					return false
				}
				callNumber := callCount.Add(1)
				if callNumber == 2 {
					close(retryStarted)
				}
				return isLost(request.Context(), callNumber, retryStarted)
			})
			client := newClient(t, cluster, clientv3.Config{Endpoints: []string{url}})
			require.Value(client.Put(ctx, "key", "first"))
			if _, err := client.Delete(canceledCtx, "key"); err == nil {
				t.Fatal("a delete has succeeded without reaching the proxy")
			}
			require.Value(client.Put(ctx, "key", "later"))
			if callCount.Load() < 2 {
				t.Errorf("the client has not retried %s", method)
			}
		})
	}
}

// That proxy passes on nothing by which the cluster could recognize the write.
func TestPutCanceledAtAFailedProxyOfTheLatestReleaseDoesNotOvertake(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1562, "the canceled put was applied after a later one")
	checkOrderAfterProxyFailure(t, proxyFailure{firstBinary: harness.LatestRelease.Build(t), connect: connectWithPackage})
}

func TestPutCanceledAtAFailedProxyDoesNotOvertakeAtAMemberOfTheLatestRelease(t *testing.T) {
	t.Parallel()
	checkOrderAfterProxyFailure(t, proxyFailure{memberBinary: harness.LatestRelease.Build(t), connect: connectWithPackage})
}

// That member drops the request ID of a change of users.
func TestChangeOfUsersCanceledAtAFailedProxyDoesNotOvertakeAtAMemberOfTheLatestRelease(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1562, "the canceled change was applied after a later put")
	checkOrderAfterProxyFailure(t, proxyFailure{addsRole: true, memberBinary: harness.LatestRelease.Build(t), connect: connectWithPackage})
}

func TestPutOfClientV3CanceledAtAFailedProxyDoesNotOvertakeOneThroughAnotherProxy(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1562, "the canceled put was applied after a later one")
	checkOrderAfterProxyFailure(t, proxyFailure{connect: clientv3.New})
}

// putAfterCancellation ends a put at a stage that depends on round. The put that follows must succeed, and stay.
func putAfterCancellation(t *testing.T, client *clientv3.Client, key string, round int) {
	ctx := harness.NewContext(t)
	shortCtx, cancel := context.WithTimeout(ctx, time.Duration(round)*50*time.Microsecond)
	defer cancel()
	_, _ = client.Put(shortCtx, key, "canceled")
	_, err := client.Put(ctx, key, "later")
	if response, getErr := client.Get(ctx, key); err != nil || getErr != nil || string(response.Kvs[0].Value) != "later" {
		t.Errorf("round %d: the put has the error %v, and the read has returned %v, %v", round, err, response, getErr)
	}
}

func TestCancellationsBehindTwoProxiesKeepTheOrderAndFailNoOtherWrite(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{cluster.StartProxy().ClientURL, cluster.StartProxy().ClientURL}})
	var callers sync.WaitGroup
	for _, key := range []string{"a", "b", "c", "d"} {
		callers.Go(func() {
			for round := range 50 {
				putAfterCancellation(t, client, key, round)
			}
		})
	}
	callers.Wait()
}

// A proxy of release 0.5.0 opens no session for a client, and ignores its IDs.
func TestClientOfProxiesOfTwoReleasesWritesThroughEach(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	proxies := []*harness.Member{cluster.NewProxy(), cluster.NewProxy()}
	proxies[1].Binary = harness.LatestRelease.Build(t)
	cluster.StartMembers(proxies...)
	client := newClient(t, cluster, clientv3.Config{Endpoints: harness.ListEndpoints(proxies)})
	for _, stopped := range slices.Concat(proxies, proxies) {
		harness.RequireNoError(t, stopped.Terminate(harness.Timeout))
		for round := range 20 {
			putAfterCancellation(t, client, "key", round)
		}
		cluster.StartMembers(stopped)
	}
}

// The proxies stay connected, so the client learns of the new cluster only from the rejection of its session.
func TestClientOfTwoProxiesWritesAfterARecovery(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	member := cluster.Members[0]
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{cluster.StartProxy().ClientURL, cluster.StartProxy().ClientURL}})
	clusterID := require.Value(client.Put(harness.NewContext(t), "key", "")).Header.ClusterId
	harness.RequireNoError(t, member.Terminate(harness.Timeout))
	member.Arguments = append(member.Arguments, "--force-new-cluster")
	cluster.StartMembers(member)
	if response := require.Value(client.Put(harness.NewContext(t), "key", "", clientv3.WithPrevKV())); response.Header.ClusterId == clusterID || response.PrevKv.Version != 1 {
		t.Errorf("the response is %v, expected another cluster than %d, and the previous version 1", response, clusterID)
	}
}

func TestClientOfTwoProxiesReportsNoLeaderAfterAnAbandonedPut(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	client := newClient(t, cluster, clientv3.Config{Endpoints: []string{cluster.StartProxy().ClientURL, cluster.StartProxy().ClientURL}})
	ctx := harness.NewContext(t)
	require.Value(client.Put(ctx, "key", ""))
	for _, member := range cluster.Members[1:] {
		member.Kill()
	}
	shortCtx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	if _, err := client.Put(shortCtx, "key", "abandoned"); err == nil {
		t.Fatal("a put has succeeded without a quorum")
	}
	harness.WaitUntil(t, "a put fails with no leader", func() bool {
		return errors.Is(discardValue(client.Put(clientv3.WithRequireLeader(ctx), "key", "")), rpctypes.ErrNoLeader)
	})
	cluster.StartMembers(cluster.Members[1:]...)
	harness.WaitUntil(t, "a put succeeds", func() bool { return discardValue(client.Put(ctx, "key", "later")) == nil })
}
