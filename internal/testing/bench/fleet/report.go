package fleet

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

// FormatResults returns the figures of each result, and then a table with one row per window.
func (p *Plan) FormatResults(results []Result) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d agents with up to %d endpoints each, in %d processes; auth: %t; shared prefix: %d keys; compaction every %s\n\n",
		p.Workload.AgentCount, p.EndpointsPerAgent, p.getWorkerCount(), p.UseAuth, p.SharedKeyCount, p.Workload.CompactionInterval)
	table := scenario.NewTable("Server", "Window", "Write p50", "Write p99", "Worst second p99", "Failed writes", "Lost leases", "Leader changes",
		"Watch p99", "Common key max", "Stream restarts", "Trigger", "Recovery", "Echo p99", "Wrong answers", "Tainted")
	for _, result := range results {
		if memory := result.IdleMemory; memory != nil {
			fmt.Fprintf(&text, "%s: an idle connection with its streams added %s when new, and freed %s after the load\n\n", result.Server, memory.Added, memory.Freed)
			continue
		}
		r := result.Window
		fmt.Fprintf(&text, "%s %s: %.0f s; victims %v\n", result.Server, r.Name, r.Seconds, r.FaultTargets)
		r.printFigures(&text)
		table.AddRow(result.Server, r.Name, r.Writes.P50, r.Writes.P99, r.WorstSecondP99, r.Writes.FailedCount, r.LostLeases, len(r.LeaderChanges),
			r.WatchDelivery.P99, r.CommonKey.Max, r.WatchStreamRestarts+r.KeepAliveStreamRestarts, r.TriggerDuration, r.Recovery, r.Echo.P99,
			r.WrongAnswers, cmp.Or(strings.Join(r.Taints, "; "), "no"))
	}
	fmt.Fprintf(&text, "%s\nTimes are in ms. Recovery lasts from the trigger's end, or a fault's onset, until each second's write p99 stays below %s.\n"+
		"\"fail\" is a failed request, or no recovery within the window.\n", table, recoveredP99)
	return text.String()
}

// FormatRows returns one short line per window.
func FormatRows(results []Result) string {
	var runs []scenario.Run
	for _, result := range results {
		if result.Window != nil {
			runs = append(runs, result.Window.buildRun(result.Server))
		}
	}
	return scenario.FormatRows(runs)
}

// buildRun returns the figures that scenario.FormatRow prints.
func (r *WindowResult) buildRun(server string) scenario.Run {
	return scenario.Run{Server: server, Fault: r.Name, FaultTargets: r.FaultTargets, Reaction: r.Reaction, RepeatedWrites: r.RepeatedWrites, RelayLag: r.RelayLag, Result: &load.Result{
		Writes: r.Writes, Reads: r.Reads, Lists: r.Lists, WorstSecondP99: r.WorstSecondP99, LostLeases: r.LostLeases, WrongAnswers: r.WrongAnswers,
		HungWatchStreams: r.HungWatchStreams, WatchStreamRestarts: r.WatchStreamRestarts, KeepAliveStreamRestarts: r.KeepAliveStreamRestarts,
		LeaderChanges: r.LeaderChanges, RecoveryLeaderChanges: r.RecoveryLeaderChanges, StealShare: r.Generator.StealShare,
		LongestCommitGap: r.LongestCommitGap, Proxies: r.Proxies, WatchDelivery: r.WatchDelivery,
	}}
}

func (m ConnectionMemory) String() string {
	return fmt.Sprintf("%d bytes (heap %d, stacks %d)", m.HeapBytes+m.StackBytes, m.HeapBytes, m.StackBytes)
}

func (r *WindowResult) printFigures(output io.Writer) {
	p, g := load.Printer{Output: output}, r.Generator
	p.PrintLatency("writes", r.Writes)
	p.PrintLine("p99 by second", "%s", scenario.FormatEach(r.WriteSeconds, getP99))
	p.PrintLatency("reads", r.Reads)
	p.PrintLatency("lists", r.Lists)
	p.PrintLatency("narrow watches", r.WatchDelivery)
	p.PrintLatency("common key", r.CommonKey)
	if r.SharedPrefix.Count > 0 {
		p.PrintLatency("shared prefix", r.SharedPrefix)
	}
	p.PrintLatency("lease renewals", r.Renewals)
	p.PrintLatency("TCP echo", r.Echo)
	p.PrintLine("p99 by second", "%s", scenario.FormatEach(r.EchoSeconds, getP99))
	p.PrintLine("streams", "%d watch and %d keepalive stream restarts; %d watches resynchronized", r.WatchStreamRestarts, r.KeepAliveStreamRestarts, r.WatchResyncs)
	p.PrintLine("reaction", "%s", r.Reaction)
	if r.Proxies.Calls > 0 {
		p.PrintLine("failover", "%s", r.Proxies)
	}
	for i, m := range r.Members {
		p.PrintLine(fmt.Sprintf("member %d", i), "%.2f cores; RSS %s; allocates %s/s; %d collections; %d goroutines",
			m.Cores, load.FormatBytes(m.MaxResidentBytes), load.FormatBytes(m.AllocatedBytesPerSecond), m.CollectionCount, m.MaxGoroutineCount)
	}
	p.PrintLine("generator", "%.2f cores; RSS %s; allocates %s/s; %d collections; its machine's CPUs %.0f%% busy, %.1f%% steal",
		g.Cores, load.FormatBytes(g.ResidentBytes), load.FormatBytes(g.AllocatedBytesPerSecond), g.CollectionCount, 100*g.BusyShare, 100*g.StealShare)
	p.PrintLatency("schedule lag", g.ScheduleLag)
	p.PrintLine("p99 by second", "%s", scenario.FormatEach(g.ScheduleLagSeconds, getP99))
	p.PrintErrors(r.Errors)
	fmt.Fprintln(output)
}
