package load

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/payload"
)

// Result holds the figures of one phase. Latencies start at the scheduled send time.
type Result struct {
	Name             string    `json:"name"`
	StartTime        time.Time `json:"start_time"`
	Seconds          float64   `json:"seconds"`
	OfferedWriteRate float64   `json:"offered_write_rate"`
	// CommitRate counts the changes that were acknowledged during the measurement.
	CommitRate float64 `json:"commit_rate"`

	Writes         latency.Summary      `json:"writes"`
	WorstSecondP99 latency.Milliseconds `json:"worst_second_p99_ms"`
	// LongestCommitGap is the longest time without an acknowledged change.
	LongestCommitGap latency.Milliseconds `json:"longest_commit_gap_ms"`
	Reads            latency.Summary      `json:"reads"`
	Lists            latency.Summary      `json:"lists"`
	// WatchDelivery ends when a watch receives the event of a put.
	WatchDelivery latency.Summary `json:"watch_delivery"`
	// WorstSecondWatchP99 groups the events by the second in which their puts were scheduled.
	WorstSecondWatchP99 latency.Milliseconds `json:"worst_second_watch_p99_ms"`
	Renewals            latency.Summary      `json:"renewals"`
	Outage              Outage               `json:"outage,omitzero"`

	// The next five counts include the recovery after the measurement. HungWatchStreams counts
	// the streams that delivered an event over Config.RequestTimeout after its commit.
	HungWatchStreams        int64 `json:"hung_watch_streams"`
	WatchStreamRestarts     int64 `json:"watch_stream_restarts"`
	KeepAliveStreamRestarts int64 `json:"keepalive_stream_restarts"`
	// WatchResyncs counts watches that were canceled as compacted.
	WatchResyncs int64 `json:"watch_resyncs"`
	LostLeases   int64 `json:"lost_leases"`
	// Handshakes counts the TLS handshakes of a fleet's agents, and Retries the attempts that clientv3 repeated.
	Handshakes int64 `json:"agent_handshakes,omitzero"`
	Retries    int64 `json:"retries,omitzero"`

	LeaderChanges         []LeaderChange `json:"leader_changes"`
	TermChanges           uint64         `json:"term_changes"`
	RecoveryLeaderChanges int            `json:"recovery_leader_changes"`

	WrongAnswers int64 `json:"wrong_answers"`
	// Errors counts failed requests and streams by message.
	Errors map[string]int64 `json:"errors,omitempty"`

	// ServerCores and CPUPerWrite are sums over all members.
	ServerCores float64              `json:"server_cores"`
	CPUPerWrite latency.Milliseconds `json:"cpu_per_write_ms"`
	MemberCores []float64            `json:"member_cores"`
	// PeakResidentBytes and DirectoryBytes are those of the largest member. The
	// peak covers the lifetime of the process.
	PeakResidentBytes int64 `json:"peak_resident_bytes"`
	DirectoryBytes    int64 `json:"directory_bytes"`
	// DiskBytesPerUserByte is the mean over the members of written bytes divided by
	// commits times the mean value size. It is 0 where it is not measured.
	DiskBytesPerUserByte float64                 `json:"disk_bytes_per_user_byte"`
	Compressibility      payload.Compressibility `json:"compressibility"`

	Proxies ProxyCounters `json:"proxies,omitzero"`
	// ProxyCPUPerWrite includes the cost of the reads, watches and renewals.
	ProxyCPUPerWrite latency.Milliseconds `json:"proxy_cpu_per_write_ms,omitzero"`

	GeneratorCores float64 `json:"generator_cores"`
	// GeneratorCPUPerWrite includes the cost of the reads, watches and renewals.
	GeneratorCPUPerWrite latency.Milliseconds `json:"generator_cpu_per_write_ms"`
	// StealShare is the fraction of this machine's CPU time that its hypervisor withheld.
	StealShare float64 `json:"machine_steal_share"`
	// ScheduleLag is the generator's own share of each latency.
	ScheduleLag latency.Summary `json:"schedule_lag"`

	// WriteSeconds groups the writes by the second in which they were scheduled.
	WriteSeconds []latency.Summary `json:"write_seconds"`
	Resources    []ResourceSample  `json:"resources"`
}

// CountFailedCalls returns the number of failed writes, reads and lists.
func (r *Result) CountFailedCalls() int64 {
	return r.Writes.FailedCount + r.Reads.FailedCount + r.Lists.FailedCount
}

// ResourceSample describes the progress interval that ends at Second.
type ResourceSample struct {
	Second            float64 `json:"second"`
	ServerCores       float64 `json:"server_cores"`
	GeneratorCores    float64 `json:"generator_cores"`
	MaxResidentBytes  int64   `json:"max_resident_bytes"`
	MaxDirectoryBytes int64   `json:"max_directory_bytes"`
}

