package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// expectOnlyTheLaterWrite kills and restarts fault targets between the creation of a watch on endpoint and its first event.
func expectOnlyTheLaterWrite(t *testing.T, cluster *harness.Cluster, endpoint *harness.Member, faultTargets ...*harness.Member) {
	ctx, client := harness.NewContext(t), cluster.NewClient(endpoint)
	_, err := client.Put(ctx, "key", "before")
	harness.RequireNoError(t, err)
	responses := client.Watch(ctx, "key")
	for _, faultTarget := range faultTargets {
		faultTarget.Kill()
		cluster.StartMembers(faultTarget)
	}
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
	cluster := harness.StartCluster(t, harness.NewFaultOptions(1))
	expectOnlyTheLaterWrite(t, cluster, cluster.Members[0])
}

func TestIdleWatchThroughTheProxyGetsNoEarlierWriteAfterAKillOfItsMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(1))
	expectOnlyTheLaterWrite(t, cluster, cluster.StartProxy(), cluster.Members[0])
}

func TestIdleWatchGetsNoEarlierWriteAfterAKillOfTheProxy(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 692, "a write from before its creation")
	cluster := harness.StartCluster(t, harness.NewFaultOptions(1))
	proxy := cluster.StartProxy()
	expectOnlyTheLaterWrite(t, cluster, proxy, proxy)
}

func TestIdleWatchGetsNoEarlierWriteAfterAKill(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 692, "a write from before its creation")
	cluster := harness.StartCluster(t, harness.NewFaultOptions(1))
	expectOnlyTheLaterWrite(t, cluster, cluster.Members[0], cluster.Members[0])
}
