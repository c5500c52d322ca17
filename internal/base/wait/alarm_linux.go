package wait

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is a one-shot timer for delays of about a millisecond. In an idle process a time.Timer is up to
// 1 ms late, and both setting it and its expiry wake a second thread. A timerfd does neither.
// Its methods are safe for concurrent use.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewAlarm returns a stopped Alarm. It calls handle after each expiry, and sometimes without one. handle must not call Close.
func NewAlarm(handle func()) (*Alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(descriptor), "timerfd")}
	a.raw, _ = a.file.SyscallConn() // It fails only for a nil file.
	// The runtime's poller is edge-triggered, and each expiry is an edge, so the descriptor is never read.
	go a.raw.Read(func(uintptr) bool { //nolint:errcheck // It fails only after Close.
		handle()
		return false
	})
	return a, nil
}

// Reset replaces the pending expiry, if any, by one after delay.
func (a *Alarm) Reset(delay time.Duration) { a.setTimer(max(delay, 1)) }

// Stop cancels the pending expiry, if any.
func (a *Alarm) Stop() { a.setTimer(0) }

// setTimer bypasses the scheduler, whose monitor thread an ordinary system call would wake.
func (a *Alarm) setTimer(delay time.Duration) {
	_ = a.raw.Control(func(descriptor uintptr) { // It fails only after Close.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Close releases the Alarm. Reset and Stop then do nothing.
func (a *Alarm) Close() { a.file.Close() }
