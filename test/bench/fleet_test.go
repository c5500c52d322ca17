package bench_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/test/harness"
)

const fleetAgentCount = 38 // 19,000 agents at the scale of newBenchCommand.

type fleetResult struct {
	Window struct {
		phaseResult
		CommonKey           struct{ Count int }         `json:"common_key"`
		SharedPrefix        struct{ Count int }         `json:"shared_prefix"`
		Echo                struct{ Count, Failed int } `json:"tcp_echo"`
		LostLeases          int                         `json:"lost_leases"`
		WatchStreamRestarts int                         `json:"watch_stream_restarts"`
		Members             []struct {
			GoroutineCount int `json:"max_goroutines"`
		}
	}
	IdleMemory *struct{} `json:"idle_memory"`
}

func requireFleetActivity(t *testing.T, results []fleetResult) {
	t.Helper()
	for _, result := range results {
		if w := result.Window; w.Writes.Count == 0 || w.WatchDelivery.Count == 0 || w.CommonKey.Count == 0 || w.CommonKey.Count%fleetAgentCount != 0 ||
			w.Echo.Count == w.Echo.Failed || w.LostLeases != 0 || w.Members[0].GoroutineCount == 0 {
			t.Fatalf("window=%+v, expected writes, watch events, the common key at all %d agents, echoes, member metrics and no lost lease", w, fleetAgentCount)
		}
	}
}

func TestFleetSurvivesTriggers(t *testing.T) {
	t.Parallel()
	results, _ := runBench[fleetResult](t, "fleet --members=3 --processes=2 --shape=19000x2 --windows=connect,rolling-restart,leader-change", "--server="+harness.BuildSteadykv(t))
	requireFleetActivity(t, results)
	if len(results) != 3 || results[1].Window.WatchStreamRestarts < fleetAgentCount || len(results[2].Window.LeaderChanges) == 0 {
		t.Errorf("results=%+v, expected a restart of every watch stream in the second of 3 windows, and a leader change in the third", results)
	}
}

func TestFleetRunsWithAuthAndASharedPrefix(t *testing.T) {
	t.Parallel()
	for name, buildServer := range map[string]func(testing.TB) string{"steadykv": harness.BuildSteadykv, "etcd": harness.BuildEtcd} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			results, _ := runBench[fleetResult](t, "fleet --members=1 --auth --shared-keys=50 --idle-memory", "--server="+buildServer(t)+" --bcrypt-cost=4")
			if len(results) != 2 || results[0].Window.SharedPrefix.Count != fleetAgentCount || results[1].IdleMemory == nil {
				t.Fatalf("results=%+v, expected a window with one shared update at %d agents, and the idle memory", results, fleetAgentCount)
			}
			requireFleetActivity(t, results[:1])
		})
	}
}

func reserveAddresses(t *testing.T, count int) (addresses []string) {
	for range count {
		port, reservation, err := localcluster.ReservePort()
		harness.RequireNoError(t, err)
		t.Cleanup(func() { reservation.Close() })
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", port))
	}
	return addresses
}

// startBackgroundCommand sends SIGTERM to command when the test ends.
func startBackgroundCommand(t *testing.T, command *exec.Cmd) {
	command.Stderr, command.Cancel = t.Output(), func() error { return command.Process.Signal(syscall.SIGTERM) }
	harness.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

func waitForNewPID(t *testing.T, path string, previousPID int) (pid int) {
	harness.RequireNoError(t, wait.Until(t.Context(), time.Minute, "the member is ready", func() bool {
		content, _ := os.ReadFile(path)
		pid, _ = strconv.Atoi(strings.TrimSpace(string(content)))
		return pid > 0 && pid != previousPID
	}))
	return pid
}

func TestFleetMergesSeparateCommands(t *testing.T) {
	t.Parallel()
	binary, directory := harness.BuildBench(t), t.TempDir()
	clients, peers, echoes := reserveAddresses(t, 3), reserveAddresses(t, 3), reserveAddresses(t, 3)
	harness.RunCommand(t, exec.Command(binary, "fleet-authority", directory))
	getPIDPath := func(index int) string { return filepath.Join(directory, fmt.Sprintf("%d.pid", index)) }
	for i := range clients {
		startBackgroundCommand(t, exec.CommandContext(t.Context(), binary, "fleet-member", "--server="+harness.BuildSteadykv(t), "--authority="+directory,
			"--index="+strconv.Itoa(i), "--client-address="+clients[i], "--peer-addresses="+strings.Join(peers, ","), "--echo-address="+echoes[i],
			"--data-root="+directory, "--pid-file="+getPIDPath(i)))
	}
	var pid int
	for i := range clients {
		pid = waitForNewPID(t, getPIDPath(i), 0)
	}
	harness.RequireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
	waitForNewPID(t, getPIDPath(len(clients)-1), pid)

	commandLine := fmt.Sprintf("fleet --windows=external --shard-count=2 --coordinator=%s --endpoints=%s --echo-addresses=%s",
		reserveAddresses(t, 1)[0], strings.Join(clients, ","), strings.Join(echoes, ","))
	secondShard := newBenchCommand(t, commandLine, "--authority="+directory, "--shard-index=1")
	startBackgroundCommand(t, secondShard)
	results, output := runBench[fleetResult](t, commandLine, "--authority="+directory)
	harness.RequireNoError(t, secondShard.Wait())
	requireFleetActivity(t, results)
	if len(results) != 1 || !strings.Contains(output, "\nREADY\nMARK\n") {
		t.Errorf("results=%+v, output=%q, expected one window between READY and MARK", results, output)
	}
}
