package server

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestProxyIsRedirectedExactlyIfItHasAnAlternative(t *testing.T) {
	t.Parallel()
	_, followers := findLeader(startCluster(t, 3))
	isolated := followers[0]
	kv := pb.NewKVClient(isolated.dial())
	put := func(proxyValue string) error {
		return getError(kv.Put(metadata.AppendToOutgoingContext(newContext(t), requestid.ProxyKey, proxyValue), &pb.PutRequest{Key: []byte("a")}))
	}
	isolated.setFaults(blockPeer(0))
	isolated.waitForMode(routing.ModeUnavailable)
	// The repetitions of clientv3 would show that it has no other endpoint.
	for range 10 {
		assertError(t, "put with an alternative", put(requestid.ProxyWithAlternative), apierror.ErrRedirect)
		time.Sleep(25 * time.Millisecond)
	}
	time.AfterFunc(time.Second, func() { isolated.setFaults(api.Faults{}) })
	assertError(t, "put without an alternative", put(requestid.ProxyWithoutAlternative), nil)
}

func TestSlowMemberRejectsOnlyTheCopiesThatItCannotSpeedUp(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 2)
	proxy := require.Value(upstream.New(upstream.Config{Endpoints: []string{members[0].clientURL, members[1].clientURL}}))
	defer proxy.Close()
	kv := pb.NewKVClient(require.Value(proxy.OpenRoute(t.Context(), upstream.Metadata{})))
	for _, m := range members {
		m.setFaults(api.Faults{Link: transport.LinkFault{Delay: 10 * time.Millisecond}})
	}
	// An admitted copy is rejected, because it has no ID.
	isRejected := func(conn *grpc.ClientConn, microseconds string) bool {
		ctx := metadata.AppendToOutgoingContext(newContext(t), requestid.LateAfterKey, microseconds)
		err := conn.Invoke(ctx, requestid.FormatWriteMethod(pb.KV_Put_FullMethodName), &pb.PutRequest{}, &pb.PutResponse{})
		return errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)
	}
	first, second := members[0].dial(), members[1].dial()
	waitUntil(t, "a copy is refused", func() bool {
		require.Value(kv.Put(newContext(t), &pb.PutRequest{Key: []byte("a")}))
		if isRejected(first, "60000000") || isRejected(second, "60000000") {
			t.Error("a member refused a copy that is late after a minute")
		}
		return isRejected(first, "5000") || isRejected(second, "5000")
	})
	waitUntil(t, "the measurement expires", func() bool { return !isRejected(first, "5000") && !isRejected(second, "5000") })
}
