package faults

import (
	"os/exec"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

func TestAllCordonedReplicasDrain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	harness.RequireNoError(t, cluster.StartReplicas(harness.NewContext(t), 4, nil))
	for _, replica := range cluster.Replicas {
		harness.WaitUntil(t, "the cordon succeeds", func() bool {
			return exec.Command(harness.BuildSteadykv(t), "member", "cordon", replica.Name, "--command-timeout=30s", "--endpoints="+replica.ClientURL).Run() == nil
		})
	}
	time.Sleep(3 * time.Second)
	// An election makes every replica fail some probes.
	servingCount := 0
	for attempt := 0; attempt < 50 && servingCount == 0; attempt++ {
		time.Sleep(100 * time.Millisecond)
		for _, replica := range cluster.Replicas {
			if _, err := replica.Request(harness.NewContext(t), "GET", "/readyz", nil); err == nil {
				servingCount++
			}
		}
	}
	if servingCount > 0 {
		t.Errorf("%d of %d cordoned replicas still serve", servingCount, len(cluster.Replicas))
	}
	// A client that has no other endpoints is still served.
	client := cluster.NewClient(cluster.Replicas...)
	for range 10 {
		_, err := client.Put(harness.NewContext(t), "key", "value")
		harness.RequireNoError(t, err)
	}
}
