package operations

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

// The keys of these operations resemble Kubernetes Events: those of one lease are
// written together, and are scattered over the namespaces.
const (
	eventsPerLease  = 1000
	eventValueBytes = 500
	// eventsPerRound is the number of keys that are written between two renewals.
	eventsPerRound = 20_000
	// lockDelay is how long after the leases of the events that of a lock ends.
	lockDelay = 200 * time.Millisecond
	// expiryLeadTime covers the warm-up of the background load, which then measures only the expiry.
	expiryLeadTime = 1200 * time.Millisecond
)

func (t *probe) writeEvents(ctx context.Context, firstIndex, endIndex int, getLease func(index int) clientv3.LeaseID) error {
	return load.RunParallel(ctx, (endIndex-firstIndex+maxTxnPuts-1)/maxTxnPuts, clientCount, func(ctx context.Context, batch int) error {
		var puts []clientv3.Op
		value := make([]byte, eventValueBytes)
		for index := firstIndex + batch*maxTxnPuts; index < endIndex && len(puts) < maxTxnPuts; index++ {
			_, _ = rand.Read(value) // It never fails.
			hash := uint64(index) * 0x9E3779B97F4A7C15
			key := fmt.Sprintf("%sevents/namespace-%03d/pod.%016x", t.prefix, hash>>40%1000, hash)
			puts = append(puts, clientv3.OpPut(key, string(value), clientv3.WithLease(getLease(index))))
		}
		_, err := load.Retry(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
			return t.getClient(batch).Txn(ctx).Then(puts...).Commit()
		})
		return err
	})
}

func prepareEventDelete(ctx context.Context, t *probe) (timedFunction, error) {
	return t.measurePrefixDelete(), t.writeEvents(ctx, 0, t.size, func(int) clientv3.LeaseID { return clientv3.NoLease })
}

func prepareEventRevocation(ctx context.Context, t *probe) (timedFunction, error) {
	granted, err := t.getClient(0).Grant(ctx, int64(longTTL/time.Second))
	if err != nil {
		return nil, err
	}
	return t.measureThenCount(measureElapsed(func(ctx context.Context) error {
		_, err := t.getClient(0).Revoke(ctx, granted.ID)
		return err
	}), 0), t.writeEvents(ctx, 0, t.size, func(int) clientv3.LeaseID { return granted.ID })
}

// prepareEventExpiry watches one marker key of each lease. The last lease has no
// other key, like that of a lock, and its delay is logged.
func prepareEventExpiry(ctx context.Context, t *probe) (timedFunction, error) {
	lockIndex := (t.size + eventsPerLease - 1) / eventsPerLease
	markers := &probe{clients: t.clients, prefix: t.prefix + "markers/", size: lockIndex + 1}
	t.addFinalizer(markers.runFinalizers)
	leases := markers.newLeaseSet()
	err := leases.grantWithKeys(ctx, expiryTTL)
	for index := 0; index < t.size && err == nil; index += eventsPerRound {
		if err = t.writeEvents(ctx, index, min(index+eventsPerRound, t.size), func(i int) clientv3.LeaseID { return leases.ids[i/eventsPerLease] }); err == nil {
			err = leases.renewAll(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	revision, err := t.getRevision(ctx)
	if err == nil {
		err = t.moveLeader(ctx)
	}
	deadline := time.Now().Add(expiryTTL)
	if err == nil {
		err = wait.Sleep(ctx, lockDelay)
	}
	if err == nil {
		_, err = t.getClient(0).KeepAliveOnce(ctx, leases.ids[lockIndex])
	}
	if err != nil {
		return nil, err
	}
	lockDeadline := time.Now().Add(expiryTTL)
	return func(ctx context.Context) (delay time.Duration, err error) {
		err = markers.receiveEvents(ctx, revision, mvccpb.Event_DELETE, func(i int, _ *mvccpb.Event) error {
			if i == lockIndex {
				t.generator.Logf("the lock beside %d events expired %s after its TTL", t.size, time.Since(lockDeadline).Round(time.Millisecond))
			} else {
				delay = time.Since(deadline)
			}
			return leases.recordExpiry(i)
		})
		return delay, err
	}, wait.Sleep(ctx, time.Until(deadline)-expiryLeadTime)
}

// moveLeader restarts all TTLs together. A single member keeps those of the last renewals.
func (t *probe) moveLeader(ctx context.Context) error {
	config, monitor := t.generator.GetConfig(), t.generator.GetMonitor()
	leader, err := monitor.WaitForLeader(ctx)
	if err != nil || len(config.Endpoints) == 1 {
		return err
	}
	client, err := load.NewClient(config.Endpoints[leader:leader+1], config.TLS)
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = client.MoveLeader(ctx, monitor.GetMemberIDs()[(leader+1)%len(config.Endpoints)])
	return err
}
