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
	fmt.Fprintf(&text, "%s\nTimes are in ms. Recovery lasts from the trigger's end, or a fault's onset, until each second's p99 of writes and of watches stays below %s.\n"+
		"\"fail\" is a failed request, or no recovery within the window.\n", table, recoveredP99)
	return text.String()
}

// FormatRows returns one short line per window.
func FormatRows(results []Result) string {
	lines, server := []string{scenario.RowHeading}, ""
	for _, result := range results {
		if result.Server != server {
			server = result.Server
			lines = append(lines, server+":")
		}
		if result.Window != nil {
			lines = append(lines, result.Window.formatRow(server))
		}
	}
	return strings.Join(lines, "\n") + "\n"
}

// formatRow extends scenario.FormatRow. recovery has that of writes and of watches, cpu the seconds of the
// members and of the generators, and agents the times at which half, 90% and all of them had reconnected.
func (r *WindowResult) formatRow(server string) string {
	row := scenario.FormatRow(r.buildRun(server))
	if cpu := r.TriggerCPU; r.TriggerDuration > 0 {
		row += fmt.Sprintf(" trigger=%s cpu=%.1f+%.1f busy=%.0f%%", r.TriggerDuration, cpu.MemberSeconds, cpu.GeneratorSeconds, 100*cpu.BusyShare)
	}
	if agents := r.Reconnections; agents.Count > 0 {
		row += fmt.Sprintf(" agents=%s/%s/%s", agents.P50, agents.P90, agents.Max)
	}
	return row + fmt.Sprintf(" recovery=%s/%s handshakes=%d dials=%d retries=%d redirects=%d packets=%dk lag=%s", r.WriteRecovery, r.WatchRecovery,
		r.Handshakes, r.TCP.Dials, r.Retries, r.Reaction.RedirectedCalls, r.TCP.Packets/1000, r.Generator.ScheduleLag.P99)
}

// buildRun returns the figures that scenario.FormatRow prints.
func (r *WindowResult) buildRun(server string) scenario.Run {
	return scenario.Run{Server: server, Fault: r.Name, FaultTargets: r.FaultTargets, Reaction: r.Reaction, RepeatedWrites: r.RepeatedWrites, RelayLag: r.RelayLag, Result: &load.Result{
		Writes: r.Writes, Reads: r.Reads, Lists: r.Lists, WorstSecondP99: r.WorstSecondP99, LostLeases: r.LostLeases, WrongAnswers: r.WrongAnswers,
		HungWatchStreams: r.HungWatchStreams, WatchStreamRestarts: r.WatchStreamRestarts, KeepAliveStreamRestarts: r.KeepAliveStreamRestarts,
		LeaderChanges: r.LeaderChanges, RecoveryLeaderChanges: r.RecoveryLeaderChanges, StealShare: r.Generator.StealShare,
		LongestCommitGap: r.LongestCommitGap, Proxies: r.Proxies, WatchDelivery: r.WatchDelivery, WorstSecondWatchP99: scenario.GetWorst(r.WatchSeconds, getP99),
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
	p.PrintLine("p99 by second", "%s", scenario.FormatEach(r.WatchSeconds, getP99))
	p.PrintLatency("common key", r.CommonKey)
	if r.SharedPrefix.Count > 0 {
		p.PrintLatency("shared prefix", r.SharedPrefix)
	}
	p.PrintLatency("lease renewals", r.Renewals)
	p.PrintLatency("TCP echo", r.Echo)
	p.PrintLine("p99 by second", "%s", scenario.FormatEach(r.EchoSeconds, getP99))
	p.PrintLine("streams", "%d watch and %d keepalive stream restarts; %d watches resynchronized", r.WatchStreamRestarts, r.KeepAliveStreamRestarts, r.WatchResyncs)
	p.PrintLine("clients", "%d TLS handshakes; %d dials; %d retries; %d packets; %d retransmissions", r.Handshakes, r.TCP.Dials, r.Retries, r.TCP.Packets, r.TCP.Retransmissions)
	if cpu := r.TriggerCPU; r.TriggerDuration > 0 {
		p.PrintLine("trigger", "%s ms; %.1f s of the members' CPU time and %.1f s of the generators', whose CPUs were %.0f%% busy",
			r.TriggerDuration, cpu.MemberSeconds, cpu.GeneratorSeconds, 100*cpu.BusyShare)
	}
	if agents := r.Reconnections; agents.Count > 0 {
		p.PrintLine("reconnection", "half of the agents after %s ms, 90%% after %s ms, all after %s ms", agents.P50, agents.P90, agents.Max)
	}
	p.PrintLine("recovery", "writes %s ms; watches %s ms", r.WriteRecovery, r.WatchRecovery)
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
