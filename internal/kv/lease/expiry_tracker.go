package lease

import (
	"math/bits"
	"time"
)

const (
	// maxDueLeases bounds the leases that are ordered by size for their expiry, and
	// maxClassifiedLeases those that one TakeExpired adds. The others wait in order of deadline.
	maxDueLeases        = 1 << 16
	maxClassifiedLeases = 1 << 13
	// maxSweptQueues keeps a call that updates deadlines to a few milliseconds.
	maxSweptQueues = 1 << 11
	// maxOverdueCount bounds the result of CountOverdue, and so its cost.
	maxOverdueCount = 10_000
)

// Status is what an ExpiryTracker knows about a lease ID.
type Status uint8

const (
	// StatusUnknown means that the lease was never added, or was removed.
	StatusUnknown Status = iota
	// StatusLive means that the lease can be renewed.
	StatusLive
	// StatusExpiring means that TakeExpired returned the lease and its
	// revocation or checkpoint is not applied yet. That can still be lost with the
	// term, so the caller must report neither a renewal nor "not found".
	StatusExpiring
)

// ExpiryTracker holds the deadlines of leases on the leader. It is deterministic and
// not safe for concurrent use. The now arguments must never decrease. The zero
// value is empty.
//
// Leases with the same TTL, checkpoint and carrier expire in the order of their last renewal, so
// they share a queue, and heaps order only the queues. A renewal takes constant
// time for a fixed number of distinct TTLs. Only Restart visits all queues.
type ExpiryTracker struct {
	timers   map[int64]*timer    // by lease ID
	queues   map[queueKey]*queue // only queues that are not empty
	carriers map[uint64]*carrier // by member ID
	order    queueSet
	// expiring lists the timers that TakeExpired returned, and retries those
	// that it must return again.
	expiring, retries queue
	// due has live timers whose deadline has passed, by the bit length of their key count.
	due [bits.UintSize]queue
	// restartTime is the earliest time from which any TTL counts.
	restartTime     time.Duration
	usesCheckpoints bool
}

type timer struct {
	lease Lease
	// renewTime is the time of the last renewal, plus elapsedSeconds.
	renewTime time.Duration
	// lastRenewalTime is that of the last renewal itself. Neither a checkpoint nor a restart moves it.
	lastRenewalTime time.Duration
	// elapsedSeconds is the applied checkpoint, and pendingSeconds the one that an expiring timer waits for, or pendingExpiry.
	elapsedSeconds, pendingSeconds int64
	// carrier is nil before the first renewal. unhealthyTimeAtRenewal is its total at renewTime.
	carrier                *carrier
	unhealthyTimeAtRenewal time.Duration
	queue                  *queue
	previous, next         *timer
	// checksum is the result of computeChecksum.
	checksum uint64
}

// Restart replaces all leases and starts each TTL in full at now. It forgets
// which leases were expiring, so it is only for the start of a term, after an
// entry of that term was applied. Within a term, use Extend.
func (k *ExpiryTracker) Restart(now time.Duration, leases []Lease) {
	*k = ExpiryTracker{timers: make(map[int64]*timer, len(leases)), queues: map[queueKey]*queue{}, carriers: map[uint64]*carrier{}, order: newQueueSet(), restartTime: now, usesCheckpoints: k.usesCheckpoints}
	timers := make([]timer, len(leases))
	for index, lease := range leases {
		timers[index].initialize(lease)
		k.timers[lease.ID] = &timers[index]
		k.start(now, &timers[index])
	}
}

// Load is Restart with the leases and the checkpoints of table.
func (k *ExpiryTracker) Load(now time.Duration, table *Table) {
	table = table.Clone()
	k.Restart(now, table.List())
	k.Apply(now, table.ListCheckpoints())
}

// StartTerm is Restart for an ExpiryTracker that received every Change while its member
// was a follower. Its cost does not depend on the number of leases that are not due.
func (k *ExpiryTracker) StartTerm(now time.Duration) {
	k.startAll(now, &k.expiring)
	k.startAll(now, &k.retries)
	k.Extend(now)
}

func (k *ExpiryTracker) startAll(now time.Duration, list *queue) {
	for started := list.head; started != nil; started = list.head {
		k.unlink(started)
		k.start(now, started)
	}
}

// Extend starts the TTL of every live lease again at now, after the leader was
// paused or without a quorum. Expiring leases stay expiring, because their
// expiry can still commit.
func (k *ExpiryTracker) Extend(now time.Duration) {
	k.restartTime = now
	for _, c := range k.carriers {
		c.unhealthyTimeAtRestart = c.getUnhealthyTime(now)
	}
	for class := range k.due {
		k.startAll(now, &k.due[class])
	}
	k.updateAllDeadlines()
}

