package scenario

import (
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

func TestFindRateConvergesOnTheSustainedCapacity(t *testing.T) {
	search := RateSearch{Timing: Timing{Duration: time.Minute}, StepDuration: time.Second, MaxRate: 200_000}
	for _, c := range []struct{ burstCapacity, sustainedCapacity, minExpected float64 }{
		{80_000, 80_000, 80_000 / ratePrecision},
		{3_000, 3_000, 3_000 / ratePrecision},
		{80_000, 50_000, 50_000 * confirmationBackoff},
		{500_000, 500_000, 200_000},
		{0, 0, 0},
	} {
		rate, err := search.findRate(15_000, func(rate float64, duration time.Duration) (bool, error) {
			return rate <= c.sustainedCapacity || duration == search.StepDuration && rate <= c.burstCapacity, nil
		})
		if err != nil || rate < c.minExpected || rate > min(c.sustainedCapacity, search.MaxRate) {
			t.Errorf("rate=%.0f, err=%v for %+v", rate, err, c)
		}
	}
}

func newTestRuns() []Run {
	newRun := func(server string, p99 latency.Milliseconds, failedCount int64) Run {
		writes := latency.Summary{P99: p99, FailedCount: failedCount}
		return Run{Server: server, Fault: "loss", Role: RoleLeader, Mechanism: "nftables", Result: &load.Result{
			Seconds: 2, Writes: writes, WorstSecondP99: p99, WriteSeconds: []latency.Summary{{}, writes},
		}}
	}
	return []Run{
		newRun("a<b", 20, 0), newRun("etcd", latency.Failed, 7), newRun("a<b", 30, 0),
		{Server: "etcd", Fault: "delay", Role: RoleLeader, Error: "no netem", IsSkipped: true},
	}
}

func TestRunTableShowsEveryRunAndTheWorst(t *testing.T) {
	table := FormatRunTable(newTestRuns())
	for _, expected := range []string{
		"| loss | leader | a<b | nftables | 20.0, 30.0 | 0.00 | 30.0 | 0 |",
		"| loss | leader | etcd | nftables | fail | 0.00 | fail | 7 |",
		"| delay | leader | etcd |  | skipped |",
		"- delay-leader, etcd: no netem",
	} {
		if !strings.Contains(table, expected) {
			t.Errorf("the table lacks %q:\n%s", expected, table)
		}
	}
}

func TestPlotShowsTheWorstRunOfEachServer(t *testing.T) {
	documents := PlotRuns(newTestRuns())
	document := documents["loss-leader.svg"]
	var svg struct {
		Lines []struct{} `xml:"polyline"`
	}
	if err := xml.Unmarshal([]byte(document), &svg); err != nil || len(documents) != 1 || len(svg.Lines) != 2 {
		t.Errorf("err=%v, %d documents, %d lines, expected 1 valid document with 2 lines", err, len(documents), len(svg.Lines))
	}
	if !strings.Contains(document, "p99 30.0 ms") || strings.Contains(document, "Inf") || strings.Contains(document, "NaN") {
		t.Errorf("expected finite coordinates and the run with p99 30 ms:\n%s", document)
	}
}
