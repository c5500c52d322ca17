package member

import "time"

const (
	// maxBurstDuration bounds the time for which the first request of a burst waits for the last.
	maxBurstDuration = time.Millisecond
	// burstEndDelay lets the handlers that run at the end of a burst submit their requests.
	burstEndDelay = 50 * time.Microsecond
)

// Batcher aligns the member's batches with the reads of its clients' sockets, so that a request does not wait for both.
// It implements frontend.Batcher. See journal/write-cpu.md.
type Batcher struct{ member *Member }

// GetBatcher returns the Batcher of m.
func (m *Member) GetBatcher() Batcher { return Batcher{m} }

// IsBatching reports whether requests wait for about a millisecond, because earlier writes are uncommitted.
func (b Batcher) IsBatching() bool {
	n := b.member.node.Load()
	return n != nil && n.replica.GetBatchDelay() >= maxBatchDelay/2
}

// BeginBurst makes new requests wait for EndBurst. IsBatching must have been true once.
func (b Batcher) BeginBurst() { b.moveDeadline(maxBurstDuration) }

// EndBurst sends the requests since BeginBurst.
func (b Batcher) EndBurst() { b.moveDeadline(burstEndDelay) }

func (b Batcher) moveDeadline(delay time.Duration) {
	n := b.member.node.Load()
	n.replica.MoveBatchDeadline(n.getTime() + delay)
}
