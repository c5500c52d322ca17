package breakdown

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/base/timeline"
	"steadykv.example/steadykv/internal/testing/bench/latency"
)

// Samples is what the generator has recorded between Start and End.
type Samples struct {
	Start, End  time.Time
	Writes      []Write
	WatchEvents []WatchEvent
}

// Format returns Markdown tables for samples. timelines has the events of each voter.
func Format(samples Samples, timelines [][]timeline.Event) string {
	members := make([]*memberTimeline, len(timelines))
	for index, events := range timelines {
		members[index] = newMemberTimeline(events)
	}
	var paths []writePath
	commitTimes := map[int64]int64{}
	for _, write := range samples.Writes {
		if path, isComplete := tracePath(write, members); isComplete {
			paths = append(paths, path)
			commitTimes[write.Revision] = path.committedAt
		}
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d of %d sampled writes are traced. Times are in ms, and a pair is p50 / p99.\n", len(paths), len(samples.Writes))
	if len(paths) == 0 {
		return text.String()
	}
	slices.SortFunc(paths, func(a, b writePath) int { return cmp.Compare(a.total, b.total) })
	writePhases(&text, paths)
	writeStages(&text, paths)
	writeActivities(&text, paths[:max(len(paths)*9/10, 1)])
	writeLimits(&text, paths)
	var deliveries latency.Histogram
	for _, event := range samples.WatchEvents {
		if committedAt, isTraced := commitTimes[event.Revision]; isTraced {
			deliveries.Record(time.Duration(event.ReceivedAt-committedAt), nil)
		}
	}
	fmt.Fprintf(&text, "From the leader's commit to a client's watch event: %s.\n", formatQuantiles(&deliveries))
	writeUtilization(&text, members, samples.Start.UnixNano(), samples.End.UnixNano())
	return text.String()
}

func formatQuantiles(histogram *latency.Histogram) string {
	summary := latency.Summarize(histogram)
	return fmt.Sprintf("%s / %s", summary.P50, summary.P99)
}

func formatDistribution(paths []writePath, getDuration func(*writePath) time.Duration) string {
	var histogram latency.Histogram
	for index := range paths {
		histogram.Record(getDuration(&paths[index]), nil)
	}
	return formatQuantiles(&histogram)
}

func getMean(paths []writePath, getDuration func(*writePath) time.Duration) latency.Milliseconds {
	var total time.Duration
	for index := range paths {
		total += getDuration(&paths[index])
	}
	return latency.FromDuration(total / time.Duration(len(paths)))
}

func getTotal(path *writePath) time.Duration { return path.total }

func selectPhase(phase int) func(*writePath) time.Duration {
	return func(path *writePath) time.Duration { return path.durations[phase] }
}

// writePhases requires paths in ascending order of their total. The cause of a slow write is the phase that exceeds its mean most.
func writePhases(text *strings.Builder, paths []writePath) {
	slowest := paths[len(paths)*99/100:]
	var means [len(phases)]latency.Milliseconds
	for phase := range phases {
		means[phase] = getMean(paths, selectPhase(phase))
	}
	var causeCounts [len(phases)]int
	for _, path := range slowest {
		var excesses [len(phases)]latency.Milliseconds
		for phase, duration := range path.durations {
			excesses[phase] = latency.FromDuration(duration) - means[phase]
		}
		causeCounts[slices.Index(excesses[:], slices.Max(excesses[:]))]++
	}
	text.WriteString("\n| Phase | Duration | Mean | Mean of the slowest 1% | Their cause, % |\n|---|---|---|---|---|\n")
	for phase, description := range phases {
		fmt.Fprintf(text, "| %s | %s | %s | %s | %d |\n", description.name, formatDistribution(paths, selectPhase(phase)),
			means[phase], getMean(slowest, selectPhase(phase)), 100*causeCounts[phase]/len(slowest))
	}
	fmt.Fprintf(text, "| **Write** | %s | %s | %s | |\n", formatDistribution(paths, getTotal), getMean(paths, getTotal), getMean(slowest, getTotal))
}

// writeStages compares the members. One that has not recorded a stage counts as infinitely late.
func writeStages(text *strings.Builder, paths []writePath) {
	memberCount := len(paths[0].members)
	ranks := []int{memberCount / 2, max(memberCount-2, 0), memberCount - 1}
	text.WriteString("\n| Since the leader's append | Half of the members | All but one | All | Last, % by member |\n|---|---|---|---|---|\n")
	for _, stage := range stages {
		getStageEnd := func(e *entryEvents) int64 { return getEnd(stage.getEvent(e)) }
		histograms, lastCounts := make([]latency.Histogram, len(ranks)), make([]int, memberCount)
		for _, path := range paths {
			order := rankMembers(path.members, getStageEnd)
			lastCounts[order[memberCount-1]]++
			for column, rank := range ranks {
				histograms[column].Record(time.Duration(getStageEnd(&path.members[order[rank]])-path.appendedAt), nil)
			}
		}
		for member := range lastCounts {
			lastCounts[member] = 100 * lastCounts[member] / len(paths)
		}
		fmt.Fprintf(text, "| %s | %s | %s | %s | %v |\n", stage.name,
			formatQuantiles(&histograms[0]), formatQuantiles(&histograms[1]), formatQuantiles(&histograms[2]), lastCounts)
	}
}

func writeActivities(text *strings.Builder, paths []writePath) {
	var parts []string
	for _, activity := range []string{computing, sending, onDisk, awaitingDisk, batching, awaitingCPU} {
		var sum latency.Milliseconds
		for phase, description := range phases {
			if description.activity == activity {
				sum += getMean(paths, selectPhase(phase))
			}
		}
		parts = append(parts, fmt.Sprintf("%s %.0f%%", activity, float64(100*sum/getMean(paths, getTotal))))
	}
	fmt.Fprintf(text, "\nThe fastest 90%% of the writes: %s.\n", strings.Join(parts, ", "))
}

// writeLimits gives what the recorded syncs would allow if all else took no time.
func writeLimits(text *strings.Builder, paths []writePath) {
	formatLimit := func(getStart func(*entryEvents) int64) string {
		return formatDistribution(paths, func(path *writePath) time.Duration { return path.getMajorityDuration(getStart) })
	}
	fmt.Fprintf(text, "A majority's syncs alone: %s, or %s with the sync in progress.\n",
		formatLimit(func(e *entryEvents) int64 { return e.synced.Start }), formatLimit(func(e *entryEvents) int64 { return e.appended.End }))
}

func writeUtilization(text *strings.Builder, members []*memberTimeline, start, end int64) {
	var writers, appliers, dispatchers []int
	for _, member := range members {
		writers = append(writers, int(100*getBusyShare(member.syncs, start, end)))
		appliers = append(appliers, int(100*getBusyShare(member.applications, start, end)))
		dispatchers = append(dispatchers, int(100*getBusyShare(member.dispatches, start, end)))
	}
	fmt.Fprintf(text, "Busy, %% by member: log writer %v, applier %v, dispatcher %v.\n", writers, appliers, dispatchers)
}
