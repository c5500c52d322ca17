// Package bench_test runs each subcommand of steadykv-bench at a tiny scale. It
// asserts answers and counts, never speed.
package bench_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/bench/testbed"
	"steadykv.example/steadykv/test/harness"
)

type phaseResult struct {
	Writes, Reads struct{ Count, Failed int }
	WatchDelivery struct{ Count int } `json:"watch_delivery"`
	LeaderChanges []struct{}          `json:"leader_changes"`
}

type matrixRun struct {
	Server, Fault, Mechanism string
	Result                   phaseResult
}

func newBenchCommand(t *testing.T, commandLine string, arguments ...string) *exec.Cmd {
	binary := harness.BuildBench(t)
	commandLine += " --scale=0.002 --write-rate=200 --read-rate=50 --clients=2 --warmup=0s --duration=1s --request-timeout=20s"
	return exec.CommandContext(t.Context(), binary, append(strings.Fields(commandLine), arguments...)...)
}

// runBench returns the results of the JSON report, and the standard output.
func runBench[Result any](t *testing.T, commandLine string, arguments ...string) ([]Result, string) {
	t.Helper()
	directory := t.TempDir()
	output := harness.RunCommand(t, newBenchCommand(t, commandLine, append(arguments, "--output-dir="+directory)...))
	encoded, err := os.ReadFile(filepath.Join(directory, "report.json"))
	harness.RequireNoError(t, err)
	var report struct{ Results []Result }
	harness.RequireNoError(t, json.Unmarshal(encoded, &report))
	return report.Results, output
}

func TestRunComparesServersAndRemovesItsData(t *testing.T) {
	t.Parallel()
	dataRoot := t.TempDir()
	runs, _ := runBench[matrixRun](t, "run --members=3", "--data-root="+dataRoot, "--server="+harness.BuildSteadykv(t), "--server="+harness.BuildEtcd(t))
	if len(runs) != 2 || runs[0].Server != "steadykv" || runs[1].Server != "etcd" {
		t.Fatalf("runs=%+v, expected one of steadykv and one of etcd", runs)
	}
	for _, run := range runs {
		if r := run.Result; r.Writes.Count == 0 || r.Reads.Count == 0 || r.WatchDelivery.Count == 0 {
			t.Errorf("run=%+v, expected writes, reads and watch events", run)
		}
	}
	if entries, err := os.ReadDir(dataRoot); err != nil || len(entries) > 0 {
		t.Errorf("data root holds %v, err=%v, expected nothing", entries, err)
	}
}

func TestRunTracesWritesThroughAllMembers(t *testing.T) {
	t.Parallel()
	_, output := runBench[matrixRun](t, "run --members=3 --breakdown", "--server="+harness.BuildSteadykv(t))
	if !strings.Contains(output, "| Write and sync |") {
		t.Errorf("no write was traced:\n%s", output)
	}
}

func TestLoadReusesItsKeysAndDetectsAChangedValue(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	commandLine := "load --cooldown=0s --endpoints=" + strings.Join(cluster.Endpoints(), ",")
	runs, output := runBench[matrixRun](t, commandLine+" --faults=disk-stall --roles=follower")
	if len(runs) != 1 || runs[0].Mechanism != "delay layer" || !strings.Contains(output, "\nREADY\nMARK\n") {
		t.Errorf("runs=%+v, output=%q, expected one delay-layer run between READY and MARK", runs, output)
	}

	faultTargetPath := filepath.Join(t.TempDir(), "victim")
	_, output = runBench[matrixRun](t, commandLine, "--fault-command=true", "--recovery-command=echo $VICTIM_INDEX $VICTIM_ENDPOINT > "+faultTargetPath)
	if faultTarget, err := os.ReadFile(faultTargetPath); err != nil || !strings.Contains(output, fmt.Sprintf("VICTIM %sREADY", faultTarget)) {
		t.Errorf("the command received %q, err=%v, expected the victim in %q", faultTarget, err, output)
	}

	client := cluster.NewClient()
	first, err := client.Get(harness.NewContext(t), "/steadykv-bench/objects/", clientv3.WithFirstKey()...)
	harness.RequireNoError(t, err)
	_, err = client.Put(harness.NewContext(t), string(first.Kvs[0].Key), string(first.Kvs[0].Value)+"x")
	harness.RequireNoError(t, err)
	if output, err := newBenchCommand(t, commandLine).CombinedOutput(); err == nil || !strings.Contains(string(output), "wrong answer") {
		t.Errorf("err=%v, output:\n%s\nexpected a wrong answer", err, output)
	}
}

