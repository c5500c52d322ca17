package member

import (
	"context"
	"hash/maphash"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// A put with ignore_value takes a few bytes in the log. Its version counts the whole value,
// because a catch-up, a backup and the cleaner each store that again. The applier cannot bound
// those bytes, since members differ in a value's stored length, so the proposer does.
const (
	keptKeyCounterCount = 4096
	// Beyond maxMeasuredRepeats puts of one key in flight, each counts at least assumedValueBytes,
	// the default of --max-request-bytes. One larger put before them would otherwise be multiplied without a bound.
	maxMeasuredRepeats = 4
	assumedValueBytes  = 3 << 19
	// maxKeptValueShare is the share of a quota that commands larger than the growth window may reach.
	maxKeptValueShare = 1.2
)

var keptKeySeed = maphash.MakeSeed()

// keptKeyCounters counts this member's puts with ignore_value in flight, by the hash of their key.
type keptKeyCounters [keptKeyCounterCount]atomic.Int32

// keptKeys is one command's part of keptKeyCounters.
type keptKeys []*atomic.Int32

// addPuts returns what the values that addition keeps may grow by before it is applied.
func (c *keptKeyCounters) addPuts(addition *state.Addition) (keys keptKeys, growthBytes int64) {
	for _, put := range addition.Puts {
		if !put.KeepsValue {
			continue
		}
		counter := &c[maphash.Bytes(keptKeySeed, put.Key)%keptKeyCounterCount]
		keys = append(keys, counter)
		if counter.Add(1) > maxMeasuredRepeats {
			growthBytes += max(assumedValueBytes-put.Size.StoredBytes, 0)
		}
	}
	return keys, growthBytes
}

func (k keptKeys) release() {
	for _, counter := range k {
		counter.Add(-1)
	}
}

// measureKeptValues first applies every acknowledged write, because a lagging member has outdated values and an outdated usage.
func (n *node) measureKeptValues(ctx context.Context, addition *state.Addition) error {
	if !slices.ContainsFunc(addition.Puts, func(put mvcc.Put) bool { return put.KeepsValue }) {
		return nil
	}
	if err := n.member.WaitLinearizable(ctx); err != nil {
		return err
	}
	addition.MeasureKeptValues(n.machine.Store())
	return nil
}

// checkKeptValues returns ErrGRPCNoSpace if keptBytes exceed the growth window, and one such command of each voter would not fit.
func (n *node) checkKeptValues(keptBytes int64) error {
	if keptBytes <= n.growth.budget.GetLimitBytes() {
		return nil
	}
	sample := n.quota.takeSample()
	if !sample.fitsKeptValues(keptBytes * int64(n.replica.GetRaftStatus().Configuration.CountVoters())) {
		return rpctypes.ErrGRPCNoSpace
	}
	return nil
}

// fitsKeptValues reports whether byteCount more of history stays within maxKeptValueShare of the quotas that count history.
func (s *quotaSample) fitsKeptValues(byteCount int64) bool {
	usage := s.stats.GetQuotaUsage()
	if !s.isTrimmed() {
		usage = s.stats.GetCurrentUsage()
	}
	return float64(usage.RetainedBytes+byteCount) <= maxKeptValueShare*float64(s.limit.RetainedBytes) &&
		float64(usage.DiskBytes+byteCount) <= maxKeptValueShare*float64(s.limit.DiskBytes)
}
