package testbed

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// createTAPDevice returns a device that lasts while the file is open. It passes TCP and
// UDP aggregates unsegmented, which saves up to 44 of 45 system calls.
func createTAPDevice(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	const tcpOffloads, udpOffloads = unix.TUN_F_CSUM | unix.TUN_F_TSO4, unix.TUN_F_USO4 | unix.TUN_F_USO6
	if err := errors.Join(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request),
		unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, tcpOffloads)); err != nil {
		unix.Close(descriptor)
		return nil, fmt.Errorf("create TAP device %q: %w", name, err)
	}
	_ = unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, tcpOffloads|udpOffloads) // This needs Linux 6.2.
	return os.NewFile(uintptr(descriptor), name), nil
}

// getDeviceNumber returns MAJOR:MINOR of the device that holds path.
func getDeviceNumber(path string) (string, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)), err
}

// reclaimFilePages evicts the pages of path that only process pid maps, as memory
// pressure does. Locked pages stay. A process that has exited is no error.
func reclaimFilePages(pid int, path string) error {
	descriptor, err := unix.PidfdOpen(pid, 0)
	if pid == 0 || errors.Is(err, unix.ESRCH) {
		return nil
	} else if err != nil {
		return fmt.Errorf("open process %d: %w", pid, err)
	}
	defer unix.Close(descriptor)
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err != nil || !strings.HasSuffix(line, " "+path+"\n") {
			continue
		}
		vector := [2]uintptr{start, end - start} // The layout of struct iovec.
		_, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(descriptor), uintptr(unsafe.Pointer(&vector)), 1, unix.MADV_PAGEOUT, 0, 0)
		if errno != 0 && errno != unix.EINVAL && errno != unix.ESRCH { // EINVAL is the result for a locked mapping.
			return fmt.Errorf("page out %s of process %d: %w", path, pid, errno)
		}
	}
	return nil
}
