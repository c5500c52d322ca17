package auth_test

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/test/harness"
)

// The series continues while the leader acknowledges the revocation, which reaches the follower 50 ms later.
func TestResumedWatchesOnALaggingMemberGetNoEventAfterARevocation(t *testing.T) {
	t.Parallel()
	agent, root, leader, follower := startLaggingCluster(t)
	expectError(t, nil, invoke(root, leader, "KV/Put", &pb.PutRequest{Key: []byte("agent/key")}))
	stream, err := pb.NewWatchClient(follower).Watch(agent)
	harness.RequireNoError(t, err)
	createWatch := func(id int64) {
		request := newWatchRequest("agent/key", "")
		request.GetCreateRequest().StartRevision, request.GetCreateRequest().WatchId = 1, id
		harness.RequireNoError(t, stream.Send(request))
	}
	receive := func() *pb.WatchResponse {
		response, err := stream.Recv()
		harness.RequireNoError(t, err)
		return response
	}
	const permittedCount, deniedCount = 3, 5
	for id := range int64(permittedCount) {
		createWatch(id + 1)
	}
	for createdCount := 0; createdCount < permittedCount; {
		response := receive()
		if response.Canceled {
			t.Fatalf("a permitted watch ended: %v", response)
		}
		if response.Created {
			createdCount++
		}
	}
	expectError(t, nil, invoke(root, leader, "Auth/UserRevokeRole", &pb.AuthUserRevokeRoleRequest{Name: "agent", Role: "agent"}))
	for id := range int64(deniedCount) {
		createWatch(permittedCount + id + 1)
	}
	for endedCount := 0; endedCount < permittedCount+deniedCount; {
		response := receive()
		if response.WatchId > permittedCount && len(response.Events) > 0 {
			t.Fatalf("a watch that followed the revocation got %v", response)
		}
		if response.Canceled {
			endedCount++
		}
	}
}

// resumeWatches creates watchCount watches of one event on a new stream, one after another as clientv3 does, and waits for their events.
func resumeWatches(ctx context.Context, t *testing.T, conn *grpc.ClientConn, watchCount int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	harness.RequireNoError(t, err)
	request := newWatchRequest("agent/key", "")
	request.GetCreateRequest().StartRevision = 1
	harness.RequireNoError(t, stream.Send(request))
	for createdCount, served := 0, map[int64]bool{}; len(served) < watchCount; {
		response, err := stream.Recv()
		harness.RequireNoError(t, err)
		switch {
		case response.Canceled || served[response.WatchId]:
			t.Fatalf("unexpected response %v", response)
		case !response.Created:
			served[response.WatchId] = true
		case createdCount < watchCount-1:
			createdCount++
			harness.RequireNoError(t, stream.Send(request))
		}
	}
}

func TestEachResumedWatchOnALaggingMemberGetsItsEvent(t *testing.T) {
	t.Parallel()
	agent, root, leader, follower := startLaggingCluster(t)
	expectError(t, nil, invoke(root, leader, "KV/Put", &pb.PutRequest{Key: []byte("agent/key")}))
	resumeWatches(agent, t, follower, 100)
}

// The keys have no event, so nothing else makes the stream send.
func TestIdleWatchThatFollowsARevocationEndsWithoutProgress(t *testing.T) {
	t.Parallel()
	agent, root, leader, follower := startLaggingCluster(t)
	request := newWatchRequest("agent/idle", "")
	request.GetCreateRequest().StartRevision = 1
	openStream := func() pb.Watch_WatchClient {
		stream, err := pb.NewWatchClient(follower).Watch(agent)
		harness.RequireNoError(t, err)
		// A long series continues across the revocation.
		const permittedCount = 20
		for range permittedCount {
			harness.RequireNoError(t, stream.Send(request))
			_, err = stream.Recv()
			harness.RequireNoError(t, err)
		}
		return stream
	}
	progressStream, silentStream := openStream(), openStream()
	revocation := &pb.AuthRoleRevokePermissionRequest{Role: "agent", Key: []byte("shared/"), RangeEnd: []byte("shared0")}
	expectError(t, nil, invoke(root, leader, "Auth/RoleRevokePermission", revocation))
	request.GetCreateRequest().Key = []byte("shared/idle")
	harness.RequireNoError(t, silentStream.Send(request))
	harness.RequireNoError(t, progressStream.Send(request))
	harness.RequireNoError(t, progressStream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
	for _, stream := range []pb.Watch_WatchClient{progressStream, silentStream} {
		for isCanceled := false; !isCanceled; {
			response, err := stream.Recv()
			harness.RequireNoError(t, err)
			isCanceled = response.Canceled
			if !response.Created && !isCanceled {
				t.Fatalf("the response %v preceded the cancellation of the denied watch", response)
			}
		}
	}
}
