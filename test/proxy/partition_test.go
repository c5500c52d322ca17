package proxy_test

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv/test/harness"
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
		requireValue(cluster.NewClient(cluster.WaitForLeader(serving...)).Put(ctx, "key", ""))
		response, err := stream.Recv()
		if harness.RequireNoError(t, err); !slices.Equal(serving, cluster.Members) {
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
	header := requireValue(kv.Put(ctx, &pb.PutRequest{Key: []byte("key")})).Header
	cluster.SetFault(findMember(t, cluster, header), harness.NewIsolation())
	_, err := requireValue(kv.RangeStream(ctx, &pb.RangeRequest{Key: []byte("key"), Revision: header.Revision})).Recv()
	harness.RequireNoError(t, err)
}
