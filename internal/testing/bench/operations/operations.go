// Package operations times each kind of request other than the main write, small
// and large, while the background load measures what it costs other clients.
package operations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

const (
	// operationTimeout bounds a probe with its preparation, and then each finalizer.
	operationTimeout = 90 * time.Second
	// clientCount is the number of clients that an operation spreads its requests over.
	clientCount = 32
	// concurrentRequestCount is the concurrency of a large batch of small requests.
	concurrentRequestCount = 256
)

// Operation is one kind of request.
type Operation struct {
	Name string
	// Unit says what the size counts, and Description what the time covers.
	Unit, Description    string
	smallSize, largeSize int
	prepare              prepareFunction
}

// prepareFunction does the untimed part of a probe and returns the timed one.
type prepareFunction func(ctx context.Context, t *probe) (timedFunction, error)

// timedFunction returns the figure of a probe.
type timedFunction func(context.Context) (time.Duration, error)

// List returns all operations.
func List() []Operation {
	return []Operation{
		{"get", "concurrent clients", "200 linearizable gets per client", 1, 500, prepareGets},
		{"list", "keys", "one list in pages of 10,000 keys", 500, 1_000_000, prepareList},
		{"range-stream", "keys", "one RangeStream", 500, 1_000_000, prepareRangeStream},
		{"count", "keys", "20 count-only ranges", 500, 1_000_000, prepareCounts},
		{"range-delete", "keys", "one DeleteRange", 100, 100_000, repeatIfSmall(prepareRangeDelete)},
		{"transaction", "puts per Txn", "200 transactions", 4, maxTxnPuts, prepareTransactions},
		{"watch-create", "watches", "creation on 32 streams", 100, 300_000, repeatIfSmall(prepareWatchCreation)},
		{"watch-replay", "events", "one watch from an old revision", 100, 100_000, repeatIfSmall(prepareWatchReplay)},
		{"resume-wide", "streams", "all resume a watch of the same 5,000 keys from 5 s ago", 100, 4000, prepareWideResumption},
		{"resume-narrow", "streams", "all resume 7 watches of single keys from 5 s ago", 100, 4000, prepareNarrowResumption},
		{"watch-fan-out", "connections", "10 puts to one key, each delivered to all", 100, 40_000, prepareFanOut},
		{"watch-stuck", "watches", "10 s without reading prev_kv watches on all keys", 1, 100, prepareStuckWatches},
		{"lease-grant", "leases", "all grants", 100, 40_000, repeatIfSmall(prepareLeaseGrants)},
		{"lease-renew", "leases", "one renewal of each", 100, 40_000, repeatIfSmall(prepareLeaseRenewals)},
		{"lease-revoke", "leases", "all revocations, or those of 10 s", 100, 40_000, repeatIfSmall(prepareLeaseRevocations)},
		{"connect", "connections", "connect, get and create a watch, all at once", 100, 40_000, prepareConnections},
		{"reconnect", "connections", "close all, then the same as connect", 100, 40_000, prepareReconnections},
		{"event-delete", "keys of 500 bytes", "one DeleteRange", eventsPerLease, 1_000_000, prepareEventDelete},
		{"event-revoke", "keys of 500 bytes", "the revocation of their one lease", eventsPerLease, 1_000_000, prepareEventRevocation},
		{"observe", "observers and contenders", "one Proclaim, delivered to all", 500, 5000, prepareProclamation},
		{"resign", "observers and contenders", "one Resign, and the next leader delivered to all", 500, 5000, prepareResignation},
		{"lock", "waiters", "all call Lock at once, then 100 unlock in turn", 500, 5000, prepareLockWaiters},
		{"login-rolling", "users", "longest delay of a renewal in a rolling restart", 300, 3000, prepareLoginWave(restartInTurn)},
		{"login-restart", "users", "the same when all members are killed and started", 300, 3000, prepareLoginWave(restartAll)},
		// Last, because expiries that outlast the probe would disturb the next ones.
		{"lease-expiry", "leases", "longest delay from the end of a TTL to the delete event", 1, 40_000, prepareLeaseExpiry},
		{"event-expiry", "keys of 500 bytes", "the same for leases of 1,000 keys, after a leader change", eventsPerLease, 1_000_000, prepareEventExpiry},
	}
}

// Describe returns one line per operation.
func Describe() string {
	var text strings.Builder
	for _, o := range List() {
		fmt.Fprintf(&text, "  %-15s%d and %d %s: %s\n", o.Name, o.smallSize, o.largeSize, o.Unit, o.Description)
	}
	return text.String()
}

