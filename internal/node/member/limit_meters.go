package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// A rate allows a burst of one second. A request raises its debt to at most maxDebtSeconds and minDebtRequests requests
	// of its own size, because each member can admit one before it applies those of the others.
	maxDebtSeconds  = 2
	minDebtRequests = 8
	// counterTimeout is how long after the start of a prefix's scan its writes wait for the result.
	counterTimeout = 100 * time.Millisecond
)

// limitMeters enforces the limits that the applier cannot: rates, which need a clock, and bytes, which
// depend on a member's compressor. A rejected request is not proposed, so it needs no agreement.
type limitMeters struct {
	machine *state.Machine
	current atomic.Pointer[meterSet]
	// mutex serializes the replacements of current.
	mutex sync.Mutex
}

// meterSet has a meter for each limit of table. It is immutable.
type meterSet struct {
	table  *limit.Table
	meters map[*limit.Limit]*limitMeter
}

// limitMeter is this member's state for one limit.
type limitMeter struct {
	limit *limit.Limit
	// size is nil without limit.Bytes.
	size            *prefixSize
	rejectionCounts [limit.QuantityCount]atomic.Uint64

	mutex sync.Mutex
	// buckets has an element for each rate.
	buckets [limit.QuantityCount]tokenBucket
}

// prefixSize outlasts changes of its prefix's limit, so that they need no new scan.
type prefixSize struct {
	counter *mvcc.PrefixCounter
	// ready is closed after the scan or counterTimeout.
	ready      <-chan struct{}
	isComplete atomic.Bool
	// inflightBytes is the growth of this member's proposals that are not applied yet.
	inflightBytes atomic.Int64
}

func newLimitMeters(machine *state.Machine) *limitMeters {
	m := &limitMeters{machine: machine}
	m.current.Store(&meterSet{})
	return m
}

