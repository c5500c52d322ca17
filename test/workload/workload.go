// Package workload drives a cluster through clientv3 clients, records a
// history.History and checks it.
package workload

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/history"
)

const (
	// sharedWorkerCount workers use every endpoint. Each member has one more of its own.
	sharedWorkerCount     = 3
	shortRequestTimeout   = 100 * time.Millisecond
	defaultRequestTimeout = time.Second
	// reconnectDelay replaces gRPC's backoff, which grows to two minutes.
	reconnectDelay = 100 * time.Millisecond
)

// Options describes a workload. The zero value is the full mix.
type Options struct {
	Seed uint64
	// RequiresEveryWrite fails the test if a write fails. Writes then use only
	// the client with all endpoints, and wait for up to harness.Timeout.
	RequiresEveryWrite bool
	DisablesCompaction bool
	// WatchGroupCount adds streams whose watches last for the window and must reach its end.
	WatchGroupCount int
	// HeldTTL is the TTL of the lease that is renewed throughout.
	HeldTTL time.Duration
	// Proxies, if any, replace the members as the endpoints of the client that has them all.
	// That client then also takes locks.
	Proxies []*harness.Member
	// UsesPackage creates the client that has all endpoints with failover.New. That client
	// then also takes locks, and its abandoned puts must not follow its later writes.
	UsesPackage bool
	// SelectMembers returns the members of the first window. The default is all.
	SelectMembers func(*harness.Cluster) []*harness.Member
}

// Workload runs in windows, each from Start or Resume until Check. Only the
// test's goroutine may call its methods.
type Workload struct {
	t         testing.TB
	cluster   *harness.Cluster
	options   Options
	random    *rand.Rand
	startedAt time.Time

	// ctx lasts as long as the clients. stopRequests ends the loops of requestWorkers earlier.
	ctx                           context.Context
	cancel, stopRequests          context.CancelFunc
	requestWorkers, streamWorkers sync.WaitGroup
	shared                        *clientv3.Client
	pinned                        map[*harness.Member]*pinnedClient
	watchGroups                   []*watchGroup
	writeCount                    atomic.Int64
	locks                         lockState
	// checkedCauseCount is the result of countGapCauses at the end of the previous window.
	checkedCauseCount int64

	// mutex guards the fields below and all that they point to.
	mutex  sync.Mutex
	record *history.History
	// sharedOperations has those of record that shared has sent.
	sharedOperations []*history.Operation
}

// pinnedClient has a single endpoint.
type pinnedClient struct {
	*clientv3.Client
	// watchedRevision is the last revision that its watch of all keys has received.
	watchedRevision atomic.Int64
}

// Start begins the first window, on a cluster that has no keys and whose other
// clients change none.
func Start(t testing.TB, cluster *harness.Cluster, options Options) *Workload {
	options.HeldTTL = cmp.Or(options.HeldTTL, defaultHeldTTL)
	w := &Workload{
		t: t, cluster: cluster, options: options, random: rand.New(rand.NewPCG(options.Seed, 0)),
		startedAt: time.Now(), record: &history.History{InitialRevision: 1},
	}
	t.Cleanup(w.closeClients)
	members := cluster.Members
	if options.SelectMembers != nil {
		members = options.SelectMembers(cluster)
	}
	w.Resume(members...)
	return w
}

// Resume begins another window, with clients of members.
func (w *Workload) Resume(members ...*harness.Member) {
	w.ctx, w.cancel = context.WithCancel(context.Background())
	var requestCtx context.Context
	requestCtx, w.stopRequests = context.WithCancel(w.ctx)
	repeat := func(interval time.Duration, step func(*worker), client *clientv3.Client) {
		current := w.newWorker(requestCtx, client)
		w.requestWorkers.Go(func() {
			for wait.Sleep(requestCtx, time.Duration(current.random.Int64N(int64(2*interval)))) == nil {
				step(current)
			}
		})
	}
	w.pinned = map[*harness.Member]*pinnedClient{}
	switch {
	case w.options.UsesPackage:
		w.shared = w.newPackageClient(members)
	case len(w.options.Proxies) > 0:
		w.shared = w.newClient(w.options.Proxies...)
	default:
		w.shared = w.newClient(members...)
	}
	if w.options.UsesPackage || len(w.options.Proxies) > 0 {
		for range lockWorkerCount {
			repeat(2*requestInterval, (*worker).cycleLock, w.shared)
		}
	}
	for range sharedWorkerCount {
		repeat(requestInterval, (*worker).sendRandomRequest, w.shared)
		if !w.options.RequiresEveryWrite {
			repeat(2*requestInterval, (*worker).sendWithShortTimeout, w.shared)
		}
	}
	repeat(renewalInterval, (*worker).holdLease, w.shared)
	repeat(renewalInterval, (*worker).cycleLease, w.shared)
	repeat(requestInterval, (*worker).watchBriefly, w.shared)
	if !w.options.DisablesCompaction {
		repeat(compactionInterval, (*worker).compact, w.shared)
	}
	w.streamWorkers.Go(func() { w.watchAllKeys(w.shared, new(atomic.Int64)) })
	w.watchGroups = nil
	for range w.options.WatchGroupCount {
		w.watchGroups = append(w.watchGroups, w.startWatchGroup())
	}
	for _, member := range members {
		client := &pinnedClient{Client: w.newClient(member)}
		w.pinned[member] = client
		w.streamWorkers.Go(func() { w.watchAllKeys(client.Client, &client.watchedRevision) })
		repeat(requestInterval, (*worker).watchBriefly, client.Client)
		if w.options.RequiresEveryWrite {
			repeat(requestInterval, (*worker).sendRandomRead, client.Client)
		} else {
			repeat(requestInterval, (*worker).sendRandomRequest, client.Client)
			repeat(renewalInterval, (*worker).cycleLease, client.Client)
		}
	}
}

