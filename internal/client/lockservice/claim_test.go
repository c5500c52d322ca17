package lockservice

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

const (
	testLockName = "lock"
	pollInterval = 100 * time.Millisecond
)

// testCluster is a store that calls on different members share.
type testCluster struct {
	t     *testing.T
	mutex sync.Mutex
	store *mvcc.Store
}

func runWithCluster(t *testing.T, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &testCluster{t: t, store: mvcc.New(mvcc.Config{})}
		defer cluster.store.Close()
		test(cluster)
		// Background deletions end meanwhile.
		time.Sleep(deletionTimeout)
	})
}

func (c *testCluster) applyTxn(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result, err := c.store.ApplyTxn(mvcc.AppendTxn(nil, request), 0, mvcc.ApplyOptions{NeedsResponse: true})
	if err != nil {
		return nil, err
	}
	return result.Response()
}

func formatKey(lease int64) []byte { return fmt.Appendf(nil, "%s/%x", testLockName, lease) }

// getKey returns nil if key does not exist.
func (c *testCluster) getKey(key []byte) *mvccpb.KeyValue {
	response, err := c.store.Range(&pb.RangeRequest{Key: key})
	if err != nil || len(response.Kvs) == 0 {
		return nil
	}
	return response.Kvs[0]
}

func (c *testCluster) releaseLock(lease int64) {
	if _, err := c.applyTxn(&pb.TxnRequest{Success: []*pb.RequestOp{contender{key: formatKey(lease)}.newDelete()}}); err != nil {
		c.t.Error(err)
	}
}

// txnFault runs apply, or not, and returns the error of the call.
type txnFault func(request *pb.TxnRequest, apply func() error) error

// acquireLock makes a Lock call on a member of its own. fault may be nil.
func (c *testCluster) acquireLock(lease int64, timeout time.Duration, fault txnFault) (contender, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	call := lockCall{ctx: ctx, conn: testConnection{c, fault}, deletionSlots: semaphore.NewWeighted(1)}
	_, self, err := call.acquire([]byte(testLockName), lease, nil, false)
	return self, err
}

func (c *testCluster) requireLock(lease int64) {
	if _, err := c.acquireLock(lease, time.Hour, nil); err != nil {
		c.t.Errorf("Lock with lease %d returned %v", lease, err)
	}
}

type testConnection struct {
	cluster *testCluster
	fault   txnFault
}

func (c testConnection) Invoke(ctx context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	apply := func() error {
		result, err := c.cluster.applyTxn(request.(*pb.TxnRequest))
		if err == nil {
			proto.Merge(response.(proto.Message), result)
		}
		return err
	}
	if ctx.Err() != nil {
		return rpctypes.ErrGRPCTimeout
	}
	if c.fault == nil {
		return apply()
	}
	return c.fault(request.(*pb.TxnRequest), apply)
}

func (c testConnection) NewStream(ctx context.Context, _ *grpc.StreamDesc, _ string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return &deletionWatch{ctx: ctx, cluster: c.cluster}, nil
}

// deletionWatch is a watch stream that reports only the deletion of its key.
type deletionWatch struct {
	grpc.ClientStream
	ctx     context.Context
	cluster *testCluster
	request *pb.WatchCreateRequest
}

func (w *deletionWatch) SendMsg(request any) error {
	w.request = request.(*pb.WatchRequest).GetCreateRequest()
	return nil
}

func (w *deletionWatch) RecvMsg(response any) error {
	for wait.Sleep(w.ctx, pollInterval) == nil {
		if key := w.cluster.getKey(w.request.Key); key == nil || key.CreateRevision >= w.request.StartRevision {
			response.(*pb.WatchResponse).Events = []*mvccpb.Event{{Type: mvccpb.Event_DELETE}}
			return nil
		}
	}
	return rpctypes.ErrGRPCTimeout
}

func isDeletion(request *pb.TxnRequest) bool {
	return request.Success[0].GetRequestDeleteRange() != nil
}

// failAfter returns a fault that fails with err the calls after the first callCount, for duration.
func failAfter(callCount int, duration time.Duration, err error) txnFault {
	endTime := time.Now().Add(duration)
	return func(_ *pb.TxnRequest, apply func() error) error {
		callCount--
		if callCount < 0 && time.Now().Before(endTime) {
			return err
		}
		return apply()
	}
}

func TestFailedRepeatedCallKeepsTheHoldersKey(t *testing.T) {
	for _, hasWaited := range []bool{false, true} {
		for callCount := range 4 {
			runWithCluster(t, func(c *testCluster) {
				if hasWaited {
					c.requireLock(1)
					time.AfterFunc(time.Second, func() { c.releaseLock(1) })
				}
				c.requireLock(2)
				_, err := c.acquireLock(2, time.Hour, failAfter(callCount, time.Second, rpctypes.ErrGRPCTimeout))
				time.Sleep(time.Hour)
				if c.getKey(formatKey(2)) == nil {
					t.Errorf("hasWaited=%t, callCount=%d: the holder lost its key after a call that returned %v", hasWaited, callCount, err)
				}
			})
		}
	}
}

