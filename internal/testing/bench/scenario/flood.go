package scenario

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/api"
	apiload "steadykv.example/steadykv/internal/api/load"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

const (
	// The flood's client offers usualShare of the capacity during the warmup, so its connections and prefixes have a history.
	usualShare = 0.05
	// One lease of abandonedTTL is abandoned in each second of a flood.
	abandonedTTL = 5 * time.Second
	topDelay     = 5 * time.Second
)

// Flood measures a target's workload, which is verified as usual, beside a runaway client.
type Flood struct {
	Timing
	Kinds            []string
	ConnectionCounts []int
	// Prefix is that of the flood's keys. With a PrefixCount above 1, the flood invents that many top-level prefixes instead.
	Prefix      string
	PrefixCount int
	// Factor times the capacity is offered. Unless Capacities has one for each of Kinds, that is what a closed loop gets beside the workload,
	// on another new cluster and for as long, so that both figures include the same compactions, checkpoints and expiries.
	Factor     float64
	Capacities []float64
	// SharesCluster runs all floods on one cluster, which saves the preparation of each. They then inherit each other's data.
	SharesCluster bool
	// PeerBytesPerSecond, if positive, limits what each member sends to its peers.
	PeerBytesPerSecond int64
}

// FloodResult describes one flood.
type FloodResult struct {
	Server          string     `json:"server"`
	Kind            string     `json:"kind"`
	ConnectionCount int        `json:"connections"`
	Capacity        float64    `json:"capacity"`
	Rates           FloodRates `json:"rates"`
	// ClosedLoopWrites is the latency of the workload's writes while the capacity was measured.
	ClosedLoopWrites latency.Summary `json:"closed_loop_writes"`
	// Protected is the workload from the first instant of the flood.
	Protected *load.Result `json:"protected"`
	// ExpiryDelay is the time from the end of an abandoned lease's TTL until a watch saw its key deleted.
	ExpiryDelay latency.Summary `json:"expiry_delay"`
	// TopRow is the first row of `steadykv top` after topDelay of the flood, or the error of that request.
	TopRow string `json:"top_row"`
}

// Validate reports a parameter that is out of range.
func (f Flood) Validate() error {
	for _, kind := range f.Kinds {
		if _, isKnown := floodKinds[kind]; !isKnown {
			return fmt.Errorf("flood kind %q, expected one of %v", kind, ListFloodKinds())
		}
	}
	if len(f.Capacities) > 0 && (len(f.Capacities) != len(f.Kinds) || slices.Min(f.Capacities) <= 0) {
		return fmt.Errorf("capacities=%v, expected a positive one for each of %d kinds", f.Capacities, len(f.Kinds))
	}
	if f.PrefixCount < 1 || f.Factor <= 0 {
		return fmt.Errorf("prefix count=%d, factor=%g, expected positive values", f.PrefixCount, f.Factor)
	}
	return nil
}

