package abuse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

const (
	// The bystander sends a put, a get and a renewal in each requestPeriod.
	requestPeriod  = 5 * time.Millisecond
	requestTimeout = 10 * time.Second
	// leaseTTL is in seconds.
	leaseTTL           = 3
	memorySamplePeriod = 20 * time.Millisecond
)

// Suite runs cases against a local cluster without TLS.
type Suite struct {
	Cluster *localcluster.Cluster
	// Scale multiplies the numbers of keys and calls.
	Scale    float64
	Duration time.Duration
}

// Result is what a well-behaved client, the bystander, saw during one case.
type Result struct {
	Server   string
	Case     string
	Writes   latency.Summary
	Reads    latency.Summary
	Renewals latency.Summary
	// ScheduleLag is the delay in starting a request, which the case's clients cause in this process.
	ScheduleLag latency.Summary
	// FirstError is nil unless a request has failed.
	FirstError error
	// PeakResidentBytes is that of the largest member.
	PeakResidentBytes int64
	DeadMemberCount   int
	TermChanges       uint64
	HasLostLease      bool
	// CompletedCount and FailedCount count the attempts of the case's own clients.
	CompletedCount int64
	FailedCount    int64
}

// Run runs one case for s.Duration. It requires Preload.
func (s Suite) Run(ctx context.Context, selected Case) (result Result, err error) {
	b, err := connectBystander(ctx, s.Cluster.Endpoints())
	if err != nil {
		return result, err
	}
	defer b.client.Close()
	c := &clients{scale: s.Scale}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	for _, endpoint := range s.Cluster.Endpoints() {
		c.addresses = append(c.addresses, strings.TrimPrefix(endpoint, "http://"))
	}
	stopSampling := load.CallPeriodically(memorySamplePeriod, func() {
		for _, member := range s.Cluster.Members {
			result.PeakResidentBytes = max(result.PeakResidentBytes, member.GetUsage().ResidentBytes)
		}
	})
	c.goroutines.Go(func() { selected.start(c) })
	b.sendRequests(ctx, s.Duration)
	err = context.Cause(c.ctx)
	c.fail(nil)
	c.goroutines.Wait()
	stopSampling()
	for _, member := range s.Cluster.Members {
		if !member.IsRunning() {
			result.DeadMemberCount++
		}
	}
	result.Case, result.CompletedCount, result.FailedCount = selected.Name, c.completedCount.Load(), c.failedCount.Load()
	result.Writes, result.Reads, result.Renewals = latency.Summarize(&b.writes), latency.Summarize(&b.reads), latency.Summarize(&b.renewals)
	result.ScheduleLag, result.FirstError = latency.Summarize(&b.scheduleLag), b.firstError
	result.TermChanges, result.HasLostLease = b.lastTerm-b.firstTerm, b.hasLostLease
	return result, err
}

// bystander is a stock client with a lease, which has connected before the case starts.
type bystander struct {
	client                               *clientv3.Client
	leaseID                              clientv3.LeaseID
	writes, reads, renewals, scheduleLag latency.Histogram

	mutex               sync.Mutex
	firstTerm, lastTerm uint64
	hasLostLease        bool
	firstError          error
}

func connectBystander(ctx context.Context, endpoints []string) (*bystander, error) {
	client, err := load.NewClient(endpoints, nil)
	if err != nil {
		return nil, err
	}
	granted, err := load.Retry(ctx, func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) { return client.Grant(ctx, leaseTTL) })
	if err != nil {
		client.Close()
		return nil, fmt.Errorf("grant the bystander's lease: %w", err)
	}
	return &bystander{client: client, leaseID: granted.ID, firstTerm: granted.RaftTerm, lastTerm: granted.RaftTerm}, nil
}

// sendRequests is an open loop, and returns once all its requests have ended.
func (b *bystander) sendRequests(ctx context.Context, duration time.Duration) {
	const key = keyPrefix + "bystander"
	kinds := map[*latency.Histogram]func(context.Context) (term uint64, err error){
		&b.writes: func(ctx context.Context) (uint64, error) {
			response, err := b.client.Put(ctx, key, "value")
			if err != nil {
				return 0, err
			}
			return response.Header.RaftTerm, nil
		},
		&b.reads: func(ctx context.Context) (uint64, error) {
			_, err := b.client.Get(ctx, key)
			return 0, err
		},
		&b.renewals: func(ctx context.Context) (uint64, error) {
			_, err := b.client.KeepAliveOnce(ctx, b.leaseID)
			return 0, err
		},
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	endTime := time.Now().Add(duration)
	for sendTime := time.Now(); sendTime.Before(endTime) && wait.Sleep(ctx, time.Until(sendTime)) == nil; sendTime = sendTime.Add(requestPeriod) {
		for histogram, send := range kinds {
			requests.Go(func() {
				b.scheduleLag.Record(time.Since(sendTime), nil)
				ctx, cancel := context.WithTimeout(ctx, requestTimeout)
				defer cancel()
				term, err := send(ctx)
				histogram.Record(time.Since(sendTime), err)
				b.mutex.Lock()
				defer b.mutex.Unlock()
				b.firstError = cmp.Or(b.firstError, err)
				b.lastTerm, b.hasLostLease = max(b.lastTerm, term), b.hasLostLease || errors.Is(err, rpctypes.ErrLeaseNotFound)
			})
		}
	}
}

// FormatTable has one row for each result.
func FormatTable(results []Result) string {
	table := scenario.NewTable("Case", "Server", "Write p99", "Read p99", "Renewal p99", "Generator lag p99", "Failed requests", "Peak memory", "Dead members", "Term changes", "Lost lease", "Own attempts, completed/failed", "First error")
	for _, rows := range scenario.GroupBy(results, func(r Result) string { return r.Case }) {
		for _, r := range rows {
			table.AddRow(r.Case, r.Server, r.Writes.P99, r.Reads.P99, r.Renewals.P99, r.ScheduleLag.P99, r.Writes.FailedCount+r.Reads.FailedCount+r.Renewals.FailedCount,
				load.FormatBytes(r.PeakResidentBytes), r.DeadMemberCount, r.TermChanges, r.HasLostLease, fmt.Sprint(r.CompletedCount, "/", r.FailedCount), r.FirstError)
		}
	}
	return table.String() + "\nLatencies are in ms. They and the failed requests are those of a well-behaved client.\n"
}
