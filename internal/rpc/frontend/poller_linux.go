package frontend

import (
	"cmp"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventQueue is a level-triggered epoll instance.
type eventQueue struct {
	file *os.File
	raw  syscall.RawConn
	// parent is set by newPolledQueue. It has this queue as its only entry, and the Go runtime polls it, so waiting
	// occupies no thread. A paced poller suspends that entry, because the runtime would wake for each event.
	parent *eventQueue
	// inputs is the buffer of listInputs.
	inputs []unix.EpollEvent
}

// openEventQueue returns a queue that the Go runtime polls only if isNonblocking.
func openEventQueue(isNonblocking bool) (*eventQueue, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := unix.SetNonblock(descriptor, isNonblocking); err != nil {
		_ = unix.Close(descriptor)
		return nil, os.NewSyscallError("fcntl", err)
	}
	q := &eventQueue{file: os.NewFile(uintptr(descriptor), "epoll")}
	q.raw, err = q.file.SyscallConn()
	return q, err
}

func newEventQueue() (*eventQueue, error) { return openEventQueue(false) }

// newPolledQueue returns a queue for runWakeLoop.
func newPolledQueue() (*eventQueue, error) {
	q, err := newEventQueue()
	if err != nil {
		return nil, err
	}
	q.parent, err = openEventQueue(true)
	if err == nil {
		err = q.changeParentEntry(unix.EPOLL_CTL_ADD, unix.EPOLLIN)
	}
	if err != nil {
		q.close()
		return nil, err
	}
	return q, nil
}

func (q *eventQueue) close() {
	q.file.Close()
	if q.parent != nil {
		q.parent.close()
	}
}

func (q *eventQueue) changeParentEntry(operation int, events uint32) (err error) {
	closedErr := q.raw.Control(func(queue uintptr) {
		err = q.parent.changeEntry(operation, int(queue), unix.EpollEvent{Events: events})
	})
	return cmp.Or(closedErr, err)
}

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

// addInputInterest makes listInputs report id while descriptor has unread data, or its peer has closed its half.
func (q *eventQueue) addInputInterest(descriptor int, id int32) error {
	return q.changeEntry(unix.EPOLL_CTL_ADD, descriptor, unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP, Fd: id})
}

// listInputs calls handle for each pending event of addInputInterest, and waits for none. Its calls must not overlap.
func (q *eventQueue) listInputs(handle func(id int32, isClosed bool)) {
	count := 0
	_ = q.raw.Control(func(queue uintptr) {
		// Only a single system call returns each level-triggered event once.
		for {
			if len(q.inputs) > 0 {
				if count = fillEvents(queue, q.inputs); count < len(q.inputs) {
					return
				}
			}
			q.inputs = make([]unix.EpollEvent, max(2*len(q.inputs), maxPollEvents))
		}
	})
	for _, event := range q.inputs[:count] {
		handle(event.Fd, event.Events&^unix.EPOLLIN != 0)
	}
}

// fillEvents returns the number of pending events that it has stored in events.
func fillEvents(queue uintptr, events []unix.EpollEvent) int {
	// With a timeout of 0, the system call neither blocks nor is interrupted.
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, queue, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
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

// runWakeLoop calls handle after new events, until the queue, a result of newPolledQueue, is closed. Calls can be merged or needless.
func (q *eventQueue) runWakeLoop(handle func()) {
	_ = q.parent.raw.Read(func(uintptr) bool { // It fails only after close.
		handle()
		return false
	})
}

// setWakesSuspended stops or resumes the calls of runWakeLoop. A pending event causes one at the resumption.
func (q *eventQueue) setWakesSuspended(isSuspended bool) {
	var events uint32
	if !isSuspended {
		events = unix.EPOLLIN
	}
	// A change of an existing entry fails only after close.
	_ = q.changeParentEntry(unix.EPOLL_CTL_MOD, events)
}

// appendEvents appends up to maxPollEvents pending events, and waits for none.
func (q *eventQueue) appendEvents(destination []socketEvent) []socketEvent {
	batch := eventBatchPool.Get().(*eventBatch)
	defer eventBatchPool.Put(batch)
	if q.raw.Control(batch.fill) != nil {
		return destination
	}
	for _, event := range batch.events[:batch.count] {
		destination = append(destination, socketEvent{int(event.Fd), getReadiness(event)})
	}
	return destination
}

// eventBatch is the result of one system call.
type eventBatch struct {
	events [maxPollEvents]unix.EpollEvent
	count  int
	// fill is allocated once.
	fill func(queue uintptr)
}

var eventBatchPool = sync.Pool{New: func() any {
	batch := new(eventBatch)
	batch.fill = func(queue uintptr) { batch.count = fillEvents(queue, batch.events[:]) }
	return batch
}}

func getReadiness(event unix.EpollEvent) (ready readiness) {
	if event.Events&^unix.EPOLLOUT != 0 {
		ready |= readable
	}
	if event.Events&^unix.EPOLLIN != 0 {
		ready |= writable
	}
	return ready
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
