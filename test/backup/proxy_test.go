package backup_test

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/test/harness"
)

// responseFilter discards what a member sends while isDiscarding is set.
type responseFilter struct {
	io.Writer
	isDiscarding *atomic.Bool
}

func (f responseFilter) Write(data []byte) (int, error) {
	if f.isDiscarding.Load() {
		return len(data), nil
	}
	return f.Writer.Write(data)
}

func relayConnections(listener net.Listener, member *harness.Member, isDiscarding *atomic.Bool) {
	for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
		go func() {
			defer client.Close()
			if server, err := net.Dial("tcp", strings.TrimPrefix(member.ClientURL, "http://")); err == nil {
				go func() { _, _ = io.Copy(server, client); server.Close() }()
				_, _ = io.Copy(responseFilter{client, isDiscarding}, server)
			}
		}()
	}
}

// The backup has a write that the proxy still repeats, in a session that the restore drops.
func TestProxyAppliesNoWriteTwiceAcrossARestore(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.RequireNoError(t, err)
	defer listener.Close()
	relayURL := "http://" + listener.Addr().String()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--advertise-client-urls=" + relayURL}})
	harness.BuildEtcdctl(t)
	var isDiscarding atomic.Bool
	go relayConnections(listener, cluster.Members[0], &isDiscarding)
	proxy := cluster.NewProxy()
	proxy.Arguments = []string{"--endpoints=" + relayURL}
	cluster.StartMembers(proxy)
	direct, proxied := cluster.NewClient(), cluster.NewClient(proxy)
	putKey(t, proxied, "before")
	watch, err := pb.NewWatchClient(proxied.ActiveConnection()).Watch(harness.NewContext(t))
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("after")}}}))
	_, err = watch.Recv()
	harness.RequireNoError(t, err)

	isDiscarding.Store(true)
	ctx, outcome := harness.NewContext(t), make(chan error, 1)
	go func() {
		_, err := proxied.Put(ctx, "repeated", "value")
		outcome <- err
	}()
	harness.WaitUntil(t, "the write is applied", func() bool { return readKeys(t, direct, 0).Count == 2 })
	path := saveSnapshot(t, cluster)
	cluster.Kill()
	isDiscarding.Store(false)
	restoreMembers(t, path, cluster.Members)
	cluster.StartMembers(cluster.Members...)
	if err := <-outcome; err == nil || !strings.Contains(err.Error(), "request timed out") {
		t.Errorf("the write returned %v, expected an unknown outcome", err)
	}
	putKey(t, proxied, "after")
	if response, err := watch.Recv(); err == nil || !strings.Contains(err.Error(), "was replaced") {
		t.Errorf("the watch got %v and %v, expected it not to continue in the restored history", response, err)
	}
	if keys := readKeys(t, proxied, 0).Kvs; len(keys) != 3 || keys[2].Version != 1 {
		t.Errorf("keys=%v, expected three, and version 1 of the repeated write", keys)
	}
}

func TestProxyFollowsARestoreToOneOfItsMembers(t *testing.T) {
	checkProxyFollowsRestoreToOneMember(t)
}

func TestProxyFollowsARestoreWithoutBumpToOneOfItsMembers(t *testing.T) {
	checkProxyFollowsRestoreToOneMember(t, "--bump-revision=0")
}

func checkProxyFollowsRestoreToOneMember(t *testing.T, restoreFlags ...string) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	harness.BuildEtcdctl(t)
	proxied := cluster.NewClient(cluster.StartProxy())
	putKey(t, proxied, "before")
	path := saveSnapshot(t, cluster)
	cluster.Kill()
	restored := cluster.Members[0]
	restored.InitialCluster = restored.Name + "=" + restored.PeerURL
	restoreMembers(t, path, cluster.Members[:1], restoreFlags...)
	cluster.StartMembers(restored)
	harness.WaitUntil(t, "the proxy serves the restored key", func() bool {
		response, err := proxied.Get(harness.NewContext(t), "before")
		return err == nil && response.Count == 1
	})
}
