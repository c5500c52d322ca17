package proxy_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestWriteWithAnInvalidTokenIsRejectedWhileAMemberHangs(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 3, "--auth-token-ttl=4")
	ctx, conn := harness.NewContext(t), dialWithoutRetries(t, proxy)
	harness.EnableAuth(ctx, cluster.NewClient())
	ctx, put := attachAgentToken(ctx, conn), &pb.PutRequest{Key: []byte("agent/key")}
	primary := findMember(t, cluster, require.Value(pb.NewKVClient(conn).Put(ctx, put)).Header)
	time.Sleep(10 * time.Second)
	harness.RequireNoError(t, primary.Pause())
	if _, err := pb.NewKVClient(conn).Put(ctx, put); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("error = %v, expected an invalid token", err)
	}
}

func TestOnlyAnUnappliedWriteOfAKnownSessionIsRetired(t *testing.T) {
	cluster, _ := startProxiedCluster(t, 1)
	ctx, conn := harness.NewContext(t), dialWithoutRetries(t, cluster.Members[0])
	harness.EnableAuth(ctx, cluster.NewClient())
	agentCtx := attachAgentToken(ctx, conn)
	session := require.Value(harness.OpenSession(agentCtx, conn, requestid.MinSessionSlots))
	put := func(id requestid.ID) error {
		request := append(requestid.AppendID(nil, id), require.Value(proto.Marshal(&pb.PutRequest{Key: []byte("agent/key")}))...)
		_, err := harness.InvokeEncoded(agentCtx, conn, requestid.FormatWriteMethod(pb.KV_Put_FullMethodName), request)
		return err
	}
	retire := func(id requestid.ID) error {
		_, err := harness.InvokeEncoded(ctx, conn, requestid.RetireMethod, requestid.AppendID(nil, id))
		return err
	}
	applied, retired := requestid.ID{Session: session, Sequence: 1}, requestid.ID{Session: session, Sequence: 2}
	guessed := requestid.ID{Session: requestid.Session{Index: session.Index, Secret: session.Secret + 1}, Sequence: 3}
	for index, step := range []struct{ actual, expected error }{
		{put(applied), nil}, {retire(applied), requestid.ErrSlotReused}, {retire(retired), nil}, {retire(retired), nil},
		{put(retired), requestid.ErrSlotReused}, {retire(guessed), requestid.ErrUnknownSession},
	} {
		if !errors.Is(step.actual, step.expected) {
			t.Errorf("step %d: error = %v, expected %v", index, step.actual, step.expected)
		}
	}
	if kvs := require.Value(pb.NewKVClient(conn).Range(agentCtx, &pb.RangeRequest{Key: []byte("agent/key")})).Kvs; kvs[0].Version != 1 {
		t.Errorf("got %v, expected version 1", kvs)
	}
}

func TestStreamsBeyondTheLimitOfTheMembersAreServed(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{1, 10} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			cluster, proxy := startProxiedCluster(t, 3, fmt.Sprint("--max-concurrent-streams=", limit))
			// After 20 s the proxy closes a connection whose pings wait for a slot, which also ends the wait of a call.
			ctx, cancel := context.WithTimeout(t.Context(), 18*time.Second)
			defer cancel()
			conn := dialWithoutRetries(t, proxy)
			var streams []pb.Watch_WatchClient
			var created *pb.WatchResponse
			for range 30 {
				var stream pb.Watch_WatchClient
				stream, created = openWatch(ctx, conn, &pb.WatchCreateRequest{Key: []byte("key")})
				streams = append(streams, stream)
			}
			expectEvents := func() {
				require.Value(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("key")}))
				for index, stream := range streams {
					if response := require.Value(stream.Recv()); len(response.Events) != 1 {
						t.Fatalf("stream %d got %v, expected one event", index, response)
					}
				}
			}
			expectEvents()
			harness.RequireNoError(t, findMember(t, cluster, created.Header).Pause())
			expectEvents()
		})
	}
}

func TestRepeatedLoginThroughTheProxyGetsAProof(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 1)
	ctx, conn := harness.NewContext(t), dialWithoutRetries(t, proxy)
	harness.EnableAuth(ctx, cluster.NewClient())
	for key, expectsProof := range map[string]bool{rpctypes.MetadataClientAPIVersionKey: true, "other-client": false} {
		fields, _ := metadata.FromOutgoingContext(attachAgentToken(attachAgentToken(metadata.AppendToOutgoingContext(ctx, key, "3.7"), conn), conn))
		if token := fields.Get("token")[1]; (auth.RemoveProof(token) != token) != expectsProof {
			t.Errorf("with the header %s, the second token is %q; expectsProof=%t", key, token, expectsProof)
		}
	}
}
