package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

const importLogText = "imported the current state"

// The workload's watch on the follower must continue without a gap, and without
// 'compacted', because nothing is. https://github.com/etcd-io/etcd/issues/15271
func TestWatchSurvivesStateTransfer(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{DisablesCompaction: true})
	follower := cluster.ListOthers(cluster.WaitForLeader())[0]
	// The second transfer follows closely on the first, whose history may be incomplete.
	const maxAttemptCount = 12
	for attempt, consecutiveCount := 0, 0; consecutiveCount < 2; attempt++ {
		if attempt == maxAttemptCount {
			t.Fatalf("%d isolations caused no two consecutive imports", maxAttemptCount)
		}
		consecutiveCount++
		if !isolateUntilBehind(t, cluster, load, follower) {
			consecutiveCount = 0
		}
	}
	load.Finish()
}

// isolateUntilBehind isolates follower until the log in memory lacks its entries, and reports whether it then imported state.
// If a pending write of follower reaches the leader first, the leader sends entries from its disk instead.
func isolateUntilBehind(t *testing.T, cluster *harness.Cluster, load *workload.Workload, follower *harness.Member) bool {
	t.Helper()
	cluster.SetFault(follower, harness.NewIsolation())
	importCount := cluster.CountInLog(follower, importLogText)
	hasImported := func() bool { return cluster.CountInLog(follower, importLogText) > importCount }
	// The transport delivers the 16 MiB that were in flight when the partition ends.
	load.Fill(160, 128<<10)
	filledIndex := cluster.ReadStatus(cluster.ListOthers(follower)[0]).AppliedIndex
	cluster.SetFault(follower, harness.Fault{})
	harness.WaitUntil(t, "the follower has imported a peer's state or applied its entries", func() bool {
		return hasImported() || cluster.ReadStatus(follower).AppliedIndex > filledIndex
	})
	return hasImported()
}

func getTransferredBytes(status harness.Status) uint64 {
	for _, member := range status.Members {
		if member.ID == status.ID {
			return member.Health.Report.CatchUp.TransferredBytes
		}
	}
	return 0
}

// The receiver is killed after each eighth of the state, so a transfer that
// started from zero would never end.
func TestInterruptedTransferResumesInBoundedDisk(t *testing.T) {
	const (
		keyCount, valueBytes = 512, 64 << 10
		bytesPerStart        = keyCount * valueBytes / 8
		maxKillCount         = 40
		// slackBytes covers the spare segments and the workload's history.
		slackBytes = 8 << 20
	)
	cluster, load := startLoadedCluster(t, 5, workload.Options{}, "--max-log-bytes=4194304")
	load.Fill(keyCount, valueBytes)
	receiver, sources := cluster.Members[0], cluster.Members[1:]
	slowLink := harness.Fault{Link: transport.LinkFault{BytesPerSecond: 8 << 20, Peers: []uint64{cluster.GetMemberID(receiver)}}}
	harness.RequireNoError(t, receiver.Erase())
	for _, source := range sources {
		cluster.SetFault(source, slowLink)
	}
	killCount := 0
	for ; ; killCount++ {
		startWithoutWaiting(t, receiver)
		if killCount%2 == 1 {
			// In turn, each source and each leader fails during the transfer.
			cluster.WaitForStatus(receiver, "receives data", func(status harness.Status) bool { return !status.IsLearner || getTransferredBytes(status) > 0 })
			source := sources[killCount/2%len(sources)]
			source.Kill()
			cluster.StartMembers(source)
			cluster.SetFault(source, slowLink)
			load.Compact()
		}
		status := cluster.WaitForStatus(receiver, "makes progress", func(status harness.Status) bool {
			return !status.IsLearner || getTransferredBytes(status) >= bytesPerStart
		})
		if actual, limit := harness.CountDataBytes(receiver), harness.CountDataBytes(sources[0])*5/4+slackBytes; actual > limit {
			t.Fatalf("after %d kills the receiver uses %d bytes, expected at most %d", killCount, actual, limit)
		}
		if !status.IsLearner {
			break
		}
		if killCount == maxKillCount {
			t.Fatalf("no promotion after %d kills: %s", killCount, status.CatchUp)
		}
		receiver.Kill()
	}
	if killCount == 0 {
		t.Fatal("the transfer was never interrupted")
	}
	t.Logf("promoted after %d kills", killCount)
	load.Finish()
}

// The leader's log turns over many times during the transfer.
func TestTransferThatOutlastsTheLogConverges(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	load.Fill(128, 64<<10)
	receiver := cluster.Members[0]
	slowLink := harness.Fault{Link: transport.LinkFault{BytesPerSecond: 3 << 20, Peers: []uint64{cluster.GetMemberID(receiver)}}}
	harness.RequireNoError(t, receiver.Erase())
	for _, source := range cluster.ListOthers(receiver) {
		cluster.SetFault(source, slowLink)
	}
	cluster.StartMembers(receiver)
	t.Logf("promoted after %d imports", cluster.CountInLog(receiver, importLogText))
	load.Finish()
}
