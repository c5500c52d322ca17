package admission

import (
	"context"
	"time"

	"steadykv.example/steadykv/internal/base/fairness"
)

// The size classes of a SizedBudget.
const (
	classSmall = iota
	classMedium
	classLarge
	// classLasting is for streams that keep their memory for as long as their clients choose.
	classLasting
	sizeClassCount
)

const (
	// MaxSmallBytes is the largest small reservation.
	MaxSmallBytes = 256 << 10
	// A budget's limit divided by mediumDivisor is its largest medium reservation.
	mediumDivisor = 64
)

// SizedBudget has a part for each size class, so that no reservation waits behind a much
// larger one. A small reservation within its connection's fair share never waits, and any
// other counts as medium. Flows take turns in the queues of the other classes.
type SizedBudget struct {
	index          int
	maxMediumBytes int64
	classes        [sizeClassCount]*ByteBudget
	turns          [sizeClassCount]fairness.Turns
}

func newSizedBudget(index int, limitBytes int64) *SizedBudget {
	var lastingBytes int64
	if index == responsesIndex {
		lastingBytes = limitBytes / 8
	}
	return &SizedBudget{index: index, maxMediumBytes: max(limitBytes/mediumDivisor, MaxSmallBytes), classes: [...]*ByteBudget{
		NewByteBudget(limitBytes / 8), NewByteBudget(limitBytes/4 - lastingBytes), NewByteBudget(limitBytes / 8 * 5), NewByteBudget(lastingBytes),
	}}
}

// Reservation is a part of a SizedBudget. The zero value holds nothing.
type Reservation struct {
	budget    *SizedBudget
	account   *Account
	class     int
	byteCount int64
}

// GetByteCount returns the size of r.
func (r *Reservation) GetByteCount() int64 { return r.byteCount }

// Release returns the bytes of r, and resets it. It does not write to the zero value.
func (r *Reservation) Release() {
	if r.budget != nil {
		r.account.heldBytes[r.budget.index][r.class].Add(-r.byteCount)
		r.budget.classes[r.class].Release(r.byteCount)
		*r = Reservation{}
	}
}

func (b *SizedBudget) selectClass(account *Account, byteCount int64) int {
	switch small := b.classes[classSmall]; {
	case byteCount > b.maxMediumBytes:
		return classLarge
	case byteCount <= MaxSmallBytes && fitsFairShare(account.heldBytes[b.index][classSmall].Load()+byteCount, baseShareBytes,
		small.limitBytes-small.GetUsedBytes()-byteCount, small.limitBytes):
		return classSmall
	}
	return classMedium
}

func (b *SizedBudget) recordReservation(account *Account, class int, byteCount int64) Reservation {
	account.heldBytes[b.index][class].Add(byteCount)
	return Reservation{b, account, class, byteCount}
}

// Add counts bytes that are already allocated, even beyond the limit.
func (b *SizedBudget) Add(account *Account, byteCount int64) Reservation {
	class := b.selectClass(account, byteCount)
	b.classes[class].Add(byteCount)
	return b.recordReservation(account, class, byteCount)
}

// TryReserve fails if Reserve would wait.
func (b *SizedBudget) TryReserve(account *Account, byteCount int64) (_ Reservation, isReserved bool) {
	class := b.selectClass(account, byteCount)
	if class == classSmall {
		b.classes[class].Add(byteCount)
	} else if !b.classes[class].TryReserve(byteCount) {
		return Reservation{}, false
	}
	return b.recordReservation(account, class, byteCount), true
}

// Reserve waits until byteCount fits into its class. It fails only if ctx ends.
func (b *SizedBudget) Reserve(ctx context.Context, account *Account, byteCount int64) (Reservation, error) {
	if reserved, isReserved := b.TryReserve(account, byteCount); isReserved {
		return reserved, nil
	}
	return b.reserveInClass(ctx, account, max(b.selectClass(account, byteCount), classMedium), byteCount)
}

// ReserveForStream is Reserve for the buffers of a stream that holds them until its end. Only other such streams wait for it.
func (b *SizedBudget) ReserveForStream(ctx context.Context, account *Account, byteCount int64) (Reservation, error) {
	return b.reserveInClass(ctx, account, classLasting, byteCount)
}

// ReserveForYieldingStream is Reserve for the buffers of a stream that releases them between its messages while HasLargeWaiters.
func (b *SizedBudget) ReserveForYieldingStream(ctx context.Context, account *Account, byteCount int64) (Reservation, error) {
	return b.reserveInClass(ctx, account, classLarge, byteCount)
}

// HasLargeWaiters reports whether a large reservation, or that of a stream, waits.
func (b *SizedBudget) HasLargeWaiters() bool { return b.classes[classLarge].waitingCount.Load() > 0 }

func (b *SizedBudget) reserveInClass(ctx context.Context, account *Account, class int, byteCount int64) (Reservation, error) {
	if err := account.runInTurn(ctx, &b.turns[class], fairness.Turn{Cost: byteCount}, func() error { return b.classes[class].Reserve(ctx, byteCount) }); err != nil {
		return Reservation{}, err
	}
	return b.recordReservation(account, class, byteCount), nil
}

// GetUsedBytes returns the sum of all reservations.
func (b *SizedBudget) GetUsedBytes() (usedBytes int64) {
	for _, class := range b.classes {
		usedBytes += class.GetUsedBytes()
	}
	return usedBytes
}

// isBlockedBy reports whether account holds memory that another reservation waits for.
func (b *SizedBudget) isBlockedBy(account *Account) bool {
	// One large reservation may exceed its class.
	for class, toleratedBytes := range [sizeClassCount]int64{classLarge: account.clients.maxResponseBytes, classLasting: account.clients.maxResponseBytes} {
		if account.heldBytes[b.index][class].Load() > 0 && b.classes[max(class, classMedium)].IsExhausted(toleratedBytes) {
			return true
		}
	}
	return false
}

// FlowSource is the value of FlowSourceKey in the context of a call whose request is known.
type FlowSource interface {
	GetFlow() fairness.Flow
	// GetRejectionTime returns fairness.Turn.RejectionTime.
	GetRejectionTime() time.Time
}

// FlowSourceKey is a context key.
type FlowSourceKey struct{}

// runInTurn calls wait in the turn of a's call with ctx. Without a FlowSource, connections take turns.
func (a *Account) runInTurn(ctx context.Context, turns *fairness.Turns, turn fairness.Turn, wait func() error) error {
	turn.Connection, turn.GetFlow = a.id, func() fairness.Flow { return fairness.NewFlow(fairness.Class{Connection: a.id}) }
	if source, hasSource := ctx.Value(FlowSourceKey{}).(FlowSource); hasSource {
		turn.GetFlow, turn.RejectionTime = source.GetFlow, source.GetRejectionTime()
	}
	return turns.RunInTurn(ctx, turn, wait)
}
