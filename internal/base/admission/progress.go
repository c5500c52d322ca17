package admission

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// While others wait for memory that a connection holds, it is evicted
	// unless it transfers minProgressBytes in each progressInterval.
	progressInterval = 2 * time.Second
	minProgressBytes = 1 << 20
	// UnreadTimeout is the same limit for one stream that makes no progress. It leaves a stalled connection to the eviction.
	UnreadTimeout = 2 * progressInterval
	// MinProgressRate is that limit in bytes per second.
	MinProgressRate = minProgressBytes / int(progressInterval/time.Second)
	// The checks that begin within progressBatchDuration share a timer.
	progressBatchDuration = progressInterval / 32
)

// transfer is the messages of one direction that wait for a client.
type transfer struct {
	messageCount atomic.Int32
	// isMonitored is set while a progress check is scheduled. hasEmptied is set if
	// messageCount was 0 since the previous one.
	isMonitored, hasEmptied atomic.Bool
}

// StartSend counts a response as waiting for the client, until FinishSend.
func (a *Account) StartSend() { a.startTransfer(responsesIndex) }

// FinishSend follows each StartSend.
func (a *Account) FinishSend() { a.finishTransfer(responsesIndex) }

func (a *Account) startTransfer(budgetIndex int) {
	a.transfers[budgetIndex].messageCount.Add(1)
	a.scheduleProgressCheck(budgetIndex)
}

func (a *Account) finishTransfer(budgetIndex int) {
	if t := &a.transfers[budgetIndex]; t.messageCount.Add(-1) == 0 {
		t.hasEmptied.Store(true)
	}
}

func (a *Account) getTransferredBytes(budgetIndex int) int64 {
	if budgetIndex == bodiesIndex {
		return a.receivedBytes.Load()
	}
	return a.link.GetWrittenBytes()
}

// progressCheck has the result of getTransferredBytes at the start of a progressInterval.
type progressCheck struct {
	account     *Account
	budgetIndex int
	startOffset int64
}

// progressBatch collects the checks for the next timer, at most one for each transfer.
type progressBatch struct {
	mutex  sync.Mutex
	checks []progressCheck
}

// scheduleProgressCheck starts a check, which repeats while the transfer has messages.
func (a *Account) scheduleProgressCheck(budgetIndex int) {
	t, batch := &a.transfers[budgetIndex], &a.clients.progressChecks
	if t.isMonitored.Load() || t.isMonitored.Swap(true) {
		return
	}
	t.hasEmptied.Store(false)
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	batch.checks = append(batch.checks, progressCheck{a, budgetIndex, a.getTransferredBytes(budgetIndex)})
	if len(batch.checks) == 1 {
		time.AfterFunc(progressBatchDuration, batch.runChecks)
	}
}

func (b *progressBatch) runChecks() {
	b.mutex.Lock()
	checks := b.checks
	b.checks = make([]progressCheck, 0, len(checks))
	b.mutex.Unlock()
	time.Sleep(progressInterval)
	for _, check := range checks {
		check.evictIfStalled()
	}
}

// BlocksOthers reports whether a holds memory that others wait for, or more calls than it could now open.
func (a *Account) BlocksOthers() bool {
	c := a.clients
	return c.Bodies.isBlockedBy(a) || c.Decoded.isBlockedBy(a) || c.Responses.isBlockedBy(a) || a.HasManyCalls() && !a.canCharge(CallWorking, 0)
}

// BlocksOtherConnections reports whether a holds over an eighth of the memory for large responses or for
// streams, and another connection waits for that memory. Up to an eighth, any reservation fits.
func (a *Account) BlocksOtherConnections() bool {
	responses := a.clients.Responses
	return slices.ContainsFunc([]int{classLarge, classLasting}, func(class int) bool {
		return a.heldBytes[responsesIndex][class].Load() > responses.classes[class].limitBytes/8 && responses.turns[class].HasOtherConnection(a.id)
	})
}

func (c progressCheck) evictIfStalled() {
	a, t := c.account, &c.account.transfers[c.budgetIndex]
	progressBytes := a.getTransferredBytes(c.budgetIndex) - c.startOffset
	isStalled := !t.hasEmptied.Load() && progressBytes < minProgressBytes
	t.isMonitored.Store(false)
	switch {
	case t.messageCount.Load() == 0:
	case isStalled && a.BlocksOthers():
		subject := [...]string{bodiesIndex: "sent", responsesIndex: "read"}[c.budgetIndex]
		a.link.Evict(fmt.Errorf("it %s %d bytes in %v while others waited for its memory; see --max-inflight-bytes and --max-inflight-response-bytes",
			subject, progressBytes, progressInterval))
	default:
		a.scheduleProgressCheck(c.budgetIndex)
	}
}
