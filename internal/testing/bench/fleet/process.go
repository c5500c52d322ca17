package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"

	"steadykv.example/steadykv/internal/testing/bench/load"
)

// maxWorkerProcessors bounds a worker's GOMAXPROCS, because idle processors spin.
const maxWorkerProcessors = 8

// Machine describes the workers of one generator machine.
type Machine struct {
	Plan  Plan
	Index int
	// CoordinatorAddress is where machine 0 listens and all workers connect.
	CoordinatorAddress string
	// AuthorityDirectory was written by CreateAuthority.
	AuthorityDirectory string
	// WorkerCommand is a command line that calls RunWorker.
	WorkerCommand []string
	// MemoryBytes is what the workers may use together before they collect garbage during a window.
	MemoryBytes int64
	// ProfileDirectory, if set on machine 0, receives profiles of each member and of the first worker, for each window.
	ProfileDirectory string
	// Zones has the load.Config.Zone of the workers, in rotation.
	Zones []string
}

// WorkerConfig is the standard input of a worker process, as JSON.
type WorkerConfig struct {
	Machine
	WorkerIndex                 int
	Endpoints, ReplicaEndpoints []string
}

// RunWorkers runs the machine's worker processes until the coordinator ends the run.
func (m Machine) RunWorkers(ctx context.Context, endpoints, replicaEndpoints []string) error {
	count := m.Plan.getWorkerCount() / m.Plan.MachineCount
	processorCount := min(max((runtime.NumCPU()+count-1)/count, 2), maxWorkerProcessors)
	// One worker's failure does not kill the others, so that the coordinator receives its error first.
	return load.RunParallel(ctx, count, count, func(_ context.Context, i int) error {
		config := WorkerConfig{Machine: m, WorkerIndex: m.Index*count + i, Endpoints: endpoints, ReplicaEndpoints: replicaEndpoints}
		encoded, err := json.Marshal(config)
		if err != nil {
			return err
		}
		command := exec.CommandContext(ctx, m.WorkerCommand[0], m.WorkerCommand[1:]...)
		command.Stdin, command.Stderr = bytes.NewReader(encoded), os.Stderr
		// A collection would count as the server's latency, so a worker collects between windows.
		command.Env = append([]string{"GOGC=off", fmt.Sprintf("GOMEMLIMIT=%d", m.MemoryBytes/int64(count)), fmt.Sprintf("GOMAXPROCS=%d", processorCount)}, os.Environ()...)
		if err := command.Run(); err != nil {
			return fmt.Errorf("worker %d: %w", config.WorkerIndex, err)
		}
		return nil
	})
}
