package clients

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// recordingDelay lets the members exchange their idle records after a compaction. Only a crash or a cut needs it.
const recordingDelay = time.Second

func killAndRestart(cluster *harness.Cluster, member *harness.Member) {
	member.Kill()
	cluster.StartMembers(member)
}

func stopAndRestart(t *testing.T, cluster *harness.Cluster, member *harness.Member) {
	harness.RequireNoError(t, member.Terminate(harness.Timeout))
	cluster.StartMembers(member)
}

// In each case, the watches of every clientv3 release get each event once and no other response, although their last events are compacted.
func TestIdleWatchesResumeSilentlyAfterACompaction(t *testing.T) {
	t.Parallel()
	listAll := func(cluster *harness.Cluster) []*harness.Member { return cluster.Members }
	listFirst := func(cluster *harness.Cluster) []*harness.Member { return cluster.Members[:1] }
	startProxy := func(cluster *harness.Cluster) []*harness.Member { return []*harness.Member{cluster.StartProxy()} }
	stopServers := func(t *testing.T, cluster *harness.Cluster, servers []*harness.Member) {
		for _, server := range servers {
			stopAndRestart(t, cluster, server)
		}
	}
	killServers := func(_ *testing.T, cluster *harness.Cluster, servers []*harness.Member) {
		for _, server := range servers {
			time.Sleep(recordingDelay)
			killAndRestart(cluster, server)
		}
	}
	for name, test := range map[string]struct {
		listServers func(*harness.Cluster) []*harness.Member
		injectFault func(*testing.T, *harness.Cluster, []*harness.Member)
	}{
		"stop of the only endpoint": {listFirst, stopServers},
		"kill of the only endpoint": {listFirst, killServers},
		"kill of each member":       {listAll, killServers},
		"stop of the proxy":         {startProxy, stopServers},
		"kill of the proxy":         {startProxy, killServers},
		"kill of each member and then the proxy": {startProxy, func(t *testing.T, cluster *harness.Cluster, proxies []*harness.Member) {
			killServers(t, cluster, cluster.Members)
			killServers(t, cluster, proxies)
		}},
		"cut of each member": {listAll, func(_ *testing.T, cluster *harness.Cluster, members []*harness.Member) {
			for _, member := range members {
				time.Sleep(recordingDelay)
				cluster.SetFault(member, harness.NewIsolation())
				time.Sleep(2 * time.Second)
				cluster.SetFault(member, harness.Fault{})
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
			servers := test.listServers(cluster)
			f := startResumeFixture(t, cluster.NewClient(servers...), harness.ListEndpoints(servers)...)
			// The second compaction outdates the records of the first.
			for range 2 {
				f.compactAtEvent()
				test.injectFault(t, cluster, servers)
				f.deliverEvent("busy")
			}
			f.deliverEvent("idle")
		})
	}
}

func TestIdleWatchesResumeAfterAGracefulStopOfAllMembers(t *testing.T) {
	checkResumptionAfterOutage(t, func(t *testing.T, cluster *harness.Cluster) {
		for _, member := range cluster.Members {
			harness.RequireNoError(t, member.Terminate(harness.Timeout))
		}
	})
}

func TestIdleWatchesResumeAfterAKillOfAllMembers(t *testing.T) {
	checkResumptionAfterOutage(t, func(_ *testing.T, cluster *harness.Cluster) {
		// The members exchange their records, and then save them.
		time.Sleep(2 * recordingDelay)
		cluster.Kill()
	})
}

// With that flag, a kill drops all unsynced writes.
func TestIdleWatchesResumeAfterAPowerLossOfAllMembers(t *testing.T) {
	checkResumptionAfterOutage(t, func(_ *testing.T, cluster *harness.Cluster) {
		time.Sleep(2 * recordingDelay)
		cluster.Kill()
	}, "--unsafe-drop-unsynced-writes")
}

// After stopMembers, no process knows the watches, and the store is the same as after a compacted creation and deletion of their keys.
func checkResumptionAfterOutage(t *testing.T, stopMembers func(*testing.T, *harness.Cluster), arguments ...string) {
	t.Parallel()
	for name, memberCount := range map[string]int{"sole member": 1, "three members": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: memberCount, Arguments: arguments})
			f := startResumeFixture(t, cluster.NewClient(), cluster.Endpoints()...)
			for range 2 {
				f.compactAtEvent()
				stopMembers(t, cluster)
				cluster.StartMembers(cluster.Members...)
				f.deliverEvent("busy")
			}
			f.deliverEvent("idle")
		})
	}
}

// A learner holds no records of other members, so it must ask the voter for those of the killed learner.
func TestIdleWatchesMoveBetweenLearners(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--max-learners=2"}})
	client := cluster.NewClient()
	for range 2 {
		learner, err := cluster.NewMember()
		harness.RequireNoError(t, err)
		_, err = client.MemberAddAsLearner(harness.NewContext(t), []string{learner.PeerURL})
		harness.RequireNoError(t, err)
		learner.InitialCluster, learner.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
		cluster.StartMembers(learner)
	}
	learners := cluster.Members[1:]
	learners[1].Kill()
	f := startResumeFixture(t, client, harness.ListEndpoints(learners)...)
	cluster.StartMembers(learners[1])
	f.compactAtEvent()
	time.Sleep(recordingDelay)
	learners[0].Kill()
	f.deliverEvent("busy")
	f.deliverEvent("idle")
}

// The proxy keeps the position of each watch, so a client that would resume at a progress revision never resumes.
func TestClient357ThroughTheProxyRepeatsNoEventAfterAKillOfItsMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	checkResumptionAfterRequestedProgress(t, cluster, cluster.StartProxy(), harness.Etcd357)
}

// The watch starts after the first compaction, so only the stop of its member can record it (bug 1841).
func TestIdleWatchSurvivesACompactionAfterItsMemberHasStopped(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.Options{MemberCount: 3}), harness.NewContext(t)
	stopped, survivor := cluster.Members[0], cluster.Members[1]
	client, writer := cluster.NewClient(stopped), cluster.NewClient(survivor)
	putKey := func(key string) (revision int64) { return require.Value(writer.Put(ctx, key, "")).Header.Revision }
	require.Value(writer.Compact(ctx, putKey("other")))
	idle, busy := client.Watch(ctx, "idle", clientv3.WithRev(putKey("other"))), client.Watch(ctx, "busy", clientv3.WithRev(putKey("other")))
	revision := putKey("busy")
	<-busy
	harness.RequireNoError(t, stopped.Terminate(harness.Timeout))
	require.Value(writer.Compact(ctx, revision))
	putKey("idle")
	client.SetEndpoints(survivor.ClientURL)
	if response := <-idle; len(response.Events) != 1 {
		t.Errorf("the watch has %d events and the error %v, expected the put", len(response.Events), response.Err())
	}
}
