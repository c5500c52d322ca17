package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

// Table builds a Markdown table.
type Table struct {
	text        strings.Builder
	columnCount int
}

// NewTable returns a table with the given column headings.
func NewTable(headings ...string) *Table {
	table := &Table{columnCount: len(headings)}
	table.text.WriteString("| " + strings.Join(headings, " | ") + " |\n" + strings.Repeat("|---", len(headings)) + "|\n")
	return table
}

// AddRow appends a row of cells in their default format, padded with empty ones.
func (t *Table) AddRow(cells ...any) {
	for _, cell := range cells {
		fmt.Fprintf(&t.text, "| %s ", strings.NewReplacer("|", `\|`, "\n", " ").Replace(fmt.Sprint(cell)))
	}
	t.text.WriteString(strings.Repeat("| ", t.columnCount-len(cells)) + "|\n")
}

func (t *Table) String() string { return t.text.String() }

// GroupBy partitions items by key, in order of first appearance.
func GroupBy[Item any](items []Item, getKey func(Item) string) [][]Item {
	var groups [][]Item
	indexes := map[string]int{}
	for _, item := range items {
		index, isKnown := indexes[getKey(item)]
		if !isKnown {
			index, indexes[getKey(item)], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], item)
	}
	return groups
}

// FormatEach lists one figure of each item.
func FormatEach[Item, Figure any](items []Item, getFigure func(Item) Figure) string {
	figures := make([]string, len(items))
	for i, item := range items {
		figures[i] = fmt.Sprint(getFigure(item))
	}
	return strings.Join(figures, ", ")
}

// GetWorst returns the largest figure of any item.
func GetWorst[Item any, Figure cmp.Ordered](items []Item, getFigure func(Item) Figure) (worst Figure) {
	for _, item := range items {
		worst = max(worst, getFigure(item))
	}
	return worst
}

func groupByFault(runs []Run) [][]Run {
	return GroupBy(runs, func(run Run) string { return formatFault(run.Fault, run.Role) })
}

func groupByServer(runs []Run) [][]Run {
	return GroupBy(runs, func(run Run) string { return run.Server })
}

func collectResults(runs []Run) []*load.Result {
	var results []*load.Result
	for _, run := range runs {
		if run.Result != nil {
			results = append(results, run.Result)
		}
	}
	return results
}

// FormatRunTable summarizes the runs of a Matrix.
func FormatRunTable(runs []Run) string {
	table := NewTable("Fault", "Victim", "Server", "Mechanism", "Write p99, each run", "Write p50", "Worst second p99", "Failed writes",
		"Commit gap", "Leader changes, each run", "Changes in recovery", "Read p99", "Watch p99", "Stream restarts", "Resyncs", "Lost leases", "Wrong answers", "CPU per write",
		"Failed calls", "Hung streams", "CPU steal", "Handoff", "Drain", "Drains of healthy members", "Stream spread")
	var notes strings.Builder
	for _, faultRuns := range groupByFault(runs) {
		for _, serverRuns := range groupByServer(faultRuns) {
			first := serverRuns[0]
			cells := []any{first.Fault, first.Role, first.Server, first.Mechanism, FormatEach(serverRuns, formatWriteP99)}
			if results := collectResults(serverRuns); len(results) > 0 {
				cells = append(cells, formatResultCells(results)...)
				cells = append(cells, formatReactionCells(serverRuns)...)
			}
			table.AddRow(cells...)
			if index := slices.IndexFunc(serverRuns, func(run Run) bool { return run.Error != "" }); index >= 0 {
				message, _, _ := strings.Cut(serverRuns[index].Error, "\n")
				fmt.Fprintf(&notes, "- %s, %s: %s\n", formatFault(first.Fault, first.Role), first.Server, message)
			}
		}
	}
	return table.String() + "\nTimes are in ms. A column shows the worst run unless it lists each. \"fail\" means that the quantile is a failed request.\n" + notes.String()
}

func formatWriteP99(run Run) string {
	switch {
	case run.IsSkipped:
		return "skipped"
	case run.Result == nil:
		return "error"
	}
	return run.Result.Writes.P99.String()
}

func formatResultCells(results []*load.Result) []any {
	type result = *load.Result
	return []any{
		GetWorst(results, func(r result) latency.Milliseconds { return r.Writes.P50 }),
		GetWorst(results, func(r result) latency.Milliseconds { return r.WorstSecondP99 }),
		GetWorst(results, func(r result) int64 { return r.Writes.FailedCount }),
		GetWorst(results, func(r result) latency.Milliseconds { return r.LongestCommitGap }),
		FormatEach(results, func(r result) int { return len(r.LeaderChanges) }),
		GetWorst(results, func(r result) int { return r.RecoveryLeaderChanges }),
		GetWorst(results, func(r result) latency.Milliseconds { return r.Reads.P99 }),
		GetWorst(results, func(r result) latency.Milliseconds { return r.WatchDelivery.P99 }),
		GetWorst(results, func(r result) int64 { return r.WatchStreamRestarts }),
		GetWorst(results, func(r result) int64 { return r.WatchResyncs }),
		GetWorst(results, func(r result) int64 { return r.LostLeases }),
		GetWorst(results, func(r result) int64 { return r.WrongAnswers }),
		GetWorst(results, func(r result) latency.Milliseconds { return r.CPUPerWrite }),
		GetWorst(results, result.CountFailedCalls),
		GetWorst(results, func(r result) int64 { return r.HungWatchStreams }),
		fmt.Sprintf("%.0f%%", 100*GetWorst(results, func(r result) float64 { return r.StealShare })),
	}
}

func formatReactionCells(runs []Run) []any {
	return []any{
		FormatEach(runs, func(run Run) string { return formatDelay(run.Reaction.HandoffDelay) }),
		FormatEach(runs, func(run Run) string { return formatDelay(run.Reaction.DrainDelay) }),
		GetWorst(runs, func(run Run) int64 { return run.Reaction.HealthyDrains }),
		FormatEach(runs, func(run Run) string { return run.Reaction.formatSpread() }),
	}
}
