package faults

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protojson"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

// writeRoute is a way in which a client's put reaches a server with TLS.
type writeRoute struct {
	isJSON    bool
	protocols []string
	// callCount puts of valueBytes are canceled at once. HTTP/1 needs a connection for each.
	callCount, valueBytes int
	userAgent             string
}

// cCoreUserAgent marks a gRPC library that repeats no rejected write.
const cCoreUserAgent = "grpc-python/1.51.1 grpc-c/29.0.0"

var writeRoutes = map[string]writeRoute{
	"gRPC":                 {false, []string{"h2"}, 300, 2000, ""},
	"gRPC beside HTTP 1.1": {false, []string{"h2", "http/1.1"}, 300, 2000, ""},
	"gRPC of the C core":   {false, []string{"h2"}, 300, 2000, cCoreUserAgent},
	"JSON over HTTP 2":     {true, []string{"h2", "http/1.1"}, 100, 2000, ""},
	"JSON over HTTP 1.1":   {true, []string{"http/1.1"}, 1, 2000, ""},
}

type putFunction func(ctx context.Context, key string, value []byte) error

// connect returns a client that has made a put. A JSON client sends its timeout only if sendsTimeout.
func (r writeRoute) connect(t *testing.T, cluster *harness.Cluster, server *harness.Member, sendsTimeout bool) (put putFunction) {
	t.Helper()
	clientTLS := cluster.ClientTLS.Clone()
	clientTLS.NextProtos = r.protocols
	if r.isJSON {
		transport := &http.Transport{TLSClientConfig: clientTLS, ForceAttemptHTTP2: len(r.protocols) > 1}
		t.Cleanup(transport.CloseIdleConnections)
		put = func(ctx context.Context, key string, value []byte) error {
			body, _ := protojson.Marshal(&pb.PutRequest{Key: []byte(key), Value: value})
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server.ClientURL+"/v3/kv/put", bytes.NewReader(body))
			if deadline, hasDeadline := ctx.Deadline(); hasDeadline && sendsTimeout {
				request.Header.Set("Grpc-Timeout", fmt.Sprint(time.Until(deadline).Milliseconds(), "m"))
			}
			response, err := transport.RoundTrip(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if _, err := new(bytes.Buffer).ReadFrom(response.Body); err != nil || response.StatusCode != http.StatusOK {
				return fmt.Errorf("status %d, %w", response.StatusCode, err)
			}
			return nil
		}
	} else {
		conn, err := grpc.NewClient(strings.TrimPrefix(server.ClientURL, "https://"), grpc.WithTransportCredentials(credentials.NewTLS(clientTLS)), grpc.WithUserAgent(r.userAgent))
		harness.RequireNoError(t, err)
		t.Cleanup(func() { conn.Close() })
		put = func(ctx context.Context, key string, value []byte) error {
			_, err := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte(key), Value: value})
			return err
		}
	}
	// The first may reach a member that has yet to learn that it has a leader.
	harness.WaitUntil(t, "a put succeeds", func() bool { return put(harness.NewContext(t), "warm-up", nil) == nil })
	return put
}

// pauseServer returns once server answers nothing, because the signal takes effect asynchronously.
func pauseServer(t *testing.T, server *harness.Member, client *clientv3.Client) {
	t.Helper()
	harness.RequireNoError(t, server.Pause())
	for callWithTimeout(harness.NewContext(t), 50*time.Millisecond, func(ctx context.Context) error {
		_, err := client.Get(ctx, "warm-up", clientv3.WithSerializable())
		return err
	}) == nil {
	}
}

// abandonPuts returns once the puts of keys with prefix have ended by abandon.
func (r writeRoute) abandonPuts(ctx context.Context, put putFunction, prefix string, abandon func(context.Context, time.Duration, func(context.Context) error) error) {
	var workers sync.WaitGroup
	for index := range r.callCount {
		workers.Go(func() {
			_ = abandon(ctx, callTimeout/4, func(ctx context.Context) error {
				return put(ctx, fmt.Sprint(prefix, index), make([]byte, r.valueBytes))
			})
		})
	}
	workers.Wait()
	// A client library sends a cancellation after its call has returned.
	time.Sleep(callTimeout / 2)
}

func TestNoRouteStartsAWriteThatTimedOutInAPause(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, Authority: testcert.NewAuthority(t)})
	for serverName, server := range map[string]*harness.Member{"member": cluster.Members[0], "proxy": cluster.StartProxy()} {
		client := cluster.NewClient(server)
		for routeName, route := range writeRoutes {
			ctx, put, prefix := harness.NewContext(t), route.connect(t, cluster, server, false), serverName+", "+routeName+"/"
			harness.RequireNoError(t, newPutCall(client, "warm-up", "")(ctx))
			pauseServer(t, server, client)
			route.abandonPuts(ctx, put, prefix, callWithTimeout)
			harness.RequireNoError(t, server.Resume())
			harness.RequireNoError(t, put(ctx, "flush", nil))
			response, err := client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
			harness.RequireNoError(t, err)
			if response.Count > 0 {
				t.Errorf("%s: %d of %d puts were applied after their timeout", prefix, response.Count, route.callCount)
			}
		}
	}
}

