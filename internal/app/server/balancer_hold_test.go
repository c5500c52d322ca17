package server

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/testing/require"
)

// relayAsBalancer adds HAProxy's setting to the preface of client, and counts the streams that server refuses before a GOAWAY.
func relayAsBalancer(client, server net.Conn, refusedCount *atomic.Int32) {
	defer client.Close()
	frames := http2.NewFramer(server, io.TeeReader(server, client))
	go func() {
		defer server.Close()
		_, _ = io.CopyN(server, client, int64(len(http2.ClientPreface)))
		_ = frames.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 100})
		_, _ = io.Copy(server, client)
	}()
	for frame, err := frames.ReadFrame(); err == nil && frame.Header().Type != http2.FrameGoAway; frame, err = frames.ReadFrame() {
		if reset, isReset := frame.(*http2.RSTStreamFrame); isReset && reset.ErrCode == http2.ErrCodeRefusedStream {
			refusedCount.Add(1)
		}
	}
	_, _ = io.Copy(client, server)
}

// Bug 2021: HAProxy turns REFUSED_STREAM into a response without trailers, after which no client repeats the call.
func TestMemberWithoutAQuorumRefusesNoStreamOfABalancer(t *testing.T) {
	t.Parallel()
	members, ctx := startCluster(t, 3), newContext(t)
	_, followers := findLeader(members)
	for hostIndex := range routing.MoveBurst + 16 {
		require.Value(newHostClient(hostIndex, followers[0]).Get(ctx, "key", clientv3.WithSerializable()))
	}
	var refusedCount atomic.Int32
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		server, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		client, relayed := net.Pipe()
		go relayAsBalancer(relayed, server, &refusedCount)
		return client, nil
	}
	settings := clientv3.Config{Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}}
	for _, m := range members {
		settings.Endpoints = append(settings.Endpoints, m.clientURL)
	}
	client := require.Value(clientv3.New(settings))
	defer client.Close()
	for range members {
		require.Value(client.Get(ctx, "key", clientv3.WithSerializable()))
	}
	time.Sleep(2 * time.Second) // The members exchange their connection counts.
	followers[0].setFaults(blockPeer(0))
	followers[0].waitForMode(routing.ModeUnavailable)
	putContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var writers sync.WaitGroup
	for i := range 64 {
		writers.Go(func() { _, _ = client.Put(putContext, fmt.Sprint("key", i), "") })
	}
	writers.Wait()
	if count := refusedCount.Load(); count > 0 {
		t.Errorf("%d streams of a balancer got REFUSED_STREAM, expected 0", count)
	}
}
