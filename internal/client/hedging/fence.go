package hedging

import "sync"

// The numbers of a write are 2^headroomBitsPerRejection times further ahead after each rejection, up to 2^maxHeadroomBits.
// Frequent abandonments would otherwise starve a write that is always overtaken, such as a large one.
const headroomBitsPerRejection, maxHeadroomBits = 16, 32

// Fence numbers the copies of a proxy's writes for requestid.Fence. It is safe for concurrent use.
type Fence struct {
	mutex sync.Mutex
	// floor is the highest number of an abandoned write, and at most lastNumber.
	floor, lastNumber uint64
}

// FencedWrite is one write in the order of a Fence. It is safe for concurrent use.
type FencedWrite struct {
	Fence *Fence
	// number is the highest of a copy that may take effect, or 0. Fence.mutex guards it and rejectionCount.
	number         uint64
	rejectionCount int
}

// NumberCopy returns the fields of requestid.Fence for a new copy. The copy may be sent
// only if the write's caller is found waiting afterwards, so that Abandon covers it.
func (w *FencedWrite) NumberCopy() (floor, number uint64) {
	f := w.Fence
	f.mutex.Lock()
	defer f.mutex.Unlock()
	number = f.lastNumber + 1<<min(headroomBitsPerRejection*w.rejectionCount, maxHeadroomBits)
	f.lastNumber++
	w.number = max(w.number, number)
	return f.floor, number
}

// RecordRejection follows requestid.ErrFenced.
func (w *FencedWrite) RecordRejection() {
	w.Fence.mutex.Lock()
	defer w.Fence.mutex.Unlock()
	w.rejectionCount++
}

// Finish says that no copy will take effect any more.
func (w *FencedWrite) Finish() {
	w.Fence.mutex.Lock()
	defer w.Fence.mutex.Unlock()
	w.number = 0
}

// Abandon keeps the copies from taking effect after any that is numbered from now on. It does nothing after Finish.
func (w *FencedWrite) Abandon() {
	f := w.Fence
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.floor = max(f.floor, w.number)
	f.lastNumber = max(f.lastNumber, f.floor)
}