// updateAllDeadlines follows a change that affects many queues. HasDue continues it beyond maxSweptQueues.
func (k *ExpiryTracker) updateAllDeadlines() {
	k.order.needsSweep = true
	k.advanceSweep()
}

// advanceSweep corrects some of the times that updateAllDeadlines has left outdated. Those only delay an expiry.
func (k *ExpiryTracker) advanceSweep() {
	for range maxSweptQueues {
		swept := k.order.takeUnswept()
		if swept == nil {
			return
		}
		k.updateDeadline(swept)
		// An outdated first queue hides those that are due.
		k.updateDeadline(k.order.getFirst(orderByDeadline))
	}
}

// Apply applies changes in order.
func (k *ExpiryTracker) Apply(now time.Duration, changes []Change) {
	for _, change := range changes {
		switch {
		case change.IsRevoked:
			k.Remove(change.ID)
		case change.IsCheckpoint:
			k.applyCheckpoint(now, change)
		default:
			k.Add(now, change.Lease)
		}
	}
}

// Add starts the TTL of lease at now. Adding the same grant again does nothing.
func (k *ExpiryTracker) Add(now time.Duration, lease Lease) {
	if existing := k.timers[lease.ID]; existing != nil && existing.lease == lease {
		return
	}
	if k.timers == nil {
		k.Restart(k.restartTime, nil)
	}
	k.Remove(lease.ID)
	added := new(timer)
	added.initialize(lease)
	k.timers[lease.ID] = added
	k.start(now, added)
}

// Remove forgets the lease with id, if it is known.
func (k *ExpiryTracker) Remove(id int64) {
	if removed := k.timers[id]; removed != nil {
		k.unlink(removed)
		delete(k.timers, id)
	}
}

// Renew starts the TTL of a live lease again at now, and returns it in seconds.
// carrierID is the member that received the renewal from the client. A lease
// with a checkpoint is expiring until that is cleared, so the caller repeats the renewal.
func (k *ExpiryTracker) Renew(now time.Duration, id int64, carrierID uint64) (ttl int64, status Status) {
	renewed := k.timers[id]
	status = k.getStatus(renewed)
	if status != StatusLive {
		return 0, status
	}
	if renewed.elapsedSeconds > 0 {
		k.unlink(renewed)
		renewed.pendingSeconds = 0
		k.retries.push(renewed)
		return 0, StatusExpiring
	}
	if queue := renewed.queue; queue.ttl == 0 || renewed.carrier == nil || renewed.carrier.id != carrierID {
		k.unlink(renewed)
		renewed.carrier = k.findOrAddCarrier(carrierID)
		k.start(now, renewed)
	} else {
		queue.remove(renewed)
		renewed.markRenewed(now)
		queue.push(renewed)
		k.updateDeadline(queue)
	}
	return renewed.lease.TTL, StatusLive
}

// GetRemaining returns the time until the deadline of the lease with id, which
// is 0 unless it is live, and its granted TTL in seconds.
func (k *ExpiryTracker) GetRemaining(now time.Duration, id int64) (remaining time.Duration, ttl int64, status Status) {
	found := k.timers[id]
	switch status = k.getStatus(found); status {
	case StatusLive:
		seconds := k.getRemainingSeconds(found)
		return max(0, min(k.getPeriodEnd(found, seconds), k.getDeadlineAt(now, found, seconds))-now), found.lease.TTL, status
	case StatusExpiring:
		return 0, found.lease.TTL, status
	default:
		return 0, 0, status
	}
}

// HasDue reports whether TakeExpired at now would return a lease. A leader must call it periodically.
func (k *ExpiryTracker) HasDue(now time.Duration) bool {
	k.advanceSweep()
	return k.retries.head != nil || k.hasUnclassified(now) || k.countClassified() > 0
}

func (k *ExpiryTracker) hasUnclassified(now time.Duration) bool {
	first := k.order.getFirst(orderByDeadline)
	return first != nil && k.getDeadline(first.head) <= now
}

func (k *ExpiryTracker) countClassified() (count int) {
	for class := range k.due {
		count += k.due[class].length
	}
	return count
}

