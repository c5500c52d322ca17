package operations

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/payload"
)

const (
	getsPerClient    = 200
	listPageSize     = 10_000
	minScannedKeys   = 25_000
	countRepetitions = 20
	transactionCount = 200
	// maxTxnPuts is etcd's default limit of operations in a Txn.
	maxTxnPuts = 128
	// scratchBatchBytes keeps a Txn that writes scratch keys below 1.5 MiB.
	scratchBatchBytes = 1400 << 10
)

func prepareGets(_ context.Context, t *probe) (timedFunction, error) {
	keyCount := t.generator.GetConfig().KeyCount
	return measureParallel(t.size*getsPerClient, t.size, func(ctx context.Context, _ int) error {
		return t.generator.ReadKey(ctx, rand.IntN(keyCount))
	}), nil
}

func (t *probe) limitSizeToDataSet() { t.size = min(t.size, t.generator.GetConfig().KeyCount) }

// measureScan returns the mean time of as many scans as read minScannedKeys.
func (t *probe) measureScan(scan func(context.Context) error) timedFunction {
	scanCount := max(minScannedKeys/t.size, 1)
	run := measureParallel(scanCount, 1, func(ctx context.Context, _ int) error { return scan(ctx) })
	return func(ctx context.Context) (time.Duration, error) {
		duration, err := run(ctx)
		return duration / time.Duration(scanCount), err
	}
}

func prepareList(_ context.Context, t *probe) (timedFunction, error) {
	t.limitSizeToDataSet()
	return t.measureScan(func(ctx context.Context) error { return t.generator.ListKeys(ctx, t.size, listPageSize) }), nil
}

func prepareRangeStream(_ context.Context, t *probe) (timedFunction, error) {
	t.limitSizeToDataSet()
	return t.measureScan(func(ctx context.Context) error { return t.generator.StreamKeys(ctx, t.size) }), nil
}

// prepareCounts checks the last count against the keys at its revision, after the
// measurement.
func prepareCounts(_ context.Context, t *probe) (timedFunction, error) {
	t.limitSizeToDataSet()
	firstKey, endKey := t.generator.GetKeyRange(t.size)
	var last *clientv3.GetResponse
	t.addFinalizer(func(ctx context.Context) error {
		if last == nil {
			return nil
		}
		keys, err := t.getClient(0).Get(ctx, firstKey, clientv3.WithRange(endKey), clientv3.WithKeysOnly(), clientv3.WithRev(last.Header.GetRevision()))
		if err == nil && int64(len(keys.Kvs)) != last.Count {
			return newWrongResponse("count=%d, but the range has %d keys", last.Count, len(keys.Kvs))
		}
		return err
	})
	return measureParallel(countRepetitions, 1, func(ctx context.Context, i int) (err error) {
		last, err = t.getClient(i).Get(ctx, firstKey, clientv3.WithRange(endKey), clientv3.WithCountOnly())
		return err
	}), nil
}

func (t *probe) formatKey(index int) string { return fmt.Sprintf("%s%09d", t.prefix, index) }

func (t *probe) buildPuts(firstIndex, endIndex int) []clientv3.Op {
	var puts []clientv3.Op
	var value []byte
	for index := firstIndex; index < endIndex; index++ {
		value = t.generator.GetValues().AppendValue(value[:0], payload.Header{KeyIndex: uint32(index)})
		puts = append(puts, clientv3.OpPut(t.formatKey(index), string(value)))
	}
	return puts
}

// writeScratchKeys creates t.size keys, each exactly once.
func (t *probe) writeScratchKeys(ctx context.Context) error {
	batchSize := min(maxTxnPuts, scratchBatchBytes/t.generator.GetValues().MaxValueBytes())
	return load.RunParallel(ctx, (t.size+batchSize-1)/batchSize, clientCount, func(ctx context.Context, batch int) error {
		isAbsent := clientv3.Compare(clientv3.ModRevision(t.formatKey(batch*batchSize)), "=", 0)
		_, err := load.Retry(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
			return t.getClient(batch).Txn(ctx).If(isAbsent).Then(t.buildPuts(batch*batchSize, min((batch+1)*batchSize, t.size))...).Commit()
		})
		return err
	})
}

// checkKeyCount compares the number of scratch keys with expectedCount.
func (t *probe) checkKeyCount(ctx context.Context, expectedCount int) error {
	response, err := t.getClient(0).Get(ctx, t.prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err == nil && response.Count != int64(expectedCount) {
		return newWrongResponse("prefix %q has %d keys, expected %d", t.prefix, response.Count, expectedCount)
	}
	return err
}

// measureThenCount is run followed by an untimed checkKeyCount.
func (t *probe) measureThenCount(run timedFunction, expectedCount int) timedFunction {
	return func(ctx context.Context) (time.Duration, error) {
		duration, err := run(ctx)
		if err != nil {
			return 0, err
		}
		return duration, t.checkKeyCount(ctx, expectedCount)
	}
}

func prepareRangeDelete(ctx context.Context, t *probe) (timedFunction, error) {
	return t.measurePrefixDelete(), t.writeScratchKeys(ctx)
}

func (t *probe) measurePrefixDelete() timedFunction {
	return t.measureThenCount(measureElapsed(func(ctx context.Context) error {
		response, err := t.getClient(0).Delete(ctx, t.prefix, clientv3.WithPrefix())
		if err == nil && response.Deleted != int64(t.size) {
			return newWrongResponse("deleted=%d, expected %d", response.Deleted, t.size)
		}
		return err
	}), 0)
}

func prepareTransactions(_ context.Context, t *probe) (timedFunction, error) {
	t.size = min(t.size, maxTxnPuts)
	return t.measureThenCount(measureParallel(transactionCount, 1, func(ctx context.Context, i int) error {
		_, err := t.getClient(i).Txn(ctx).Then(t.buildPuts(i*t.size, (i+1)*t.size)...).Commit()
		return err
	}), transactionCount*t.size), nil
}
