package scenario

import (
	"fmt"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/testing/bench/clients"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

func TestRowSeparatesDrainsOfFaultTargetsAndHealthyMembers(t *testing.T) {
	formatMetrics := func(drainCount, streamCount int) string {
		return fmt.Sprintf("\n%s %d\netcd_debugging_mvcc_watch_stream_total %d\n", drainsMetric, drainCount, streamCount)
	}
	run := Run{Fault: "loss", Role: RoleLeaderAndFollower, Reaction: Reaction{HandoffDelay: 250}, Result: &load.Result{
		Writes: latency.Summary{P99: 15, FailedCount: 3}, Reads: latency.Summary{FailedCount: 1}, WorstSecondP99: latency.Failed, LostLeases: 5,
		HungWatchStreams: 6, WatchStreamRestarts: 3, KeepAliveStreamRestarts: 4, LeaderChanges: make([]load.LeaderChange, 1), StealShare: 0.09,
	}}
	// Member 1 has restarted, and member 3 did not answer before the fault.
	run.Reaction.addMetrics([]string{formatMetrics(4, 10), formatMetrics(3, 10), formatMetrics(1, 10), ""},
		[]string{formatMetrics(6, 0), formatMetrics(0, 5), formatMetrics(2, 15), formatMetrics(9, 20)}, []int{0, 1})
	if row, expected := FormatRow(run), "loss:L+F 15.0 fail 4 5 6/7 1+0 250 - 2/1 0-200% 9%"; row != expected {
		t.Errorf("row=%q, expected %q", row, expected)
	}
}

func TestClientTableMarksWhereTheFirstServerIsWorse(t *testing.T) {
	newRun := func(server string, failedCalls, lostLeases, otherFailedCalls int64) Run {
		return Run{Server: server, Fault: "kill", Clients: []clients.Result{
			{Kind: clients.JSON, FailedCalls: failedCalls}, {Kind: clients.Patroni, LostLeases: lostLeases}, {Kind: clients.DNSName, FailedCalls: otherFailedCalls},
		}}
	}
	table := FormatClientTable([]Run{{Server: "a", Fault: "skipped"}, newRun("a", 0, 1, 2), newRun("b", 2, 0, 9), newRun("a", 3, 0, 0)})
	if expected := "| kill | a | 3/0! | 0/1! | 2/0 |\n| kill | b | 2/0 | 0/0 | 9/0 |\n"; !strings.Contains(table, expected) {
		t.Errorf("the table lacks %q:\n%s", expected, table)
	}
}
