package server

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/require"
)

// openWatchStreams returns the number of the new streams that the member has ended.
func (m *testMember) openWatchStreams(connectionCount, streamsPerConnection int) *atomic.Int64 {
	ctx := metadata.AppendToOutgoingContext(m.t.Context(), rpctypes.MetadataClientAPIVersionKey, "3.7")
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a")}}}
	endedCount := new(atomic.Int64)
	for range connectionCount {
		client := pb.NewWatchClient(m.dial())
		for range streamsPerConnection {
			stream := require.Value(client.Watch(ctx))
			_ = stream.Send(request) // Recv reports its failure.
			_, err := stream.Recv()
			if status.Code(err) != codes.Unavailable {
				assertError(m.t, "result of Recv", err, nil)
			}
			go func() {
				for err == nil {
					_, err = stream.Recv()
				}
				if status.Code(err) == codes.Unavailable {
					endedCount.Add(1)
				}
			}()
		}
	}
	return endedCount
}

func TestClientsMoveAtABoundedRate(t *testing.T) {
	t.Parallel()
	const streamCount, maxSetupAttempts = 8 * routing.MoveBurst, 3
	for name, test := range map[string]struct {
		connectionCount int
		isForwarding    bool
		startFault      func(*testMember)
	}{
		"slow links":        {1, false, func(m *testMember) { m.setFaults(api.Faults{Link: transport.LinkFault{Delay: 200 * time.Millisecond}}) }},
		"end of forwarding": {1, true, func(m *testMember) { m.setFaults(api.Faults{}) }},
		"stop":              {streamCount, false, func(m *testMember) { assertError(m.t, "result of Run", m.stop(), nil) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leader, followers := findLeader(startCluster(t, 3, smallBufferFlag, "--election-timeout=2000"))
			// On a busy machine the forwarding target may stop serving, which ends its streams. The measurement needs all of them open.
			var endedCount *atomic.Int64
			for attemptCount := 0; endedCount == nil || endedCount.Load() > 0; attemptCount++ {
				if attemptCount == maxSetupAttempts {
					t.Fatalf("streams ended before the fault in each of %d attempts", attemptCount)
				}
				if test.isForwarding {
					hangDiskUntilForwarding(followers[0], newClient(leader))
				}
				endedCount = followers[0].openWatchStreams(test.connectionCount, streamCount/test.connectionCount)
			}
			startTime, isStarted := time.Now(), make(chan struct{})
			go func() {
				defer close(isStarted)
				test.startFault(followers[0])
			}()
			defer func() { <-isStarted }()
			waitUntil(t, "all streams have ended", func() bool {
				count := endedCount.Load()
				if elapsed := time.Since(startTime); float64(count) > routing.MoveBurst+routing.ClusterMoveRate*elapsed.Seconds() {
					t.Fatalf("%d streams ended within %v", count, elapsed)
				}
				return count == streamCount
			})
		})
	}
}

func TestFaultOfMostMembersMovesNoClient(t *testing.T) {
	t.Parallel()
	leader, followers := findLeader(startCluster(t, 3, smallBufferFlag, "--election-timeout=2000"))
	slow := followers[0]
	endedCount := slow.openWatchStreams(1, 1)
	hangDiskUntilForwarding(followers[1], newClient(leader))
	slow.setFaults(api.Faults{Link: transport.LinkFault{Delay: 100 * time.Millisecond}})
	slow.waitForMode(routing.ModeRedirectAll)
	ctx := metadata.AppendToOutgoingContext(newContext(t), rpctypes.MetadataClientAPIVersionKey, "3.7")
	client, attemptCount := pb.NewKVClient(slow.dial()), 0
	waitUntil(t, "the slow member answers", func() bool {
		// A repeated request would look like that of a client with one endpoint.
		attemptCount++
		_, err := client.Range(ctx, &pb.RangeRequest{Key: []byte(strconv.Itoa(attemptCount))})
		return err == nil
	})
	if endedCount.Load() != 0 {
		t.Error("the slow member ended its stream")
	}
}