// TakeExpired marks leases whose deadline or next checkpoint is at or before roundStart as expiring, and
// returns them. It takes small leases first, until their number plus that of their keys
// reaches maxCost. The others stay live. roundStart is when a quorum round that has since
// confirmed this leader began, and must never decrease.
func (k *ExpiryTracker) TakeExpired(roundStart time.Duration, maxCost int, countKeys func(id int64) int) []Lease {
	countDeletions := func(due *timer) int {
		if due.pendingSeconds != pendingExpiry {
			return 0
		}
		return countKeys(due.lease.ID)
	}
	for count := min(maxClassifiedLeases, maxDueLeases-k.countClassified()); count > 0 && k.hasUnclassified(roundStart); count-- {
		due := k.order.getFirst(orderByDeadline).head
		due.verifyChecksum()
		k.unlink(due)
		due.pendingSeconds = pendingExpiry
		if seconds, isLast := k.getPeriod(due); !isLast {
			due.pendingSeconds = due.elapsedSeconds + seconds
		}
		k.due[bits.Len(uint(countDeletions(due)))].push(due)
	}
	var expired []Lease
	cost := 0
	takeFrom := func(list *queue) {
		for due := list.head; due != nil && cost < maxCost; due = list.head {
			k.unlink(due)
			k.expiring.push(due)
			expired, cost = append(expired, due.lease), cost+1+countDeletions(due)
		}
	}
	takeFrom(&k.retries)
	for class := range k.due {
		takeFrom(&k.due[class])
	}
	return expired
}

// RetryExpiry makes TakeExpired return leases again, after the proposal of
// their expiry failed. They stay expiring.
func (k *ExpiryTracker) RetryExpiry(leases []Lease) {
	for _, lease := range leases {
		if found := k.timers[lease.ID]; found != nil && found.lease == lease && found.queue == &k.expiring {
			k.unlink(found)
			k.retries.push(found)
		}
	}
}

// Len returns the number of live and expiring leases.
func (k *ExpiryTracker) Len() int { return len(k.timers) }

// CountOverdue returns the number of live leases whose last renewal known to
// this ExpiryTracker is more than one TTL before now. They are live because StartTerm
// or Extend moved their deadline, or they have grace. It counts up to maxOverdueCount.
func (k *ExpiryTracker) CountOverdue(now time.Duration) int {
	count := 0
	k.order.heaps[orderByTTLEnd].visitBefore(now, 0, func(visited *queue) bool {
		for current := visited.head; current != nil && count < maxOverdueCount && k.getTTLEnd(current) < now; current = current.next {
			count++
		}
		return count < maxOverdueCount
	})
	return count
}

// getTTLEnd returns the expiry of live without grace and without a restart.
func (k *ExpiryTracker) getTTLEnd(live *timer) time.Duration {
	return live.renewTime + time.Duration(k.getRemainingSeconds(live))*time.Second
}

func (k *ExpiryTracker) getTimes(q *queue) [heapOrderCount]time.Duration {
	return [...]time.Duration{orderByDeadline: k.getDeadline(q.head), orderByTTLEnd: k.getTTLEnd(q.head)}
}

func (k *ExpiryTracker) getStatus(found *timer) Status {
	switch {
	case found == nil:
		return StatusUnknown
	case found.queue == &k.expiring, found.queue == &k.retries:
		return StatusExpiring
	default:
		return StatusLive
	}
}

func (t *timer) markRenewed(now time.Duration) {
	t.setPeriod(now, t.elapsedSeconds)
	t.lastRenewalTime, t.unhealthyTimeAtRenewal = now, t.carrier.getUnhealthyTime(now)
}

func (k *ExpiryTracker) start(now time.Duration, started *timer) {
	started.markRenewed(now)
	k.enqueue(started)
}

// enqueue puts an unlinked timer at the end of the queue for its queueKey.
func (k *ExpiryTracker) enqueue(started *timer) {
	key := queueKey{started.lease.TTL, started.elapsedSeconds, started.carrier}
	if existing := k.queues[key]; existing != nil {
		existing.push(started)
		return
	}
	created := &queue{queueKey: key}
	created.push(started)
	created.times = k.getTimes(created)
	k.queues[key] = created
	k.order.add(created)
}

func (k *ExpiryTracker) unlink(linked *timer) {
	queue := linked.queue
	queue.remove(linked)
	switch {
	case queue.ttl == 0:
	case queue.head == nil:
		k.order.remove(queue)
		delete(k.queues, queue.queueKey)
	default:
		k.updateDeadline(queue)
	}
}

func (k *ExpiryTracker) updateDeadline(changed *queue) {
	k.order.setTimes(changed, k.getTimes(changed))
}
