package proxy_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestWatchThatOutlastedAnOutageLeavesAnIsolatedMember(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 3, harness.NewFaultOptions(3).Arguments...)
	ctx := harness.NewContext(t)
	conn := dialWithoutRetries(t, proxy)
	for _, member := range cluster.Members {
		cluster.SetFault(member, harness.NewIsolation())
	}
	outageCtx, cancel := context.WithTimeout(ctx, 6*time.Second)
	defer cancel()
	if _, err := pb.NewKVClient(conn).Range(outageCtx, &pb.RangeRequest{Key: []byte("key")}); err == nil {
		t.Fatal("a read succeeded without a quorum")
	}
	for _, member := range cluster.Members {
		cluster.SetFault(member, harness.Fault{})
	}
	// The watch begins while every member is suspect, and the proxy then sees them recover.
	stream, _ := openWatch(t.Context(), conn, &pb.WatchCreateRequest{Key: []byte("key")})
	time.Sleep(10 * time.Second)
	ctx = harness.NewContext(t)
	context.AfterFunc(ctx, func() { conn.Close() })
	for serving := cluster.Members; ; {
		require.Value(cluster.NewClient(cluster.WaitForLeader(serving...)).Put(ctx, "key", ""))
		response, err := stream.Recv()
		harness.RequireNoError(t, err)
		if !slices.Equal(serving, cluster.Members) {
			return
		}
		isolated := findMember(t, cluster, response.Header)
		cluster.SetFault(isolated, harness.NewIsolation())
		serving = cluster.ListOthers(isolated)
	}
}

func TestRangeStreamLeavesAnIsolatedMember(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 3, harness.NewFaultOptions(3).Arguments...)
	ctx, kv := harness.NewContext(t), pb.NewKVClient(dialWithoutRetries(t, proxy))
	header := require.Value(kv.Put(ctx, &pb.PutRequest{Key: []byte("key")})).Header
	cluster.SetFault(findMember(t, cluster, header), harness.NewIsolation())
	_, err := require.Value(kv.RangeStream(ctx, &pb.RangeRequest{Key: []byte("key"), Revision: header.Revision})).Recv()
	harness.RequireNoError(t, err)
}

func TestMemberRedirectsTheProxyOnItsMachineOnlyWhileItCannotAnswer(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	follower := cluster.ListOthers(cluster.WaitForLeader())[0]
	kv := pb.NewKVClient(dialWithoutRetries(t, follower))
	put := func(proxyValue string) error {
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), requestid.ProxyKey, proxyValue), 3*time.Second)
		defer cancel()
		_, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("key")})
		return err
	}
	cluster.DelayTrafficTo(follower, 100*time.Millisecond)
	harness.WaitUntil(t, "the slow member serves only the local proxy", func() bool {
		return errors.Is(put(requestid.ProxyWithAlternative), apierror.ErrRedirect) && put(requestid.ProxyOnSameMachine) == nil
	})
	for _, other := range cluster.ListOthers(follower) {
		other.Kill()
	}
	harness.WaitUntil(t, "the member without a quorum redirects the local proxy", func() bool { return errors.Is(put(requestid.ProxyOnSameMachine), apierror.ErrRedirect) })
}
