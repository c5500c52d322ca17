package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

// The kinds of load of a ReplicaCapacity.
const (
	CapacityReads      = "reads"
	CapacityDeliveries = "deliveries"
)

const (
	// eventsPerWatch is the mean rate of a watch, which has a connection of its own. A higher one would let a replica merge its writes to the socket.
	eventsPerWatch = 10
	// maxCapacityWatches keeps a replica and its generator below a limit of 20,000 descriptors.
	maxCapacityWatches = 19_000
	// capacityCooldown continues each generator's load until the others have ended their measurements.
	capacityCooldown = time.Second
)

// ReplicaCapacity finds the highest rates of linearizable reads and of watch deliveries that a number of replicas serve.
// Each replica has a generator process, and all of those share the writes of the workload.
type ReplicaCapacity struct {
	Search        RateSearch
	ReplicaCounts []int
	Kinds         []string
	// StartRate is the rate for each replica at which a search starts.
	StartRate float64
	// LoadCommand is a command line that runs the subcommand load.
	LoadCommand []string
	// GeneratorCPUs, if set, has the CPU lists of taskset that the generators use in rotation.
	GeneratorCPUs []string
}

// CapacityResult is the confirmed step of one search. Rate is 0 if there is none.
type CapacityResult struct {
	Server       string `json:"server"`
	Kind         string `json:"kind"`
	ReplicaCount int    `json:"replicas"`
	// Rate is the sum over the replicas, per second. Growth is its ratio to that of the first of ReplicaCounts.
	Rate   float64 `json:"rate"`
	Growth float64 `json:"growth"`
	// P99 and ScheduleLagP99 are those of the worst generator.
	P99            latency.Milliseconds `json:"p99_ms"`
	ScheduleLagP99 latency.Milliseconds `json:"schedule_lag_p99_ms"`
	// ReplicaCores and GeneratorCores are means.
	ReplicaCores   float64 `json:"replica_cores"`
	GeneratorCores float64 `json:"generator_cores"`
	StealShare     float64 `json:"machine_steal_share"`
}

