package backup_test

import (
	"testing"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// A name of the drill can resolve to production. Its members then dial like the former peers of an erased initial member.
func TestDialsOfDrillDoNotStopProduction(t *testing.T) {
	t.Parallel()
	production, redirectDrill := startProductionAndDrill(t)
	redirectDrill()
	requireServing(t, production, production.Members...)
}

// startProductionAndDrill returns a cluster of one, and a function after which two members of its drill dial it.
func startProductionAndDrill(t *testing.T) (_ *harness.Cluster, redirectDrill func()) {
	t.Helper()
	production, drill := harness.StartCluster(t, harness.Options{}), harness.NewCluster(t, harness.Options{MemberCount: 3})
	initialMember, namesake := production.Members[0], drill.Members[0]
	restoreMembers(t, saveSnapshot(t, production), drill.Members)
	for _, member := range drill.Members {
		member.InitialClusterToken = initialMember.InitialClusterToken
	}
	drill.StartMembers(drill.Members...)
	namesakeID, dialers := drill.GetMemberID(namesake), drill.ListOthers(namesake)
	namesake.Kill()
	drill.WaitForLeader(dialers...)
	return production, func() {
		_, err := drill.NewClient(dialers...).MemberUpdate(harness.NewContext(t), namesakeID, []string{initialMember.PeerURL})
		harness.RequireNoError(t, err)
	}
}

// ignoredEvents is the handler of a transport whose dials are all rejected.
type ignoredEvents struct{}

func (ignoredEvents) FinishDelivery()                             {}
func (ignoredEvents) HandleMessage(uint64, *pool.Buffer)          {}
func (ignoredEvents) HandleReset(uint64)                          {}
func (ignoredEvents) HandleRejection(uint64, transport.Rejection) {}

// With one authority, a client can send such a description, because a query returns all that it needs.
func TestDialOfUnconfirmedReinstatementDoesNotStopRestoredCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	restored := cluster.Members[:2]
	cluster.WaitForStatus(restored[0], "is promoted", func(status harness.Status) bool { return status.DiskStatus == "verified" })
	path := saveSnapshot(t, cluster)
	cluster.Kill()
	restoreAsCluster(t, path, restored...)
	cluster.StartMembers(restored...)
	var claimed formation.Identity
	describe := func() []byte { return formation.AppendDescription(nil, claimed) }
	dialer, err := transport.New(transport.Config{ID: 1, ClusterID: 1, Handler: ignoredEvents{}, Describe: describe})
	harness.RequireNoError(t, err)
	defer dialer.Close()
	response, err := dialer.Query(harness.NewContext(t), restored[0].PeerURL)
	harness.RequireNoError(t, err)
	own, err := formation.DecodeDescription(response)
	harness.RequireNoError(t, err)

	claimed = own
	claimed.ClusterID, claimed.IsServing = 1, true
	configuration := *own.Position.Configuration
	claimed.Position.Configuration = &configuration
	for _, replaced := range own.Succession.Replaced {
		if replaced.Generation != 0 {
			configuration.Members = []raft.Member{{ID: replaced.ID, Generation: replaced.Generation}}
		}
	}
	claimed.Succession = formation.Succession{Epoch: own.Succession.Epoch + 1, Replaced: []formation.ReplacedMember{{ID: own.ID}}, IsReinstated: true}
	if !own.IsUndoneBy(claimed) {
		t.Fatalf("the description claims no reinstatement for the succession %+v", own.Succession)
	}
	dialer.SetPeers(map[uint64][]string{own.ID: {restored[0].PeerURL}})
	requireServing(t, cluster, restored...)
}

// The drill has production's flags and host records, and differs only in its listen URLs and its data directory.
func TestDrillOnSameMachineDoesNotStopProductionAtRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	initialMember := cluster.Members[0]
	drill, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	drill.Name, drill.InitialCluster, drill.HostRecordDirectory = initialMember.Name, initialMember.InitialCluster, initialMember.HostRecordDirectory
	drill.InitialClusterState, drill.Arguments = "new", append(drill.Arguments, "--initial-advertise-peer-urls="+initialMember.PeerURL)
	runSnapshotCommand(t, "restore", saveSnapshot(t, cluster), "--data-dir", drill.DataDirectory, "--name", drill.Name, "--initial-cluster", drill.InitialCluster)
	cluster.StartMembers(drill)
	drill.Kill()
	harness.WaitUntil(t, "production deletes the drill's record", func() bool { return len(harness.ListHostRecords(initialMember, "membership")) == 0 })
	initialMember.Kill()
	cluster.StartMembers(initialMember)
}

func TestMistakenRestoreYieldsToClusterAfterRollingRestart(t *testing.T) {
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 5, UseNamespaces: true})
		mistaken := cluster.ListOthers(cluster.WaitForLeader())[0]
		path, production := saveSnapshot(t, cluster), cluster.ListOthers(mistaken)
		cluster.SetFault(mistaken, harness.NewIsolation())
		restoreAsCluster(t, path, mistaken)
		cluster.StartMembers(mistaken)
		for _, member := range production {
			harness.RequireNoError(t, member.Terminate(harness.Timeout))
			cluster.StartMembers(member)
		}
		cluster.SetFault(mistaken, harness.Fault{})
		requireServing(t, cluster, production...)
		waitForExit(t, cluster, mistakeText, mistaken)
	})
}

// The old directory of the restored machine is lost, and a supervisor starts the restored one again.
func TestSingleRestoredMemberStopsAfterReturnToOldCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, restored, former := saveSnapshot(t, cluster), cluster.Members[0], cluster.Members[1:]
	cluster.Kill()
	restoreAsCluster(t, path, restored)
	cluster.StartMembers(restored)
	requireRejectedStart(t, cluster, replacedText, former...)
	restored.Kill()
	for _, member := range former {
		deleteConflictFile(t, member)
	}
	cluster.StartMembers(former...)
	startMembers(t, restored)
	waitForExit(t, cluster, replacedText, restored)
	requireServing(t, cluster, former...)
}
