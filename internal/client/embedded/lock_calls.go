package embedded

import (
	"context"
	"math"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"
)

// lockCloseTimeout exceeds the 3 s for which a canceled call of lockservice waits for the deletion of its key.
const lockCloseTimeout = 4 * time.Second

// lockCalls are the Lock and Election calls that run in a client. A waiter needs the client's connection
// to delete its key, and the process may exit right after Client.Close. So that cancels them first, and waits.
type lockCalls struct {
	closing     context.Context
	markClosing context.CancelFunc
	// running has one unit for each call.
	running *semaphore.Weighted
}

func newLockCalls() *lockCalls {
	closing, markClosing := context.WithCancel(context.Background())
	return &lockCalls{closing, markClosing, semaphore.NewWeighted(math.MaxInt64)}
}

// runCall passes a context to call that also ends with cancelAndWait.
func (l *lockCalls) runCall(ctx context.Context, call func(context.Context) error) error {
	if l.closing.Err() != nil || !l.running.TryAcquire(1) {
		return errConnectionClosed
	}
	defer l.running.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.closing, cancel)()
	err := call(ctx)
	if err != nil && l.closing.Err() != nil {
		return errConnectionClosed
	}
	return err
}

func (l *lockCalls) cancelAndWait() {
	l.markClosing()
	ctx, cancel := context.WithTimeout(context.Background(), lockCloseTimeout)
	defer cancel()
	if l.running.Acquire(ctx, math.MaxInt64) == nil {
		l.running.Release(math.MaxInt64)
	}
}

// closingLease is Client.Lease. Client.Close ends clientCtx, then calls this Close, and then closes the connection.
type closingLease struct {
	clientv3.Lease
	clientCtx context.Context
	lockCalls *lockCalls
}

func (l *closingLease) Close() error {
	if l.clientCtx.Err() != nil {
		l.lockCalls.cancelAndWait()
	}
	return l.Lease.Close()
}
