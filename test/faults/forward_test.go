package faults

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

// clientv3 repeats a write after a redirect, so one that can still commit must end with another error.
func TestForwardedWriteWithUnknownOutcomeIsNotRedirected(t *testing.T) {
	t.Parallel()
	for name, endCall := range map[string]func(peers ...*harness.Member){
		"the peer is killed": killMembers,
		"the peer times out": func(...*harness.Member) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{harness.SmallBufferFlag, "--election-timeout=1000"}})
			forwarder := cluster.ListOthers(cluster.WaitForLeader())[0]
			peers := cluster.ListOthers(forwarder)
			cluster.HangDiskUntilForwarding(forwarder)
			for _, peer := range peers {
				cluster.SetFault(peer, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
			}
			// Only the put is large enough to explain this many unsynced bytes.
			value := make([]byte, 64<<10)
			rand.Read(value)
			isAppended := func(peer *harness.Member) bool { return cluster.ReadStatus(peer).UnsyncedBytes >= len(value) }
			conn, err := grpc.NewClient(strings.TrimPrefix(forwarder.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
			harness.RequireNoError(t, err)
			defer conn.Close()
			kv, ctx, result := pb.NewKVClient(conn), harness.NewContext(t), make(chan error, 1)
			go func() {
				_, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("key"), Value: value})
				result <- err
			}()
			harness.WaitUntil(t, "a peer has appended the put", func() bool { return slices.ContainsFunc(peers, isAppended) })
			if !bytes.Contains(cluster.GetHTTP(forwarder, "/metrics"), []byte("\nsteadykv_client_forwarded_total 1\n")) {
				t.Fatal("the put was not forwarded")
			}
			endCall(peers...)
			if err := <-result; status.Code(err) != codes.Unavailable || errors.Is(err, apierror.ErrRedirect) {
				t.Fatalf("the put ended with %v, expected Unavailable and no redirect", err)
			}
		})
	}
}
