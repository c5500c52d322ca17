package operations

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	resumedKeyCount = 5000
	// resumeLag is the time of background writes between a watch's start revision and its creation.
	resumeLag = 5 * time.Second
	// narrowWatchesPerStream is about the number of an agent's watches.
	narrowWatchesPerStream = 7
)

func (t *probe) writeResumedKeys(ctx context.Context) error {
	keys := *t
	keys.size = resumedKeyCount
	return keys.writeScratchKeys(ctx)
}

// resumeWatches creates watches on a new stream, one after another as clientv3 does.
// It returns once all are confirmed and the event of keyIndex, the only one, has arrived.
func (t *probe) resumeWatches(ctx context.Context, streamIndex, keyIndex int, requests ...*pb.WatchCreateRequest) error {
	stream, err := pb.NewWatchClient(t.getClient(streamIndex).ActiveConnection()).Watch(ctx, load.GetStreamOptions()...)
	if err != nil {
		return err
	}
	hasEvent := false
	for i, request := range requests {
		if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}); err != nil {
			return err
		}
		for isCreated := false; !isCreated || !hasEvent && i == len(requests)-1; {
			response, err := stream.Recv()
			if err != nil {
				return err
			}
			isCreated = isCreated || response.Created
			if response.Canceled {
				return newWrongResponse("the server canceled a resumed watch: %v", response)
			}
			for _, event := range response.Events {
				if _, err := t.generator.GetValues().VerifyValue(keyIndex, event.Kv.Value); err != nil || hasEvent {
					return newWrongResponse("unexpected or repeated event for key %q at revision=%d", event.Kv.Key, event.Kv.ModRevision)
				}
				hasEvent = true
			}
		}
	}
	return nil
}

// prepareWideResumption gives all streams the same range, whose last change is the only event.
func prepareWideResumption(ctx context.Context, t *probe) (timedFunction, error) {
	if err := t.writeResumedKeys(ctx); err != nil {
		return nil, err
	}
	revision, err := t.getRevision(ctx)
	if err == nil {
		err = wait.Sleep(ctx, resumeLag)
	}
	if err == nil {
		_, err = retryRejected(ctx, t.getClient(0).Txn(ctx).Then(t.buildPuts(0, 1)...).Commit)
	}
	return measureParallel(t.size, t.size, func(_ context.Context, i int) error {
		return t.resumeWatches(ctx, i, 0, &pb.WatchCreateRequest{Key: []byte(t.formatKey(0)), RangeEnd: []byte(t.formatKey(resumedKeyCount)), StartRevision: revision + 1})
	}), err
}

// prepareNarrowResumption gives each stream watches of single keys, of which the last has an event.
func prepareNarrowResumption(ctx context.Context, t *probe) (timedFunction, error) {
	revision, err := t.getRevision(ctx)
	if err == nil {
		err = wait.Sleep(ctx, resumeLag)
	}
	if err == nil {
		err = t.writeResumedKeys(ctx)
	}
	return measureParallel(t.size, t.size, func(_ context.Context, i int) error {
		requests := make([]*pb.WatchCreateRequest, narrowWatchesPerStream)
		for j := range requests {
			requests[j] = &pb.WatchCreateRequest{Key: []byte(t.formatKey(resumedKeyCount + i*len(requests) + j)), StartRevision: revision + 1}
		}
		requests[len(requests)-1].Key = []byte(t.formatKey(i % resumedKeyCount))
		return t.resumeWatches(ctx, i, i%resumedKeyCount, requests...)
	}), err
}