func (w *Workload) newClient(members ...*harness.Member) *clientv3.Client {
	client, err := load.NewClient(harness.ListEndpoints(members), w.cluster.ClientTLS, grpc.WithConnectParams(grpc.ConnectParams{
		Backoff: backoff.Config{BaseDelay: reconnectDelay, Multiplier: 1, MaxDelay: reconnectDelay}, MinConnectTimeout: harness.Timeout,
	}))
	harness.RequireNoError(w.t, err)
	return client
}

func (w *Workload) closeClients() {
	w.cancel()
	w.requestWorkers.Wait()
	w.streamWorkers.Wait()
	for _, group := range w.watchGroups {
		group.stream.Close()
	}
	w.shared.Close()
	for _, client := range w.pinned {
		client.Close()
	}
}

func (w *Workload) getTime() time.Duration { return time.Since(w.startedAt) }

func (w *Workload) updateRecord(update func(*history.History)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update(w.record)
}

// GetRevision returns the last revision that any watch has received.
func (w *Workload) GetRevision() (revision int64) {
	w.updateRecord(func(h *history.History) { revision = h.GetLastRevision() })
	return revision
}

// WaitForWrites waits until count more writes are acknowledged.
func (w *Workload) WaitForWrites(count int64) {
	w.t.Helper()
	w.WaitForWritesUnless(count, func() bool { return false })
}

// WaitForWritesUnless is WaitForWrites, but also returns once isOutageExpected returns true.
func (w *Workload) WaitForWritesUnless(count int64, isOutageExpected func() bool) {
	w.t.Helper()
	target := w.writeCount.Load() + count
	harness.WaitUntil(w.t, fmt.Sprintf("%d more writes are acknowledged", count), func() bool { return w.writeCount.Load() >= target || isOutageExpected() })
}

// Fill writes keyCount keys of valueBytes incompressible bytes each.
func (w *Workload) Fill(keyCount, valueBytes int) {
	w.t.Helper()
	filler := w.newWorker(w.ctx, w.shared)
	for index := range keyCount {
		filler.executeUntilAcknowledged(func() *history.Operation {
			return newOperation(filler.newPut(fmt.Sprintf("fill/%05d", index), valueBytes))
		})
	}
}

// Compact requests a compaction and returns without waiting for it.
func (w *Workload) Compact() { w.requestWorkers.Go(w.newWorker(w.ctx, w.shared).compact) }

// RecordOutage calls duringOutage, before and throughout which no member may run.
func (w *Workload) RecordOutage(duringOutage func()) {
	start := w.getTime()
	duringOutage()
	w.updateRecord(func(h *history.History) {
		h.Outages = append(h.Outages, history.Outage{Start: start, End: w.getTime()})
	})
}

// Finish is Check for the last window. It also requires that every abandoned lease expires.
func (w *Workload) Finish(members ...*harness.Member) *history.History {
	w.t.Helper()
	w.stopRequests()
	w.requestWorkers.Wait()
	// The held lease is abandoned now, but its TTL is too long to wait for.
	w.updateRecord(func(h *history.History) {
		for _, lease := range h.Leases {
			lease.IsHeld = lease.IsHeld && lease.NotFoundAt != 0
		}
	})
	reader := w.newWorker(w.ctx, w.shared)
	harness.WaitUntil(w.t, "the abandoned leases expire", func() bool {
		operation := reader.execute(newOperation(newPrefixRange(abandonedPrefix)))
		return operation.Outcome == history.OutcomeAcknowledged && operation.Results[0].Count == 0
	})
	return w.Check(members...)
}

