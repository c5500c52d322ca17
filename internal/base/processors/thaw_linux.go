package processors

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// notifyThaws sends SIGCONT to resumed, without blocking, after each pause by the cgroup freezer, until stop is called.
// The freezer sends no signal, but it makes epoll_wait fail with EINTR, which the kernel never restarts.
func notifyThaws(resumed chan<- os.Signal) (stop func(), err error) {
	stopEvent, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(stopEvent))
	}
	closeDescriptors := func() error { return errors.Join(unix.Close(poller), unix.Close(stopEvent)) }
	if err := unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, stopEvent, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
		return nil, errors.Join(err, closeDescriptors())
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for events := make([]unix.EpollEvent, 1); ; {
			if _, err := unix.EpollWait(poller, events, -1); !errors.Is(err, unix.EINTR) {
				return
			}
			select {
			case resumed <- unix.SIGCONT:
			default:
			}
		}
	}()
	return func() {
		_, _ = unix.Write(stopEvent, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // Only an overflow of the counter can fail.
		<-finished
		_ = closeDescriptors()
	}, nil
}
