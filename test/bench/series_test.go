package bench_test

import (
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/testing/bench/clients"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
	"steadykv.example/steadykv/test/harness"
)

// The first three tests use etcd, which moves no stream by itself when CPUs are scarce.

func TestSeriesCountsHungStreamsAndRestoresThemBetweenRows(t *testing.T) {
	t.Parallel()
	checkSeriesOfStreamFaults(t, "--lean-client=false")
}

func TestLeanClientCountsHungStreamsAndRestoresThem(t *testing.T) {
	t.Parallel()
	checkSeriesOfStreamFaults(t, "--lean-client")
}

func checkSeriesOfStreamFaults(t *testing.T, clientFlag string) {
	runs, _ := runBench[struct {
		FaultTargets []int `json:"victims"`
		Result       struct {
			HungStreams int `json:"hung_watch_streams"`
		}
		Reaction struct {
			Initial []int `json:"initial_watch_streams"`
			Final   []int `json:"final_watch_streams"`
		}
	}](t, "faults --members=3 --agents=60 --cooldown=0s --roles=follower --faults=kill,freeze=1h",
		"--duration=3s", "--request-timeout=1s", clientFlag, "--server="+harness.BuildEtcd(t))
	killed, frozen := runs[0], runs[1]
	if faultTarget := killed.FaultTargets[0]; killed.Reaction.Final[faultTarget] >= killed.Reaction.Initial[faultTarget] {
		t.Errorf("run=%+v, expected that the killed member has lost watch streams", killed)
	}
	if !slices.Equal(frozen.Reaction.Initial, killed.Reaction.Initial) {
		t.Errorf("watch streams=%v before the second fault, expected %v as before the first", frozen.Reaction.Initial, killed.Reaction.Initial)
	}
	if frozen.Result.HungStreams == 0 {
		t.Errorf("run=%+v, expected hung streams on the frozen member", frozen)
	}
}

func TestClientsOfEveryKindSucceedWithoutAFault(t *testing.T) {
	t.Parallel()
	if err := testbed.CheckNamespaceSupport(); err != nil {
		t.Skip(err)
	}
	runs, _ := runBench[struct {
		Error   string
		Skipped bool
		Clients []clients.Result
	}](t, "clients --members=3 --clients-per-kind=1 --cooldown=0s --faults=none", "--server="+harness.BuildEtcd(t))
	if runs[0].Skipped {
		harness.SkipOutsideCI(t, runs[0].Error)
	}
	if len(runs[0].Clients) != len(clients.ListKinds()) {
		t.Fatalf("run=%+v, expected a result for each kind", runs[0])
	}
	for _, result := range runs[0].Clients {
		if result.Calls == 0 || result.FailedCalls+result.LostLeases+result.EndedWatches > 0 {
			t.Errorf("result=%+v, expected calls and no failure", result)
		}
	}
}

func TestClientsCountFailedCallsAndLostLeases(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	set, err := clients.Start(t.Context(), clients.Config{Endpoints: cluster.Endpoints(), Kinds: []clients.Kind{clients.JSON}})
	harness.RequireNoError(t, err)
	defer set.Close()
	client := cluster.NewClient(cluster.WaitForLeader())
	leases, err := client.Leases(harness.NewContext(t))
	harness.RequireNoError(t, err)
	_, err = client.Revoke(harness.NewContext(t), leases.Leases[0].ID)
	harness.RequireNoError(t, err)
	cluster.Members[0].Kill()
	harness.WaitUntil(t, "a call fails and a watch ends", func() bool {
		result := set.GetResults()[0]
		return result.FailedCalls > 0 && result.EndedWatches > 0
	})
	if results, err := set.Stop(t.Context()); err != nil || results[0].LostLeases != 1 {
		t.Errorf("results=%+v, err=%v, expected 1 lost lease", results, err)
	}
}
