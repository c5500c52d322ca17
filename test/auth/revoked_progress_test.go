package auth_test

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/test/harness"
)

// The panic of clientv3 depends on a race, so the test reads the responses that clientv3 would get.
func TestClientV3GetsProgressForEachWatchAfterARevocation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1))
	type testStream struct {
		pb.Watch_WatchClient
		name        string
		expectedIDs []int64
	}
	var streams []testStream
	for name, url := range map[string]string{"member": cluster.Members[0].ClientURL, "proxy": cluster.StartProxy().ClientURL} {
		conn, err := grpc.NewClient(strings.TrimPrefix(url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
		harness.RequireNoError(t, err)
		t.Cleanup(func() { conn.Close() })
		for header, expectedIDs := range map[string][]int64{rpctypes.MetadataClientAPIVersionKey: {0, 1, 2}, "other-client": {0, -1}} {
			stream, err := pb.NewWatchClient(conn).Watch(metadata.AppendToOutgoingContext(logIn(t, conn, "agent"), header, "3.7"))
			harness.RequireNoError(t, err)
			for _, key := range []string{"shared/key", "agent/first", "agent/second"} {
				creation := &pb.WatchCreateRequest{Key: []byte(key)}
				harness.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: creation}}))
				if response, err := stream.Recv(); err != nil || response.Canceled {
					t.Fatalf("the watch of %s got %v and error %v", key, response, err)
				}
			}
			streams = append(streams, testStream{stream, name + " with " + header, expectedIDs})
		}
	}
	_, err := newUserClient(t, cluster, "root").RoleRevokePermission(harness.NewContext(t), "agent", "shared/", "shared0")
	harness.RequireNoError(t, err)
	for _, stream := range streams {
		harness.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
		// The member cancels the watch when its stream next sends, so the first progress may precede the cancellation.
		response, err := stream.Recv()
		if err == nil && !response.Canceled {
			response, err = stream.Recv()
		}
		harness.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
		for index, expectedID := range stream.expectedIDs {
			if index > 0 {
				response, err = stream.Recv()
			}
			if err != nil || response.WatchId != expectedID || response.Canceled != (index == 0) {
				t.Errorf("%s: response %d is %v with error %v, expected watch ID %d", stream.name, index, response, err, expectedID)
				break
			}
		}
	}
}
