package frontend

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventQueue is a level-triggered epoll instance. The Go runtime polls its descriptor,
// so waiting for it occupies no thread.
type eventQueue struct {
	file *os.File
	raw  syscall.RawConn
}

func newEventQueue() (*eventQueue, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := unix.SetNonblock(descriptor, true); err != nil {
		_ = unix.Close(descriptor)
		return nil, os.NewSyscallError("fcntl", err)
	}
	q := &eventQueue{file: os.NewFile(uintptr(descriptor), "epoll")}
	q.raw, err = q.file.SyscallConn()
	return q, err
}

func (q *eventQueue) close() { q.file.Close() }

// changeInterest removes a descriptor without interest, for which epoll would still report errors.
func (q *eventQueue) changeInterest(descriptor int, previous, next readiness) error {
	operation, event := unix.EPOLL_CTL_MOD, unix.EpollEvent{Fd: int32(descriptor)}
	if previous == 0 {
		operation = unix.EPOLL_CTL_ADD
	} else if next == 0 {
		operation = unix.EPOLL_CTL_DEL
	}
	if next&readable != 0 {
		event.Events |= unix.EPOLLIN
	}
	if next&writable != 0 {
		event.Events |= unix.EPOLLOUT
	}
	return q.changeEntry(operation, descriptor, event)
}

// addCloseInterest makes dispatchCloses report id once, after the peer of descriptor has closed its half.
func (q *eventQueue) addCloseInterest(descriptor int, id int32) error {
	return q.changeEntry(unix.EPOLL_CTL_ADD, descriptor, unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: id})
}

func (q *eventQueue) changeEntry(operation, descriptor int, event unix.EpollEvent) (err error) {
	if closedErr := q.raw.Control(func(queue uintptr) { err = unix.EpollCtl(int(queue), operation, descriptor, &event) }); closedErr != nil {
		return closedErr
	}
	return os.NewSyscallError("epoll_ctl", err)
}

// dispatchCloses calls handle for each pending event of addCloseInterest, and waits for none.
func (q *eventQueue) dispatchCloses(handle func(id int32)) {
	_ = q.raw.Control(func(queue uintptr) {
		var events [maxPollEvents]unix.EpollEvent
		for count := len(events); count == len(events); {
			// With a timeout of 0, the system call neither blocks nor is interrupted.
			count, _ = unix.EpollWait(int(queue), events[:], 0)
			for _, event := range events[:max(count, 0)] {
				handle(event.Fd)
			}
		}
	})
}

// dispatchEvents calls handle for each event until the queue is closed.
func (q *eventQueue) dispatchEvents(handle func(descriptor int, ready readiness)) {
	events := make([]unix.EpollEvent, 0, maxPollEvents)
	// With a timeout of 0, the system call neither blocks nor is interrupted.
	poll := func(queue uintptr) bool {
		count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, queue, uintptr(unsafe.Pointer(unsafe.SliceData(events))), maxPollEvents, 0, 0, 0)
		if errno != 0 {
			events = events[:0]
			return true
		}
		events = events[:count]
		return count > 0
	}
	for q.raw.Read(poll) == nil {
		for _, event := range events {
			var ready readiness
			if event.Events&^unix.EPOLLOUT != 0 {
				ready |= readable
			}
			if event.Events&^unix.EPOLLIN != 0 {
				ready |= writable
			}
			handle(int(event.Fd), ready)
		}
	}
}

// readDescriptor and writeDescriptor do not notify the scheduler, because they
// cannot block. A notification wakes the runtime's monitor thread whenever the
// process was idle, which is before most calls at moderate load.
func readDescriptor(descriptor int, destination []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, destination)
}

func writeDescriptor(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, data)
}

func transferBytes(call uintptr, descriptor int, data []byte) (int, error) {
	for {
		length, _, errno := syscall.RawSyscall(call, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		switch errno {
		case 0:
			return int(length), nil
		case unix.EINTR:
		default:
			return 0, errno
		}
	}
}
