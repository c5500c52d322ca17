package replica

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// stealPeriod is the time constant of the mean.
	stealPeriod = 2 * time.Second
	// A tick is late by up to timerTolerance on an idle machine.
	timerTolerance = 2 * time.Millisecond
	// maxStealPause keeps one long pause from counting for many seconds.
	maxStealPause = 100 * time.Millisecond
	// A write waits for about 20 wake-ups of threads, and as long again behind the writes that arrived meanwhile.
	stealFactor   = 40
	maxStealDelay = 4 * maxStealPause
)

// stealMeter estimates the latency that a write gains because the machine withholds CPU time.
// It takes the local ticks as a sample of all threads and members. See journal/cpu-steal.md.
type stealMeter struct {
	updatedAt time.Duration
	// meanWait, in seconds, is that of a thread that becomes runnable at a random time.
	meanWait float64
	delay    atomic.Int64
}

// update takes the total lateness of the ticks since its previous call.
func (m *stealMeter) update(now, lateness time.Duration) {
	pause := min(max(lateness-timerTolerance, 0), maxStealPause).Seconds()
	m.meanWait *= math.Exp(float64(m.updatedAt-now) / float64(stealPeriod))
	// The late tick stands for all that were due during the pause.
	m.meanWait += pause * (pause + TickInterval.Seconds()) / 2 / stealPeriod.Seconds()
	m.updatedAt = now
	m.delay.Store(int64(min(time.Duration(stealFactor*m.meanWait*float64(time.Second)), maxStealDelay)))
}

// getDelay is safe for concurrent use.
func (m *stealMeter) getDelay() time.Duration { return time.Duration(m.delay.Load()) }
