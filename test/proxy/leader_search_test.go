package proxy_test

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestCallThatRequiresALeaderLeavesACutOffMinority(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 5, harness.NewFaultOptions(5).Arguments...)
	ctx, kv := harness.NewContext(t), pb.NewKVClient(dialWithoutRetries(t, proxy))
	request := &pb.RangeRequest{Key: []byte("key")}
	var isolated []*harness.Member
	// The proxy is connected to two members. The first cut reveals the second of them.
	for range 2 {
		isolated = append(isolated, findMember(t, cluster, require.Value(kv.Range(ctx, request)).Header))
		cluster.SetFault(isolated[len(isolated)-1], harness.NewIsolation())
	}
	cluster.WaitForLeader(cluster.ListOthers(isolated...)...)
	time.Sleep(2 * time.Second)
	_, err := kv.Range(clientv3.WithRequireLeader(ctx), request)
	harness.RequireNoError(t, err)
}

func TestCallThatRequiresALeaderFailsWithoutOne(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 2)
	kv := pb.NewKVClient(dialWithoutRetries(t, proxy))
	cluster.Members[0].Kill()
	if _, err := kv.Range(clientv3.WithRequireLeader(harness.NewContext(t)), &pb.RangeRequest{Key: []byte("key")}); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("got %v, expected %v", err, rpctypes.ErrGRPCNoLeader)
	}
}
