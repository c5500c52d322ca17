package admission

import (
	"context"
	"time"

	"steadykv.example/steadykv/internal/base/fairness"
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
}

// Acquire waits for a time slice, unless the current one still lasts.
func (p *Processor) Acquire(ctx context.Context, account *Account) error {
	if p.slots != nil && time.Since(p.startTime) < timeSlice {
		return nil
	}
	p.Release()
	shared := &account.clients.processors
	if err := account.runInTurn(ctx, &shared.turns, int64(timeSlice), func() error { return shared.slots.Acquire(ctx) }); err != nil {
		return err
	}
	*p = Processor{shared.slots, time.AfterFunc(maxSlotDuration, shared.slots.Release), time.Now()}
	return nil
}

// Release ends the time slice. It does not write to the zero value.
func (p *Processor) Release() {
	if p.slots == nil {
		return
	}
	if p.expiry.Stop() {
		p.slots.Release()
	}
	*p = Processor{}
}
