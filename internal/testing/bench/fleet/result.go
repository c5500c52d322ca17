package fleet

import (
	"fmt"
	"time"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

// recoveredP99 is the one-second p99 below which the cluster has recovered.
const recoveredP99 latency.Milliseconds = 100

// A window beyond one of these limits is tainted: its latencies are partly the generator's.
const (
	maxScheduleLagP99       latency.Milliseconds = 5
	maxSecondScheduleLagP99 latency.Milliseconds = 50
	maxStealShare                                = 0.02
	maxBusyShare                                 = 0.9
)

// Result has either a Window or IdleMemory.
type Result struct {
	Server     string        `json:"server"`
	Window     *WindowResult `json:"window,omitempty"`
	IdleMemory *IdleMemory   `json:"idle_memory,omitempty"`
}

// IdleMemory is the members' memory for each idle connection of an agent, with its
// share of the agent's streams and watches.
type IdleMemory struct {
	// Added is the growth when the agents first connect. It includes their leases.
	Added ConnectionMemory `json:"added"`
	// Freed is the decrease when they disconnect after the last window. It includes
	// the buffers that the load has grown.
	Freed ConnectionMemory `json:"freed"`
}

// WindowResult holds the figures of all workers. Fields are described in load.Result and scenario.Run.
type WindowResult struct {
	Name         string    `json:"name"`
	Mechanism    string    `json:"mechanism"`
	FaultTargets []int     `json:"victims,omitempty"`
	StartTime    time.Time `json:"start_time"`
	Seconds      float64   `json:"seconds"`
	// TriggerDuration is 0 for a fault that lasts for the whole window.
	TriggerDuration latency.Milliseconds `json:"trigger_ms"`
	// WriteRecovery and WatchRecovery last from the trigger's end until the last slow request of the last second
	// whose p99 is not below recoveredP99, or are latency.Failed if no second follows. Recovery is the longer one.
	Recovery      latency.Milliseconds `json:"recovery_ms"`
	WriteRecovery latency.Milliseconds `json:"write_recovery_ms"`
	WatchRecovery latency.Milliseconds `json:"watch_recovery_ms"`
	TriggerCPU    TriggerCPU           `json:"trigger_cpu"`
	// Reconnections has the time until each agent's watches existed again in the window connect.
	Reconnections latency.Summary `json:"reconnections,omitzero"`

	Writes         latency.Summary      `json:"writes"`
	WorstSecondP99 latency.Milliseconds `json:"worst_second_p99_ms"`
	Reads          latency.Summary      `json:"reads"`
	Lists          latency.Summary      `json:"lists"`
	WatchDelivery  latency.Summary      `json:"watch_delivery"`
	// CommonKey and SharedPrefix have one sample for each update and agent, so Max
	// is the longest time until an update had reached every agent.
	CommonKey    latency.Summary `json:"common_key"`
	SharedPrefix latency.Summary `json:"shared_prefix"`
	Renewals     latency.Summary `json:"renewals"`
	Echo         latency.Summary `json:"tcp_echo"`

	LostLeases              int64                `json:"lost_leases"`
	LeaderChanges           []load.LeaderChange  `json:"leader_changes"`
	RecoveryLeaderChanges   int                  `json:"recovery_leader_changes"`
	Reaction                scenario.Reaction    `json:"reaction"`
	RepeatedWrites          *latency.Summary     `json:"repeated_writes,omitempty"`
	RelayLag                latency.Milliseconds `json:"relay_lag_p99_ms,omitempty"`
	HungWatchStreams        int64                `json:"hung_watch_streams"`
	WatchStreamRestarts     int64                `json:"watch_stream_restarts"`
	KeepAliveStreamRestarts int64                `json:"keepalive_stream_restarts"`
	WatchResyncs            int64                `json:"watch_resyncs"`
	Handshakes              int64                `json:"agent_handshakes"`
	Retries                 int64                `json:"retries"`
	TCP                     TCPCounters          `json:"tcp"`
	WrongAnswers            int64                `json:"wrong_answers"`
	Errors                  map[string]int64     `json:"errors,omitempty"`

	// LongestCommitGap is the least of the workers' figures, each of which bounds the cluster's.
	LongestCommitGap latency.Milliseconds `json:"longest_commit_gap_ms"`
	Proxies          load.ProxyCounters   `json:"proxies,omitzero"`

	Members   []MemberUsage  `json:"members"`
	Generator GeneratorUsage `json:"generator"`
	// Workers shows which generator processes had the slowest agents.
	Workers []WorkerResult `json:"workers"`
	// Taints names the reasons why the latencies may not be the server's.
	Taints       []string          `json:"taints,omitempty"`
	WriteSeconds []latency.Summary `json:"write_seconds"`
	WatchSeconds []latency.Summary `json:"watch_seconds"`
	EchoSeconds  []latency.Summary `json:"tcp_echo_seconds"`
}

// TriggerCPU is the CPU time from the start of a window until the end of its trigger.
type TriggerCPU struct {
	MemberSeconds    float64 `json:"member_seconds"`
	GeneratorSeconds float64 `json:"generator_seconds"`
	// BusyShare is that of the busiest generator machine.
	BusyShare float64 `json:"machine_busy_share"`
}

// WorkerResult holds one worker's part of a WindowResult, and the CPU shares of its machine.
type WorkerResult struct {
	ConnectDuration latency.Milliseconds `json:"connect_ms"`
	Writes          latency.Summary      `json:"writes"`
	CommonKey       latency.Summary      `json:"common_key"`
	ScheduleLag     latency.Summary      `json:"schedule_lag"`
	BusyShare       float64              `json:"machine_busy_share"`
	StealShare      float64              `json:"machine_steal_share"`
}

func (w *workerReport) summarize() WorkerResult {
	result := WorkerResult{ConnectDuration: latency.FromDuration(w.ConnectDuration), BusyShare: w.Usage.BusyShare, StealShare: w.Usage.StealShare}
	result.Writes, _ = latency.SummarizeSeconds(w.Histograms.Writes)
	result.ScheduleLag, _ = latency.SummarizeSeconds(w.Histograms.ScheduleLag)
	result.CommonKey = latency.Summarize(latency.MergeCounts(w.Broadcasts[0]))
	return result
}

// GeneratorUsage holds sums over the workers, and the CPU shares of their worst machine.
type GeneratorUsage struct {
	Cores                   float64           `json:"cores"`
	ResidentBytes           int64             `json:"resident_bytes"`
	AllocatedBytesPerSecond int64             `json:"allocated_bytes_per_second"`
	CollectionCount         uint64            `json:"collections"`
	BusyShare               float64           `json:"machine_busy_share"`
	StealShare              float64           `json:"machine_steal_share"`
	ScheduleLag             latency.Summary   `json:"schedule_lag"`
	ScheduleLagSeconds      []latency.Summary `json:"schedule_lag_seconds"`
}

func (r *WindowResult) addReports(reports []*workerReport) {
	var writes, reads, lists, scheduleLags, deliveries [][]latency.Counts
	var reconnections, renewals, common, shared []latency.Counts
	g := &r.Generator
	r.Errors, r.LongestCommitGap = map[string]int64{}, reports[0].Result.LongestCommitGap
	for _, report := range reports {
		h, counts, usage := report.Histograms, report.Result, report.Usage
		writes, reads, lists, scheduleLags = append(writes, h.Writes), append(reads, h.Reads), append(lists, h.Lists), append(scheduleLags, h.ScheduleLag)
		deliveries, renewals = append(deliveries, h.WatchDelivery), append(renewals, h.Renewals)
		common, shared = append(common, report.Broadcasts[0]), append(shared, report.Broadcasts[1:]...)
		r.LongestCommitGap = min(r.LongestCommitGap, counts.LongestCommitGap)
		r.Workers = append(r.Workers, report.summarize())
		r.Proxies.Add(counts.Proxies, 1)
		r.HungWatchStreams += counts.HungWatchStreams
		r.LostLeases += counts.LostLeases
		r.WatchStreamRestarts += counts.WatchStreamRestarts
		r.KeepAliveStreamRestarts += counts.KeepAliveStreamRestarts
		r.WatchResyncs += counts.WatchResyncs
		r.Handshakes += counts.Handshakes
		r.Retries += counts.Retries
		r.TCP.add(usage.TCP, 1)
		r.TriggerCPU.GeneratorSeconds += report.TriggerUsage.CPUSeconds
		r.TriggerCPU.BusyShare = max(r.TriggerCPU.BusyShare, report.TriggerUsage.BusyShare)
		reconnections = append(reconnections, report.Reconnections)
		r.WrongAnswers += counts.WrongAnswers
		for message, count := range counts.Errors {
			r.Errors[message] += count
		}
		g.Cores += usage.CPUSeconds / r.Seconds
		g.ResidentBytes += usage.ResidentBytes
		g.AllocatedBytesPerSecond += int64(float64(usage.AllocatedBytes) / r.Seconds)
		g.CollectionCount += usage.CollectionCount
		g.BusyShare, g.StealShare = max(g.BusyShare, usage.BusyShare), max(g.StealShare, usage.StealShare)
	}
	summarizeUnion := func(parts []latency.Counts) latency.Summary { return latency.Summarize(latency.MergeCounts(parts...)) }
	r.Reconnections, r.Renewals, r.CommonKey, r.SharedPrefix = summarizeUnion(reconnections), summarizeUnion(renewals), summarizeUnion(common), summarizeUnion(shared)
	r.Writes, r.WriteSeconds = latency.SummarizeSeconds(writes...)
	r.WatchDelivery, r.WatchSeconds = latency.SummarizeSeconds(deliveries...)
	r.Reads, _ = latency.SummarizeSeconds(reads...)
	r.Lists, _ = latency.SummarizeSeconds(lists...)
	g.ScheduleLag, g.ScheduleLagSeconds = latency.SummarizeSeconds(scheduleLags...)
	r.WriteRecovery, r.WatchRecovery = max(latency.FindRecovery(writes...)-r.TriggerDuration, 0), max(latency.FindRecovery(deliveries...)-r.TriggerDuration, 0)
	r.WorstSecondP99, r.Recovery, r.Taints = scenario.GetWorst(r.WriteSeconds, getP99), max(r.WriteRecovery, r.WatchRecovery), g.listTaints()
}

func getP99(summary latency.Summary) latency.Milliseconds { return summary.P99 }

func (g *GeneratorUsage) listTaints() (taints []string) {
	addTaint := func(isTainted bool, format string, values ...any) {
		if isTainted {
			taints = append(taints, fmt.Sprintf(format, values...))
		}
	}
	worstSecondLag := scenario.GetWorst(g.ScheduleLagSeconds, getP99)
	addTaint(g.CollectionCount > 0, "%d generator collections", g.CollectionCount)
	addTaint(g.ScheduleLag.P99 > maxScheduleLagP99, "schedule lag p99 %s ms", g.ScheduleLag.P99)
	addTaint(worstSecondLag > maxSecondScheduleLagP99, "one-second schedule lag p99 %s ms", worstSecondLag)
	addTaint(g.StealShare > maxStealShare, "CPU steal %.0f%%", 100*g.StealShare)
	addTaint(g.BusyShare > maxBusyShare, "CPUs %.0f%% busy", 100*g.BusyShare)
	return taints
}