// Run starts a cluster for each count of replicas.
func (c ReplicaCapacity) Run(ctx context.Context, target Target, addResult func(CapacityResult) error) error {
	workload, firstRates := target.Load, map[string]float64{}
	target.Load.KeyCount, target.Load.WatchCount, target.Load.WideWatchCount, target.Load.LeaseCount = 1, 0, 0, 0
	target.Load.ClientCount, target.Load.AgentCount = 1, 1
	for _, target.ReplicaCount = range c.ReplicaCounts {
		err := RunSession(ctx, target, func(ctx context.Context, s *Session) error {
			for _, kind := range c.Kinds {
				result, err := c.findCapacity(ctx, s, workload, kind)
				if err != nil {
					return err
				}
				if firstRates[kind] == 0 {
					firstRates[kind] = result.Rate
				}
				result.Growth = result.Rate / max(firstRates[kind], 1)
				if err := addResult(result); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c ReplicaCapacity) findCapacity(ctx context.Context, s *Session, workload load.Config, kind string) (CapacityResult, error) {
	var result CapacityResult
	search := c.Search
	if kind == CapacityDeliveries {
		search.MaxRate = min(search.MaxRate, maxCapacityWatches*eventsPerWatch)
	}
	passedRate, err := search.findRate(c.StartRate, func(rate float64, duration time.Duration) (bool, error) {
		parts, err := c.runGenerators(ctx, c.buildGeneratorFlags(workload, s.Generator.GetConfig(), kind, rate), duration)
		if err != nil {
			return false, err
		}
		result = summarizeCapacity(kind, parts[:s.target.ReplicaCount])
		s.Generator.Logf("%d replicas, %.0f %s/s: p99 %s ms, schedule lag p99 %s ms, cores %.2f+%.2f",
			result.ReplicaCount, result.Rate, kind, result.P99, result.ScheduleLagP99, result.ReplicaCores, result.GeneratorCores)
		return result.P99 < latency.FromDuration(search.LatencyLimit), nil
	})
	if passedRate == 0 {
		result.Rate = 0
	}
	result.Server = s.target.Label
	return result, err
}

// buildGeneratorFlags returns the flags of each replica's generator, which offers rate. Its keys and writes are the same for each
// number of replicas, because the rate of a hot key decides how many events a response merges. If that leaves
// writes of the workload, a last generator sends those to the voters.
func (c ReplicaCapacity) buildGeneratorFlags(workload, cluster load.Config, kind string, rate float64) (flagLists [][]string) {
	partCount := slices.Max(c.ReplicaCounts)
	keyCount, writeRate := max(workload.KeyCount/partCount, 1), workload.WriteRate/float64(partCount)
	addGenerator := func(endpoints []string, flags ...string) {
		index := len(flagLists)
		flagLists = append(flagLists, append(flags,
			"--endpoints="+strings.Join(endpoints, ","), fmt.Sprintf("--prefix=/capacity-%d/", index), fmt.Sprint("--seed=", index+1),
			"--lean-client", "--list-rate=0", "--watches=0", "--leases=0", "--agents=1", "--compaction-interval=0",
			fmt.Sprint("--keys=", keyCount), fmt.Sprint("--value-size=", workload.Values.MeanBytes), fmt.Sprint("--clients=", workload.ClientCount)))
	}
	readRate, watchCount := rate, 0
	if kind == CapacityDeliveries {
		readRate, watchCount = 0, int(math.Ceil(rate/eventsPerWatch))
	}
	for _, endpoint := range cluster.ReplicaEndpoints {
		addGenerator([]string{endpoint}, fmt.Sprint("--write-rate=", writeRate), fmt.Sprint("--read-rate=", readRate),
			fmt.Sprint("--wide-watches=", watchCount), fmt.Sprint("--wide-watch-share=", min(eventsPerWatch/writeRate, 1)))
	}
	if missingCount := partCount - len(cluster.ReplicaEndpoints); missingCount > 0 {
		addGenerator(cluster.Endpoints, fmt.Sprint("--write-rate=", writeRate*float64(missingCount)), "--read-rate=0", "--wide-watches=0")
	}
	return flagLists
}

// runGenerators returns the result of each element of flagLists. A wrong response is an error.
func (c ReplicaCapacity) runGenerators(ctx context.Context, flagLists [][]string, duration time.Duration) ([]*load.Result, error) {
	directory, err := os.MkdirTemp("", "steadykv-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	results := make([]*load.Result, len(flagLists))
	return results, load.RunParallel(ctx, len(flagLists), len(flagLists), func(ctx context.Context, i int) error {
		path := filepath.Join(directory, fmt.Sprint(i))
		commandLine := slices.Concat(testbed.BuildAffinityPrefix(c.GeneratorCPUs, i), c.LoadCommand, flagLists[i])
		command := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
		command.Args = append(command.Args, fmt.Sprint("--duration=", duration), fmt.Sprint("--warmup=", c.Search.Warmup), fmt.Sprint("--cooldown=", capacityCooldown), "--json="+path)
		command.Env = append(os.Environ(), "GOMAXPROCS=2") // One lean loop.
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("generator %d: %w\n%s", i, err, output)
		}
		var report struct {
			Results [1]struct{ Result *load.Result }
		}
		encoded, err := os.ReadFile(path)
		err = errors.Join(err, json.Unmarshal(encoded, &report))
		results[i] = report.Results[0].Result
		return err
	})
}

func summarizeCapacity(kind string, parts []*load.Result) CapacityResult {
	result := CapacityResult{Kind: kind, ReplicaCount: len(parts)}
	for _, part := range parts {
		summary := part.Reads
		if kind == CapacityDeliveries {
			summary = part.WatchDelivery
		}
		result.Rate += float64(summary.Count-summary.FailedCount) / part.Seconds
		result.P99, result.ScheduleLagP99 = max(result.P99, summary.P99), max(result.ScheduleLagP99, part.ScheduleLag.P99)
		result.ReplicaCores += part.ServerCores / float64(len(parts))
		result.GeneratorCores += part.GeneratorCores / float64(len(parts))
		result.StealShare = max(result.StealShare, part.StealShare)
	}
	return result
}

// FormatCapacityTable returns one row for each search.
func FormatCapacityTable(results []CapacityResult) string {
	table := NewTable("Server", "Kind", "Replicas", "Per second", "Growth", "p99 ms", "Cores of a replica", "Of its generator", "Schedule lag p99", "Steal")
	for _, r := range results {
		table.AddRow(r.Server, r.Kind, r.ReplicaCount, fmt.Sprintf("%.0f", r.Rate), fmt.Sprintf("%.2f", r.Growth), r.P99,
			fmt.Sprintf("%.2f", r.ReplicaCores), fmt.Sprintf("%.2f", r.GeneratorCores), r.ScheduleLagP99, fmt.Sprintf("%.0f%%", 100*r.StealShare))
	}
	return table.String()
}
