package member

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// The size of the reserve is 1/reserveDivisor of the lowest quota. For a small
	// --quota-backend-bytes it is minConfiguredReserveBytes, if the other quotas allow that.
	reserveDivisor            = 24
	minConfiguredReserveBytes = 2 << 20
	// One member's proposals in flight, which the others cannot count yet, take at most 1/inflightDivisor of the size.
	inflightDivisor = 128
	// maxValueGrowthBytes is what an update may add to a value, for the varying fields of a leader's record.
	maxValueGrowthBytes = 128
	// growthCostFactor weighs new current data once half of its room is used, because no compaction frees it.
	// A flood of leases then expires as fast as it is granted, and leaves the other half to new candidates.
	growthCostFactor = 16
	// Files may exceed their quota by 1/fileReserveDivisor of the disk's capacity for any write, and twice that for a light one.
	fileReserveDivisor = 32
)

// reserveTier is the room of a class of writes, in units of the reserve's size.
type reserveTier struct {
	// maxCurrentGrowth ends new keys and leases, maxSpareGrowth the writes that are not light, and maxGrowth all.
	maxCurrentGrowth, maxSpareGrowth, maxGrowth float64
	ledger                                      reserveLedger
	inflight                                    *admission.ByteBudget
}

// reserve admits the writes that keep elections running under NOSPACE. journal/limits.md has the reasons.
//
//   - state.Machine.FitsReserve says which writes may use it. The applier checks only that, so all members agree.
//   - Their rate is bounded and shared by a reserveLedger. Critical writes have a ledger of their own.
//   - Beyond reserveTier.maxSpareGrowth only light flows pass, and a flow must be lighter as less room remains.
//   - The reserve never compacts. Any compaction refills it, because it lowers the usage.
//   - Whatever the ledgers say, the member admits none once its usage has grown by reserveTier.maxGrowth.
type reserve struct {
	machine *state.Machine

	mutex              sync.Mutex
	ordinary, critical reserveTier
	growth             reserveGrowth
}

// reserveGrowth measures how far a member has gone beyond its quotas since the alarm.
type reserveGrowth struct {
	// totalFloors and currentFloors have the lowest use of each resource since then.
	totalFloors, currentFloors [resourceCount]int64
	// total and current are the highest growth of any resource, in units of the reserve's size.
	total, current float64
	// files is the excess of the files, in units of 1/fileReserveDivisor of the capacity.
	files    float64
	hadAlarm bool
}

func computeReserveBytes(limit mvcc.Usage) int64 {
	configuredBytes := max(limit.RetainedBytes/reserveDivisor, minConfiguredReserveBytes)
	return max(min(configuredBytes, limit.IndexBytes/reserveDivisor, limit.DiskBytes/reserveDivisor), 1)
}

func newReserve(machine *state.Machine, sample *quotaSample) *reserve {
	r := &reserve{
		machine:  machine,
		ordinary: reserveTier{maxCurrentGrowth: 1, maxSpareGrowth: 0.5, maxGrowth: 2},
		critical: reserveTier{maxCurrentGrowth: 1.5, maxSpareGrowth: 1, maxGrowth: 3},
	}
	for _, tier := range []*reserveTier{&r.ordinary, &r.critical} {
		tier.ledger, tier.inflight = newReserveLedger(), admission.NewByteBudget(computeReserveBytes(sample.limit)/inflightDivisor+1)
	}
	r.observeSample(sample, false)
	return r
}

func (r *reserve) observeSample(sample *quotaSample, hasAlarm bool) {
	sizeBytes := computeReserveBytes(sample.limit)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ordinary.ledger.setSize(sizeBytes)
	r.critical.ledger.setSize(sizeBytes)
	r.growth.observeSample(sample, hasAlarm, float64(sizeBytes))
}

func (g *reserveGrowth) observeSample(sample *quotaSample, hasAlarm bool, sizeBytes float64) {
	totals, currents := sample.listResources(sample.stats.GetTotalUsage()), sample.listResources(sample.stats.GetCurrentUsage())
	g.total, g.current = 0, 0
	for i, total := range totals {
		currentBytes := currents[i].usedBytes
		if !g.hadAlarm {
			g.totalFloors[i], g.currentFloors[i] = total.usedBytes, currentBytes
		}
		g.totalFloors[i], g.currentFloors[i] = min(g.totalFloors[i], total.usedBytes), min(g.currentFloors[i], currentBytes)
		g.total = max(g.total, float64(total.usedBytes-max(g.totalFloors[i], total.limitBytes))/sizeBytes)
		g.current = max(g.current, float64(currentBytes-max(g.currentFloors[i], total.limitBytes))/sizeBytes)
	}
	g.hadAlarm = hasAlarm
	files := sample.getFileUsage()
	g.files = float64(files.usedBytes-files.limitBytes) * fileReserveDivisor / float64(max(sample.space.CapacityBytes, 1))
}

