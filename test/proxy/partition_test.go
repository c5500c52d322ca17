package proxy_test

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv/test/harness"
)

func TestWatchThatOutlastedAnOutageLeavesAnIsolatedMember(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 3, harness.NewFaultOptions(3).Arguments...)
	ctx := harness.NewContext(t)
	stream, _ := openWatch(ctx, dialWithoutRetries(t, proxy), &pb.WatchCreateRequest{Key: []byte("key")})
	for _, fault := range []harness.Fault{harness.NewIsolation(), {}} {
		for _, member := range cluster.Members {
			cluster.SetFault(member, fault)
		}
		time.Sleep(8 * time.Second)
	}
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
