package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// expectOnlyTheLaterWrite calls interrupt between the creation of a watch and its first event.
func expectOnlyTheLaterWrite(t *testing.T, interrupt func(*harness.Cluster)) {
	cluster := harness.StartCluster(t, harness.NewFaultOptions(1))
	ctx, client := harness.NewContext(t), cluster.NewClient(cluster.Members[0])
	_, err := client.Put(ctx, "key", "before")
	harness.RequireNoError(t, err)
	responses := client.Watch(ctx, "key")
	interrupt(cluster)
	_, err = cluster.NewClient(cluster.Members[0]).Put(ctx, "key", "after")
	harness.RequireNoError(t, err)
	switch response := <-responses; {
	case len(response.Events) == 0:
		t.Errorf("the first response has no event, and error %v", response.Err())
	case string(response.Events[0].Kv.Value) != "after":
		t.Errorf("the watch got a write from before its creation: %v", response.Events)
	}
}

func TestFirstResponseOfAWatchIsItsFirstEvent(t *testing.T) {
	t.Parallel()
	expectOnlyTheLaterWrite(t, func(*harness.Cluster) {})
}

func TestIdleWatchGetsNoEarlierWriteAfterAKill(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 692, "a write from before its creation")
	expectOnlyTheLaterWrite(t, func(cluster *harness.Cluster) {
		cluster.Members[0].Kill()
		cluster.StartMembers(cluster.Members[0])
	})
}
