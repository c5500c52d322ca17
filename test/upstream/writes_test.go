package upstream

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

// waitForRequestIDs is needed because a new cluster starts at version 1.
func (c *client) waitForRequestIDs() {
	harness.WaitUntil(c.t, "a session is open", func() bool { return c.requirePut("session") != nil && c.GetStatistics().HasRequestIDs })
}

func TestFaultOfThePrimaryFailsNoWriteAndRepeatsNone(t *testing.T) {
	t.Parallel()
	options := harness.NewFaultOptions(3)
	options.Authority = testcert.NewAuthority(t)
	cluster := harness.StartCluster(t, options)
	restart := func(m *harness.Member) { cluster.StartMembers(m) }
	for _, fault := range []struct {
		name       string
		begin, end func(*harness.Member)
	}{
		{"pause", func(m *harness.Member) { _ = m.Pause() }, func(m *harness.Member) { _ = m.Resume() }},
		{"isolation", func(m *harness.Member) { cluster.SetFault(m, harness.NewIsolation()) }, func(m *harness.Member) { cluster.SetFault(m, harness.Fault{}) }},
		{"kill", (*harness.Member).Kill, restart},
		{"stop", func(m *harness.Member) { _ = m.Terminate(harness.Timeout) }, restart},
	} {
		c := connectClient(t, cluster)
		c.waitForRequestIDs()
		var writers sync.WaitGroup
		var writeCount atomic.Int64
		var isFinished atomic.Bool
		for range 16 {
			writers.Go(func() {
				for ; !isFinished.Load(); time.Sleep(2 * time.Millisecond) {
					if _, err := c.put(t.Context(), "", fault.name); err != nil {
						t.Errorf("%s: %v", fault.name, err)
					}
					writeCount.Add(1)
				}
			})
		}
		waitForWrites := func() {
			expected := writeCount.Load() + 200
			harness.WaitUntil(t, "writes complete", func() bool { return writeCount.Load() > expected })
		}
		waitForWrites()
		faultTarget := c.findPrimary(cluster)
		fault.begin(faultTarget)
		waitForWrites()
		isFinished.Store(true)
		writers.Wait()
		fault.end(faultTarget)
		cluster.WaitForMembers(cluster.Members...)
		if version := readVersion(t, cluster, fault.name); version != writeCount.Load() {
			t.Errorf("%s: %d puts were applied, expected %d", fault.name, version, writeCount.Load())
		}
		t.Logf("%s: %+v", fault.name, c.GetStatistics())
	}
}

func TestLostResponseIsRebuiltOrReportedAsUnknown(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]harness.Options{"steadykv": {MemberCount: 3}, "etcd": {MemberCount: 3, UseEtcd: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, hasRequestIDs := harness.StartCluster(t, options), !options.UseEtcd
			c := connectClient(t, cluster)
			if hasRequestIDs {
				c.waitForRequestIDs()
			}
			c.requirePut("key")
			response, err := loseResponses(c, cluster, "", func() bool { return readVersion(t, cluster, "key") == 2 })
			if !hasRequestIDs {
				requireError(t, "the put", err, rpctypes.ErrGRPCTimeout)
			} else if response.GetPrevKv().GetVersion() != 1 {
				t.Errorf("the put returned %v and %v, expected the previous version 1", response, err)
			}
			c.waitForConnections(2)
			c.setFault(c.findPrimary(cluster), holdResponses)
			read := require.Value(pb.NewKVClient(c.openRoute("")).Range(harness.NewContext(t), &pb.RangeRequest{Key: []byte("key")}))
			if read.Kvs[0].Version != 2 || c.GetStatistics().HasRequestIDs != hasRequestIDs {
				t.Errorf("read %v with %+v, expected version 2", read.Kvs, c.GetStatistics())
			}
		})
	}
}

// loseResponses puts "key", and closes all connections without a response once isApplied holds.
func loseResponses(c *client, cluster *harness.Cluster, token string, isApplied func() bool) (response *pb.PutResponse, err error) {
	setFaults := func(fault linkFault) {
		for _, member := range cluster.Members {
			c.setFault(member, fault)
		}
	}
	var writer sync.WaitGroup
	setFaults(holdResponses)
	writer.Go(func() { response, err = c.put(harness.NewContext(c.t), token, "key") })
	harness.WaitUntil(c.t, "the put is applied", isApplied)
	setFaults(rejectConnections)
	harness.WaitUntil(c.t, "a connection is closed", func() bool { return len(c.GetStatistics().Endpoints) < 2 })
	if c.GetStatistics().HasRequestIDs {
		c.waitForConnections(0)
	}
	setFaults(noFault)
	writer.Wait()
	return response, err
}

