package faults

import (
	"context"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

const (
	saturatingWatchCount  = 200_000
	saturatingWriterCount = 64
	backpressureMetric    = "steadykv_watch_backpressure_seconds_total"
)

// createFilteredWatches adds watches that cost the dispatcher time for each put of key, and get no event.
// With a start revision, a creation needs no round among the members.
func createFilteredWatches(ctx context.Context, t *testing.T, client *clientv3.Client, key string) {
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx)
	harness.RequireNoError(t, err)
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(key), StartRevision: 2, Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT},
	}}}
	go func() {
		for range saturatingWatchCount {
			_ = stream.Send(request) // Recv reports a failure.
		}
	}()
	for range saturatingWatchCount {
		response, err := stream.Recv()
		if err != nil || response.Canceled {
			t.Fatalf("the creation of a watch returned %v, %v", response, err)
		}
	}
}

// The dispatchers of all members are slower than the writers, so no peer can take the watches.
func TestWatchesKeepUpWithWritesWhenEveryDispatcherIsSaturated(t *testing.T) {
	const writeDuration, maxDelay = 5 * time.Second, 5 * time.Second
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	ctx := t.Context()
	for _, member := range cluster.Members {
		createFilteredWatches(ctx, t, cluster.NewClient(member), "key")
	}
	client := cluster.NewClient()
	responses := client.Watch(ctx, "last", clientv3.WithCreatedNotify())
	<-responses
	var writers sync.WaitGroup
	deadline := time.Now().Add(writeDuration)
	for range saturatingWriterCount {
		writers.Go(func() {
			for time.Now().Before(deadline) {
				_, _ = client.Put(ctx, "key", "value") // A saturated member may refuse it.
			}
		})
	}
	writers.Wait()
	var lastRevision int64
	harness.WaitUntil(t, "the last write succeeds", func() bool {
		response, err := client.Put(ctx, "last", "value")
		if err == nil {
			lastRevision = response.Header.Revision
		}
		return err == nil
	})
	acknowledgedAt := time.Now()
	select {
	case response := <-responses:
		harness.RequireNoError(t, response.Err())
		t.Logf("revision %d arrived %v after its acknowledgement", lastRevision, time.Since(acknowledgedAt))
	case <-time.After(maxDelay):
		t.Fatalf("revision %d has not arrived %v after its acknowledgement", lastRevision, maxDelay)
	}
	for _, member := range cluster.Members {
		t.Logf("%s waited %.1f s for its dispatcher", member.Name, cluster.ReadMetric(member, backpressureMetric))
	}
}

func TestSaturatedDispatcherOfOneMemberIsLag(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	saturated := cluster.WaitForLeader()
	ctx, cancel := context.WithCancel(t.Context())
	createFilteredWatches(ctx, t, cluster.NewClient(saturated), "key")
	client := cluster.NewClient(cluster.ListOthers(saturated)...)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for range saturatingWriterCount {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := client.Put(ctx, "key", "value"); err != nil && ctx.Err() == nil {
					t.Errorf("a write through another member failed: %v", err)
					return
				}
			}
		})
	}
	harness.WaitUntil(t, "the member reports 0.2 s of lag", func() bool {
		return cluster.ReadMetric(saturated, "steadykv_lag_seconds") > 0.2
	})
}
