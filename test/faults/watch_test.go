package faults

import (
	"testing"

	"steadykv.example/steadykv/test/workload"
)

// Each kill makes a third of the streams replay history on the other members at once.
func TestManyWatchStreamsResumeAfterEachKill(t *testing.T) {
	const streamCount, writesPerStep = 64, 200
	cluster, load := startLoadedCluster(t, 3, workload.Options{WatchGroupCount: streamCount, DisablesCompaction: true})
	for _, member := range cluster.Members {
		load.WaitForWrites(writesPerStep)
		member.Kill()
		load.WaitForWrites(writesPerStep)
		cluster.StartMembers(member)
	}
	load.Finish()
}
