package fleet

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localca"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

func newPlan(agentCount, endpointsPerAgent, machineCount int) Plan {
	plan := Plan{Workload: load.NewReferenceConfig(), EndpointsPerAgent: endpointsPerAgent, MachineCount: machineCount, MinWorkersPerMachine: 1}
	plan.Workload.AgentCount = agentCount
	return plan
}

func TestShapesSpreadEvenlyWithinDescriptorLimits(t *testing.T) {
	endpoints := []string{"a", "b", "c", "d", "e"}
	for _, plan := range []Plan{newPlan(19_000, 5, 1), newPlan(40_000, 2, 1), newPlan(19_000, 5, 5)} {
		connectionCounts, nextIndex := map[string]int{}, 0
		for workerIndex := range plan.getWorkerCount() {
			firstIndex, count := plan.getShare(plan.Workload.AgentCount, workerIndex)
			if firstIndex != nextIndex || count*plan.EndpointsPerAgent > maxWorkerConnections {
				t.Errorf("worker %d has %d agents from index %d, expected index %d and at most %d connections", workerIndex, count, firstIndex, nextIndex, maxWorkerConnections)
			}
			for ; nextIndex < firstIndex+count; nextIndex++ {
				for _, endpoint := range slices.Compact(slices.Sorted(slices.Values(selectEndpoints(endpoints, plan.EndpointsPerAgent, nextIndex)))) {
					connectionCounts[endpoint]++
				}
			}
		}
		for _, endpoint := range endpoints {
			if expected := plan.Workload.AgentCount * plan.EndpointsPerAgent / len(endpoints); connectionCounts[endpoint] != expected {
				t.Errorf("connections=%v, expected %d for each endpoint", connectionCounts, expected)
			}
		}
	}
}

// buildReport returns a report with one write in each second. A negative latency is a failure.
func buildReport(usage hostUsage, latencies ...time.Duration) *workerReport {
	var writes latency.Series
	for second, duration := range latencies {
		var err error
		if duration < 0 {
			err = errors.New("failed")
		}
		writes.Record(time.Duration(second)*time.Second, duration, err)
	}
	return &workerReport{
		Result:     &load.Result{LostLeases: 1, WrongAnswers: 2, Errors: map[string]int64{"timeout": 3}},
		Histograms: load.Histograms{Writes: writes.GetCounts()}, Broadcasts: []latency.Counts{{}}, Usage: usage,
	}
}

func TestReportsAreMergedBySecond(t *testing.T) {
	const fast, slow = time.Millisecond, time.Second
	result := WindowResult{Seconds: 4, TriggerDuration: 500}
	result.addReports([]*workerReport{buildReport(hostUsage{}, -1, fast, fast, fast), buildReport(hostUsage{}, fast, fast, slow)})
	seconds := result.WriteSeconds
	if result.Writes.Count != 7 || result.Writes.FailedCount != 1 || seconds[0].P99 != latency.Failed || seconds[1].P99 > 2 || seconds[2].P99 < 1000 || seconds[3].Count != 1 {
		t.Errorf("writes=%+v, seconds=%+v, expected 7 writes, a failure in second 0 and a slow write in second 2", result.Writes, seconds)
	}
	if result.Recovery != 1500 || result.LostLeases != 2 || result.WrongAnswers != 4 || result.Errors["timeout"] != 6 || len(result.Taints) > 0 {
		t.Errorf("result=%+v, expected a recovery of 1500 ms, the sums of both workers and no taint", result)
	}
}

func TestRecoveryNeedsAllLaterSecondsBelowTheLimit(t *testing.T) {
	// Each second has one request, at 700 ms.
	record := func(milliseconds ...time.Duration) []latency.Counts {
		var series latency.Series
		for second, duration := range milliseconds {
			series.Record(time.Duration(second)*time.Second+700*time.Millisecond, duration*time.Millisecond, nil)
		}
		return series.GetCounts()
	}
	for i, c := range []struct {
		histograms load.Histograms
		expected   latency.Milliseconds
	}{
		{load.Histograms{Writes: record(500, 99, 99)}, 0},
		{load.Histograms{Writes: record(5, 5, 100, 5)}, 1200},
		{load.Histograms{Writes: record(5, 100, 5, 5, 5), WatchDelivery: record(5, 5, 5, 100, 5)}, 2200},
		{load.Histograms{Writes: record(5, 5, 100)}, latency.Failed},
	} {
		result, report := WindowResult{TriggerDuration: 1500}, buildReport(hostUsage{})
		report.Histograms = c.histograms
		if result.addReports([]*workerReport{report}); result.Recovery != c.expected {
			t.Errorf("case %d: recovery=%s, expected %s", i, result.Recovery, c.expected)
		}
	}
}

