package operations

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

const stuckDuration = 10 * time.Second

// createWatches pipelines count creations on a new stream, which lasts as long as
// ctx, and waits for their confirmations.
func createWatches(ctx context.Context, client *clientv3.Client, count int, buildRequest func(int) *pb.WatchCreateRequest) error {
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx, load.GetStreamOptions()...)
	if err != nil {
		return err
	}
	var sender errgroup.Group
	sender.Go(func() error {
		for i := range count {
			if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: buildRequest(i)}}); err != nil {
				return err
			}
		}
		return nil
	})
	for createdCount := 0; createdCount < count; {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		if response.Canceled {
			return newWrongResponse("the server canceled a new watch: %q", response.CancelReason)
		}
		if response.Created {
			createdCount++
		}
	}
	return sender.Wait()
}

// getShare returns how many of total items fall to part index of partCount.
func getShare(total, index, partCount int) int { return (total + partCount - 1 - index) / partCount }

func prepareWatchCreation(streamContext context.Context, t *probe) (timedFunction, error) {
	return measureParallel(clientCount, clientCount, func(_ context.Context, stream int) error {
		return createWatches(streamContext, t.getClient(stream), getShare(t.size, stream, clientCount), func(i int) *pb.WatchCreateRequest {
			return &pb.WatchCreateRequest{Key: []byte(t.formatKey(i*clientCount + stream))}
		})
	}), nil
}

// prepareStuckWatches has no time of its own: its figure is the background latency.
func prepareStuckWatches(ctx context.Context, t *probe) (timedFunction, error) {
	firstKey, endKey := t.generator.GetKeyRange(t.generator.GetConfig().KeyCount)
	return measureElapsed(func(ctx context.Context) error { return wait.Sleep(ctx, stuckDuration) }),
		createWatches(ctx, t.getClient(0), t.size, func(int) *pb.WatchCreateRequest {
			return &pb.WatchCreateRequest{Key: []byte(firstKey), RangeEnd: []byte(endKey), PrevKv: true}
		})
}

func (t *probe) getRevision(ctx context.Context) (int64, error) {
	response, err := t.getClient(0).Get(ctx, t.prefix)
	if err != nil {
		return 0, err
	}
	return response.Header.GetRevision(), nil
}

// receiveEvents watches the scratch keys after revision until each of the t.size
// keys has had exactly one event of type eventType.
func (t *probe) receiveEvents(ctx context.Context, revision int64, eventType mvccpb.Event_EventType, handle func(keyIndex int, event *mvccpb.Event) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isReceived, remainingCount := make([]bool, t.size), t.size
	for response := range t.getClient(0).Watch(ctx, t.prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1)) {
		if err := response.Err(); err != nil {
			return err
		}
		for _, event := range response.Events {
			index, err := strconv.Atoi(strings.TrimPrefix(string(event.Kv.Key), t.prefix))
			if err != nil || index < 0 || index >= t.size || isReceived[index] || event.Type != eventType || event.Kv.ModRevision < revision {
				return newWrongResponse("unexpected, repeated or reordered %s event for key %q at revision=%d", event.Type, event.Kv.Key, event.Kv.ModRevision)
			}
			isReceived[index], remainingCount, revision = true, remainingCount-1, event.Kv.ModRevision
			if err := handle(index, event); err != nil {
				return err
			}
		}
		if remainingCount == 0 {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("the watch ended with %d events missing", remainingCount), context.Cause(ctx))
}

func prepareWatchReplay(ctx context.Context, t *probe) (timedFunction, error) {
	revision, err := t.getRevision(ctx)
	if err != nil {
		return nil, err
	}
	return measureElapsed(func(ctx context.Context) error {
		return t.receiveEvents(ctx, revision, mvccpb.Event_PUT, func(keyIndex int, event *mvccpb.Event) error {
			if _, err := t.generator.GetValues().VerifyValue(keyIndex, event.Kv.Value); err != nil {
				return newWrongResponse("replayed key %q: %v", event.Kv.Key, err)
			}
			return nil
		})
	}), t.writeScratchKeys(ctx)
}
