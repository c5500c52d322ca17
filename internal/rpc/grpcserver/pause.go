package grpcserver

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// After a pause of the process, the sockets have calls whose clients have timed out and written again elsewhere, and the RST_STREAM
// of each can be megabytes behind it. The response to a PING follows all of that input. arrival.go has the rules for the calls before it.
// The time for which Config.IsInputSuspended holds counts as a pause, because calls wait in the sockets then too.

const (
	pauseTickInterval = 20 * time.Millisecond
	// minPauseDuration is the shortest interval between two ticks that counts as a pause.
	minPauseDuration = 2 * pauseTickInterval
	// pauseBacklogDuration is for how long after a pause a call may be one that waited in it.
	pauseBacklogDuration = time.Second
	// pausePingPrefix starts the payload of that PING. The ID of the pause follows in 4 bytes, big-endian.
	pausePingPrefix = "wake"
)

// pause is immutable. IDs increase from 1. Its methods take nil for no pause.
type pause struct {
	id uint32
	// startTime and duration include the pauses just before this one, whose backlog may remain.
	startTime, endTime time.Time
	duration           time.Duration
}

func (p *pause) getID() uint32 {
	if p == nil {
		return 0
	}
	return p.id
}

// getMaxWait returns for how long a call that is read at now may have waited. Reading the backlog may take as long as the pause did.
func (p *pause) getMaxWait(now time.Time) time.Duration {
	if p == nil {
		return 0
	}
	return min(now.Sub(p.startTime), 2*p.duration)
}

// pauseDetector finds the intervals in which the process did not run. It is safe for concurrent use.
type pauseDetector struct {
	origin time.Time
	// isInputSuspended may be nil.
	isInputSuspended func() bool
	// runningAt is the latest time at which the process was seen to run, as an offset from origin. It is stored after latest.
	runningAt atomic.Int64
	// latest is nil before the first pause.
	latest atomic.Pointer[pause]
	// mutex orders the stores, and guards timer, which is nil after stop.
	mutex sync.Mutex
	timer *time.Timer
}

func startPauseDetector(isInputSuspended func() bool) *pauseDetector {
	d := &pauseDetector{origin: time.Now(), isInputSuspended: isInputSuspended}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer = time.AfterFunc(pauseTickInterval, d.handleTick)
	return d
}

func (d *pauseDetector) stop() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer = nil
}

func (d *pauseDetector) handleTick() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.timer == nil {
		return
	}
	if d.isInputSuspended == nil || !d.isInputSuspended() {
		d.recordRunning(time.Now())
	}
	d.timer.Reset(pauseTickInterval)
}

func (d *pauseDetector) getGap(now time.Time) time.Duration {
	return now.Sub(d.origin) - time.Duration(d.runningAt.Load())
}

// recordRunning requires mutex.
func (d *pauseDetector) recordRunning(now time.Time) {
	gap, previous := d.getGap(now), d.latest.Load()
	if gap >= minPauseDuration {
		next := &pause{previous.getID() + 1, now.Add(-gap), now, gap}
		if previous != nil {
			// The share of the previous backlog falls with the time for which the process has run since.
			if share := 1 - next.startTime.Sub(previous.endTime).Seconds()/pauseBacklogDuration.Seconds(); share > 0 {
				next.startTime, next.duration = previous.startTime, gap+time.Duration(share*float64(previous.duration))
			}
		}
		d.latest.Store(next)
	}
	d.runningAt.Add(int64(max(gap, 0)))
}

// findPause returns the latest pause if a call that is read at now may have waited in it, or nil.
func (d *pauseDetector) findPause(now time.Time) *pause {
	if d.getGap(now) >= minPauseDuration {
		// The tick has not run since.
		d.mutex.Lock()
		d.recordRunning(now)
		d.mutex.Unlock()
	}
	if latest := d.latest.Load(); latest != nil && now.Sub(latest.endTime) <= pauseBacklogDuration {
		return latest
	}
	return nil
}

// pausePings has the latest pauses for which a connection has sent a PING, and got its response.
type pausePings struct {
	// sent is nil before the first PING. responded is nil until the response to one that was the latest.
	sent, responded *pause
	respondedID     uint32
	// isCheckScheduled is set while checkForSilence is pending, which clears hasReceivedData.
	isCheckScheduled, hasReceivedData bool
}

// checkForPause returns for how long input that is read at now may have waited in a pause, and adds
// a PING for that pause unless it has. It requires the connection's mutex, as do scheduleSilenceCheck and handlePauseResponse.
func (c *Connection) checkForPause(now time.Time) (maxWait time.Duration) {
	p := &c.pausePings
	if latest := c.server.pauses.findPause(now); latest.getID() > p.sent.getID() {
		p.sent = latest
		c.output.AddFrame(http2.FramePing, 0, 0, binary.BigEndian.AppendUint32([]byte(pausePingPrefix), latest.id))
		c.scheduleSilenceCheck()
	}
	switch {
	case p.sent == p.responded:
		return 0
	case p.responded != nil:
		return min(p.sent.getMaxWait(now), now.Sub(p.responded.endTime))
	}
	return p.sent.getMaxWait(now)
}

func (c *Connection) scheduleSilenceCheck() {
	if !c.pausePings.isCheckScheduled {
		c.pausePings.isCheckScheduled = true
		time.AfterFunc(pauseBacklogDuration, c.checkForSilence)
	}
}

// checkForSilence bounds the wait for a client that answers no PING. One that sends nothing while the process reads has no backlog.
func (c *Connection) checkForSilence() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p, now := &c.pausePings, time.Now()
	isSilent := !p.hasReceivedData && !c.output.hasPausedInput && c.server.pauses.findPause(now).getMaxWait(now) < pauseBacklogDuration/2
	p.isCheckScheduled, p.hasReceivedData = false, false
	switch {
	case c.isClosed || p.sent == p.responded:
	case isSilent:
		c.handlePauseResponse(p.sent.id)
	default:
		c.scheduleSilenceCheck()
	}
}

func (c *Connection) handlePauseResponse(pauseID uint32) {
	if p := &c.pausePings; p.respondedID < pauseID && pauseID <= p.sent.getID() {
		p.respondedID = pauseID
		if pauseID == p.sent.id {
			p.responded = p.sent
		}
		for _, s := range c.streams {
			s.changed.Broadcast()
		}
	}
}
