package grpcserver

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// A deadline counts from when the server reads a call. After a pause of the process, the sockets have calls whose
// clients have timed out and written again elsewhere, and the RST_STREAM of each can be megabytes behind it.
// So an unrepeatable call that may have timed out in a pause starts only after the response to a PING, which follows that frame.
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

// pause is immutable. IDs increase from 1.
type pause struct {
	id       uint32
	endTime  time.Time
	duration time.Duration
}

// pauseDetector finds the intervals in which the process did not run. It is safe for concurrent use.
type pauseDetector struct {
	origin time.Time
	// isInputSuspended may be nil.
	isInputSuspended func() bool
	// runningAt is the latest time at which the process was seen to run, as an offset from origin. It is stored after latest.
	runningAt atomic.Int64
	latest    atomic.Pointer[pause]
	// mutex orders the stores, and guards timer, which is nil after stop.
	mutex sync.Mutex
	timer *time.Timer
}

func startPauseDetector(isInputSuspended func() bool) *pauseDetector {
	d := &pauseDetector{origin: time.Now(), isInputSuspended: isInputSuspended}
	d.latest.Store(new(pause))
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

// recordRunning requires mutex. A short pause inherits the duration of a long one just before it, whose backlog may remain.
func (d *pauseDetector) recordRunning(now time.Time) {
	gap, previous := d.getGap(now), d.latest.Load()
	if gap >= minPauseDuration {
		d.latest.Store(&pause{previous.id + 1, now, max(gap, previous.duration-now.Sub(previous.endTime))})
	}
	d.runningAt.Add(int64(max(gap, 0)))
}

// findPause returns the ID of a pause in which a call that is read at now may have spent half of its timeout, or 0.
func (d *pauseDetector) findPause(now time.Time, timeout time.Duration) uint32 {
	if d.getGap(now) >= minPauseDuration {
		// The tick has not run since.
		d.mutex.Lock()
		d.recordRunning(now)
		d.mutex.Unlock()
	}
	if latest := d.latest.Load(); timeout < 2*latest.duration && now.Sub(latest.endTime) <= pauseBacklogDuration {
		return latest.id
	}
	return 0
}

// pausePings has the IDs of the latest pauses for which a connection has sent a PING, and got its response.
type pausePings struct{ sentID, respondedID uint32 }

// checkForPause takes the timeout of a new call. It requires the connection's mutex, as do the functions below.
func (s *stream) checkForPause(timeout time.Duration) {
	c := s.connection
	if c.server.pauses == nil || !s.call.method.isUnrepeatable {
		return
	}
	s.pauseID = c.server.pauses.findPause(s.call.ctx.deadline.Add(-timeout), timeout)
	if s.pauseID > c.pausePings.sentID {
		c.pausePings.sentID = s.pauseID
		c.output.AddFrame(http2.FramePing, 0, 0, binary.BigEndian.AppendUint32([]byte(pausePingPrefix), s.pauseID))
	}
}

// waitForPauseResponse returns nil once the client is known to have awaited the call after its pause.
func (s *stream) waitForPauseResponse() error {
	for s.pauseID > s.connection.pausePings.respondedID {
		if err := s.waitForChange(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Connection) handlePauseResponse(pauseID uint32) {
	if p := &c.pausePings; p.respondedID < pauseID && pauseID <= p.sentID {
		p.respondedID = pauseID
		for _, s := range c.streams {
			s.changed.Broadcast()
		}
	}
}
