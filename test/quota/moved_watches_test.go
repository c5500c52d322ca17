package quota

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/test/harness"
)

func TestMovedWatchesFitOnAMemberWhoseWatchMemoryIsFull(t *testing.T) {
	t.Parallel()
	f := startFixture(t, slices.Repeat([]machine{{memoryBytes: *memoryBytes}}, 3))
	followers := f.ListOthers(f.WaitForLeader())
	ctx, client, key := harness.NewContext(t), f.NewClient(followers...), strings.Repeat("k", 32<<10)
	var watches []clientv3.WatchChan
	// Each stream takes watches until one is rejected, and further streams follow until both followers have rejected one.
	fullMembers := make(map[uint64]bool)
	for streamIndex := 0; len(fullMembers) < len(followers); streamIndex++ {
		streamCtx := metadata.AppendToOutgoingContext(ctx, "stream", fmt.Sprint(streamIndex))
		for {
			watch := client.Watch(streamCtx, key, clientv3.WithCreatedNotify())
			response := <-watch
			harness.RequireNoError(t, ctx.Err())
			if response.Canceled {
				break
			}
			watches, fullMembers[response.Header.MemberId] = append(watches, watch), true
		}
	}
	followers[0].Kill()
	_, err := f.NewClient(followers[1]).Put(ctx, key, "value")
	harness.RequireNoError(t, err)
	for index, watch := range watches {
		if response := <-watch; len(response.Events) != 1 {
			t.Fatalf("watch %d of %d has %d events, expected 1: %v", index, len(watches), len(response.Events), response.Err())
		}
	}
}
