package scenario

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

const (
	repeatedRequestInterval = 5 * time.Millisecond

	// A bulk transaction stays below etcd's default limits of 128 operations and 1.5 MiB.
	bulkValueBytes  = 4000
	bulkBatchKeys   = 64
	bulkWorkerCount = 48

	catchUpDuration = 20 * time.Second
)

// repeatRequest sends equal puts, open loop, under the injection's fault.
func repeatRequest(ctx context.Context, i *injection) error {
	config := i.Generator.GetConfig()
	client, err := load.NewClient(i.Generator.GetLoadEndpoints(), config.TLS)
	if err != nil {
		return err
	}
	defer client.Close()
	client.ActiveConnection().Connect()
	if err := i.setFaults(ctx, i.faultTargets, i.fault); err != nil {
		return err
	}
	var requests sync.WaitGroup
	var latencies latency.Histogram
	for scheduledAt := time.Now(); wait.Sleep(ctx, time.Until(scheduledAt)) == nil; scheduledAt = scheduledAt.Add(repeatedRequestInterval) {
		requests.Go(func() {
			ctx, cancel := context.WithDeadline(context.Background(), scheduledAt.Add(config.RequestTimeout))
			defer cancel()
			_, err := client.Put(ctx, config.Prefix+"repeated", "value")
			latencies.Record(time.Since(scheduledAt), err)
		})
	}
	requests.Wait()
	i.repeatedWrites = new(latency.Summarize(&latencies))
	return nil
}

func newBulkLoadScenario(byteCount float64) Scenario {
	getPrefix := func(i *injection) string { return i.Generator.GetConfig().Prefix + "bulk/" }
	return Scenario{
		IsClusterWide: true, mechanism: "request",
		run: func(ctx context.Context, i *injection) error {
			startTime := time.Now()
			err := writeBulk(ctx, i.Generator.GetClient(), getPrefix(i), int(byteCount/(bulkBatchKeys*bulkValueBytes)))
			if ctx.Err() != nil {
				return nil // The measurement has ended first.
			}
			i.Generator.Logf("the bulk load took %s", time.Since(startTime).Round(time.Millisecond))
			return err
		},
		cleanUp: func(ctx context.Context, i *injection) error {
			_, err := load.Retry(ctx, func(ctx context.Context) (*clientv3.DeleteResponse, error) {
				return i.Generator.GetClient().Delete(ctx, getPrefix(i), clientv3.WithPrefix())
			})
			return err
		},
	}
}

func newCatchUpScenario(byteCount float64) Scenario {
	bulkLoad := newBulkLoadScenario(byteCount)
	return Scenario{
		needsTestbed: true, fault: testbed.Fault{Link: transport.LinkFault{BytesPerSecond: int64(byteCount / catchUpDuration.Seconds())}},
		run: func(ctx context.Context, i *injection) error {
			for _, faultTarget := range i.faultTargets {
				if err := i.testbed.Terminate(faultTarget); err != nil {
					return err
				}
			}
			if err := bulkLoad.run(ctx, i); err != nil {
				return err
			}
			return i.startWithFault(context.WithoutCancel(ctx), i.faultTargets, i.fault)
		},
		cleanUp: func(ctx context.Context, i *injection) error {
			return errors.Join(i.restoreMembers(ctx, i.faultTargets, true), i.waitUntilCaughtUp(ctx), bulkLoad.cleanUp(ctx, i))
		},
	}
}

func writeBulk(ctx context.Context, client clientv3.KV, prefix string, batchCount int) error {
	return load.RunParallel(ctx, batchCount, bulkWorkerCount, func(ctx context.Context, batch int) error {
		values, puts := make([]byte, bulkBatchKeys*bulkValueBytes), make([]clientv3.Op, bulkBatchKeys)
		rand.Read(values)
		for k := range puts {
			puts[k] = clientv3.OpPut(fmt.Sprintf("%s%09d", prefix, batch*bulkBatchKeys+k), "")
			puts[k].WithValueBytes(values[k*bulkValueBytes:][:bulkValueBytes])
		}
		_, err := load.Retry(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
			return client.Txn(ctx).Then(puts...).Commit()
		})
		return err
	})
}
