// Package faults tests each kind of fault on real processes, under a workload
// whose history is checked against every promise.
package faults

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

// progressWrites is the number of writes that shows that a cluster commits.
const progressWrites = 50

// largeLogFlag avoids state transfers, which end the writes in flight on their receiver as unknown.
const largeLogFlag = "--max-log-bytes=134217728"

// startLoadedCluster returns once the workload has made progress. It marks the test as parallel.
func startLoadedCluster(t *testing.T, memberCount int, options workload.Options, arguments ...string) (*harness.Cluster, *workload.Workload) {
	t.Helper()
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(memberCount, arguments...))
	load := workload.Start(t, cluster, options)
	load.WaitForWrites(progressWrites)
	return cluster, load
}

func startWithoutWaiting(t *testing.T, members ...*harness.Member) {
	t.Helper()
	for _, member := range members {
		harness.RequireNoError(t, member.Start())
	}
}

func killMembers(members ...*harness.Member) {
	for _, member := range members {
		member.Kill()
	}
}

func TestKillingAnyMinorityLosesNothing(t *testing.T) {
	cluster, load := startLoadedCluster(t, 5, workload.Options{})
	for i, first := range cluster.Members {
		for _, second := range cluster.Members[i+1:] {
			killMembers(first, second)
			load.WaitForWrites(progressWrites)
			cluster.StartMembers(first, second)
		}
	}
	load.Finish()
}

func TestClusterRecoversFromFullPowerLoss(t *testing.T) {
	for _, memberCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			cluster, load := startLoadedCluster(t, memberCount, workload.Options{})
			// The last outage is longer than the TTL of most leases.
			for round, outage := range []time.Duration{0, 0, 0, 2500 * time.Millisecond} {
				// Slow syncs leave applied writes unsynced at the moment of the kill.
				for i, member := range cluster.Members {
					cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{SyncDelay: time.Duration(1+(i+round)%memberCount) * 5 * time.Millisecond}})
				}
				load.WaitForWrites(progressWrites)
				cluster.Kill()
				load.RecordOutage(func() { time.Sleep(outage) })
				for _, member := range cluster.Members {
					if round > 0 {
						cluster.DeleteMarkers(member)
					}
				}
				cluster.StartMembers(cluster.Members...)
			}
			load.Finish()
		})
	}
}

func TestWriteIsNotAcknowledgedWithoutDurableMajority(t *testing.T) {
	cluster, load := startLoadedCluster(t, 5, workload.Options{})
	hung := cluster.ListOthers(cluster.WaitForLeader())[:3]
	for _, member := range hung {
		cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	}
	time.Sleep(time.Second)
	cluster.Kill()
	// Only the members whose disks hung return at first, so they must have every acknowledged write.
	cluster.StartMembers(hung...)
	load.WaitForWrites(progressWrites)
	cluster.StartMembers(cluster.ListOthers(hung...)...)
	load.Finish()
}

func TestRollingRestartFailsNoWrite(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			cluster, load := startLoadedCluster(t, memberCount, workload.Options{RequiresEveryWrite: true}, largeLogFlag)
			restart := func(member *harness.Member) {
				harness.RequireNoError(t, member.Terminate(harness.Timeout))
				harness.RequireNoError(t, member.Wait())
				load.WaitForWrites(progressWrites / 2)
				cluster.StartMembers(member)
			}
			for _, member := range cluster.Members {
				restart(member)
				restart(cluster.WaitForLeader())
			}
			load.Finish()
		})
	}
}

// The compaction removes the only record of the latest revision, which is a
// deletion. https://github.com/etcd-io/etcd/issues/17780
func TestCrashDuringCompactionKeepsRevision(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(1))
	member, value := cluster.Members[0], make([]byte, 600<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	// The value's garbage causes a checkpoint, before, during or after which the kill comes.
	for _, delay := range []time.Duration{0, time.Millisecond, 5 * time.Millisecond, 25 * time.Millisecond, 1200 * time.Millisecond} {
		client, ctx := cluster.NewClient(), harness.NewContext(t)
		_, err := client.Put(ctx, "key", string(value))
		harness.RequireNoError(t, err)
		deleted, err := client.Delete(ctx, "key")
		harness.RequireNoError(t, err)
		_, err = client.Compact(ctx, deleted.Header.Revision)
		harness.RequireNoError(t, err)
		time.Sleep(delay)
		member.Kill()
		cluster.StartMembers(member)
		response, err := cluster.NewClient().Get(ctx, "key")
		harness.RequireNoError(t, err)
		if response.Header.Revision != deleted.Header.Revision || response.Count != 0 {
			t.Fatalf("after a kill at %s: %v, expected no key at revision %d", delay, response, deleted.Header.Revision)
		}
	}
}
