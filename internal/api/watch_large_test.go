package api

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/watch"
)

func TestLargeDeleteReachesWatchesWithoutBeingQueued(t *testing.T) {
	const keyCount, maxTotalBytes = 5000, 1 << 20
	f := newWatchFixture(t, watch.Config{MaxTotalBytes: maxTotalBytes})
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "key/%04d", index) }
	formatValue := func(index int) []byte { return fmt.Appendf(nil, "%2000d", index) }
	for i := range keyCount {
		f.write(string(formatKey(i)), formatValue(i))
	}
	revision := f.store.Revision() + 1
	var checks []func()
	addWatches := func() {
		for i, bounds := range [][2]int{{0, keyCount}, {0, keyCount}, {100, 900}, {4999, 5000}} {
			allowsFragments := i == 1
			stream, err := pb.NewWatchClient(f.connection).Watch(f.ctx, grpc.MaxCallRecvMsgSize(math.MaxInt32))
			f.check(err)
			f.check(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
				Key: formatKey(bounds[0]), RangeEnd: formatKey(bounds[1]), StartRevision: revision, PrevKv: true, Fragment: allowsFragments,
			}}}))
			_, err = stream.Recv()
			f.check(err)
			checks = append(checks, func() {
				var events []*mvccpb.Event
				for isFragment := true; isFragment; {
					response, err := stream.Recv()
					f.check(err)
					events, isFragment = append(events, response.Events...), response.Fragment && allowsFragments
				}
				if len(events) != bounds[1]-bounds[0] {
					t.Fatalf("watch %d has %d events, expected those of the keys %v", i, len(events), bounds)
				}
				for j, event := range events {
					if !bytes.Equal(event.Kv.Key, formatKey(bounds[0]+j)) || !bytes.Equal(event.PrevKv.GetValue(), formatValue(bounds[0]+j)) {
						t.Fatalf("event %d of watch %d is %v", j, i, event)
					}
				}
			})
		}
	}
	addWatches() // live
	_, err := f.store.ApplyTxn(mvcc.AppendDeleteRange(nil, &pb.DeleteRangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0")}), 0, mvcc.ApplyOptions{})
	f.check(err)
	f.dispatch()
	requireQueueLimits := func(maxEventCount int64) {
		// A stream can exceed its share by the events of one step.
		const maxEventBytes = 2500
		maxBytes := max(maxTotalBytes, maxEventCount*maxEventBytes)
		if stats := f.hub.Stats(); stats.QueuedBytes > maxBytes || stats.Events > maxEventCount {
			t.Errorf("stats=%+v, expected at most %d queued events and %d bytes", stats, maxEventCount, maxBytes)
		}
	}
	requireQueueLimits(0)
	addWatches() // resumed
	// The two narrow watches catch up in the background, and may have queued their own events.
	requireQueueLimits(800 + 1)
	// The next step unloads that excess, although no client reads.
	for stats := f.hub.Stats(); stats.LaggingWatchers > 0 || stats.QueuedBytes > maxTotalBytes; stats = f.hub.Stats() {
		if wait.Sleep(f.ctx, time.Millisecond) != nil {
			t.Fatalf("stats=%+v, expected no lagging watcher and at most %d queued bytes", stats, maxTotalBytes)
		}
	}
	requireQueueLimits(800 + 1)
	for _, check := range checks {
		check()
	}
}
