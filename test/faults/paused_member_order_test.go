package faults

import (
	"context"
	"fmt"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/test/harness"
)

// The member's socket has megabytes of puts before the first of their cancellations.
func TestWriteThatTimedOutInAPauseOfItsMemberIsNotApplied(t *testing.T) {
	t.Parallel()
	const roundCount, keyCount, valueBytes = 3, 1000, 2000
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	member, client, ctx := cluster.Members[0], cluster.NewClient(), harness.NewContext(t)
	kv := pb.NewKVClient(client.ActiveConnection())
	for round := range roundCount {
		harness.RequireNoError(t, newPutCall(client, "warm-up", "")(ctx))
		harness.RequireNoError(t, member.Pause())
		// The signal takes effect asynchronously.
		for callWithTimeout(ctx, callTimeout/4, newPutCall(client, "warm-up", "")) == nil {
		}
		var workers sync.WaitGroup
		for index := range keyCount {
			workers.Go(func() {
				_ = callWithTimeout(ctx, callTimeout/4, func(ctx context.Context) error {
					_, err := kv.Put(ctx, &pb.PutRequest{Key: fmt.Append(nil, "key/", round, "/", index), Value: make([]byte, valueBytes)})
					return err
				})
			})
		}
		workers.Wait()
		harness.RequireNoError(t, member.Resume())
		harness.RequireNoError(t, newPutCall(client, "flush", "")(ctx))
	}
	response, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), CountOnly: true})
	harness.RequireNoError(t, err)
	if response.Count > 0 {
		t.Errorf("%d of %d puts were applied after their timeout", response.Count, roundCount*keyCount)
	}
}
