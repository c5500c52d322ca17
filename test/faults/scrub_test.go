package faults

import (
	"slices"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

const scrubMessage = "scrubbed the stored values"

func startScrubbingCluster(t *testing.T) *harness.Cluster {
	binary := harness.BuildPatched(t, "steadykv-scrubbing", "../../internal/node/member/scrub.go", "scrubInterval = 6 * time.Hour", "scrubInterval = time.Millisecond")
	return harness.StartCluster(t, harness.Options{
		MemberCount: 3, Arguments: listValueClusterFlags(), ConfigureMember: func(member *harness.Member) { member.Binary = binary },
	})
}

func TestScrubRepairsValuesThatNobodyReads(t *testing.T) {
	t.Parallel()
	c := fillValueCluster(t, startScrubbingCluster(t))
	// The compaction makes the cleaner move values and delete files beside the scrub, which must not take that for corruption.
	client, member := c.NewClient(), c.Members[0]
	_, err := client.Compact(c.ctx, c.old[1].revision)
	harness.RequireNoError(t, err)
	c.writeCheckpoints()
	corrupted := []storedVersion{c.old[2], c.current[0]}
	for _, version := range corrupted {
		c.flipByte(member, version)
	}
	harness.WaitUntil(t, "both values are repaired", func() bool { return c.ReadMetric(member, repairedValuesName) == float64(len(corrupted)) })
	for _, other := range c.ListOthers(member) {
		harness.WaitUntil(t, other.Name+" finishes a pass", func() bool { return c.CountInLog(other, scrubMessage) > 0 })
		if count := c.CountInLog(other, corruptionMessage); count > 0 {
			t.Errorf("%s reported damage %d times, expected none", other.Name, count)
		}
		// Only the repaired copies remain.
		other.Kill()
		for _, version := range corrupted {
			c.flipByte(other, version)
		}
		c.StartMembers(other)
	}
	member.Kill()
	c.StartMembers(member)
	for _, version := range slices.Concat(c.old[1:], c.current) {
		c.requireValue(c.NewClient(member), version)
	}
}