func TestFaultsIsolatesTheLeader(t *testing.T) {
	t.Parallel()
	expectedMechanism := "nftables"
	if testbed.CheckNamespaceSupport() != nil {
		expectedMechanism = "in-process shaping"
	}
	runs, _ := runBench[matrixRun](t, "faults --members=3 --faults=isolate --roles=leader --cooldown=0s", "--duration=5s", "--server="+harness.BuildSteadykv(t))
	if len(runs) != 1 || runs[0].Mechanism != expectedMechanism || len(runs[0].Result.LeaderChanges) == 0 {
		t.Errorf("runs=%+v, expected a leader change caused by %s", runs, expectedMechanism)
	}
}

func TestFaultsSelectAZone(t *testing.T) {
	t.Parallel()
	if err := testbed.CheckNamespaceSupport(); err != nil {
		t.Skip(err)
	}
	type zonedRun struct {
		FaultTargets []int `json:"victims"`
		Result       struct {
			Writes struct {
				P50 float64 `json:"p50_ms"`
			}
		}
	}
	const commandLine = "faults --zones=2,2,1 --zone-round-trip=20ms --faults=fsync-slow=1ms:leader-zone --cooldown=0s"
	runs, output := runBench[zonedRun](t, commandLine, "--server="+harness.BuildSteadykv(t))
	if len(runs) != 1 || len(runs[0].FaultTargets) != 2 || runs[0].FaultTargets[0]/2 != runs[0].FaultTargets[1]/2 {
		t.Fatalf("runs=%+v, expected the two members of a zone as victims", runs)
	}
	if runs[0].Result.Writes.P50 < 20 {
		t.Errorf("runs=%+v, output=%q, expected writes to take the round trip between zones", runs, output)
	}
}

func TestMaxRateConfirmsTheRateCap(t *testing.T) {
	t.Parallel()
	results, _ := runBench[struct {
		Sustained phaseResult
		Overload  struct {
			OfferedRate     float64                 `json:"offered_rate"`
			RecoverySeconds []struct{ Count int64 } `json:"recovery_seconds"`
		}
	}](t,
		"max-rate --members=1 --step-duration=1s --overload-duration=1s --max-write-rate=300 --latency-limit=1m", "--server="+harness.BuildSteadykv(t))
	if r := results[0]; r.Sustained.Writes.Count == 0 || r.Overload.OfferedRate <= 300 || r.Overload.RecoverySeconds[0].Count == 0 {
		t.Errorf("result=%+v, expected a sustained phase, a larger overload and a recovery", r)
	}
}

func TestOperationsSucceed(t *testing.T) {
	t.Parallel()
	for _, names := range []string{"list,range-stream,count,event-delete,event-revoke", "get,range-delete,watch-create", "watch-replay,watch-fan-out,reconnect", "resume-wide,resume-narrow,transaction", "lease-grant,lease-renew,lease-revoke", "observe,resign,lock,login-restart"} {
		t.Run(names, func(t *testing.T) {
			t.Parallel()
			results, _ := runBench[struct{ Operation, Error string }](t, "operations --members=1 --operations="+names, "--server="+harness.BuildSteadykv(t)+" --bcrypt-cost=4")
			if len(results) < 3 {
				t.Errorf("results=%+v, expected at least one per operation", results)
			}
		})
	}
}

func TestCatchUpComparesHashes(t *testing.T) {
	t.Parallel()
	results, _ := runBench[struct {
		Voter       bool
		IsHashEqual bool `json:"hash_equal"`
	}](t, "catch-up --members=3 --downtime=1s", "--server="+harness.BuildSteadykv(t))
	if len(results) != 1 || !results[0].Voter || !results[0].IsHashEqual {
		t.Errorf("results=%+v, expected a voter with an equal hash", results)
	}
}

// The isolated leader redirects or loses calls and streams, and the compactor runs meanwhile. A wrong response fails the command.
func TestLeanClientChecksAnswersAcrossALeaderChange(t *testing.T) {
	t.Parallel()
	runs, _ := runBench[matrixRun](t, "faults --members=3 --faults=none,isolate --roles=leader --cooldown=0s --lean-client --compaction-interval=2s",
		"--duration=5s", "--server="+harness.BuildSteadykv(t))
	if len(runs) != 2 || len(runs[1].Result.LeaderChanges) == 0 {
		t.Fatalf("runs=%+v, expected two, the second with a leader change", runs)
	}
	for _, run := range runs {
		if r := run.Result; r.Writes.Count <= r.Writes.Failed || r.Reads.Count <= r.Reads.Failed || r.WatchDelivery.Count == 0 {
			t.Errorf("run=%+v, expected successful writes and reads, and watch events", run)
		}
	}
}
