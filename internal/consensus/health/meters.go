package health

import (
	"math/bits"
	"time"
)

// Loss is counted over two windows of probes: a short one that reacts quickly to
// heavy loss, and a long one that separates 5% from a background of 1%.
const (
	shortWindow = iota
	longWindow
	windowCount

	shortWindowProbes = 40
	longWindowProbes  = 512
)

const (
	// roundTripPeriod is half the span of a link's recent minimum round trip. It covers
	// the time from the first slow sample to the routing policy's decision.
	roundTripPeriod = 300 * time.Millisecond
	// minOvertakingTime is the fall of a link's delay from which a gap in its probes is no loss.
	minOvertakingTime   = 50 * time.Millisecond
	distanceSampleCount = 4
	// diskPeriod is half the span over which the longest and the slow syncs are kept.
	diskPeriod = 5 * time.Second
	// syncMeanWeight is the inverse weight of a sample in the mean sync duration.
	syncMeanWeight = 16
)

// lossCount is the number of probes lost out of those expected.
type lossCount struct{ lost, expected int }

func (c *lossCount) add(other lossCount) {
	c.lost += other.lost
	c.expected += other.expected
}

func (c lossCount) getRate() float64 { return float64(c.lost) / float64(max(c.expected, 1)) }

// sequenceWindow finds gaps in a peer's probe numbers. Unlike silence, gaps do
// not appear when the sender or the receiver is descheduled.
type sequenceWindow struct {
	first, newest uint64
	// lost has bit i set if probe newest-i is missing.
	lost [longWindowProbes / 64]uint64
}

// add records the probe number sequence and reports whether it is the newest.
func (w *sequenceWindow) add(sequence uint64) bool {
	if sequence <= w.newest {
		if offset := w.newest - sequence; offset < longWindowProbes {
			w.lost[offset/64] &^= 1 << (offset % 64)
		}
		return false
	}
	if w.newest == 0 {
		w.first, w.newest = sequence, sequence-1
	}
	for range min(sequence-w.newest, longWindowProbes) {
		carry := uint64(1)
		for i, word := range w.lost {
			w.lost[i], carry = word<<1|carry, word>>63
		}
	}
	w.lost[0] &^= 1
	w.newest = sequence
	return true
}

func (w *sequenceWindow) countLoss() (loss [windowCount]lossCount) {
	if w.newest == 0 {
		return loss
	}
	span := w.newest - w.first + 1
	loss[shortWindow] = lossCount{bits.OnesCount64(w.lost[0] & (1<<shortWindowProbes - 1)), int(min(span, shortWindowProbes))}
	loss[longWindow].expected = int(min(span, longWindowProbes))
	for _, word := range w.lost {
		loss[longWindow].lost += bits.OnesCount64(word)
	}
	return loss
}

// roundTripMeter keeps the last two samples of a link, the lowest recent one and its distance.
type roundTripMeter struct {
	hasSample         bool
	current, previous time.Duration
	distance          distanceMeter
	periodStart       time.Duration
	// Index 0 is the current roundTripPeriod, and index 1 the previous one.
	minimums [2]time.Duration
}

func (r *roundTripMeter) add(now, sample time.Duration) {
	if !r.hasSample {
		*r = roundTripMeter{hasSample: true, current: sample, periodStart: now, minimums: [2]time.Duration{sample, sample}}
	}
	if now-r.periodStart >= roundTripPeriod {
		r.periodStart, r.minimums = now, [2]time.Duration{sample, r.minimums[0]}
	}
	r.current, r.previous, r.minimums[0] = sample, r.current, min(r.minimums[0], sample)
	r.distance.add(now, sample)
}

// distanceMeter keeps the lowest round trip that a link has had for distanceSampleCount samples in a row. A sample
// is too low if either end was paused between reading its clock and its probes. That affects all samples with one time.
type distanceMeter struct {
	lowest, groupMaximum, sampleTime time.Duration
	sampleCount                      int
}

func (d *distanceMeter) add(now, sample time.Duration) {
	if d.sampleCount > 0 && now == d.sampleTime {
		return
	}
	d.sampleCount, d.sampleTime, d.groupMaximum = d.sampleCount+1, now, max(d.groupMaximum, sample)
	if d.sampleCount <= distanceSampleCount {
		d.lowest = d.groupMaximum
	}
	if d.sampleCount%distanceSampleCount == 0 {
		d.lowest, d.groupMaximum = min(d.lowest, d.groupMaximum), 0
	}
}

func (r *roundTripMeter) getRecentMinimum() time.Duration { return min(r.minimums[0], r.minimums[1]) }

// get ignores a single sample that scheduling delay inflated.
func (r *roundTripMeter) get() time.Duration { return min(r.current, r.previous) }

// Disk holds the measurements of a member's log disk.
type Disk struct {
	// PendingAge is how long the sync in flight has run, 0 if there is none.
	PendingAge time.Duration `json:"pending_age"`
	// PeakSync is the longest finished or running sync of the last 5 to 10 s.
	PeakSync time.Duration `json:"peak_sync"`
	// MeanSync is a moving average of the finished syncs.
	MeanSync time.Duration `json:"mean_sync"`
}

// diskMeter times syncs. A stalled sync yields no sample, so it also tracks the
// age of the one in flight.
type diskMeter struct {
	writeID, syncedID uint64
	pendingSince      time.Duration // valid while syncedID < writeID
	mean              time.Duration
	periodStart       time.Duration
	// Index 0 is the current diskPeriod, and index 1 the previous one.
	peaks      [2]time.Duration
	slowCounts [2]int
	// hasSlowSync is set by a slow sync and cleared by the health status update.
	hasSlowSync bool
}

func (d *diskMeter) beginWrite(now time.Duration, writeID uint64) {
	if d.syncedID >= d.writeID {
		d.pendingSince = now
	}
	d.writeID = max(d.writeID, writeID)
}

// excludeDelay removes the time since tickDeadline from the sync in flight. The
// caller was not running then, so it could not have seen the sync finish.
func (d *diskMeter) excludeDelay(now, tickDeadline time.Duration) {
	d.pendingSince += max(now-max(tickDeadline, d.pendingSince), 0)
}

func (d *diskMeter) finishSync(now time.Duration, writeID uint64, tickDeadline time.Duration) {
	if writeID <= d.syncedID || d.syncedID >= d.writeID {
		return
	}
	d.excludeDelay(now, tickDeadline)
	duration := now - d.pendingSince
	d.syncedID, d.pendingSince = writeID, now
	d.mean += (duration - d.mean) / syncMeanWeight
	d.peaks[0] = max(d.peaks[0], duration)
	if duration >= slowSyncDuration {
		d.slowCounts[0]++
		d.hasSlowSync = true
	}
}

func (d *diskMeter) measure(now time.Duration) Disk {
	if now-d.periodStart >= diskPeriod {
		d.periodStart = now
		d.peaks = [2]time.Duration{0, d.peaks[0]}
		d.slowCounts = [2]int{0, d.slowCounts[0]}
	}
	disk := Disk{MeanSync: d.mean}
	if d.syncedID < d.writeID {
		disk.PendingAge = now - d.pendingSince
	}
	disk.PeakSync = max(d.peaks[0], d.peaks[1], disk.PendingAge)
	return disk
}
