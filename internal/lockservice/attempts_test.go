package lockservice

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
)

// fakeStore has at most one contender. Its calls take a second, and deletions a minute.
type fakeStore struct {
	grpc.ClientConnInterface
	hasKey atomic.Bool
}

func (s *fakeStore) Invoke(ctx context.Context, _ string, requestMessage, responseMessage any, _ ...grpc.CallOption) error {
	request, response, found := requestMessage.(*pb.TxnRequest), responseMessage.(*pb.TxnResponse), &pb.RangeResponse{}
	if time.Sleep(time.Second); len(request.Failure) > 0 {
		s.hasKey.Store(true)
		found.Kvs = []*mvccpb.KeyValue{{CreateRevision: 2}}
	} else if request.Success[0].GetRequestDeleteRange() != nil {
		time.Sleep(time.Minute)
		s.hasKey.Store(false)
	}
	response.Succeeded, response.Responses = true, []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: found}}}
	return ctx.Err()
}

// The first call fails after 2 s. Its retry has the same lease, and so the same key.
func TestFailedCallDeletesNoKeyThatItsRetryHolds(t *testing.T) {
	for _, retryDelay := range []time.Duration{time.Second / 2, 3 * time.Second} {
		for _, retryTimeout := range []time.Duration{time.Hour, 1700 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				var store fakeStore
				var shared attemptTable
				acquireLock := func(timeout time.Duration) error {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					_, _, err := lockCall{ctx: ctx, conn: &store, attempts: &shared}.acquire([]byte("lock"), 1, nil)
					return err
				}
				firstResult := make(chan error, 1)
				go func() { firstResult <- acquireLock(1500 * time.Millisecond) }()
				time.Sleep(retryDelay)
				retryErr := acquireLock(retryTimeout)
				if <-firstResult == nil || (retryErr == nil) != (retryTimeout == time.Hour) || store.hasKey.Load() != (retryErr == nil) || len(shared.groups) > 0 {
					t.Errorf("retryDelay=%v, retryTimeout=%v: the retry got %v, hasKey=%t, groups=%v", retryDelay, retryTimeout, retryErr, store.hasKey.Load(), shared.groups)
				}
			})
		}
	}
}
