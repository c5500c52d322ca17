package quota

import (
	"context"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The reserve of a member fits the watches of one peer. The other two survivors have room for the rest.
func TestWatchesOfTwoFullMembersOutlastAMoveToOnePeer(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 640, "too many requests")
	f := startFixture(t, slices.Repeat([]machine{{memoryBytes: *memoryBytes}}, 5))
	followers := f.ListOthers(f.WaitForLeader())
	ctx, survivor, key := harness.NewContext(t), followers[2], strings.Repeat("k", 32<<10)
	var watches []clientv3.WatchChan
	for _, member := range followers[:3] {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, Logger: zap.NewNop()})
		harness.RequireNoError(t, err)
		// Close can block for ever after the rejection of a resumed watch.
		context.AfterFunc(t.Context(), func() { _ = client.Close() })
		for {
			watch := client.Watch(ctx, key, clientv3.WithCreatedNotify())
			response := <-watch
			harness.RequireNoError(t, ctx.Err())
			if response.Canceled {
				break
			}
			watches = append(watches, watch)
		}
		client.SetEndpoints(member.ClientURL, survivor.ClientURL)
	}
	followers[0].Kill()
	followers[1].Kill()
	writer := f.NewClient(survivor)
	harness.WaitUntil(t, "a put succeeds", func() bool {
		_, err := writer.Put(ctx, key, "value")
		return err == nil
	})
	for index, watch := range watches {
		if response := <-watch; len(response.Events) == 0 {
			t.Fatalf("watch %d of %d has no event: %v", index, len(watches), response.Err())
		}
	}
}