// Run measures each kind of flood over each number of connections.
func (f Flood) Run(ctx context.Context, target Target, addResult func(FloodResult) error) error {
	var results []*FloodResult
	for index, kind := range f.Kinds {
		for _, connectionCount := range f.ConnectionCounts {
			result := &FloodResult{Server: target.Label, Kind: kind, ConnectionCount: connectionCount}
			if len(f.Capacities) > 0 {
				result.Capacity = f.Capacities[index]
			}
			results = append(results, result)
		}
	}
	groupLength := 1
	if f.SharesCluster {
		groupLength = max(len(results), 1)
	}
	for group := range slices.Chunk(results, groupLength) {
		if err := f.measureCapacities(ctx, target, group); err != nil {
			return err
		}
		err := f.runSession(ctx, target, group, func(ctx context.Context, session *Session, traffic *floodTraffic, result *FloodResult) error {
			if err := f.measureFlood(ctx, session, traffic, result); err != nil {
				return err
			}
			return addResult(*result)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// measureCapacities measures each kind in results once, with its first number of connections, unless its capacity is given.
func (f Flood) measureCapacities(ctx context.Context, target Target, results []*FloodResult) error {
	if len(f.Capacities) > 0 {
		return nil
	}
	hasSameKind := func(a, b *FloodResult) bool { return a.Kind == b.Kind }
	if err := f.runSession(ctx, target, slices.CompactFunc(slices.Clone(results), hasSameKind), f.measureCapacity); err != nil {
		return err
	}
	for index, result := range results[1:] {
		if previous := results[index]; hasSameKind(previous, result) {
			result.Capacity, result.ClosedLoopWrites = previous.Capacity, previous.ClosedLoopWrites
		}
	}
	return nil
}

func (f Flood) listPrefixes() []string {
	if f.PrefixCount == 1 {
		return []string{f.Prefix}
	}
	prefixes := make([]string, f.PrefixCount)
	for index := range prefixes {
		prefixes[index] = fmt.Sprintf("/%.4x/", sha256.Sum256(fmt.Append(nil, index)))
	}
	return prefixes
}

// floodMeasurement gets the idle connections of the flood of result.
type floodMeasurement func(ctx context.Context, session *Session, traffic *floodTraffic, result *FloodResult) error

// runSession calls measure for each of results, on one new cluster.
func (f Flood) runSession(ctx context.Context, target Target, results []*FloodResult, measure floodMeasurement) error {
	return RunSession(ctx, target, func(ctx context.Context, session *Session) error {
		if f.PeerBytesPerSecond > 0 {
			if err := session.setFaults(ctx, session.getAllMembers(), testbed.Fault{Link: transport.LinkFault{BytesPerSecond: f.PeerBytesPerSecond}}); err != nil {
				return err
			}
		}
		for _, result := range results {
			if err := f.connectAndMeasure(ctx, session, result, measure); err != nil {
				return fmt.Errorf("%s over %d connections: %w", result.Kind, result.ConnectionCount, err)
			}
		}
		return nil
	})
}

func (f Flood) connectAndMeasure(ctx context.Context, session *Session, result *FloodResult, measure floodMeasurement) error {
	if err := load.CheckDescriptorLimit(result.ConnectionCount); err != nil {
		return err
	}
	generator := session.Generator
	traffic, err := startFloodTraffic(ctx, generator.GetClient(), floodKinds[result.Kind], f.listPrefixes(), generator.GetLoadEndpoints(), result.ConnectionCount)
	if err != nil {
		return err
	}
	defer traffic.close()
	return measure(ctx, session, traffic, result)
}

func (f Flood) measureCapacity(ctx context.Context, session *Session, traffic *floodTraffic, result *FloodResult) error {
	var rates FloodRates
	phase := session.NewPhase("capacity", f.Timing)
	phase.OnStart = func(ctx context.Context) error {
		session.Generator.SetPhaseDuration(f.Duration)
		traffic.setLoad(traffic.kind.concurrency, 0)
		defer traffic.setLoad(0, 0)
		getRates := traffic.startMeasurement()
		err := wait.Sleep(ctx, f.Duration)
		rates = getRates()
		return err
	}
	protected, err := session.Generator.RunPhase(ctx, phase)
	if err != nil {
		return err
	}
	if rates.Served == 0 {
		return fmt.Errorf("no call of a closed loop succeeded in %s: %+v", f.Duration, rates)
	}
	result.Capacity, result.ClosedLoopWrites = rates.Served, protected.Writes
	return nil
}

func (f Flood) measureFlood(ctx context.Context, session *Session, traffic *floodTraffic, result *FloodResult) (err error) {
	generator := session.Generator
	traffic.setLoad(maxFloodCalls, usualShare*result.Capacity)
	var observers sync.WaitGroup
	var expiryDelays latency.Histogram
	phase := session.NewPhase(result.Kind, f.Timing)
	phase.OnStart = func(ctx context.Context) error {
		generator.SetPhaseDuration(f.Duration)
		traffic.setLoad(maxFloodCalls, f.Factor*result.Capacity)
		getRates := traffic.startMeasurement()
		observers.Go(func() {
			if wait.Sleep(ctx, min(topDelay, f.Duration)) == nil {
				result.TopRow = fetchTopRow(ctx, generator.GetConfig().Endpoints[0])
			}
		})
		for remaining := f.Duration; remaining > 0; remaining -= time.Second {
			if remaining > abandonedTTL {
				observers.Go(func() {
					expiryDelays.Record(measureExpiryDelay(ctx, generator.GetClient(), fmt.Sprint(generator.GetConfig().Prefix, "abandoned/", remaining)))
				})
			}
			if err := wait.Sleep(ctx, time.Second); err != nil {
				return err
			}
		}
		result.Rates = getRates()
		return nil
	}
	phase.OnEnd = func(context.Context) error {
		observers.Wait()
		traffic.setLoad(0, 0)
		return nil
	}
	result.Protected, err = generator.RunPhase(ctx, phase)
	result.ExpiryDelay = latency.Summarize(&expiryDelays)
	return err
}

// measureExpiryDelay abandons a lease with key. The TTL counts from the response to the grant.
func measureExpiryDelay(ctx context.Context, client *clientv3.Client, key string) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*abandonedTTL)
	defer cancel()
	grant, err := client.Grant(ctx, int64(abandonedTTL.Seconds()))
	if err != nil {
		return 0, err
	}
	dueTime := time.Now().Add(abandonedTTL)
	put, err := client.Put(ctx, key, "", clientv3.WithLease(grant.ID))
	if err != nil {
		return 0, err
	}
	for response := range client.Watch(ctx, key, clientv3.WithRev(put.Header.Revision+1)) {
		if len(response.Events) > 0 {
			return max(time.Since(dueTime), 0), nil
		}
	}
	return 0, fmt.Errorf("the watch of %q ended without its deletion", key)
}

// fetchTopRow returns the name and the share of the largest source of load by prefix, or the text of an error.
func fetchTopRow(ctx context.Context, endpoint string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+api.TopPath, nil)
	if err != nil {
		return err.Error()
	}
	response, err := (&http.Client{Timeout: floodTimeout}).Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	var report apiload.Report
	if json.NewDecoder(response.Body).Decode(&report) != nil || len(report.Rows) == 0 {
		return "none: " + response.Status
	}
	return fmt.Sprintf("%s %.0f%%", string(report.Rows[0].Name), 100*report.Rows[0].Cost/report.Total.Cost)
}

// FormatFloodTable has one row for each flood.
func FormatFloodTable(results []FloodResult) string {
	table := NewTable("Server", "Flood", "Connections", "Capacity/s", "Offered / capacity", "Served / capacity", "Flood's other errors/s", "Write p50 ms", "Write p99",
		"Closed loop's write p99", "Watch p99", "Read p99", "List p99", "Renewal p99", "Failed calls", "Lost leases", "Expiry delay, max", "Leader changes", "Schedule lag p99", "First row of top")
	for _, result := range results {
		p := result.Protected
		table.AddRow(result.Server, result.Kind, result.ConnectionCount, math.Round(result.Capacity), fmt.Sprintf("%.1f", result.Rates.Offered/result.Capacity),
			fmt.Sprintf("%.2f", result.Rates.Served/result.Capacity), math.Round(result.Rates.Failed), p.Writes.P50, p.Writes.P99, result.ClosedLoopWrites.P99, p.WatchDelivery.P99,
			p.Reads.P99, p.Lists.P99, p.Renewals.P99, p.CountFailedCalls(), p.LostLeases, result.ExpiryDelay.Max,
			len(p.LeaderChanges)+p.RecoveryLeaderChanges, p.ScheduleLag.P99, result.TopRow)
	}
	return table.String()
}