func newResourceSample(start, end checkpoint) ResourceSample {
	sample := ResourceSample{GeneratorCores: (end.generatorCPU - start.generatorCPU).Seconds() / end.time.Sub(start.time).Seconds()}
	for i, usage := range end.usages {
		sample.ServerCores += getMemberCores(start, end, i)
		sample.MaxResidentBytes = max(sample.MaxResidentBytes, usage.ResidentBytes)
		sample.MaxDirectoryBytes = max(sample.MaxDirectoryBytes, usage.DirectoryBytes)
	}
	return sample
}

// getMemberCores is 0 for a remote member whose counter was reset by a restart.
func getMemberCores(start, end checkpoint, index int) float64 {
	return max(end.usages[index].CPU-start.usages[index].CPU, 0).Seconds() / end.time.Sub(start.time).Seconds()
}

func (r *Result) addLatencies(m *measurement) {
	r.StartTime, r.Seconds = m.startTime, time.Duration(m.endOffset.Load()).Seconds()
	r.CommitRate = float64(m.commitCount.Load()) / r.Seconds
	r.Writes, r.WriteSeconds = m.requests[requestWrite].Summarize()
	r.WorstSecondP99 = findWorstP99(r.WriteSeconds)
	r.LongestCommitGap = latency.FromDuration(time.Duration(m.longestCommitGap.Load()))
	r.HungWatchStreams = m.hungStreamCount.Load()
	r.Reads, _ = m.requests[requestRead].Summarize()
	r.Lists, _ = m.requests[requestList].Summarize()
	r.ScheduleLag, _ = m.scheduleLag.Summarize()
	r.Renewals, r.Outage = latency.Summarize(&m.renewals), m.outage.summarize()
	var watchSeconds []latency.Summary
	r.WatchDelivery, watchSeconds = m.watchDelivery.Summarize()
	r.WorstSecondWatchP99 = findWorstP99(watchSeconds)
}

func findWorstP99(seconds []latency.Summary) (worst latency.Milliseconds) {
	for _, second := range seconds {
		worst = max(worst, second.P99)
	}
	return worst
}

// Histograms holds the distributions behind a Result, so that those of several
// generators can be merged. The slices have one element per second.
type Histograms struct {
	Writes, Reads, Lists, ScheduleLag, WatchDelivery []latency.Counts
	Renewals                                         latency.Counts
}

// GetHistograms returns the distributions of the latest phase.
func (g *Generator) GetHistograms() Histograms {
	m := g.measurement.Load()
	return Histograms{
		Writes: m.requests[requestWrite].GetCounts(), Reads: m.requests[requestRead].GetCounts(), Lists: m.requests[requestList].GetCounts(),
		ScheduleLag: m.scheduleLag.GetCounts(), WatchDelivery: m.watchDelivery.GetCounts(), Renewals: m.renewals.GetCounts(),
	}
}

// addCounters follows addLatencies. verified is taken after the recovery.
func (r *Result) addCounters(start, end, verified checkpoint, meanValueBytes int) {
	r.WatchStreamRestarts = verified.watchStreamRestarts - start.watchStreamRestarts
	r.KeepAliveStreamRestarts = verified.keepAliveStreamRestarts - start.keepAliveStreamRestarts
	r.WatchResyncs = verified.watchResyncs - start.watchResyncs
	r.LostLeases = verified.lostLeases - start.lostLeases
	r.Handshakes, r.Retries = end.handshakes-start.handshakes, end.retries-start.retries
	r.LeaderChanges, r.TermChanges = end.leaderChanges[len(start.leaderChanges):], end.term-start.term
	r.RecoveryLeaderChanges = len(verified.leaderChanges) - len(end.leaderChanges)

	_, r.StealShare = end.cpuTimes.GetSharesSince(start.cpuTimes)
	total := newResourceSample(start, end)
	r.ServerCores, r.GeneratorCores, r.DirectoryBytes = total.ServerCores, total.GeneratorCores, total.MaxDirectoryBytes
	var writtenBytes int64
	for i, usage := range end.usages {
		r.MemberCores = append(r.MemberCores, getMemberCores(start, end, i))
		r.PeakResidentBytes = max(r.PeakResidentBytes, usage.PeakResidentBytes)
		writtenBytes += usage.WrittenBytes - start.usages[i].WrittenBytes
	}
	r.Proxies = end.proxies
	r.Proxies.Add(start.proxies, -1)
	if r.CommitRate > 0 {
		r.ProxyCPUPerWrite = latency.Milliseconds(1000 * r.Proxies.CPUSeconds / (r.CommitRate * r.Seconds))
		r.GeneratorCPUPerWrite = latency.Milliseconds(1000 * r.GeneratorCores / r.CommitRate)
		r.CPUPerWrite = latency.Milliseconds(1000 * r.ServerCores / r.CommitRate)
		r.DiskBytesPerUserByte = float64(writtenBytes) / float64(len(end.usages)) / (r.CommitRate * r.Seconds * float64(meanValueBytes))
	}
}

