package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/testing/require"
)

// attemptCountKey is the context key of an *atomic.Int64.
type attemptCountKey struct{}

func countAttempt(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if count, isCounted := ctx.Value(attemptCountKey{}).(*atomic.Int64); isCounted {
		count.Add(1)
	}
	return invoke(ctx, method, request, response, conn, options...)
}

// newHostClient returns a client with the source address of the host with hostIndex.
func newHostClient(hostIndex int, members ...*testMember) *clientv3.Client {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(hostIndex/200), byte(1+hostIndex%200))}}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}
	settings := clientv3.Config{Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(countAttempt), grpc.WithContextDialer(dial)}}
	for _, m := range members {
		settings.Endpoints = append(settings.Endpoints, m.clientURL)
	}
	client := require.Value(clientv3.New(settings))
	members[0].t.Cleanup(func() { client.Close() })
	return client
}

func TestFleetWaitsWithoutAQuorumAndLeavesTheMemberThatStaysCutOff(t *testing.T) {
	t.Parallel()
	members, ctx := startCluster(t, 3), newContext(t)
	clients, watches := make([]*clientv3.Client, routing.MoveBurst+64), make([]clientv3.WatchChan, routing.MoveBurst+64)
	for i := range clients {
		clients[i] = newHostClient(i, members...)
		watches[i] = clients[i].Watch(ctx, "watched", clientv3.WithCreatedNotify())
		<-watches[i]
	}
	time.Sleep(2 * time.Second) // The members exchange their connection counts.
	for _, m := range members {
		m.setFaults(blockPeer(0))
	}

	var writers sync.WaitGroup
	defer writers.Wait()
	putCount := 0
	sendPuts := func(ctx context.Context) {
		for _, client := range clients {
			putCount++
			key := fmt.Sprint("key", putCount)
			writers.Go(func() {
				// A put that was sent to the leader can outlast the member's request timeout.
				if _, err := client.Put(ctx, key, ""); err != nil && !errors.Is(err, rpctypes.ErrTimeout) {
					t.Errorf("put of %s: %v", key, err)
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
	}
	waitUntil(t, "puts wait instead of being repeated", func() bool {
		var attemptCount atomic.Int64
		sendPuts(context.WithValue(ctx, attemptCountKey{}, &attemptCount))
		time.Sleep(600 * time.Millisecond) // Without a hold, each put is redirected within 500 ms.
		return attemptCount.Load() < int64(len(clients))*7/4
	})

	for _, m := range members[1:] {
		m.setFaults(api.Faults{})
	}
	revision := require.Value(newClient(members[1:]...).Put(ctx, "watched", "")).Header.Revision
	waitUntil(t, "each watch has the event", func() bool {
		sendPuts(ctx)
		return !slices.ContainsFunc(watches, func(watch clientv3.WatchChan) bool { return len(watch) == 0 })
	})
	for _, watch := range watches {
		receiveRevisions(t, watch, revision, revision)
	}
	members[0].setFaults(api.Faults{})
	writers.Wait()
}
