package grpcserver

import (
	"cmp"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// After a pause of the process, the sockets have calls whose clients have timed out and written again elsewhere, and the RST_STREAM
// of each can be megabytes behind it. The response to a PING follows all of that input. arrival.go has the rules for the calls before it.
// The time for which Config.IsInputSuspended holds counts as a pause, because calls wait in the sockets then too.
// So does, for one connection, the time for which its full output blocks its input.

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
	// hasBlockedInput is set if those pauses include one for the full output of a connection.
	hasBlockedInput bool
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
		next := &pause{previous.getID() + 1, now.Add(-gap), now, gap, false}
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
	// sent is nil before the first PING. The IDs of these pauses are the connection's own. responded is nil until
	// a response, and changes to awaited at the response to that. awaited is nil while sent is responded.
	sent, awaited, responded *pause
	respondedID              uint32
	// detectedID is that of the latest pause of the pauseDetector for which a PING was sent.
	detectedID uint32
	// blockStartTime is zero unless the full output has blocked the next frame of the input.
	blockStartTime time.Time
	// isCheckScheduled is set while checkForSilence is pending, which clears hasReceivedData.
	isCheckScheduled, hasReceivedData bool
}

// checkForPause returns for how long input that is read at now may have waited in a pause, and adds
// a PING for that pause unless it has. It requires the connection's mutex, as do the functions below that do not take it.
func (c *Connection) checkForPause(now time.Time) (maxWait time.Duration) {
	p := &c.pausePings
	if latest := c.server.pauses.findPause(now); latest.getID() > p.detectedID {
		p.detectedID = latest.id
		c.sendPausePing(*latest)
	}
	switch {
	case p.sent == p.responded:
		return 0
	case p.responded != nil:
		return min(p.sent.getMaxWait(now), now.Sub(p.responded.endTime))
	}
	return p.sent.getMaxWait(now)
}

// recordInputBlock precedes each frame of the input, which waits if isBlocked.
func (c *Connection) recordInputBlock(isBlocked bool) {
	switch p := &c.pausePings; {
	case isBlocked && p.blockStartTime.IsZero():
		p.blockStartTime = time.Now()
	case !isBlocked && !p.blockStartTime.IsZero():
		now := time.Now()
		// The input may have waited in a pause of the process before that.
		c.checkForPause(now)
		c.sendPausePing(pause{startTime: p.blockStartTime, endTime: now, duration: now.Sub(p.blockStartTime), hasBlockedInput: true})
		p.blockStartTime = time.Time{}
	}
}

// hasBlockedBacklog reports whether input that the full output has blocked may still be unparsed.
func (p *pausePings) hasBlockedBacklog() bool { return p.sent != p.responded && p.sent.hasBlockedInput }

func (c *Connection) sendPausePing(next pause) {
	p := &c.pausePings
	// The pauseDetector has added up only its own pauses.
	if previous := p.sent; previous != p.responded && (previous.hasBlockedInput || next.hasBlockedInput) {
		if previous.startTime.Before(next.startTime) {
			next.startTime = previous.startTime
		}
		next.duration, next.hasBlockedInput = min(next.duration+previous.duration, next.endTime.Sub(next.startTime)), true
	}
	next.id = p.sent.getID() + 1
	p.sent, p.awaited = &next, cmp.Or(p.awaited, &next)
	c.output.AddFrame(http2.FramePing, 0, 0, binary.BigEndian.AppendUint32([]byte(pausePingPrefix), next.id))
	c.scheduleSilenceCheck()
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
	isSilent := !p.hasReceivedData && p.blockStartTime.IsZero() && c.server.pauses.findPause(now).getMaxWait(now) < pauseBacklogDuration/2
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
			p.responded, p.awaited = p.sent, nil
		} else if pauseID >= p.awaited.id {
			// If the PINGs overlap without an end, this keeps the bound on the age of the input from growing.
			p.responded, p.awaited = p.awaited, p.sent
		}
		for _, s := range c.streams {
			s.changed.Broadcast()
		}
	}
}
