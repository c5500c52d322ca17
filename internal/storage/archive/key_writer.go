package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

const (
	// These bound the writes in flight, which share the syncs of the members.
	maxInflightWrites, maxInflightBytes = 512, 16 << 20
	// A throttled request waits for up to a delay that doubles. It fails if no request has succeeded for fullTimeout.
	minThrottleDelay, maxThrottleDelay = 20 * time.Millisecond, time.Second
)

// keyWrite changes one key if that still has modRevision.
type keyWrite struct {
	operation   clientv3.Op
	modRevision int64
}

func newKeyPut(version mvcc.Version, modRevision int64) keyWrite {
	return keyWrite{clientv3.OpPut(string(version.Key), string(version.Value), clientv3.WithLease(clientv3.LeaseID(version.Lease))), modRevision}
}

// rejectedWrites has the writes that exceeded a limit of size, and the error of one.
type rejectedWrites struct {
	mutex        sync.Mutex
	modRevisions map[string]int64
	err          error
}

// keyWriter gives each write its own revision. kube-apiserver can end a watch between two events of one revision, and its clients resume after that revision.
type keyWriter struct {
	client   *clientv3.Client
	isDryRun bool
	// changedCount is the number of writes that were sent and not rejected.
	changedCount atomic.Int64
	successTime  atomic.Pointer[time.Time]
}

func newKeyWriter(client *clientv3.Client, isDryRun bool) *keyWriter {
	w := &keyWriter{client: client, isDryRun: isDryRun}
	w.successTime.Store(new(time.Now()))
	return w
}

// writeKeys sends the writes of produce concurrently, and waits for them.
func (w *keyWriter) writeKeys(ctx context.Context, produce func(write func(keyWrite) error) error) (*rejectedWrites, error) {
	rejected, inflightBytes := &rejectedWrites{modRevisions: map[string]int64{}}, semaphore.NewWeighted(maxInflightBytes)
	group, ctx := errgroup.WithContext(ctx)
	produceErr := produce(func(write keyWrite) error {
		if w.isDryRun {
			return nil
		}
		byteCount := min(max(int64(2*len(write.operation.KeyBytes())+len(write.operation.ValueBytes())), maxInflightBytes/maxInflightWrites), maxInflightBytes)
		if err := inflightBytes.Acquire(ctx, byteCount); err != nil {
			return err
		}
		group.Go(func() error {
			defer inflightBytes.Release(byteCount)
			err := w.sendWrite(ctx, write)
			if !exceedsLimit(err, limit.Bytes, limit.Keys) {
				return err
			}
			rejected.mutex.Lock()
			defer rejected.mutex.Unlock()
			rejected.modRevisions[string(write.operation.KeyBytes())], rejected.err = write.modRevision, err
			return nil
		})
		return nil
	})
	return rejected, cmp.Or(group.Wait(), produceErr)
}

func (w *keyWriter) sendWrite(ctx context.Context, write keyWrite) error {
	key := string(write.operation.KeyBytes())
	isUnchanged := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", write.modRevision)}
	response, err := w.sendOperation(ctx, clientv3.OpTxn(isUnchanged, []clientv3.Op{write.operation}, nil))
	if isTooLarge(err) {
		// The largest put that a cluster accepts leaves no room for the comparison, which then precedes it.
		if response, err = w.sendOperation(ctx, clientv3.OpTxn(isUnchanged, nil, nil)); err == nil && response.Txn().Succeeded {
			_, err = w.sendOperation(ctx, write.operation)
		}
	}
	if err == nil && !response.Txn().Succeeded {
		return errConcurrentWrite
	}
	if !isTooLarge(err) && status.Code(err) != codes.ResourceExhausted && !errors.Is(err, rpctypes.ErrNoSpace) {
		w.changedCount.Add(1)
	}
	if err != nil {
		return fmt.Errorf("write %q: %w", key, err)
	}
	return nil
}

func (w *keyWriter) sendOperation(ctx context.Context, operation clientv3.Op) (response clientv3.OpResponse, err error) {
	err = w.retryWhileThrottled(ctx, func(ctx context.Context) (err error) {
		response, err = w.client.Do(ctx, operation)
		return err
	})
	return response, err
}

// retryWhileThrottled repeats a request that a rate or an overload has rejected. Such a request has had no effect.
func (w *keyWriter) retryWhileThrottled(ctx context.Context, send func(context.Context) error) error {
	startTime := time.Now()
	for delay := minThrottleDelay; ; delay = min(2*delay, maxThrottleDelay) {
		callContext, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
		err := send(callContext)
		cancel()
		if err == nil {
			w.successTime.Store(new(time.Now()))
		}
		isThrottled := errors.Is(err, rpctypes.ErrTooManyRequests) || exceedsLimit(err, limit.WriteRate, limit.WriteByteRate, limit.ReadRate)
		if !isThrottled || min(time.Since(startTime), time.Since(*w.successTime.Load())) > fullTimeout {
			return err
		}
		if err := wait.Sleep(ctx, rand.N(delay)); err != nil {
			return err
		}
	}
}

// exceedsLimit reports whether err is a limit.ExceededError of a member, for one of quantities whose limit is above 0.
func exceedsLimit(err error, quantities ...limit.Quantity) bool {
	rejection, isStatus := errors.AsType[interface {
		error
		GRPCStatus() *status.Status
	}](err)
	if !isStatus {
		return false
	}
	for _, quantity := range quantities {
		if value, isExceeded := strings.CutPrefix(rejection.GRPCStatus().Message(), fmt.Sprintf("steadykv: the request exceeds the limit %v=", quantity)); isExceeded {
			return !strings.HasPrefix(value, "0")
		}
	}
	return false
}

// isTooLarge reports whether err is about the size of a request or of its response.
func isTooLarge(err error) bool {
	rejection := status.Convert(err)
	return errors.Is(err, rpctypes.ErrRequestTooLarge) || rejection.Code() == codes.ResourceExhausted && !strings.HasPrefix(rejection.Message(), "steadykv: the request exceeds the limit ")
}