// FormatBytes formats a size in decimal units, or "-" for an unmeasured 0.
func FormatBytes(size int64) string {
	switch {
	case size == 0:
		return "-"
	case size < 1e9:
		return fmt.Sprintf("%.1f MB", float64(size)/1e6)
	}
	return fmt.Sprintf("%.2f GB", float64(size)/1e9)
}

// Printer writes labeled lines of figures.
type Printer struct{ Output io.Writer }

// PrintLine writes one line.
func (p Printer) PrintLine(label, format string, values ...any) {
	fmt.Fprintf(p.Output, "  %-16s%s\n", label, fmt.Sprintf(format, values...))
}

// PrintLatency writes the quantiles of s.
func (p Printer) PrintLatency(label string, s latency.Summary) {
	p.PrintLine(label, "p50 %s  p99 %s  p99.9 %s  max %s ms; %d of %d failed", s.P50, s.P99, s.P999, s.Max, s.FailedCount, s.Count)
}

// PrintErrors writes one line for each message.
func (p Printer) PrintErrors(counts map[string]int64) {
	for _, message := range slices.Sorted(maps.Keys(counts)) {
		p.PrintLine("error", "%d x %q", counts[message], message)
	}
}

// Print writes the figures as text.
func (r *Result) Print(output io.Writer) {
	p := Printer{output}
	fmt.Fprintf(output, "%s: %.0f s, %.0f writes/s offered, %.0f changes/s committed\n", r.Name, r.Seconds, r.OfferedWriteRate, r.CommitRate)
	p.PrintLatency("writes", r.Writes)
	p.PrintLine("", "worst one-second p99 %s ms; longest commit gap %s ms", r.WorstSecondP99, r.LongestCommitGap)
	p.PrintLatency("reads", r.Reads)
	p.PrintLatency("lists", r.Lists)
	p.PrintLatency("watch delivery", r.WatchDelivery)
	p.PrintLine("", "worst one-second p99 %s ms", r.WorstSecondWatchP99)
	p.PrintLatency("lease renewals", r.Renewals)
	p.PrintLine("streams", "%d watch stream restarts; %d watches resynchronized; %d leases lost", r.WatchStreamRestarts, r.WatchResyncs, r.LostLeases)
	if o := r.Outage; o.Resumptions.Count > 0 {
		p.PrintLine("", "the first ended after %s ms; resumption p50 %s  max %s ms", o.FirstStreamEnd, o.Resumptions.P50, o.Resumptions.Max)
	}
	for _, address := range slices.Sorted(maps.Keys(r.Outage.BrokenCalls)) {
		p.PrintLine("broken calls", "%d were in flight to %s", r.Outage.BrokenCalls[address], address)
	}
	p.PrintLine("leadership", "%d leader changes; %d term changes; %d leader changes in recovery", len(r.LeaderChanges), r.TermChanges, r.RecoveryLeaderChanges)
	p.PrintLine("server CPU", "%.3f ms per write; %.2f cores, by member %.2f", float64(r.CPUPerWrite), r.ServerCores, r.MemberCores)
	if r.Proxies.Calls > 0 {
		p.PrintLine("proxies", "%.3f ms of CPU per write; %s", float64(r.ProxyCPUPerWrite), r.Proxies)
	}
	p.PrintLine("largest member", "peak RSS %s; data directory %s", FormatBytes(r.PeakResidentBytes), FormatBytes(r.DirectoryBytes))
	if r.DiskBytesPerUserByte > 0 {
		p.PrintLine("disk", "%.2f bytes written per user byte on each member", r.DiskBytesPerUserByte)
	}
	p.PrintLine("values", "compress %.2fx with s2 and %.2fx with zstd", r.Compressibility.S2, r.Compressibility.Zstd)
	p.PrintLine("generator", "%.3f ms per write; %.2f cores; schedule lag p99 %s  max %s ms",
		float64(r.GeneratorCPUPerWrite), r.GeneratorCores, r.ScheduleLag.P99, r.ScheduleLag.Max)
	p.PrintErrors(r.Errors)
	p.PrintLine("wrong answers", "%d", r.WrongAnswers)
}
