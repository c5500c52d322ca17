//go:build !linux

package wait

import "time"

// Alarm is described in alarm_linux.go.
type Alarm struct{ timer *time.Timer }

// NewAlarm returns a stopped Alarm. It calls handle after each expiry, and sometimes without one.
func NewAlarm(handle func()) (*Alarm, error) { return &Alarm{time.AfterFunc(0, handle)}, nil }

// Reset replaces the pending expiry, if any, by one after delay.
func (a *Alarm) Reset(delay time.Duration) { a.timer.Reset(delay) }

// Stop cancels the pending expiry, if any.
func (a *Alarm) Stop() { a.timer.Stop() }

// Close releases the Alarm.
func (a *Alarm) Close() { a.Stop() }