// The first call fails after 2 s, and its deletion takes a minute. The lock is free after 5 s.
func TestFailedCallDeletesNoKeyThatItsRetryHolds(t *testing.T) {
	delayDeletion := func(request *pb.TxnRequest, apply func() error) error {
		if isDeletion(request) {
			time.Sleep(time.Minute)
		}
		return apply()
	}
	for _, retryDelay := range []time.Duration{time.Second / 2, 3 * time.Second, 10 * time.Second, 2 * time.Minute} {
		for _, retryTimeout := range []time.Duration{time.Hour, 1700 * time.Millisecond} {
			runWithCluster(t, func(c *testCluster) {
				c.requireLock(1)
				time.AfterFunc(5*time.Second, func() { c.releaseLock(1) })
				go func() { _, _ = c.acquireLock(2, 2*time.Second, delayDeletion) }()
				time.Sleep(retryDelay)
				_, err := c.acquireLock(2, retryTimeout, nil)
				time.Sleep(time.Hour)
				if hasKey := c.getKey(formatKey(2)) != nil; (err == nil) != (retryDelay+retryTimeout > 5*time.Second) || hasKey != (err == nil) {
					t.Errorf("retryDelay=%v, retryTimeout=%v: the retry got %v, hasKey=%t", retryDelay, retryTimeout, err, hasKey)
				}
			})
		}
	}
}

// Concurrent calls with three leases are delayed, shed and failed at random, before and after their effect.
func TestReturnedKeyOutlastsEveryOtherCall(t *testing.T) {
	for seed := range uint64(400) {
		runWithCluster(t, func(c *testCluster) {
			c.requireLock(9)
			time.AfterFunc(5*time.Second, func() { c.releaseLock(9) })
			var calls sync.WaitGroup
			returned := make([]contender, 8)
			for index := range returned {
				random := rand.New(rand.NewPCG(seed, uint64(index)))
				getDelay := func() time.Duration { return time.Duration(random.Int64N(int64(time.Second/8) << random.IntN(8))) }
				calls.Go(func() {
					time.Sleep(getDelay())
					self, err := c.acquireLock(1+random.Int64N(3), 4*getDelay(), func(_ *pb.TxnRequest, apply func() error) error {
						time.Sleep(getDelay())
						outcome := random.IntN(16)
						if outcome == 0 {
							return rpctypes.ErrGRPCRequestTooManyRequests
						}
						err := apply()
						time.Sleep(getDelay())
						if outcome == 1 {
							return rpctypes.ErrGRPCTimeout
						}
						return err
					})
					if err == nil {
						returned[index] = self
					}
				})
			}
			if seed%2 == 0 {
				time.AfterFunc(6*time.Second, func() { _ = c.store.Compact(c.store.Revision()) })
			}
			calls.Wait()
			time.Sleep(time.Hour)
			holders := map[int64]bool{}
			for _, self := range returned {
				if self.key == nil {
					continue
				}
				holders[self.lease] = true
				if len(holders) > 1 || c.getKey(self.key).GetCreateRevision() != self.createRevision {
					t.Errorf("seed %d: a call returned %+v, but the key is %v and the holders are %v", seed, self, c.getKey(self.key), holders)
				}
			}
		})
	}
}

func TestCallThatFailsWithTooManyRequestsHasNoEffect(t *testing.T) {
	for callCount := range 3 {
		runWithCluster(t, func(c *testCluster) {
			c.requireLock(1)
			time.AfterFunc(time.Second, func() { c.releaseLock(1) })
			_, err := c.acquireLock(2, time.Hour, failAfter(callCount, time.Minute, rpctypes.ErrGRPCRequestTooManyRequests))
			if hasKey := c.getKey(formatKey(2)) != nil; isOverloadError(err) != (callCount == 0) || hasKey != (err == nil) {
				t.Errorf("callCount=%d: Lock returned %v, hasKey=%t", callCount, err, hasKey)
			}
		})
	}
}

func TestKeyOfFailedCallIsDeletedAfterTheFault(t *testing.T) {
	for _, fault := range []error{rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCTimeout} {
		runWithCluster(t, func(c *testCluster) {
			c.requireLock(1)
			startTime := time.Now()
			if _, err := c.acquireLock(2, time.Second, failAfter(1, time.Minute, fault)); err == nil || isOverloadError(err) || time.Since(startTime) >= time.Minute {
				t.Errorf("fault=%v: Lock returned %v after %v, expected a timeout during the fault", fault, err, time.Since(startTime))
			}
			c.releaseLock(1)
			c.requireLock(3)
		})
	}
}

// isolatedConnection ends each watch as a member without a quorum does.
type isolatedConnection struct{ testConnection }

func (isolatedConnection) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, ErrNoQuorum
}

func TestCallWithoutAQuorumDoesNotWaitForItsDeletion(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.requireLock(1)
		startTime := time.Now()
		delayDeletion := func(request *pb.TxnRequest, apply func() error) error {
			if isDeletion(request) {
				time.Sleep(2 * deletionWaitTimeout)
			}
			return apply()
		}
		call := lockCall{ctx: c.t.Context(), conn: isolatedConnection{testConnection{c, delayDeletion}}, deletionSlots: semaphore.NewWeighted(1)}
		if _, _, err := call.acquire([]byte(testLockName), 2, nil, false); !errors.Is(err, ErrNoQuorum) || time.Since(startTime) > 0 {
			c.t.Errorf("Lock returned %v after %v, expected %v at once", err, time.Since(startTime), ErrNoQuorum)
		}
		if time.Sleep(3 * deletionWaitTimeout); c.getKey(formatKey(2)) != nil {
			c.t.Error("the key of the failed call remains")
		}
	})
}
