package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
)

// renewRetryInterval is how long clientv3 waits before it repeats an unanswered
// renewal or reopens a failed stream.
const renewRetryInterval = 500 * time.Millisecond

var errLeaseLost = errors.New("lease lost")

type leaseState struct {
	id int64
	// dueAt is the scheduled time of the next, or the unanswered, renewal.
	dueAt time.Time
	// index is the position in leaseRenewer.leases.
	index int
	// sentTimes holds the send times of the unanswered renewals on the current
	// stream, which the server answers in order.
	sentTimes []time.Time
	// validUntil is one TTL after the latest acknowledged request was sent. Expiry
	// before it is a wrong response.
	validUntil time.Time
	isLost     bool
}

// leaseRenewer renews the leases of one agent on one stream, evenly spread over
// the renew interval.
type leaseRenewer struct {
	generator *Generator
	client    pb.LeaseClient

	mutex      sync.Mutex
	leases     []*leaseState
	leasesByID map[int64]*leaseState
	// sendOffsets holds when each lease's renewal is next sent, from the generator's start.
	// It is separate from leases because every renewal scans it.
	sendOffsets []time.Duration
}

func (g *Generator) formatLeaseKey(id int64) string {
	return fmt.Sprintf("%sleases/%016x", g.config.Prefix, id)
}

// startLeases grants the leases, attaches one key to each and starts renewing.
func (g *Generator) startLeases(ctx context.Context) error {
	for agentIndex := range min(g.config.AgentCount, g.config.LeaseCount) {
		if g.config.UsesLeanClient {
			g.addLeaseRenewer(nil).runOnLeanClient(g.lean.streamClients[agentIndex])
		} else {
			g.startBackground(g.addLeaseRenewer(pb.NewLeaseClient(g.streamClients[agentIndex].ActiveConnection())).run)
		}
	}
	return g.runWithProgress(ctx, "grant leases", g.config.LeaseCount, smallRequestWorkerCount, func(ctx context.Context, index int) error {
		return g.leaseRenewers[index%g.config.AgentCount].grantLease(ctx, g.getClient(index))
	})
}

func (g *Generator) addLeaseRenewer(client pb.LeaseClient) *leaseRenewer {
	renewer := &leaseRenewer{generator: g, client: client, leasesByID: map[int64]*leaseState{}}
	g.leaseRenewers = append(g.leaseRenewers, renewer)
	return renewer
}

// grantLease adds a lease with one key.
func (r *leaseRenewer) grantLease(ctx context.Context, client *clientv3.Client) error {
	g, sentAt := r.generator, time.Now()
	grant, err := Retry(ctx, func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) {
		return client.Grant(ctx, int64(g.config.LeaseTTL/time.Second))
	})
	if err != nil {
		return err
	}
	dueAt := time.Now().Add(rand.N(g.config.RenewInterval))
	r.addLease(&leaseState{id: int64(grant.ID), dueAt: dueAt, validUntil: sentAt.Add(g.config.LeaseTTL)})
	_, err = Retry(ctx, func(ctx context.Context) (*clientv3.PutResponse, error) {
		return client.Put(ctx, g.formatLeaseKey(int64(grant.ID)), "alive", clientv3.WithLease(grant.ID))
	})
	return err
}

func (r *leaseRenewer) addLease(lease *leaseState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lease.index, r.leasesByID[lease.id] = len(r.leases), lease
	r.leases, r.sendOffsets = append(r.leases, lease), append(r.sendOffsets, lease.dueAt.Sub(r.generator.startTime))
}

func (r *leaseRenewer) run(ctx context.Context) {
	for {
		err := r.serveStream(ctx)
		if wait.Sleep(ctx, renewRetryInterval) != nil {
			return
		}
		r.recordRestart(err)
	}
}

func (r *leaseRenewer) recordRestart(cause error) {
	r.generator.requestErrors.add(fmt.Errorf("keepalive stream: %w", cause))
	r.generator.counters.keepAliveStreamRestarts.Add(1)
	r.forgetRequests()
}

// forgetRequests discards the unanswered renewals of a stream that has ended.
func (r *leaseRenewer) forgetRequests() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, lease := range r.leases {
		lease.sentTimes = nil
	}
}

