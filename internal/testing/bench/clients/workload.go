package clients

import (
	"context"
	"strconv"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

// reopenDelay precedes a new watch or keepalive stream. It is that of clientv3's keepalive.
const reopenDelay = 500 * time.Millisecond

// library is the API of a client in this process.
type library interface {
	putKey(ctx context.Context, key, value string, leaseID int64) error
	getKey(ctx context.Context, key string) error
	grantLease(ctx context.Context, ttlSeconds int64) (id int64, err error)
	// renewLease and watchKey return at the first error that the application sees.
	renewLease(ctx context.Context, id int64, interval time.Duration) error
	watchKey(ctx context.Context, key string, watch *watchRecorder) error
	close()
}

func (c client) startWorkload(ctx context.Context, library library) (stop func() error, err error) {
	leaseID, err := load.Retry(ctx, func(ctx context.Context) (int64, error) {
		id, err := library.grantLease(ctx, int64(c.config.LeaseTTL/time.Second))
		if err != nil {
			return 0, err
		}
		return id, library.putKey(ctx, c.prefix+"lease", "alive", id)
	})
	if err != nil {
		library.close()
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var goroutines sync.WaitGroup
	key := c.prefix + "value"
	goroutines.Go(func() {
		for <-c.deferral.Done(); ctx.Err() == nil; _ = wait.Sleep(ctx, reopenDelay) {
			if err := library.renewLease(ctx, leaseID, c.config.LeaseTTL/3); ctx.Err() == nil {
				c.recorder.recordRenewalFailure(err)
			}
		}
	})
	goroutines.Go(func() {
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, reopenDelay) {
			if err := library.watchKey(ctx, key, &watchRecorder{recorder: c.recorder}); ctx.Err() == nil {
				c.recorder.recordWatchEnd(err)
			}
		}
	})
	goroutines.Go(func() {
		<-c.deferral.Done()
		for index, startTime := 0, time.Now(); wait.Sleep(ctx, time.Duration(index)*c.config.CallInterval-time.Since(startTime)) == nil; index++ {
			goroutines.Go(func() { c.recorder.recordCall(c.sendCall(library, key, index)) })
		}
	})
	return func() error {
		cancel()
		goroutines.Wait()
		library.close()
		return nil
	}, nil
}

func (c client) sendCall(library library, key string, index int) error {
	ctx, cancel := context.WithTimeout(context.Background(), c.config.CallTimeout)
	defer cancel()
	if index%2 == 0 {
		return library.putKey(ctx, key, strconv.Itoa(index), 0)
	}
	return library.getKey(ctx, key)
}
