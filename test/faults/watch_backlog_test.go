package faults

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

const expensiveWatchCount = 100_000

// createFilteredWatches adds watches that cost the dispatcher time for each put of key, and get no event.
// With a start revision, a creation needs no round among the members.
func createFilteredWatches(ctx context.Context, t *testing.T, client *clientv3.Client, key string) {
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx)
	harness.RequireNoError(t, err)
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(key), StartRevision: 2, Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT},
	}}}
	go func() {
		for range expensiveWatchCount {
			_ = stream.Send(request) // Recv reports a failure.
		}
	}()
	for range expensiveWatchCount {
		response, err := stream.Recv()
		if err != nil || response.Canceled {
			t.Fatalf("the creation of a watch returned %v, %v", response, err)
		}
	}
}

// writeConcurrently runs 64 writers until they have put writeCount values.
func writeConcurrently(t *testing.T, client *clientv3.Client, writeCount int64, key, value string) {
	var writers sync.WaitGroup
	var startedCount atomic.Int64
	for range 64 {
		writers.Go(func() {
			for startedCount.Add(1) <= writeCount {
				if _, err := client.Put(t.Context(), key, value); err != nil {
					t.Errorf("a write failed: %v", err)
					return
				}
			}
		})
	}
	writers.Wait()
}

// Without an eviction, the dispatcher would visit 2 billion watchers before the last event.
func TestExpensiveWatchesDelayNeitherWritesNorOtherWatches(t *testing.T) {
	const writeCount, maxDelay = 20_000, 5 * time.Second
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	member := cluster.Members[0]
	createFilteredWatches(t.Context(), t, cluster.NewClient(member), "key")
	client := cluster.NewClient(member)
	responses := client.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
	<-responses
	writeConcurrently(t, client, writeCount, "key", "value")
	timeout := time.After(maxDelay)
	for eventCount := 0; eventCount < writeCount; {
		select {
		case response := <-responses:
			harness.RequireNoError(t, response.Err())
			eventCount += len(response.Events)
		case <-timeout:
			t.Fatalf("%d of %d events have arrived %v after the last write", eventCount, writeCount, maxDelay)
		}
	}
	if evictedCount := cluster.ReadMetric(member, "steadykv_watch_evictions_total"); evictedCount < expensiveWatchCount {
		t.Errorf("the member evicted %v watches, expected at least %d", evictedCount, expensiveWatchCount)
	}
}

// Each put is small in the log, and the watching member must decompress 2 MB for it.
func TestSaturatedDispatcherIsLag(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	saturated := cluster.ListOthers(cluster.WaitForLeader())[0]
	ctx, cancel := context.WithCancel(t.Context())
	client := cluster.NewClient(cluster.ListOthers(saturated)...)
	_, err := client.Put(ctx, "key", strings.Repeat("compressible", 80_000))
	harness.RequireNoError(t, err)
	<-cluster.NewClient(saturated).Watch(ctx, "key", clientv3.WithPrevKV(), clientv3.WithFilterPut(), clientv3.WithCreatedNotify())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for range 256 {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := client.Put(ctx, "key", "", clientv3.WithIgnoreValue()); err != nil && ctx.Err() == nil {
					t.Errorf("a write through another member failed: %v", err)
					return
				}
			}
		})
	}
	harness.WaitUntil(t, "the member reports back pressure and 0.2 s of lag", func() bool {
		return cluster.ReadMetric(saturated, "steadykv_watch_back_pressure_seconds_total") > 0 && cluster.ReadMetric(saturated, "steadykv_lag_seconds") > 0.2
	})
}
