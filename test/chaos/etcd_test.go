package chaos

import (
	"math/rand/v2"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

// etcd has no request IDs, so the history shows any write that the package sends twice.
func TestPackageWithEtcd(t *testing.T) {
	// faultDuration exceeds etcd's election timeout and the package's stall timeout.
	const faultDuration = 1500 * time.Millisecond
	t.Parallel()
	cluster, random := harness.StartCluster(t, harness.Options{UseEtcd: true, MemberCount: 3}), rand.New(rand.NewPCG(*seedFlag, 0))
	load := workload.Start(t, cluster, workload.Options{Seed: *seedFlag, UsesPackage: true, DisablesCompaction: true})
	for deadline := time.Now().Add(*durationFlag / 2); time.Now().Before(deadline); {
		for _, index := range random.Perm(len(cluster.Members)) {
			member := cluster.Members[index]
			load.WaitForWrites(progressWrites)
			load.ChangeEndpoints(cluster.Members)
			load.WaitForWrites(progressWrites)
			harness.RequireNoError(t, member.Pause())
			time.Sleep(time.Duration(random.Int64N(int64(faultDuration))))
			if random.IntN(2) == 0 {
				harness.RequireNoError(t, member.Resume())
			} else {
				member.Kill()
				cluster.StartMembers(member)
			}
		}
	}
	record := load.Finish()
	t.Logf("seed %d: no violation in %d operations and %d revisions", *seedFlag, len(record.Operations), len(record.Changes))
}
