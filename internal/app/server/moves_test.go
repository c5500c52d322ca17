package server

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/wait"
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
			assertError(m.t, "result of Send", stream.Send(request), nil)
			require.Value(stream.Recv())
			go func() {
				var err error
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

// movedStreamCount is the number of streams that checkMoveRate expects to end.
const movedStreamCount = 8 * routing.MoveBurst

// startMemberWithStreams returns a follower with movedStreamCount watch streams, and its peers.
// The forwarding targets ignore slowness until the streams are open, because one that stops serving ends them.
func startMemberWithStreams(t *testing.T, connectionCount int, isForwarding bool) (member *testMember, peers []*testMember, endedCount *atomic.Int64) {
	leader, followers := findLeader(startCluster(t, 3, smallBufferFlag, "--election-timeout=2000"))
	member, peers = followers[0], []*testMember{leader, followers[1]}
	if isForwarding {
		for _, peer := range peers {
			peer.assertResponse(http.MethodPost, "/debug/reset-routing?disable", "", http.StatusOK, "")
			defer peer.assertResponse(http.MethodPost, "/debug/reset-routing", "", http.StatusOK, "")
		}
		hangDiskUntilForwarding(member, newClient(leader))
		defer postponeDrain(member)()
	}
	return member, peers, member.openWatchStreams(connectionCount, movedStreamCount/connectionCount)
}

// postponeDrain lasts until stop. A member that has forwarded for about 3 s drains, and then refuses new streams.
func postponeDrain(member *testMember) (stop func()) {
	ctx, cancel := context.WithCancel(member.t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for wait.Sleep(ctx, 200*time.Millisecond) == nil {
			member.assertResponse(http.MethodPost, "/debug/reset-routing", "", http.StatusOK, "")
		}
	})
	return func() {
		cancel()
		tasks.Wait()
	}
}

// checkMoveRate requires that startFault ends all streams, and none faster than routing.ClusterMoveRate.
// Unless maxJitter is 0, the time counts from that long before the last poll without an end, instead of from the fault.
func checkMoveRate(t *testing.T, endedCount *atomic.Int64, maxJitter time.Duration, startFault func()) {
	startTime, isStarted := time.Now(), make(chan struct{})
	go func() {
		defer close(isStarted)
		startFault()
	}()
	defer func() { <-isStarted }()
	waitUntil(t, "all streams have ended", func() bool {
		pollTime := time.Now()
		count := endedCount.Load()
		if count == 0 && maxJitter > 0 {
			startTime = pollTime.Add(-maxJitter)
		}
		if elapsed := time.Since(startTime); float64(count) > routing.MoveBurst+routing.ClusterMoveRate*elapsed.Seconds() {
			t.Fatalf("%d streams ended within %v", count, elapsed)
		}
		return count == movedStreamCount
	})
}

func TestClientsMoveAtABoundedRate(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		connectionCount int
		isForwarding    bool
		startFault      func(*testMember)
	}{
		"slow links":        {1, false, func(m *testMember) { m.setFaults(api.Faults{Link: transport.LinkFault{Delay: 200 * time.Millisecond}}) }},
		"end of forwarding": {1, true, func(m *testMember) { m.setFaults(api.Faults{}) }},
		"stop":              {movedStreamCount, false, func(m *testMember) { assertError(m.t, "result of Run", m.stop(), nil) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			member, _, endedCount := startMemberWithStreams(t, test.connectionCount, test.isForwarding)
			checkMoveRate(t, endedCount, 0, func() { test.startFault(member) })
		})
	}
}

// Bug 2292. An end reaches the client after the target's delay, or after the forwarding member's timeout of 500 ms.
func TestForwardedStreamsMoveAtABoundedRateFromASlowTarget(t *testing.T) {
	t.Parallel()
	const delay, maxJitter = 300 * time.Millisecond, 200 * time.Millisecond
	member, peers, endedCount := startMemberWithStreams(t, 1, true)
	targetID := require.Value(newClient(member).Get(newContext(t), "a")).Header.MemberId
	targetIndex := slices.IndexFunc(peers, func(peer *testMember) bool { return peer.getStatus().ID == targetID })
	if targetIndex < 0 {
		t.Fatalf("member %x has answered, expected a peer", targetID)
	}
	checkMoveRate(t, endedCount, maxJitter, func() {
		peers[targetIndex].setFaults(api.Faults{Link: transport.LinkFault{Delay: delay}})
	})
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