func (r *leaseRenewer) serveStream(ctx context.Context) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := r.client.LeaseKeepAlive(ctx, GetStreamOptions()...)
	if err != nil {
		return err
	}
	sender.Go(func() {
		for nextAt := time.Now(); wait.Sleep(ctx, time.Until(nextAt)) == nil; {
			var ids []int64
			ids, nextAt = r.takeDueRenewals(time.Now())
			for _, id := range ids {
				if stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) != nil {
					return // The receiver sees the same failure.
				}
			}
		}
	})
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		r.handleResponse(response, time.Now())
	}
}

func (r *leaseRenewer) takeDueRenewals(now time.Time) (ids []int64, nextAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	offset := now.Sub(r.generator.startTime)
	nextOffset := offset + renewRetryInterval
	for i, sendOffset := range r.sendOffsets {
		if sendOffset > offset {
			nextOffset = min(nextOffset, sendOffset)
		} else if lease := r.leases[i]; !lease.isLost {
			ids, r.sendOffsets[i] = append(ids, lease.id), offset+renewRetryInterval
			lease.sentTimes = append(lease.sentTimes, now)
		}
	}
	return ids, now.Add(nextOffset - offset)
}

func (r *leaseRenewer) handleResponse(response *pb.LeaseKeepAliveResponse, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	g, lease := r.generator, r.leasesByID[response.ID]
	if lease == nil || len(lease.sentTimes) == 0 {
		g.wrongResponses.add(fmt.Errorf("keepalive response for lease %x without a request", response.ID))
		return
	}
	sentAt := lease.sentTimes[0]
	lease.sentTimes = lease.sentTimes[1:]
	if response.TTL <= 0 {
		r.markLost(lease, now)
		return
	}
	lease.validUntil = sentAt.Add(g.config.LeaseTTL)
	if sentAt.Before(lease.dueAt) {
		return // The request repeated a renewal that is already answered.
	}
	delay := now.Sub(lease.dueAt)
	if current := g.getMeasurement(lease.dueAt); current != nil {
		current.renewals.Record(delay, nil)
	}
	lease.dueAt = lease.dueAt.Add((delay/g.config.RenewInterval + 1) * g.config.RenewInterval)
	r.sendOffsets[lease.index] = lease.dueAt.Sub(g.startTime)
}

// markLost requires r.mutex. The lease was found to be gone at or before now.
func (r *leaseRenewer) markLost(lease *leaseState, now time.Time) {
	if lease.isLost {
		return
	}
	lease.isLost = true
	r.generator.counters.lostLeases.Add(1)
	if current := r.generator.getMeasurement(lease.dueAt); current != nil {
		current.renewals.Record(0, errLeaseLost)
	}
	if now.Before(lease.validUntil) {
		r.generator.wrongResponses.add(fmt.Errorf("lease %x expired at least %s before the end of its TTL", lease.id, lease.validUntil.Sub(now)))
	}
}

// verifyLeases checks that the key of every lease still exists.
func (g *Generator) verifyLeases(ctx context.Context) error {
	response, err := Retry(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return g.getClient(0).Get(ctx, g.config.Prefix+"leases/", clientv3.WithPrefix())
	})
	if err != nil {
		return err
	}
	now, isAttached := time.Now(), map[int64]bool{}
	for _, keyValue := range response.Kvs {
		isAttached[keyValue.Lease] = string(keyValue.Key) == g.formatLeaseKey(keyValue.Lease)
	}
	for _, renewer := range g.leaseRenewers {
		renewer.mutex.Lock()
		for _, lease := range renewer.leases {
			if !isAttached[lease.id] {
				renewer.markLost(lease, now)
			}
		}
		renewer.mutex.Unlock()
	}
	return nil
}

// RevokeLeases stops all background activity and revokes the leases, so that
// their expiry does not disturb a later run on the same cluster.
func (g *Generator) RevokeLeases(ctx context.Context) error {
	g.stopBackground()
	var leases []*leaseState
	for _, renewer := range g.leaseRenewers {
		leases = append(leases, renewer.leases...)
	}
	return g.runWithProgress(ctx, "revoke leases", len(leases), smallRequestWorkerCount, func(ctx context.Context, index int) error {
		_, err := Retry(ctx, func(ctx context.Context) (*clientv3.LeaseRevokeResponse, error) {
			return g.getClient(index).Revoke(ctx, clientv3.LeaseID(leases[index].id))
		})
		if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return nil
		}
		return err
	})
}
