package replica

import (
	"time"
)

// batchDelayDivisor limits the delay to this fraction of the commit latency.
const batchDelayDivisor = 6

// batching delays new requests briefly while earlier writes are uncommitted, so
// that they share messages and wake-ups. A lone client is never delayed, and
// acknowledgements and commits never are. See journal/batching.md.
type batching struct {
	deadline time.Duration
	// commitLatency is a moving average of the time from append to commit,
	// sampled at one entry at a time.
	commitLatency time.Duration
	sampleIndex   uint64
	sampleTime    time.Duration
}

// isBatchDue reports whether this Step takes the waiting requests.
func (r *Replica) isBatchDue() bool {
	b := &r.batching
	if b.sampleIndex != 0 && r.status.CommitIndex >= b.sampleIndex {
		b.commitLatency += (r.now - b.sampleTime - b.commitLatency) / 8
		b.sampleIndex = 0
	}
	if r.now < b.deadline && r.status.LastIndex > r.status.CommitIndex {
		return false
	}
	r.inbox.isDelaying.Store(false)
	b.deadline = 0
	return true
}

// startBatchDelay follows a Step that sent requests.
func (r *Replica) startBatchDelay() {
	b := &r.batching
	if r.status.LastIndex == r.status.CommitIndex || r.config.MaxBatchDelay == 0 {
		return
	}
	if b.sampleIndex == 0 {
		b.sampleIndex, b.sampleTime = r.status.LastIndex, r.now
	}
	b.deadline = r.now + min(b.commitLatency/batchDelayDivisor, r.config.MaxBatchDelay)
	r.inbox.isDelaying.Store(true)
}
