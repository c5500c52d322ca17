package faults

import (
	"context"
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

// useConnection leaves client with a keepalive stream and watchCount watches, after
// enough traffic to grow every buffer and to fill the header table.
func useConnection(t *testing.T, client *clientv3.Client, key string, watchCount int, lease clientv3.LeaseID) error {
	renewals, err := client.KeepAlive(t.Context(), lease)
	if err != nil {
		return err
	}
	<-renewals
	for i := range watchCount {
		if response := <-client.Watch(t.Context(), fmt.Sprintf("%s/%d/", key, i), clientv3.WithPrefix(), clientv3.WithCreatedNotify()); !response.Created {
			return fmt.Errorf("the first response of a watch is %+v", response)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	_, err = client.Get(ctx, harness.NewRandomValue(40_000), clientv3.WithSerializable())
	for i := 0; i < 100 && err == nil; i++ {
		_, err = client.Get(ctx, key, clientv3.WithSerializable())
	}
	return err
}

func TestIdleConnectionIsNearlyFree(t *testing.T) {
	const clientCount, maxBytes, maxObjects, maxGoroutines = 400, 16_000, 60, 0.2
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, Authority: testcert.NewAuthority(t), Arguments: []string{"--enable-pprof"}})
	member := cluster.Members[0]
	lease, err := cluster.NewClient().Grant(harness.NewContext(t), 3600)
	harness.RequireNoError(t, err)
	addClients := func(name string, count int) (byteCount, objectCount, goroutineCount float64) {
		var group errgroup.Group
		group.SetLimit(4)
		for i := range count {
			client := cluster.NewClient()
			group.Go(func() error { return useConnection(t, client, fmt.Sprintf("/%s/%d", name, i), 7+i%2, lease.ID) })
		}
		harness.RequireNoError(t, group.Wait())
		// The second collection empties the pools. The profile has the statistics from just after it.
		var profile []byte
		for range 2 {
			profile = cluster.GetHTTP(member, "/debug/pprof/heap?gc=1&debug=1")
		}
		readStatistic := func(name string) (value float64) {
			_, rest, _ := strings.Cut(string(profile), "\n# "+name+" = ")
			_, err := fmt.Sscan(rest, &value)
			harness.RequireNoError(t, err)
			return value
		}
		return readStatistic("HeapAlloc") + readStatistic("Stack"), readStatistic("HeapObjects"), cluster.ReadMetric(member, "go_goroutines")
	}
	initialBytes, initialObjects, initialGoroutines := addClients("warm-up", clientCount/10)
	byteCount, objectCount, goroutineCount := addClients("agent", clientCount)
	byteCount, objectCount, goroutineCount = (byteCount-initialBytes)/clientCount, (objectCount-initialObjects)/clientCount, (goroutineCount-initialGoroutines)/clientCount
	t.Logf("a connection has %.0f bytes, %.1f objects and %.2f goroutines", byteCount, objectCount, goroutineCount)
	if byteCount > maxBytes || objectCount > maxObjects || goroutineCount > maxGoroutines {
		t.Errorf("expected at most %d bytes, %d objects and %.2f goroutines", maxBytes, maxObjects, maxGoroutines)
	}
}
