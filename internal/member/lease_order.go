package member

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv/internal/lease"
)

// leaseQueryGroupSize bounds the unanswered queries of one ListLeasesByExpiry.
const leaseQueryGroupSize = 4096

// ListLeasesByExpiry returns the leases of Machine, which must exist, in order of the remaining time that the leader reports.
func (m *Member) ListLeasesByExpiry(ctx context.Context) ([]lease.Lease, error) {
	n := m.node.Load()
	if n == nil {
		return nil, ErrRedirect
	}
	leases := n.machine.Leases().List()
	deadlines, startTime := make(map[int64]time.Duration, len(leases)), time.Now()
	for group := range slices.Chunk(leases, leaseQueryGroupSize) {
		answers, results, elapsed := make([]LeaseAnswer, len(group)), make(chan error, len(group)), time.Since(startTime)
		for i := range group {
			n.replica.GetLeaseRemaining(group[i].ID, func(answer LeaseAnswer, err error) {
				answers[i] = answer
				results <- err
			})
		}
		for range group {
			select {
			case err := <-results:
				if err != nil {
					return nil, err
				}
			case <-ctx.Done():
				return nil, rpctypes.ErrGRPCTimeout
			}
		}
		for i := range group {
			deadlines[group[i].ID] = elapsed + answers[i].Remaining
		}
	}
	slices.SortFunc(leases, func(a, b lease.Lease) int {
		return cmp.Or(cmp.Compare(deadlines[a.ID], deadlines[b.ID]), cmp.Compare(a.GrantIndex, b.GrantIndex), cmp.Compare(a.ID, b.ID))
	})
	return leases, nil
}
