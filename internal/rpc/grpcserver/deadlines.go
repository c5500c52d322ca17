package grpcserver

import (
	"context"
	"time"
)

// scanPausePerStream spaces the scans of a connection, so that they take a small share of its time.
// An expiry is late by at most this for each open stream.
const scanPausePerStream = time.Microsecond

// deadlines interrupts the calls of a Connection at their deadlines. Most calls end long before theirs,
// and a later call usually has a later one, so they share one timer that a call seldom has to set.
// The connection's mutex guards it.
type deadlines struct {
	// timer is nil until the first deadline.
	timer *time.Timer
	// scanTime is when timer expires, or zero if it is not set.
	scanTime time.Time
}

// scheduleScan makes expireCalls run at scanTime or earlier.
func (c *Connection) scheduleScan(scanTime time.Time) {
	d := &c.deadlines
	if !d.scanTime.IsZero() && !scanTime.Before(d.scanTime) {
		return
	}
	d.scanTime = scanTime
	if d.timer == nil {
		d.timer = time.AfterFunc(time.Until(scanTime), c.expireCalls)
	} else {
		d.timer.Reset(time.Until(scanTime))
	}
}

func (c *Connection) expireCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deadlines.scanTime = time.Time{}
	now := time.Now()
	var next time.Time
	for _, s := range c.streams {
		switch deadline := s.call.ctx.deadline; {
		case deadline.IsZero():
		case !deadline.After(now):
			s.call.Interrupt(context.DeadlineExceeded)
			s.changed.Broadcast()
		case next.IsZero() || deadline.Before(next):
			next = deadline
		}
	}
	if !next.IsZero() {
		c.scheduleScan(now.Add(max(next.Sub(now), time.Duration(len(c.streams))*scanPausePerStream)))
	}
}

func (d *deadlines) stop() {
	if d.timer != nil {
		d.timer.Stop()
	}
}