// Find returns the operations with the given names, or all for "all".
func Find(names []string) ([]Operation, error) {
	catalog := List()
	if slices.Contains(names, "all") {
		return catalog, nil
	}
	var selected []Operation
	for _, name := range names {
		index := slices.IndexFunc(catalog, func(o Operation) bool { return o.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("unknown operation %q; the operations are:\n%s", name, Describe())
		}
		selected = append(selected, catalog[index])
	}
	return selected, nil
}

// Suite runs operations on one session per target.
type Suite struct {
	Operations []Operation
	// Scale multiplies the large sizes.
	Scale  float64
	Warmup time.Duration
	// AgentCommand starts a process that calls RunAgents.
	AgentCommand []string
}

// Result is the outcome of one operation at one size.
type Result struct {
	Server    string `json:"server"`
	Operation string `json:"operation"`
	Size      int    `json:"size"`
	Unit      string `json:"unit"`
	// Time is infinite if Error is set.
	Time  latency.Milliseconds `json:"time_ms"`
	Error string               `json:"error,omitempty"`
	// Background is the other clients' load during the operation, rounded up to
	// whole seconds. It is nil if the preparation failed.
	Background *load.Result `json:"background"`
}

// probe is one operation at one size.
type probe struct {
	generator    *load.Generator
	clients      []*clientv3.Client
	agentCommand []string
	target       scenario.Target
	// suiteContext is not bounded by operationTimeout.
	suiteContext context.Context
	size         int
	// prefix is empty at the start of the probe and deleted at its end.
	prefix string
	// finalizers run after the measurement, to check and to clean up.
	finalizers []func(context.Context) error
	// background is set by an operation that has a cluster and a background load of its own.
	background *load.Result
}

func (t *probe) getClient(index int) *clientv3.Client { return t.clients[index%len(t.clients)] }

func (t *probe) addFinalizer(finalize func(context.Context) error) {
	t.finalizers = append(t.finalizers, finalize)
}

// runFinalizers calls the finalizers in reverse order.
func (t *probe) runFinalizers(ctx context.Context) (err error) {
	for _, finalize := range slices.Backward(t.finalizers) {
		finalizerContext, cancel := context.WithTimeout(ctx, operationTimeout)
		err = errors.Join(err, finalize(finalizerContext))
		cancel()
	}
	return err
}

// Run passes each result to onResult. An operation that fails does not stop the
// others; the error covers them all.
func (s Suite) Run(ctx context.Context, target scenario.Target, onResult func(Result) error) error {
	var probeErrors error
	err := scenario.RunSession(ctx, target, func(ctx context.Context, session *scenario.Session) error {
		generator := session.Generator
		var clients []*clientv3.Client
		for range clientCount {
			client, err := load.NewClient(generator.GetLoadEndpoints(), target.Load.TLS)
			if err != nil {
				return err
			}
			defer client.Close()
			client.ActiveConnection().Connect()
			clients = append(clients, client)
		}
		if _, err := generator.RunPhase(ctx, load.Phase{Name: "warm-up", Duration: s.Warmup}); err != nil {
			return err
		}
		for _, operation := range s.Operations {
			for _, size := range slices.Compact([]int{operation.smallSize, max(load.ScaleCount(operation.largeSize, s.Scale), operation.smallSize)}) {
				t := &probe{generator: generator, clients: clients, agentCommand: s.AgentCommand, target: target, suiteContext: ctx, size: size, prefix: target.Load.Prefix + "scratch/"}
				result := Result{Server: target.Label, Operation: operation.Name, Unit: operation.Unit}
				if err := runProbe(ctx, operation, t, &result); errors.Is(err, errNeedsLocalCluster) {
					generator.Logf("%s is skipped: %v", operation.Name, err)
					continue
				} else if err != nil {
					result.Time, result.Error = latency.Failed, err.Error()
					probeErrors = errors.Join(probeErrors, fmt.Errorf("%s with %d %s: %w", operation.Name, t.size, operation.Unit, err))
				}
				result.Size = t.size
				generator.Logf("%s with %d %s: %s ms %s", operation.Name, t.size, operation.Unit, result.Time, result.Error)
				if err := errors.Join(context.Cause(ctx), onResult(result)); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return errors.Join(err, probeErrors)
}

func runProbe(ctx context.Context, operation Operation, t *probe, result *Result) (err error) {
	t.addFinalizer(func(ctx context.Context) error {
		_, err := load.Retry(ctx, func(ctx context.Context) (*clientv3.DeleteResponse, error) {
			return t.getClient(0).Delete(ctx, t.prefix, clientv3.WithPrefix())
		})
		return err
	})
	defer func() { err = errors.Join(err, t.runFinalizers(ctx)) }()
	probeContext, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	run, err := operation.prepare(probeContext, t)
	if err != nil {
		return fmt.Errorf("prepare: %w", err)
	}
	var runErr error
	phase := load.Phase{Name: result.Server + " " + operation.Name, Warmup: time.Second}
	phase.OnStart = func(context.Context) error {
		var duration time.Duration
		duration, runErr = run(probeContext)
		result.Time = latency.FromDuration(duration)
		return nil
	}
	result.Background, err = t.generator.RunPhase(ctx, phase)
	result.Background = cmp.Or(t.background, result.Background)
	return errors.Join(runErr, err)
}

// measureElapsed makes the elapsed time of run the figure.
func measureElapsed(run func(context.Context) error) timedFunction {
	return func(ctx context.Context) (time.Duration, error) {
		startTime := time.Now()
		err := run(ctx)
		return time.Since(startTime), err
	}
}

// measureParallel is measureElapsed for load.RunParallel.
func measureParallel(taskCount, workerCount int, task func(context.Context, int) error) timedFunction {
	return measureElapsed(func(ctx context.Context) error { return load.RunParallel(ctx, taskCount, workerCount, task) })
}

// retryRejected repeats request while it fails with "too many requests", which
// means that it had no effect.
func retryRejected[Response any](ctx context.Context, request func() (Response, error)) (response Response, err error) {
	waitErr := wait.Until(ctx, operationTimeout, "the server accepts the request", func() bool {
		response, err = request()
		return !errors.Is(err, rpctypes.ErrTooManyRequests)
	})
	return response, errors.Join(waitErr, err)
}

func newWrongResponse(format string, values ...any) error {
	return fmt.Errorf("%w: %s", load.ErrWrongResponse, fmt.Sprintf(format, values...))
}

// FormatTable puts the servers of each operation and size on adjacent rows.
func FormatTable(results []Result) string {
	table := scenario.NewTable("Operation", "Size", "Server", "Time, each run", "Ratio", "Write p99", "Worst second p99", "Read p99", "Renewal p99", "Failed writes", "Leader changes", "Lost leases")
	getMedian := func(results []Result) latency.Milliseconds {
		var times []latency.Milliseconds
		for _, result := range results {
			times = append(times, result.Time)
		}
		return computeMedian(times)
	}
	for _, rows := range scenario.GroupBy(results, func(r Result) string { return fmt.Sprint(r.Operation, r.Size) }) {
		servers := scenario.GroupBy(rows, func(r Result) string { return r.Server })
		for i, runs := range servers {
			var backgrounds []*load.Result
			for _, run := range runs {
				if run.Background != nil {
					backgrounds = append(backgrounds, run.Background)
				}
			}
			ratio := ""
			if own, first := getMedian(runs), getMedian(servers[0]); i > 0 && max(own, first) != latency.Failed {
				ratio = fmt.Sprintf("%.2f", own/first)
			}
			table.AddRow(runs[0].Operation, fmt.Sprint(runs[0].Size, " ", runs[0].Unit), runs[0].Server,
				scenario.FormatEach(runs, func(r Result) latency.Milliseconds { return r.Time }), ratio,
				scenario.GetWorst(backgrounds, func(r *load.Result) latency.Milliseconds { return r.Writes.P99 }),
				scenario.GetWorst(backgrounds, func(r *load.Result) latency.Milliseconds { return r.WorstSecondP99 }),
				scenario.GetWorst(backgrounds, func(r *load.Result) latency.Milliseconds { return r.Reads.P99 }),
				scenario.GetWorst(backgrounds, func(r *load.Result) latency.Milliseconds { return r.Renewals.P99 }),
				scenario.GetWorst(backgrounds, func(r *load.Result) int64 { return r.Writes.FailedCount }),
				scenario.GetWorst(backgrounds, func(r *load.Result) int { return len(r.LeaderChanges) }),
				scenario.GetWorst(backgrounds, func(r *load.Result) int64 { return r.LostLeases }))
		}
	}
	return table.String() + "\nTimes are in ms. Ratio is the median time divided by that of the first server. The columns after it show the background load in the worst run.\n"
}
