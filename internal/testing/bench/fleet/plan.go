// Package fleet measures a cluster under a fleet of agents that share no
// connections.
//
// Worker processes, on one machine or several, each own a shard of the keys and of
// the agents. One coordinator injects the faults, writes the keys that all agents
// watch, and merges the workers' histograms. Each machine takes the Plan from its
// own command line; processes exchange only times and measurements.
package fleet

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

const (
	// maxWorkerConnections keeps a worker below a limit of 20,000 descriptors.
	maxWorkerConnections = 16_000

	overloadFactor   = 3
	overloadDuration = 5 * time.Second

	connectWindow  = "connect"
	overloadWindow = "overload"
)

// ExternalWindow is the name of the window whose fault another program injects.
const ExternalWindow = "external"

// Plan is what all processes of a run must agree on.
type Plan struct {
	// Workload is the total of all workers. Its LeaseCount is ignored, because each agent has one lease.
	Workload          load.Config
	EndpointsPerAgent int
	// UseSidecars gives each agent a proxy with all endpoints. EndpointsPerAgent then counts its connections.
	UseSidecars bool
	// UseAuth gives each agent a user and a password.
	UseAuth bool
	// SharedKeyCount, if positive, is the size of a prefix that every agent watches.
	SharedKeyCount int
	// The common key and one key of the shared prefix change every UpdateInterval.
	UpdateInterval   time.Duration
	CommonValueBytes int

	// Windows holds the selections for scenario.SelectScenarios.
	Windows []string
	scenario.Timing
	// ExternalDuration is the length of the trigger in an external window.
	ExternalDuration time.Duration
	// ReadBack verifies every key after the last window.
	ReadBack bool

	MachineCount int
	// MinWorkersPerMachine is exceeded if the connections need more processes.
	MinWorkersPerMachine int
}

// window is one measurement.
type window struct {
	name       string
	scenario   scenario.Scenario
	role       scenario.Role
	needsReset bool
}

func listFaults() []scenario.Scenario {
	return append(scenario.ListScenarios(), scenario.ListReplicaScenarios()...)
}

func listTriggers(externalDuration time.Duration) []scenario.Scenario {
	return append(scenario.ListTriggers(),
		scenario.NewIdleScenario(connectWindow, "all agents replace their clients at once; it ends when all watches exist", 0),
		scenario.NewIdleScenario(overloadWindow, "three times the writes and reads for 5 s", overloadDuration),
		scenario.NewIdleScenario(ExternalWindow, "another program injects a fault at the line READY", externalDuration))
}

// DescribeWindows returns one line per kind of window.
func DescribeWindows() string {
	return "Faults, which last for the whole window:\n" + scenario.DescribeScenarios(listFaults()) +
		"\nTriggers, after whose end the window lasts for --duration:\n" + scenario.DescribeScenarios(listTriggers(0)) + "\n" + scenario.DescribeSelection()
}

func (p *Plan) parseWindows() ([]window, error) {
	scenarios, err := scenario.SelectScenarios(slices.Concat(listFaults(), listTriggers(p.ExternalDuration)), p.Windows)
	var windows []window
	for i, selected := range scenarios {
		w := window{name: selected.Name, scenario: selected, role: scenario.RoleLeader, needsReset: scenario.NeedsReset(scenarios[:i+1])}
		if selected.Role != "" {
			w.name, w.role = w.name+":"+string(selected.Role), selected.Role
		}
		windows = append(windows, w)
	}
	return windows, err
}

// Validate reports the parameters that are out of range.
func (p *Plan) Validate() error {
	_, err := p.parseWindows()
	if min(p.EndpointsPerAgent, p.MachineCount, p.MinWorkersPerMachine) < 1 || p.UpdateInterval <= 0 || p.SharedKeyCount < 0 {
		return errors.Join(err, fmt.Errorf("endpoints per agent=%d, shard count=%d, processes=%d, update interval=%s, shared keys=%d, expected positive values",
			p.EndpointsPerAgent, p.MachineCount, p.MinWorkersPerMachine, p.UpdateInterval, p.SharedKeyCount))
	}
	if workerCount := p.getWorkerCount(); p.Workload.AgentCount < workerCount {
		err = errors.Join(err, fmt.Errorf("agents=%d, expected at least one for each of %d processes", p.Workload.AgentCount, workerCount))
	}
	return err
}

func (p *Plan) getWorkerCount() int {
	connectionCount := p.Workload.AgentCount * p.EndpointsPerAgent
	return p.MachineCount * max(p.MinWorkersPerMachine, (connectionCount-1)/(p.MachineCount*maxWorkerConnections)+1)
}

// getShare returns the part of total that belongs to a worker.
func (p *Plan) getShare(total, workerIndex int) (firstIndex, count int) {
	firstIndex = total * workerIndex / p.getWorkerCount()
	return firstIndex, total*(workerIndex+1)/p.getWorkerCount() - firstIndex
}

// buildWorkerLoad returns the load of a worker, apart from its agents.
func (p *Plan) buildWorkerLoad(workerIndex int) (load.Config, error) {
	config := p.Workload
	err := config.SelectShard(workerIndex, p.getWorkerCount())
	config.ListKeyCount, config.ListRate = p.Workload.ListKeyCount, p.Workload.ListRate/float64(p.getWorkerCount())
	config.MaxInFlight = load.ScaleCount(config.MaxInFlight, 1/float64(p.getWorkerCount()))
	config.AgentCount, config.WatchCount, config.LeaseCount, config.CompactionInterval = 1, 0, 0, 0
	return config, err
}

// buildCoordinatorLoad returns a load that only compacts, and reads one key to
// learn the current revision.
func buildCoordinatorLoad(config load.Config) load.Config {
	const readRate = 5
	config.Prefix += "coordinator/"
	config.KeyCount, config.ClientCount, config.AgentCount = 1, 1, 1
	config.WatchCount, config.WideWatchCount, config.LeaseCount = 0, 0, 0
	config.WriteRate, config.ReadRate, config.ListRate = 0, readRate, 0
	return config
}

// newBroadcasts returns the common key, and then the shared prefix if there is one.
func (p *Plan) newBroadcasts(clockOffset time.Duration) ([]*load.Broadcast, error) {
	common, err := load.NewBroadcast(p.Workload.Prefix+"common/", 1, p.CommonValueBytes, clockOffset)
	if err != nil || p.SharedKeyCount == 0 {
		return []*load.Broadcast{common}, err
	}
	shared, err := load.NewBroadcast(p.Workload.Prefix+"shared/", p.SharedKeyCount, p.CommonValueBytes, clockOffset)
	return []*load.Broadcast{common, shared}, err
}

// selectEndpoints gives each member the same number of agents, and spreads the
// agents of one member evenly over the others.
func selectEndpoints(endpoints []string, count, agentIndex int) []string {
	first := agentIndex % len(endpoints)
	selected, others := []string{endpoints[first]}, slices.Concat(endpoints[first+1:], endpoints[:first])
	for i := range min(count-1, len(others)) {
		selected = append(selected, others[(agentIndex/len(endpoints)+i)%len(others)])
	}
	return selected
}
