package lockservice

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// leaderCheckInterval is the interval between the calls of checkLeader in WaitForDeletions.
const leaderCheckInterval = 500 * time.Millisecond

// PendingDeletions has the keys that one client's failed calls are still deleting. clientv3's concurrency package adopts an
// existing key without the write that voids a claim, so its first Txn must follow that deletion. The zero value is ready for use.
type PendingDeletions struct {
	// channels has a chan struct{} for each key, which is closed once all deletions of that key have ended.
	channels sync.Map
}

// addDeletion records a deletion of key until finish is called. That waits for the earlier ones. p may be nil.
func (p *PendingDeletions) addDeletion(key []byte) (finish func()) {
	if p == nil {
		return func() {}
	}
	done := make(chan struct{})
	previous, hasPrevious := p.channels.Swap(string(key), done)
	return func() {
		if hasPrevious {
			<-previous.(chan struct{})
		}
		p.channels.CompareAndDelete(string(key), done)
		close(done)
	}
}

// WaitForDeletions waits while request tests for the absence of a key that has a pending deletion. Its error is that of ctx or of checkLeader.
func (p *PendingDeletions) WaitForDeletions(ctx context.Context, request *pb.TxnRequest, checkLeader func(context.Context) error) error {
	for _, compare := range request.GetCompare() {
		if compare.GetTarget() != pb.Compare_CREATE || compare.GetCreateRevision() != 0 {
			continue
		}
		for done, isPending := p.channels.Load(string(compare.Key)); isPending; {
			if err := checkLeader(ctx); err != nil {
				return err
			}
			select {
			case <-done.(chan struct{}):
				isPending = false
			case <-time.After(leaderCheckInterval):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}