func TestTCPCountersAreParsedByName(t *testing.T) {
	counters := parseTCPCounters("Ip: InSegs\nIp: 1\nTcp: MaxConn ActiveOpens InSegs OutSegs RetransSegs\nTcp: -1 68 100 20 3\n")
	if expected := (TCPCounters{Dials: 68, Packets: 120, Retransmissions: 3}); counters != expected {
		t.Errorf("counters=%+v, expected %+v", counters, expected)
	}
}

func TestEachTaintIsNamed(t *testing.T) {
	for expected, usage := range map[string]GeneratorUsage{
		"2 generator collections":             {CollectionCount: 2},
		"schedule lag p99 6.00 ms":            {ScheduleLag: latency.Summary{P99: 6}},
		"one-second schedule lag p99 60.0 ms": {ScheduleLagSeconds: []latency.Summary{{P99: 1}, {P99: 60}}},
		"CPU steal 25%":                       {StealShare: 0.25},
		"CPUs 95% busy":                       {BusyShare: 0.95},
	} {
		if taints := usage.listTaints(); !slices.Equal(taints, []string{expected}) {
			t.Errorf("taints=%q, expected %q", taints, expected)
		}
	}
}

func TestMemberUsageSumsAcrossARestart(t *testing.T) {
	var total usageAccumulator
	for _, value := range []int{100, 130, 5, 20} {
		total.addMetrics(fmt.Sprintf("\ngo_memstats_alloc_bytes_total %d\ngo_gc_duration_seconds_count %[1]d\ngo_goroutines %[1]d\n", value))
	}
	if total.allocatedBytes != 50 || total.usage.CollectionCount != 50 || total.usage.MaxGoroutineCount != 130 {
		t.Errorf("total=%+v, expected increases of 50 and a maximum of 130", total)
	}
}

func TestCoordinatorRejectsInconsistentWorkers(t *testing.T) {
	plan := newPlan(10, 1, 2)
	for expected, second := range map[string]WorkerConfig{
		"its own shard index": {Machine: Machine{Plan: plan}},
		"give the plan":       {Machine: Machine{Plan: newPlan(11, 1, 2)}, WorkerIndex: 1},
	} {
		authority, authorityErr := localca.NewAuthority()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err := errors.Join(authorityErr, err); err != nil {
			t.Fatal(err)
		}
		for _, config := range []WorkerConfig{{Machine: Machine{Plan: plan}}, second} {
			config.CoordinatorAddress = listener.Addr().String()
			go func() { _, _, _ = joinCoordinator(t.Context(), &config, authority) }()
		}
		if _, err := acceptWorkers(t.Context(), listener, &plan, authority); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("err=%v, expected %q", err, expected)
		}
	}
}

func FuzzParseWindows(f *testing.F) {
	for _, text := range []string{"none", "kill:follower", "connect:", ":"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		windows, err := (&Plan{Windows: []string{text}}).parseWindows()
		if err == nil && text != windows[0].scenario.Name && text != windows[0].scenario.Name+":"+string(windows[0].role) {
			t.Errorf("%q was parsed as scenario=%q, role=%q", text, windows[0].scenario.Name, windows[0].role)
		}
	})
}

func TestWorkersLeaveHalfOfTheAvailableMemory(t *testing.T) {
	// Five workers of 6 GB may each grow to 11 GB.
	for availableGigabytes, expected := range map[int64]int64{70: 11, 20: 8} {
		if limit := computeMemoryLimit(11, 6, availableGigabytes, 5); limit != expected {
			t.Errorf("available=%d GB: limit=%d GB, expected %d", availableGigabytes, limit, expected)
		}
	}
	if available, total := readMachineMemory("MemAvailable"), readMachineMemory("MemTotal"); available <= 0 || available > total {
		t.Errorf("available=%d, expected a positive part of total=%d", available, total)
	}
}
