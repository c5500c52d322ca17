package api

import (
	"context"
	"runtime"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv/internal/mvcc"
)

const (
	// minSearchedKeys is the length from which a search costs more than the rest of its call.
	minSearchedKeys = 256
	// maxSearchSlotDuration keeps a search that is very long, or waits for the disk, from blocking others.
	maxSearchSlotDuration = 10 * time.Millisecond
)

// searchSlots bounds the processors that search a range for its oldest or newest keys. Their
// responses are too small for a reservation, and all waiters of a lock or election search at once.
type searchSlots chan struct{}

func newSearchSlots() searchSlots { return make(searchSlots, max(1, runtime.GOMAXPROCS(0)/3)) }

// acquire waits for a slot if keyCount needs one.
func (s searchSlots) acquire(ctx context.Context, keyCount int64) (release func(), err error) {
	if keyCount < minSearchedKeys {
		return func() {}, nil
	}
	select {
	case s <- struct{}{}:
		timer := time.AfterFunc(maxSearchSlotDuration, func() { <-s })
		return func() {
			if timer.Stop() {
				<-s
			}
		}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// countSearchedKeys sums over both branches of a read-only request.
func countSearchedKeys(store *mvcc.Store, request *pb.TxnRequest) (keyCount int64) {
	for _, branch := range [...][]*pb.RequestOp{request.Success, request.Failure} {
		for _, operation := range branch {
			keyCount += store.CountSearchedKeys(operation.GetRequestRange())
		}
	}
	return keyCount
}
