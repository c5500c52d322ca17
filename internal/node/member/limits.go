package member

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// commandAdmission is what a command holds until it is applied.
type commandAdmission struct {
	growth  growthReservation
	sizes   sizeClaims
	reserve budgetShare
}

// admitCommand applies the limits and NOSPACE to command, and reserves its growth. It rejects what the applier
// would reject, because the log entry alone would take disk space. Unless it fails, releaseCommand must follow.
func (n *node) admitCommand(ctx context.Context, command state.Command) (admitted commandAdmission, err error) {
	var puts [4]mvcc.Put
	addition, isAddition := command.ParseAddition(puts[:0])
	if !isAddition {
		admitted.growth, err = n.growth.reserve(ctx, command, nil)
		return admitted, err
	}
	if err := n.measureKeptValues(ctx, &addition); err != nil {
		return admitted, err
	}
	admitted.growth, err = n.growth.reserve(ctx, command, &addition)
	if err != nil || n.machine.GetLimits() == nil && !n.machine.HasAlarm(pb.AlarmType_NOSPACE) && admitted.growth.keptKeys == nil {
		return admitted, err
	}
	err = n.admitAddition(ctx, &addition, &admitted)
	if errors.Is(err, limit.ErrExceeded) || errors.Is(err, rpctypes.ErrGRPCNoSpace) {
		// Another member may have acknowledged a delete, a higher limit or a disarm.
		err = n.member.WaitLinearizable(ctx)
		if err == nil {
			err = n.admitAddition(ctx, &addition, &admitted)
		}
	}
	if err != nil {
		n.growth.release(admitted.growth)
		n.countRejection(err)
	}
	return admitted, err
}

// admitAddition sets the other fields of admitted, unless it fails.
func (n *node) admitAddition(ctx context.Context, addition *state.Addition, admitted *commandAdmission) error {
	if err := n.machine.CheckCounts(addition); err != nil {
		return err
	}
	// The values may have grown during a wait.
	addition.MeasureKeptValues(n.machine.Store())
	if err := n.checkKeptValues(addition.KeptBytes); err != nil {
		return err
	}
	meters := n.quota.limits.getMeters()
	sizes, err := meters.claimBytes(n.machine.Store(), addition)
	if err == nil {
		err = meters.takeWriteRates(n.getTime(), addition)
	}
	if err == nil && n.machine.HasAlarm(pb.AlarmType_NOSPACE) {
		admitted.reserve, err = n.quota.reserve.admitAddition(ctx, n.getTime, addition)
	}
	if err != nil {
		sizes.release()
		return err
	}
	admitted.sizes = sizes
	return nil
}

func (n *node) releaseCommand(admitted commandAdmission) {
	n.growth.release(admitted.growth)
	admitted.sizes.release()
	admitted.reserve.release()
}

// AdmitRead counts a read by user that starts at key. It returns a limit.ExceededError beyond a limit.ReadRate.
func (m *Member) AdmitRead(key, user []byte) error {
	n := m.node.Load()
	if n == nil {
		return nil
	}
	meters, charges := n.quota.limits.getMeters(), make([]rateCharge, 0, 4)
	for matched := range meters.table.IterateMatches(key, user) {
		if matched.ReadsPerSecond != nil {
			charges = append(charges, rateCharge{meters.meters[matched], limit.ReadRate, 1})
		}
	}
	err := takeAll(n.getTime(), charges)
	n.countRejection(err)
	return err
}

// countRejection ignores an err that is no limit.ExceededError.
func (n *node) countRejection(err error) {
	if exceeded, isExceeded := errors.AsType[limit.ExceededError](err); isExceeded {
		if meter := n.quota.limits.getMeters().meters[exceeded.Limit]; meter != nil {
			meter.rejectionCounts[exceeded.Quantity].Add(1)
		}
	}
}

// countMismatchedAdditions charges the rates and the reserve for an applied entry, so that each member's buckets follow the whole cluster.
func (q *quota) countMismatchedAdditions(entry *raft.Entry) {
	n := q.node
	meters, hasAlarm := q.limits.getMeters(), n.machine.HasAlarm(pb.AlarmType_NOSPACE)
	// The entries that preceded this start say nothing about the present rate.
	if meters.table == nil && !hasAlarm || entry.Index <= n.startStatus.LastIndex {
		return
	}
	now := n.getTime()
	state.VisitMismatchedAdditions(entry, n.identity.ID, func(addition *state.Addition) {
		addition.MeasureKeptValues(n.machine.Store())
		meters.recordMismatchedAddition(now, addition)
		if hasAlarm {
			q.reserve.recordMismatchedAddition(now, addition)
		}
	})
}

// LimitStatus is a limit with its use. A field is omitted unless the limit bounds it, and UsedBytes during the first scan.
type LimitStatus struct {
	limit.Limit
	UsedBytes  *int64 `json:"used_bytes,omitempty"`
	UsedKeys   *int64 `json:"used_keys,omitempty"`
	UsedLeases *int64 `json:"used_leases,omitempty"`
	// RejectionCounts has the requests that this member has rejected since its start, by limit.Quantity.
	RejectionCounts map[string]uint64 `json:"refused,omitempty"`
}

// ListLimits returns the limits that this member has applied.
func (m *Member) ListLimits() []LimitStatus {
	statuses := []LimitStatus{}
	n := m.node.Load()
	if n == nil {
		return statuses
	}
	meters := n.quota.limits.getMeters()
	for _, listed := range meters.table.List() {
		statuses = append(statuses, meters.meters[listed].getStatus(n.machine))
	}
	return statuses
}

func (m *limitMeter) getStatus(machine *state.Machine) LimitStatus {
	status := LimitStatus{Limit: *m.limit, RejectionCounts: map[string]uint64{}}
	if m.size != nil {
		<-m.size.ready
	}
	if m.size != nil && m.size.isComplete.Load() {
		status.UsedBytes = new(m.size.counter.GetBytes())
	}
	if m.limit.MaxKeys != nil {
		status.UsedKeys = new(machine.Store().CountPrefixKeys(m.limit.Prefix))
	}
	if m.limit.MaxLeases != nil {
		status.UsedLeases = new(machine.CountLeases(m.limit.User))
	}
	for quantity := range limit.QuantityCount {
		if count := m.rejectionCounts[quantity].Load(); count > 0 {
			status.RejectionCounts[quantity.String()] = count
		}
	}
	return status
}