// reserveWrite is an addition as the reserve sees it.
type reserveWrite struct {
	tier *reserveTier
	flow reserveFlow
	cost int64
	// growthBytes is what it adds to existing values. addsData is set if it adds a key, a lease or more than maxValueGrowthBytes to one.
	growthBytes int64
	addsData    bool
}

// describeWrite leaves the growth of keys to measureGrowth.
func (r *reserve) describeWrite(addition *state.Addition) reserveWrite {
	write := reserveWrite{tier: &r.ordinary, flow: newReserveFlow(addition.User, addition.GetKey(0)), cost: addition.EstimateGrowth(), addsData: addition.IsGrant}
	// Kubernetes must be able to compact, and so refill the reserve, after the ordinary tier has ended.
	if r.machine.IsCritical(addition) || addition.IsCompactionClaim() {
		write.tier = &r.critical
	}
	return write
}

// measureGrowth reports whether write may grow the existing keys of addition as it does.
func (r *reserve) measureGrowth(write *reserveWrite, addition *state.Addition) (isPermitted bool) {
	for _, put := range addition.Puts {
		previous, isLive := r.machine.Store().GetKeySize(put.Key)
		switch growthBytes := max(put.Size.ValueBytes-previous.ValueBytes, 0); {
		case put.KeepsValue:
			// The cost has its value, which does not grow.
		case isLive && growthBytes <= maxValueGrowthBytes:
			write.growthBytes += growthBytes
		case isLive && write.tier == &r.ordinary:
			return false
		default:
			write.addsData = true
		}
	}
	return true
}

// admitAddition returns ErrGRPCNoSpace unless addition may be proposed under NOSPACE. The caller releases the result after the proposal.
func (r *reserve) admitAddition(ctx context.Context, getTime func() time.Duration, addition *state.Addition) (budgetShare, error) {
	write := r.describeWrite(addition)
	// The first check keeps a flood out of the queue.
	if !r.machine.FitsReserve(addition) || !r.measureGrowth(&write, addition) || !r.checkWrite(getTime(), &write, false) {
		return budgetShare{}, rpctypes.ErrGRPCNoSpace
	}
	ctx, cancel := context.WithTimeout(ctx, growthTimeout)
	defer cancel()
	if write.tier.inflight.Reserve(ctx, write.cost) != nil {
		return budgetShare{}, rpctypes.ErrGRPCRequestTooManyRequests
	}
	share := budgetShare{write.tier.inflight, write.cost}
	if !r.checkWrite(getTime(), &write, true) {
		share.release()
		return budgetShare{}, rpctypes.ErrGRPCNoSpace
	}
	return share, nil
}

// checkWrite reports whether write is permitted now, and if so records it if isFinal.
func (r *reserve) checkWrite(now time.Duration, write *reserveWrite, isFinal bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tier, growth, cost := write.tier, &r.growth, r.weighCost(write)
	room := min(tier.maxGrowth-growth.total, 2-growth.files)
	if write.addsData && growth.current >= tier.maxCurrentGrowth || room <= 0 {
		return false
	}
	hasSpareSpace := growth.total < tier.maxSpareGrowth && growth.files < 1
	if !hasSpareSpace && !tier.ledger.isLight(now, &write.flow, cost, room) {
		// Without this, a rejected flood would be light again in each window.
		tier.ledger.recordDemand(now, &write.flow, cost)
		return false
	}
	if !tier.ledger.permitsWrite(now, &write.flow, cost) {
		return false
	}
	if isFinal {
		tier.ledger.recordWrite(now, &write.flow, cost)
	}
	return true
}

// weighCost requires r.mutex.
func (r *reserve) weighCost(write *reserveWrite) float64 {
	switch {
	case r.growth.current < write.tier.maxCurrentGrowth/2:
		return float64(write.cost)
	case write.addsData:
		return growthCostFactor * float64(write.cost)
	}
	return float64(write.cost + growthCostFactor*write.growthBytes)
}

// recordMismatchedAddition counts an addition that another member has admitted.
func (r *reserve) recordMismatchedAddition(now time.Duration, addition *state.Addition) {
	// The large writes that were in flight at the alarm have failed, and must cause no debt.
	if !r.machine.FitsReserve(addition) {
		return
	}
	write := r.describeWrite(addition)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	write.tier.ledger.recordWrite(now, &write.flow, r.weighCost(&write))
}

// budgetShare is a part of a budget. The zero value is none.
type budgetShare struct {
	budget    *admission.ByteBudget
	byteCount int64
}

func (s budgetShare) release() {
	if s.budget != nil {
		s.budget.Release(s.byteCount)
	}
}
