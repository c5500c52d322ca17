// Package timeline records when a member passes each stage of a write. `steadykv-bench run --breakdown`
// joins the recordings of all members. See journal/where-the-time-goes.md.
package timeline

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Path starts a recording with POST. DELETE ends it and returns its events as JSON.
	Path = "/debug/timeline"
	// maxEventCount bounds a recording to 48 MiB, which holds about 100 s at 75,000 writes/s.
	maxEventCount = 1 << 20
	// sampleInterval is the distance between the revisions whose calls are recorded.
	sampleInterval = 32
)

// Kind is a stage of a write.
type Kind uint8

const (
	// CallQueued lasts from the read of the call that wrote Revision to the start of its handler.
	CallQueued Kind = iota
	// CallProposed lasts from that handler's proposal until it runs again with the result.
	CallProposed
	// BatchSent is the transmission to the leader of the batch whose sequence is ID.
	BatchSent
	// Appended means that the log in memory ends at Index, and that its write is ID.
	Appended
	// Synced is the write and the sync that made the writes up to ID durable.
	Synced
	// Committed means that the entries up to Index are queued for the applier.
	Committed
	// Applied is the application of the entry at Index, which ended at Revision. ID is its sequence if this member proposed it.
	Applied
	// Dispatched is a step of the watch dispatcher that ended at Revision.
	Dispatched
)

// Event is one stage. Start and End are Unix nanoseconds, and Start is 0 for an instant.
type Event struct {
	Kind     Kind   `json:"kind"`
	Index    uint64 `json:"index,omitzero"`
	Revision int64  `json:"revision,omitzero"`
	ID       uint64 `json:"id,omitzero"`
	Start    int64  `json:"start,omitzero"`
	End      int64  `json:"end"`
}

// GetTimestamp converts instant for an Event.
func GetTimestamp(instant time.Time) int64 {
	return instant.UnixNano() //nolint:forbidigo // Processes compare these times, and no decision depends on them.
}

// IsSampled reports whether members and the benchmark record the call that wrote revision.
func IsSampled(revision int64) bool { return revision%sampleInterval == 0 }

// Recorder collects events between Start and Stop. Otherwise each method costs one atomic load, and reads no clock.
// A nil Recorder is never active. All methods are safe for concurrent use.
type Recorder struct {
	isActive atomic.Bool
	mutex    sync.Mutex
	events   []Event
}

// Start begins a recording, which replaces any other. It ends by itself at maxEventCount.
func (r *Recorder) Start() {
	events := make([]Event, 0, maxEventCount)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = events
	r.isActive.Store(true)
}

// Stop ends the recording and returns its events.
func (r *Recorder) Stop() []Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	events := r.events
	r.events = nil
	r.isActive.Store(false)
	return events
}

// IsActive reports whether Record keeps events.
func (r *Recorder) IsActive() bool { return r != nil && r.isActive.Load() }

// ReadClock returns a value for Event.Start, or 0 unless IsActive.
func (r *Recorder) ReadClock() int64 {
	if !r.IsActive() {
		return 0
	}
	return GetTimestamp(time.Now())
}

// Record adds event. An End of 0 stands for the current time.
func (r *Recorder) Record(event Event) {
	if !r.IsActive() {
		return
	}
	if event.End == 0 {
		event.End = GetTimestamp(time.Now())
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.events) == cap(r.events) {
		r.isActive.Store(false)
		return
	}
	r.events = append(r.events, event)
}