// getMeters returns the meters of the machine's limits. It locks only after those have changed.
func (m *limitMeters) getMeters() *meterSet {
	if set := m.current.Load(); set.table == m.machine.GetLimits() {
		return set
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if table := m.machine.GetLimits(); table != m.current.Load().table {
		m.current.Store(m.buildMeters(table))
	}
	return m.current.Load()
}

func (m *limitMeters) buildMeters(table *limit.Table) *meterSet {
	previous := map[limit.Subject]*limitMeter{}
	for _, meter := range m.current.Load().meters {
		previous[meter.limit.Subject] = meter
	}
	set, counters := &meterSet{table, map[*limit.Limit]*limitMeter{}}, map[keyrange.Prefix]*mvcc.PrefixCounter{}
	var scans []func()
	for _, listed := range table.List() {
		meter := previous[listed.Subject]
		if meter == nil || meter.limit != listed {
			meter = newLimitMeter(listed, meter)
		}
		if listed.MaxBytes != nil && meter.size == nil {
			ctx, markReady := context.WithTimeout(context.Background(), counterTimeout)
			size := &prefixSize{counter: mvcc.NewPrefixCounter(listed.Prefix), ready: ctx.Done()}
			meter.size, scans = size, append(scans, func() {
				defer markReady()
				size.isComplete.Store(m.machine.Store().FillCounter(size.counter) == nil)
			})
		}
		if meter.size != nil {
			counters[listed.Prefix] = meter.size.counter
		}
		set.meters[listed] = meter
	}
	m.machine.Store().SetPrefixCounters(counters)
	go func() {
		for _, scan := range scans {
			scan()
		}
	}()
	return set
}

// newLimitMeter takes over the size and the rejections of previous, which may be nil.
func newLimitMeter(metered *limit.Limit, previous *limitMeter) *limitMeter {
	meter := &limitMeter{limit: metered}
	if previous != nil && metered.MaxBytes != nil {
		meter.size = previous.size
	}
	for quantity := range limit.QuantityCount {
		if previous != nil {
			meter.rejectionCounts[quantity].Store(previous.rejectionCounts[quantity].Load())
		}
		if value := metered.GetValue(quantity); value != nil {
			rate := float64(*value)
			meter.buckets[quantity] = newTokenBucket(rate, rate, 0)
		}
	}
	return meter
}

// rateCharge is what a request takes of one rate.
type rateCharge struct {
	meter      *limitMeter
	quantity   limit.Quantity
	tokenCount float64
}

// tryTake lets a request that exceeds the whole burst pass once the bucket is full.
func (c rateCharge) tryTake(now time.Duration) bool {
	c.meter.mutex.Lock()
	defer c.meter.mutex.Unlock()
	bucket := &c.meter.buckets[c.quantity]
	if bucket.capacity == 0 || bucket.getTokens(now) < min(c.tokenCount, bucket.capacity) {
		return false
	}
	c.takeLocked(now, 1)
	return true
}

// take with a sign of -1 reverses tryTake.
func (c rateCharge) take(now time.Duration, sign float64) {
	c.meter.mutex.Lock()
	defer c.meter.mutex.Unlock()
	c.takeLocked(now, sign)
}

func (c rateCharge) takeLocked(now time.Duration, sign float64) {
	bucket := &c.meter.buckets[c.quantity]
	// A small request must not cancel the debt of a large one.
	bucket.maxDebt = max(maxDebtSeconds*bucket.tokensPerSecond+minDebtRequests*c.tokenCount, -bucket.getTokens(now))
	bucket.takeTokens(now, sign*c.tokenCount)
}

// takeAll takes all of charges, or none and returns a limit.ExceededError.
func takeAll(now time.Duration, charges []rateCharge) error {
	for index, charge := range charges {
		if !charge.tryTake(now) {
			for _, taken := range charges[:index] {
				taken.take(now, -1)
			}
			return limit.ExceededError{Limit: charge.meter.limit, Quantity: charge.quantity}
		}
	}
	return nil
}

// appendWriteCharges counts each put under a prefix, and a grant, as one write.
func (s *meterSet) appendWriteCharges(charges []rateCharge, addition *state.Addition) []rateCharge {
	var limits [4]*limit.Limit
	for _, matched := range addition.AppendLimits(limits[:0], s.table) {
		var putCount, byteCount int64
		for _, put := range addition.Puts {
			if matched.Prefix.Matches(put.Key) {
				putCount, byteCount = putCount+1, byteCount+put.Size.StoredBytes
			}
		}
		if matched.WritesPerSecond != nil {
			charges = append(charges, rateCharge{s.meters[matched], limit.WriteRate, float64(max(putCount, 1))})
		}
		if matched.WriteBytesPerSecond != nil && byteCount > 0 {
			charges = append(charges, rateCharge{s.meters[matched], limit.WriteByteRate, float64(byteCount)})
		}
	}
	return charges
}

func (s *meterSet) takeWriteRates(now time.Duration, addition *state.Addition) error {
	var charges [4]rateCharge
	return takeAll(now, s.appendWriteCharges(charges[:0], addition))
}

// recordMismatchedAddition counts an addition that another member has admitted.
func (s *meterSet) recordMismatchedAddition(now time.Duration, addition *state.Addition) {
	var charges [4]rateCharge
	for _, charge := range s.appendWriteCharges(charges[:0], addition) {
		charge.take(now, 1)
	}
}

// sizeClaims is the growth of one proposal under each prefix with limit.Bytes.
type sizeClaims []sizeClaim

type sizeClaim struct {
	size      *prefixSize
	byteCount int64
}

func (c sizeClaims) release() {
	for _, claim := range c {
		claim.size.inflightBytes.Add(-claim.byteCount)
	}
}

// claimBytes returns a limit.ExceededError if addition may grow a prefix beyond its limit. It counts the puts of all branches, and no deletes.
func (s *meterSet) claimBytes(store *mvcc.Store, addition *state.Addition) (claims sizeClaims, err error) {
	var limits [4]*limit.Limit
	for _, matched := range addition.AppendLimits(limits[:0], s.table) {
		size := s.meters[matched].size
		if size == nil {
			continue
		}
		growthBytes := measurePrefixGrowth(store, addition.Puts, matched.Prefix)
		if growthBytes == 0 {
			continue
		}
		<-size.ready
		claims = append(claims, sizeClaim{size, growthBytes})
		// In this order, a proposal that is applied meanwhile counts at least once.
		if size.inflightBytes.Add(growthBytes)+size.counter.GetBytes() > *matched.MaxBytes {
			claims.release()
			return nil, limit.ExceededError{Limit: matched, Quantity: limit.Bytes}
		}
	}
	return claims, nil
}

func measurePrefixGrowth(store *mvcc.Store, puts []mvcc.Put, prefix keyrange.Prefix) (growthBytes int64) {
	for _, put := range puts {
		if prefix.Matches(put.Key) && !put.KeepsValue {
			previous, _ := store.GetKeySize(put.Key)
			growthBytes += max(put.Size.StoredBytes-previous.StoredBytes, 0)
		}
	}
	return growthBytes
}