// Check ends the window and fails the test unless its history keeps every
// promise. members, by default all, must be able to catch up and serve.
func (w *Workload) Check(members ...*harness.Member) *history.History {
	w.t.Helper()
	if len(members) == 0 {
		members = w.cluster.Members
	}
	defer w.keepHeldLeaseAlive(members)()
	w.stopRequests()
	w.requestWorkers.Wait()
	collectErr := errors.Join(w.checkLockLeases(), w.collectFinalState(members))
	w.closeClients()
	finished := w.record
	var err error
	w.record, err = finished.Check()
	if err = errors.Join(collectErr, err, w.checkNoFailedWrite(finished), w.checkGaps(finished), w.checkWriteOrder(finished)); err != nil {
		encoded, encodeErr := json.Marshal(finished)
		w.cluster.SaveArtifact("history.json", encoded)
		w.t.Fatalf("the history of the workload that started at %s: %v", w.startedAt.Format(time.RFC3339Nano), errors.Join(err, encodeErr))
	}
	w.checkedCauseCount, w.sharedOperations = w.countGapCauses(), nil
	return finished
}

// countGapCauses counts the events without which every majority is verified: reboots, clean stops that
// replace the restart marker by a token, and acceptances of a disk by the operator.
func (w *Workload) countGapCauses() int64 {
	count := w.cluster.CountReboots()
	for _, member := range w.cluster.Members {
		count += int64(w.cluster.CountInLog(member, "its disk at the next start") + w.cluster.CountInLog(member, "operator accepted this member's disk"))
	}
	return count
}

// checkGaps permits skipped revisions only in a window with such an event.
func (w *Workload) checkGaps(finished *history.History) error {
	if len(finished.Gaps) > 0 && w.countGapCauses() == w.checkedCauseCount {
		return fmt.Errorf("the cluster skipped the revisions %+v although every majority was verified", finished.Gaps)
	}
	return nil
}

func (w *Workload) checkNoFailedWrite(finished *history.History) error {
	for _, operation := range finished.Operations {
		if w.options.RequiresEveryWrite && operation.IsWrite() && operation.Outcome != history.OutcomeAcknowledged {
			return fmt.Errorf("a write failed: %+v", operation)
		}
	}
	return nil
}

// collectFinalState makes a last write, and requires that each member delivers it
// to its watch, returns all keys and hashes its history.
func (w *Workload) collectFinalState(members []*harness.Member) error {
	var finals []*history.Operation
	var hashes []history.Hash
	var lastErr error
	writer := w.newWorker(w.ctx, w.shared)
	revision := writer.executeUntilAcknowledged(func() *history.Operation { return newOperation(writer.newPut("last", minValueBytes)) }).Revision
	for _, member := range members {
		if w.pinned[member] == nil {
			w.pinned[member] = &pinnedClient{Client: w.newClient(member)}
			w.pinned[member].watchedRevision.Store(revision)
		}
	}
	err := wait.Until(w.ctx, harness.Timeout, "every member returns its final state", func() bool {
		finals, hashes = nil, nil
		for _, member := range members {
			final, hash, err := w.readFinalState(w.pinned[member], revision)
			if err != nil {
				lastErr = fmt.Errorf("%s: %w", member.Name, err)
				return false
			}
			finals, hashes = append(finals, final), append(hashes, hash)
		}
		// A compaction with an unknown outcome can take effect between two calls.
		lastErr = fmt.Errorf("the compact revisions differ: %+v", hashes)
		return !slices.ContainsFunc(hashes, func(hash history.Hash) bool { return hash.CompactRevision != hashes[0].CompactRevision })
	})
	if err != nil {
		return errors.Join(err, lastErr)
	}
	if err := w.waitForWatchGroups(revision); err != nil {
		return err
	}
	w.updateRecord(func(h *history.History) { h.Finals, h.Hashes = finals, hashes })
	revision = slices.MaxFunc(finals, func(a, b *history.Operation) int { return cmp.Compare(a.Revision, b.Revision) }).Revision
	return wait.Until(w.ctx, harness.Timeout, "a watch reaches the final revision", func() bool { return w.GetRevision() >= revision })
}

func (w *Workload) readFinalState(client *pinnedClient, revision int64) (*history.Operation, history.Hash, error) {
	if watched := client.watchedRevision.Load(); watched < revision {
		return nil, history.Hash{}, fmt.Errorf("its watch is at revision %d, expected %d", watched, revision)
	}
	reader := w.newWorker(w.ctx, client.Client)
	reader.timeout = harness.Timeout / 4
	final := reader.send(newOperation(history.Request{Key: "\x00", End: "\xff"}))
	if final.Outcome != history.OutcomeAcknowledged {
		return nil, history.Hash{}, fmt.Errorf("read all keys: %s", final.Error)
	}
	ctx, cancel := reader.newRequestContext()
	defer cancel()
	response, err := pb.NewMaintenanceClient(client.ActiveConnection()).HashKV(ctx, &pb.HashKVRequest{Revision: revision})
	return final, history.Hash{
		Endpoint: client.Endpoints()[0], Revision: response.GetHashRevision(), CompactRevision: response.GetCompactRevision(), Hash: response.GetHash(),
	}, err
}
