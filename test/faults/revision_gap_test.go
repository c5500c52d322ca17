package faults

import (
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

const watchedKey = "watched"

// putWatchedKey writes watchedKey count times, and returns the revisions.
func putWatchedKey(t *testing.T, cluster *harness.Cluster, count int, members ...*harness.Member) (revisions []int64) {
	t.Helper()
	cluster.WaitForMembers(members...)
	client := cluster.NewClient(members...)
	for range count {
		response, err := client.Put(harness.NewContext(t), watchedKey, "value")
		harness.RequireNoError(t, err)
		revisions = append(revisions, response.Header.Revision)
	}
	return revisions
}

// watchThroughBothRoutes watches watchedKey from startRevision, directly and through a proxy.
func watchThroughBothRoutes(t *testing.T, cluster *harness.Cluster, startRevision int64) map[string]clientv3.WatchChan {
	watches := map[string]clientv3.WatchChan{}
	for route, client := range map[string]*clientv3.Client{"direct": cluster.NewClient(), "proxied": cluster.NewClient(cluster.StartProxy())} {
		watches[route] = client.Watch(harness.NewContext(t), watchedKey, clientv3.WithRev(startRevision))
	}
	return watches
}

// requireEvents requires that the next events of each watch have exactly revisions.
func requireEvents(t *testing.T, watches map[string]clientv3.WatchChan, revisions []int64) {
	t.Helper()
	for route, watch := range watches {
		for remaining := revisions; len(remaining) > 0; {
			response, isOpen := <-watch
			if !isOpen || response.Err() != nil {
				t.Fatalf("the %s watch ended with %v before revision %d", route, response.Err(), remaining[0])
			}
			for _, event := range response.Events {
				if len(remaining) == 0 || event.Kv.ModRevision != remaining[0] {
					t.Fatalf("the %s watch got revision %d, expected %v", route, event.Kv.ModRevision, remaining)
				}
				remaining = remaining[1:]
			}
		}
	}
}

func TestRollbackOfAllVolumesEndsWatchesAndFailsStaleCompare(t *testing.T) {
	// With one lost write, a relay resumes at the first skipped revision, as a client does that has seen none.
	for _, test := range []struct{ memberCount, lostCount int }{{1, 50}, {3, 1}, {5, 50}} {
		t.Run(fmt.Sprintf("%d members lose %d writes", test.memberCount, test.lostCount), func(t *testing.T) {
			cluster := startClusterWithGenerations(t, test.memberCount)
			kept := putWatchedKey(t, cluster, 3, cluster.Members...)
			cluster.Kill()
			for _, member := range cluster.Members {
				cluster.CopyData(member)
			}
			cluster.StartMembers(cluster.Members...)
			watches := watchThroughBothRoutes(t, cluster, kept[0])
			lost := putWatchedKey(t, cluster, test.lostCount, cluster.Members...)
			requireEvents(t, watches, append(kept, lost...))
			if lost[0] != kept[2]+1 {
				t.Fatalf("a restart of verified disks went from revision %d to %d", kept[2], lost[0])
			}

			cluster.Kill()
			for _, member := range cluster.Members {
				cluster.RollBackData(member)
			}
			startAfterReboot(t, cluster, cluster.Members...)
			later := putWatchedKey(t, cluster, test.lostCount, cluster.Members...)
			staleCompare := clientv3.Compare(clientv3.ModRevision(watchedKey), "=", lost[len(lost)-1])
			response, err := cluster.NewClient().Txn(harness.NewContext(t)).If(staleCompare).Then(clientv3.OpDelete(watchedKey)).Commit()
			if err != nil || response.Succeeded {
				t.Errorf("a compare with the lost revision %d returned %+v and error %v", lost[len(lost)-1], response, err)
			}
			later = append(later, putWatchedKey(t, cluster, 10, cluster.Members...)...)
			for route, watch := range watches {
				if response := <-watch; !errors.Is(response.Err(), rpctypes.ErrCompacted) {
					t.Errorf("the %s watch got %v and error %v, expected %v", route, response.Events, response.Err(), rpctypes.ErrCompacted)
				}
			}
			requireEvents(t, watchThroughBothRoutes(t, cluster, kept[0]), append(kept, later...))
		})
	}
}

func TestRecoveryWithoutLossKeepsHistoryAndWatches(t *testing.T) {
	for _, test := range []struct{ memberCount, rebootedCount int }{{1, 1}, {3, 3}, {3, 2}} {
		t.Run(fmt.Sprintf("%d of %d members return", test.rebootedCount, test.memberCount), func(t *testing.T) {
			cluster := startClusterWithGenerations(t, test.memberCount)
			rebooted := cluster.Members[:test.rebootedCount]
			all := putWatchedKey(t, cluster, 3, cluster.Members...)
			watches := watchThroughBothRoutes(t, cluster, all[0])
			requireEvents(t, watches, all)
			for range 2 {
				cluster.Kill()
				startAfterReboot(t, cluster, rebooted...)
				if test.rebootedCount < test.memberCount {
					runOperatorCommand(t, cluster, rebooted...)
				}
				later := putWatchedKey(t, cluster, 3, rebooted...)
				requireEvents(t, watches, later)
				all = append(all, later...)
			}

			// A member that imports the state learns the gaps, and backfills the history on both sides.
			last := cluster.Members[len(cluster.Members)-1]
			if test.memberCount > 1 {
				last.Kill()
				harness.RequireNoError(t, last.Erase())
				cluster.StartMembers(last)
			}
			client := cluster.NewClient(last)
			requireEvents(t, map[string]clientv3.WatchChan{"new": client.Watch(harness.NewContext(t), watchedKey, clientv3.WithRev(1))}, all)
			for revision, expected := range map[int64]error{all[0]: nil, all[2]: nil, all[2] + 1: rpctypes.ErrCompacted, all[3] - 1: nil} {
				if _, err := client.Get(harness.NewContext(t), watchedKey, clientv3.WithRev(revision)); !errors.Is(err, expected) {
					t.Errorf("a read at revision %d returned %v, expected %v; the writes have the revisions %v", revision, err, expected, all)
				}
			}
		})
	}
}

// The history that the last recovery gives up has two recoveries.
func TestRepeatedRecoveriesFromOneCopyRaiseTheRevision(t *testing.T) {
	cluster, _ := stopWithUnverifiedCopy(t)
	recovered := cluster.Members[:2]
	recoverAndKill := func() int64 {
		startAfterReboot(t, cluster, recovered...)
		runOperatorCommand(t, cluster, recovered...)
		requireRecovery(t, cluster, recovered...)
		defer cluster.Kill()
		return cluster.ReadStatus(recovered[0]).Revision
	}
	for _, member := range recovered {
		cluster.CopyData(member)
	}
	recoverAndKill()
	lostRevision := recoverAndKill()
	for _, member := range recovered {
		cluster.RollBackData(member)
	}
	if revision := recoverAndKill(); revision <= lostRevision {
		t.Errorf("the revision did not rise: it is %d after lostRevision=%d", revision, lostRevision)
	}
}

func TestPeriodicCompactionCrossesGap(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(1, "--auto-compaction-retention=5s"))
	before := putWatchedKey(t, cluster, 3, cluster.Members...)
	cluster.Kill()
	startAfterReboot(t, cluster, cluster.Members...)
	after := putWatchedKey(t, cluster, 3, cluster.Members...)
	client := cluster.NewClient()
	readRevision := func(revision int64) error {
		_, err := client.Get(harness.NewContext(t), watchedKey, clientv3.WithRev(revision))
		return err
	}
	harness.RequireNoError(t, readRevision(before[0]))
	harness.WaitUntil(t, "the history on both sides of the gap expires", func() bool { return errors.Is(readRevision(after[1]), rpctypes.ErrCompacted) })
	harness.RequireNoError(t, readRevision(after[2]))
}
