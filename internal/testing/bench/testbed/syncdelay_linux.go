package testbed

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/base/vfs"
)

// syncDelayer delays the fsync and fdatasync calls of an unmodified server. The
// server starts under a seccomp filter that turns those calls into notifications;
// the delayer waits, then lets the kernel execute the call. Writes are not
// delayed, not even those with O_SYNC.
type syncDelayer struct {
	commandPrefix []string
	// listener receives the notification descriptor of each start of the server.
	listener *net.UnixListener
	// disk supplies the same delays as steadykv's built-in layer.
	disk *vfs.Faulty
}

// instantFS gives vfs.Faulty a sync that takes no time.
type instantFS struct{ vfs.FS }

func (instantFS) SyncDirectory(string) error { return nil }

// The layouts of struct seccomp_notif and struct seccomp_notif_resp.
type (
	syncNotification struct {
		id uint64
		_  [72]byte
	}
	syncResponse struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

func startSyncDelayer(socketPath string) (*syncDelayer, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socketPath})
	if err != nil {
		return nil, err
	}
	d := &syncDelayer{[]string{self, SyncFilterCommand, socketPath}, listener, vfs.NewFaulty(instantFS{})}
	go func() {
		for {
			connection, err := listener.AcceptUnix()
			if err != nil {
				return
			}
			// After an error here the server's syncs fail with ENOSYS, which it reports.
			if descriptor, err := receiveDescriptor(connection); err == nil {
				go d.serveNotifications(descriptor)
			}
			connection.Close()
		}
	}()
	return d, nil
}

func (d *syncDelayer) setFault(fault vfs.DiskFault) { d.disk.Set(fault) }

func (d *syncDelayer) close() {
	d.listener.Close()
	d.setFault(vfs.DiskFault{})
}

func receiveDescriptor(connection *net.UnixConn) (int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, controlLength, _, _, err := connection.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return 0, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlLength])
	if err != nil || len(messages) != 1 {
		return 0, errors.Join(errors.New("no descriptor received"), err)
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return 0, err
	}
	return descriptors[0], nil
}

// serveNotifications returns once the server has exited. An ioctl fails only for
// a call whose thread was killed, which needs no response.
func (d *syncDelayer) serveNotifications(descriptor int) {
	defer unix.Close(descriptor)
	var responders sync.WaitGroup
	defer responders.Wait()
	for {
		events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); err != nil {
			continue // EINTR
		}
		if events[0].Revents&(unix.POLLHUP|unix.POLLNVAL) != 0 {
			return
		}
		if events[0].Revents&unix.POLLIN == 0 {
			continue // POLLERR: a signal interrupted the kernel's wait for the filter's lock.
		}
		var notification syncNotification
		if callIoctl(descriptor, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&notification)) != 0 {
			continue
		}
		responders.Go(func() {
			_ = d.disk.SyncDirectory("") // Only the delay is used.
			response := syncResponse{id: notification.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			_ = callIoctl(descriptor, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
		})
	}
}

// callIoctl repeats a call that a signal interrupted.
func callIoctl(descriptor int, request uintptr, argument unsafe.Pointer) syscall.Errno {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(argument)); errno != unix.EINTR {
			return errno
		}
	}
}

// ExecWithSyncFilter installs the filter, sends its notification descriptor to
// the syncDelayer at socketPath, and replaces the process with commandLine.
func ExecWithSyncFilter(socketPath string, commandLine []string) error {
	// The filter and the attributes below belong to the thread that calls exec.
	runtime.LockOSThread()
	if err := errors.Join(
		unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0),
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
	); err != nil {
		return err
	}
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The call number is at offset 0.
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	// Without WAIT_KILLABLE_RECV a signal would restart a delayed call, and without
	// SPEC_ALLOW the kernel may slow the server with speculation mitigations.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("install seccomp filter (this needs Linux 5.19 or later): %w", errno)
	}
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socketPath})
	if err != nil {
		return err
	}
	if _, _, err := connection.WriteMsgUnix([]byte{0}, unix.UnixRights(int(descriptor)), nil); err != nil {
		return err
	}
	return syscall.Exec(commandLine[0], commandLine, os.Environ()) // Both descriptors are close-on-exec.
}
