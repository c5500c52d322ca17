package faults

import (
	"crypto/rand"
	"fmt"
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

func TestRecoveryElectsNoCopyThatIsBehindAnImport(t *testing.T) {
	cluster := startClusterWithGenerations(t, 3)
	copied, importer, absent := cluster.Members[0], cluster.Members[1], cluster.Members[2]
	running, sources := cluster.ListOthers(absent), cluster.ListOthers(importer)
	slowLink := harness.Fault{Link: transport.LinkFault{BytesPerSecond: 512 << 10, Peers: []uint64{cluster.GetMemberID(importer)}}}
	takeColdCopy(cluster)
	importer.Kill()
	cluster.WaitForLeader(sources...)
	putKey(t, cluster, "second", sources...)
	client, value := cluster.NewClient(sources...), make([]byte, 256<<10)
	for index := range 64 {
		rand.Read(value)
		harness.WaitUntil(t, "a put succeeds", func() bool {
			_, err := client.Put(harness.NewContext(t), fmt.Sprint("data/", index), string(value))
			return err == nil
		})
	}
	for _, source := range sources {
		cluster.SetFault(source, slowLink)
	}
	startWithoutWaiting(t, importer)
	cluster.WaitForStatus(importer, "has imported a chunk", func(status harness.Status) bool { return getTransferredBytes(status) > 0 })
	for _, source := range sources {
		source.Kill()
	}
	cluster.RollBackData(copied)
	cluster.DeleteMarkers(copied)

	startWithoutWaiting(t, copied)
	for _, member := range running {
		cluster.WaitForStatus(member, "asks for the members with data", func(status harness.Status) bool { return status.Recovery == raft.RecoveryRestore.String() })
	}
	if output, err := newAcceptCommand(running, "--leader-timeout=2s").CombinedOutput(); err == nil {
		t.Fatalf("the command succeeded, expected no leader: %s", output)
	}
	startWithoutWaiting(t, absent)
	requireRecovery(t, cluster, cluster.Members...)
}