func TestCanceledWriteDoesNotOvertakeOneOfAnotherConnectionToAPausedProxy(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, Authority: testcert.NewAuthority(t)})
	proxy := cluster.StartProxy()
	client := cluster.NewClient(proxy)
	for prefix, route := range writeRoutes {
		ctx, put := harness.NewContext(t), route.connect(t, cluster, proxy, false)
		harness.RequireNoError(t, newPutCall(client, "warm-up", "")(ctx))
		pauseServer(t, proxy, client)
		route.abandonPuts(ctx, put, prefix, callWithCancellation)
		var workers sync.WaitGroup
		for index := range route.callCount {
			workers.Go(func() {
				if err := newPutCall(client, fmt.Sprint(prefix, index), "acknowledged")(ctx); err != nil {
					t.Errorf("a later put failed: %v", err)
				}
			})
		}
		time.Sleep(callTimeout / 10)
		harness.RequireNoError(t, proxy.Resume())
		workers.Wait()
		harness.RequireNoError(t, put(ctx, "flush", nil))
		response, err := client.Get(ctx, prefix, clientv3.WithPrefix())
		harness.RequireNoError(t, err)
		for _, kv := range response.Kvs {
			if string(kv.Value) != "acknowledged" {
				t.Errorf("a canceled put has overwritten %s", kv.Key)
				break
			}
		}
	}
}

// The puts are still awaited when the pause ends, and time out while the member's link holds them.
func TestPauseDoesNotExtendTheDeadlineOfAWrite(t *testing.T) {
	t.Parallel()
	const pauseDuration, arrivalMargin = 1200 * time.Millisecond, 500 * time.Millisecond
	// The pause takes over half of the first timeout, and under half of the second.
	for _, timeout := range []time.Duration{1500 * time.Millisecond, 2800 * time.Millisecond} {
		t.Run(timeout.String(), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Authority: testcert.NewAuthority(t)})
			leader := cluster.WaitForLeader()
			follower := cluster.ListOthers(leader)[0]
			leaderClient, followerClient, ctx := cluster.NewClient(leader), cluster.NewClient(follower), harness.NewContext(t)
			puts := map[string]putFunction{}
			for key, route := range writeRoutes {
				puts[key] = route.connect(t, cluster, follower, true)
			}
			harness.RequireNoError(t, newPutCall(followerClient, "warm-up", "")(ctx))
			cluster.SetFault(follower, outboundCut)
			pauseServer(t, follower, followerClient)
			var workers sync.WaitGroup
			for key, put := range puts {
				workers.Go(func() {
					_ = callWithTimeout(ctx, timeout, func(ctx context.Context) error { return put(ctx, key, []byte("timed out")) })
				})
			}
			time.Sleep(pauseDuration)
			harness.RequireNoError(t, follower.Resume())
			time.Sleep(timeout - pauseDuration + arrivalMargin)
			workers.Wait()
			for key := range puts {
				harness.RequireNoError(t, newPutCall(leaderClient, key, "acknowledged")(ctx))
			}
			healAndFlush(t, cluster, follower)
			for key := range puts {
				requireKeyValue(t, leaderClient, key, "acknowledged")
			}
		})
	}
}

func TestWriteThatIsStillAwaitedAfterAPauseSucceeds(t *testing.T) {
	t.Parallel()
	const pauseDuration, timeout = 6 * time.Second, 11 * time.Second
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, Authority: testcert.NewAuthority(t)})
	member, ctx := cluster.Members[0], harness.NewContext(t)
	client := cluster.NewClient(member)
	puts := map[string]putFunction{"large": func(ctx context.Context, key string, _ []byte) error {
		return newPutCall(client, key, strings.Repeat("x", 1<<20))(ctx)
	}}
	for key, route := range writeRoutes {
		puts[key] = route.connect(t, cluster, member, false)
	}
	harness.RequireNoError(t, newPutCall(client, "warm-up", "")(ctx))
	pauseServer(t, member, client)
	var workers sync.WaitGroup
	for key, put := range puts {
		workers.Go(func() {
			if err := callWithTimeout(ctx, timeout, func(ctx context.Context) error { return put(ctx, key, nil) }); err != nil {
				t.Errorf("%s: %v", key, err)
			}
		})
	}
	time.Sleep(pauseDuration)
	harness.RequireNoError(t, member.Resume())
	workers.Wait()
}

// checkWriteAfterLongPause expects a put of the C core to succeed after endPause.
func checkWriteAfterLongPause(t *testing.T, endPause func(*harness.Cluster, *harness.Member)) {
	const pauseDuration, timeout = 4 * time.Second, 3 * time.Second
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, Authority: testcert.NewAuthority(t)})
	member := cluster.Members[0]
	put := writeRoutes["gRPC of the C core"].connect(t, cluster, member, true)
	pauseServer(t, member, cluster.NewClient(member))
	time.Sleep(pauseDuration)
	endPause(cluster, member)
	harness.RequireNoError(t, callWithTimeout(harness.NewContext(t), timeout, func(ctx context.Context) error { return put(ctx, "key", nil) }))
}

// Bug 2573. The pause is longer than the timeout, but the member has seen the empty socket since.
func TestWriteOfTheCCoreSucceedsJustAfterAPause(t *testing.T) {
	t.Parallel()
	checkWriteAfterLongPause(t, func(cluster *harness.Cluster, member *harness.Member) {
		harness.RequireNoError(t, member.Resume())
		// Each response shows that the member runs.
		for range 10 {
			cluster.GetHTTP(member, "/version")
			time.Sleep(40 * time.Millisecond)
		}
	})
}

// The kernel does not keep the arrival time of the request's start, so the write may have waited for the whole pause.
func TestWriteOfTheCCoreThatArrivesLateInALongPauseSucceeds(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 2573, "it had no effect")
	checkWriteAfterLongPause(t, func(_ *harness.Cluster, member *harness.Member) {
		time.AfterFunc(100*time.Millisecond, func() { _ = member.Resume() })
	})
}
