package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/history"
)

const (
	briefWatchDuration = 400 * time.Millisecond
	// maxFutureRevisions is how far ahead of the change log a brief watch may start.
	maxFutureRevisions = 50

	renewalInterval = 150 * time.Millisecond
	// abandonedTTL is the server's minimum. defaultHeldTTL outlasts any pause of a busy machine's renewals.
	abandonedTTL, defaultHeldTTL = 2 * time.Second, 20 * time.Second
	abandonedPrefix, heldPrefix  = "abandoned/", "held/"
	// maxRenewalCount renewals keep a lease for about twice abandonedTTL.
	maxRenewalCount = 30
)

// watchStream is one gRPC stream of watches, across its reconnections.
type watchStream struct {
	clientv3.Watcher
	endpoints []string
}

func getDefaultStream(client *clientv3.Client) watchStream {
	return watchStream{client.Watcher, client.Endpoints()}
}

// watchAllKeys extends the change log until the window ends. After a compaction
// that passed it, it starts again from the end of the change log.
func (w *Workload) watchAllKeys(client *clientv3.Client, watchedRevision *atomic.Int64) {
	for w.ctx.Err() == nil {
		// The last revision is received again, so that watchedRevision reaches it.
		var startRevision int64
		w.updateRecord(func(h *history.History) { startRevision = max(h.InitialRevision+1, h.GetLastRevision()) })
		w.watchPrefix(w.ctx, getDefaultStream(client), "", startRevision, func(h *history.History, response history.WatchResponse) {
			for events := response.Events; len(events) > 0; {
				revision, count := events[0].ModRevision, 1
				for count < len(events) && events[count].ModRevision == revision {
					count++
				}
				h.ObserveChange(history.Change{Events: events[:count], ObservedAt: response.Time})
				watchedRevision.Store(revision)
				events = events[count:]
			}
		})
		_ = wait.Sleep(w.ctx, requestInterval) // The loop ends with ctx.
	}
}

// watchBriefly watches a part of the keys from a past or future revision, and requests progress.
func (w *worker) watchBriefly() {
	ctx, cancel := context.WithTimeout(w.loopCtx, briefWatchDuration)
	defer cancel()
	time.AfterFunc(briefWatchDuration/2, func() { _ = w.client.RequestProgress(ctx) }) // It fails only without a stream.
	startRevision := w.choosePastRevision() + 1 + w.random.Int64N(maxFutureRevisions)
	w.workload.watchPrefix(ctx, getDefaultStream(w.client), w.choosePrefix(), startRevision, func(*history.History, history.WatchResponse) {})
	<-ctx.Done()
}

// watchPrefix records one watch until it ends. It calls observe with the record locked.
func (w *Workload) watchPrefix(ctx context.Context, stream watchStream, prefix string, startRevision int64, observe func(*history.History, history.WatchResponse)) {
	watch := &history.Watch{Endpoints: stream.endpoints, Prefix: prefix, StartRevision: startRevision}
	w.updateRecord(func(h *history.History) { h.Watches = append(h.Watches, watch) })
	responses := stream.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(startRevision), clientv3.WithPrevKV())
	for {
		// clientv3 may leave the channel of a canceled watch open until it has reconnected.
		var received clientv3.WatchResponse
		var isOpen bool
		select {
		case received, isOpen = <-responses:
		case <-ctx.Done():
		}
		if !isOpen || ctx.Err() != nil {
			return
		}
		response := history.WatchResponse{Time: w.getTime(), CompactRevision: received.CompactRevision}
		for _, event := range received.Events {
			versions := convertKeyValues(event.Kv, event.PrevKv)
			response.Events = append(response.Events, history.Event{KeyValue: versions[0], Previous: versions[1]})
		}
		if received.IsProgressNotify() {
			response.ProgressRevision = received.Header.Revision
		}
		if err := received.Err(); err != nil {
			response.Error = err.Error()
		}
		w.updateRecord(func(h *history.History) {
			watch.Responses = append(watch.Responses, response)
			observe(h, response)
		})
	}
}

// findHeldLease returns the one lease that must never expire, or nil.
func (w *Workload) findHeldLease() (held *history.Lease) {
	w.updateRecord(func(h *history.History) {
		if index := slices.IndexFunc(h.Leases, func(lease *history.Lease) bool { return lease.IsHeld }); index >= 0 {
			held = h.Leases[index]
		}
	})
	return held
}

// holdLease renews the held lease, or grants it.
func (w *worker) holdLease() {
	if held := w.workload.findHeldLease(); held == nil {
		w.grantLease(heldPrefix, w.workload.options.HeldTTL)
	} else {
		w.renewLease(held)
	}
}

// keepHeldLeaseAlive renews the held lease between two windows, because the check of a long history can outlast its TTL.
func (w *Workload) keepHeldLeaseAlive(members []*harness.Member) (stop func()) {
	held := w.findHeldLease()
	if held == nil {
		return func() {}
	}
	client := w.newClient(members...)
	_, err := client.KeepAlive(client.Ctx(), clientv3.LeaseID(held.ID))
	harness.RequireNoError(w.t, err)
	return func() { client.Close() }
}

// cycleLease grants a lease, renews it for a while and abandons it.
func (w *worker) cycleLease() {
	lease := w.grantLease(abandonedPrefix, abandonedTTL)
	for count := w.random.IntN(maxRenewalCount); lease != nil && count > 0 && wait.Sleep(w.loopCtx, renewalInterval) == nil; count-- {
		w.renewLease(lease)
	}
}

// grantLease returns a lease with two keys under prefix, or nil.
func (w *worker) grantLease(prefix string, ttl time.Duration) *history.Lease {
	ctx, cancel := w.newRequestContext()
	defer cancel()
	calledAt := w.workload.getTime()
	response, err := w.client.Grant(ctx, int64(ttl/time.Second))
	if err != nil {
		return nil
	}
	lease := &history.Lease{ID: int64(response.ID), TTL: ttl, RenewedAt: calledAt, IsHeld: prefix == heldPrefix}
	w.workload.updateRecord(func(h *history.History) { h.Leases = append(h.Leases, lease) })
	var puts []history.Request
	for _, suffix := range []string{"b", "a"} {
		put := w.newPut(fmt.Sprintf("%s%x/%s", prefix, lease.ID, suffix), minValueBytes)
		put.Lease = lease.ID
		puts = append(puts, put)
	}
	w.execute(newOperation(puts...))
	return lease
}

func (w *worker) renewLease(lease *history.Lease) {
	ctx, cancel := context.WithTimeout(w.workload.ctx, defaultRequestTimeout)
	defer cancel()
	calledAt := w.workload.getTime()
	_, err := w.client.KeepAliveOnce(ctx, clientv3.LeaseID(lease.ID))
	w.workload.updateRecord(func(*history.History) {
		if err == nil {
			lease.RenewedAt = calledAt
		} else if errors.Is(err, rpctypes.ErrLeaseNotFound) && lease.NotFoundAt == 0 {
			lease.NotFoundAt = w.workload.getTime()
		}
	})
}
