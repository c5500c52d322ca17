package leanclient

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEvents bounds the connections that one tick reads.
const maxEvents = 1024

// poller is a level-triggered epoll instance.
type poller struct {
	descriptor int
	events     [maxEvents]unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{descriptor: descriptor}, os.NewSyscallError("epoll_create1", err)
}

func (p *poller) close() { _ = unix.Close(p.descriptor) }

func (p *poller) add(descriptor int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}))
}

// remove precedes the closing of descriptor, of which a starting child process can hold a copy.
func (p *poller) remove(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// iterateReadable does not wait.
func (p *poller) iterateReadable(yield func(descriptor int) bool) {
	count, _ := unix.EpollWait(p.descriptor, p.events[:], 0) // The next tick repeats an interrupted call.
	for _, event := range p.events[:max(count, 0)] {
		if !yield(int(event.Fd)) {
			return
		}
	}
}

func readSocket(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, buffer)
}

func writeSocket(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, data)
}

// transferBytes does not inform Go's scheduler, which would otherwise wake another thread during a call that cannot block.
func transferBytes(systemCall uintptr, descriptor int, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall(systemCall, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// sleepPrecisely avoids Go's timers, which round to a millisecond. A signal, as for a preemption, ends it early.
func sleepPrecisely(duration time.Duration) {
	if duration > 0 {
		remaining := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&remaining)), 0, 0)
	}
}
