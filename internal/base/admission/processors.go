package admission

import (
	"context"
	"time"

	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/processors"
)

const (
	// timeSlice is the time after which a call passes its slot to the next one.
	timeSlice = 2 * time.Millisecond
	// maxSlotDuration keeps a call that waits for a disk or a peer from blocking others.
	maxSlotDuration = 250 * time.Millisecond
)

// processorSlots bounds the processors that scan keys and build large responses. The Go
// scheduler has no priorities, so only the remaining ones keep heartbeats and small calls on time.
type processorSlots struct {
	slots *Budget
	turns fairness.Turns
}

// Processor is one goroutine's claim to a processor. The zero value holds none.
type Processor struct {
	slots     *Budget
	expiry    *time.Timer
	startTime time.Time
	// sliceCount outlasts Release.
	sliceCount int
}

// Acquire waits for a time slice, unless the current one still lasts.
func (p *Processor) Acquire(ctx context.Context, account *Account) error {
	if p.slots != nil && time.Since(p.startTime) < timeSlice {
		return nil
	}
	p.Release()
	shared := &account.clients.processors
	turn := fairness.Turn{Cost: int64(timeSlice), EarlierCount: p.sliceCount}
	if err := account.runInTurn(ctx, &shared.turns, turn, func() error { return shared.acquireSlot(ctx) }); err != nil {
		return err
	}
	processors.PrepareLongWork()
	*p = Processor{shared.slots, time.AfterFunc(maxSlotDuration, shared.slots.Release), time.Now(), p.sliceCount + 1}
	return nil
}

// acquireSlot lets all other work precede the time slice, which matters if the slots are all processors.
func (s *processorSlots) acquireSlot(ctx context.Context) error {
	err := s.slots.Acquire(ctx)
	if err == nil {
		processors.YieldToNetwork()
	}
	return err
}

// IsWaitingForProcessor reports whether a call of a waits for a time slice.
func (a *Account) IsWaitingForProcessor() bool { return a.clients.processors.turns.HasConnection(a.id) }

// Release ends the time slice. It does not write to the zero value.
func (p *Processor) Release() {
	if p.slots == nil {
		return
	}
	if p.expiry.Stop() {
		p.slots.Release()
	}
	*p = Processor{sliceCount: p.sliceCount}
}