func TestRejectedCopyDoesNotHideAnAppliedOne(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--bcrypt-cost=4"}}), harness.NewContext(t)
	connectClient(t, cluster).waitForRequestIDs()
	admin := cluster.NewClient()
	for _, user := range []string{"root", "writer"} {
		require.Value(admin.UserAdd(ctx, user, "secret"))
		require.Value(admin.UserGrantRole(ctx, user, "root"))
	}
	require.Value(admin.AuthEnable(ctx))

	c := newClient(t, upstream.Config{Endpoints: cluster.Endpoints()[:1]})
	logIn := func(user string) string {
		return require.Value(pb.NewAuthClient(c.openRoute("")).Authenticate(ctx, &pb.AuthenticateRequest{Name: user, Password: "secret"})).Token
	}
	root, token := c.openRoute(logIn("root")), logIn("writer")
	// The first round opens no session. The second uses one that another caller has opened.
	for range 2 {
		for invalid, expected := range map[string]error{"": rpctypes.ErrGRPCUserEmpty, "invalid": rpctypes.ErrGRPCInvalidAuthToken} {
			_, err := c.put(ctx, invalid, "key")
			requireError(t, "a put with the token "+invalid, err, expected)
		}
		require.Value(c.put(ctx, token, "other"))
	}
	// The membership needs a token too.
	c.waitForConnections(2)

	observer := pb.NewKVClient(connectClient(t, cluster).openRoute(logIn("root")))
	users := pb.NewAuthClient(connectClient(t, cluster).openRoute(logIn("root")))
	_, err := loseResponses(c, cluster, token, func() bool {
		return require.Value(observer.Range(ctx, &pb.RangeRequest{Key: []byte("key")})).Count == 1 &&
			require.Value(users.UserDelete(ctx, &pb.AuthUserDeleteRequest{Name: "writer"})) != nil
	})
	requireError(t, "the put of a deleted user", err, rpctypes.ErrGRPCTimeout)
	requireError(t, "the route of a closed connection", context.Cause(root.Context()), upstream.ErrMoved)
}

func TestEvictedSessionIsReplacedAndMalformedWriteIsAnswered(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.Options{}), harness.NewContext(t)
	c := connectClient(t, cluster)
	c.waitForRequestIDs()
	var openers sync.WaitGroup
	for secret := range uint64(requestid.DefaultMaxSlots / requestid.MaxSessionSlots) {
		body := requestid.AppendOpenRequest(nil, requestid.OpenRequest{Secret: secret, SlotCount: requestid.MaxSessionSlots})
		openers.Go(func() { require.Value(c.Call(ctx, upstream.Request{Method: requestid.OpenMethod, Body: body})) })
	}
	openers.Wait()
	// An alarm must not keep a proxy from deleting keys.
	maintenance, alarm := pb.NewMaintenanceClient(c.openRoute("")), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 1}
	require.Value(maintenance.Alarm(ctx, alarm))
	response := require.Value(pb.NewKVClient(c.openRoute("")).DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("session")}))
	if response.Deleted != 1 || c.GetStatistics().SessionsOpened != 2 {
		t.Errorf("deleted %d keys with %+v, expected 1 key and 2 sessions", response.Deleted, c.GetStatistics())
	}
	if _, err := c.Call(ctx, upstream.Request{Method: pb.KV_Put_FullMethodName, Body: []byte{0x0a}}); status.Code(err) != codes.Internal {
		t.Errorf("a malformed put returned %v, expected Internal", err)
	}
}

// An API server's calls all arrive on one connection.
func TestThousandsOfConcurrentWritesAreNotShed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	c := connectClient(t, cluster)
	c.waitForRequestIDs()
	kv, value := pb.NewKVClient(c.openRoute("")), make([]byte, 4096)
	var writers sync.WaitGroup
	for range 1000 {
		writers.Go(func() {
			for range 3 {
				if _, err := kv.Put(harness.NewContext(t), &pb.PutRequest{Key: []byte("key"), Value: value}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if readVersion(t, cluster, "key") != 3000 {
		t.Errorf("%d puts were applied, expected 3000", readVersion(t, cluster, "key"))
	}
}

func TestLargeMessagesAreReservedAndIntact(t *testing.T) {
	t.Parallel()
	for _, usesEtcd := range []bool{false, true} {
		c, ctx := connectClient(t, harness.StartCluster(t, harness.Options{UseEtcd: usesEtcd, Authority: testcert.NewAuthority(t)})), harness.NewContext(t)
		value, kv := []byte(harness.NewRandomValue(1<<20)), pb.NewKVClient(c.openRoute(""))
		for i := range 8 {
			require.Value(kv.Put(ctx, &pb.PutRequest{Key: fmt.Append(nil, "key", i), Value: value}))
		}
		reservedBytes, list := 0, new(pb.RangeResponse)
		request := upstream.Request{Method: pb.KV_Range_FullMethodName, Body: require.Value(proto.Marshal(&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}))}
		request.ReserveResponse = func(byteCount int) error { reservedBytes += byteCount; return nil }
		response := require.Value(c.Call(ctx, request))
		harness.RequireNoError(t, proto.Unmarshal(response.Data, list))
		if reservedBytes != len(response.Data) || !bytes.Equal(list.Kvs[7].Value, value) {
			t.Errorf("reserved %d bytes for a response of %d, or its last value differs", reservedBytes, len(response.Data))
		}
		request.ReserveResponse = func(int) error { return rpctypes.ErrGRPCRequestTooManyRequests }
		_, err := c.Call(ctx, request)
		requireError(t, "a read without memory", err, rpctypes.ErrGRPCRequestTooManyRequests)
		request.Method, request.Body = pb.KV_Put_FullMethodName, require.Value(proto.Marshal(&pb.PutRequest{Key: []byte("key0"), PrevKv: true}))
		_, err = c.Call(ctx, request)
		requireError(t, "an applied write without memory", err, rpctypes.ErrGRPCTimeout)
		_, err = kv.Put(ctx, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 1600<<10)})
		requireError(t, "an oversized put", err, rpctypes.ErrGRPCRequestTooLarge)
	}
}
