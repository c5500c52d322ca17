package load

import (
	"fmt"
	"os"
	"syscall"
)

// CheckDescriptorLimit returns an error unless this process can open connectionCount more connections.
// A client repeats a failed dial silently, so the run would wait for its watches until a timeout.
func CheckDescriptorLimit(connectionCount int) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return os.NewSyscallError("getrlimit", err)
	}
	openDescriptors, err := os.ReadDir("/dev/fd")
	if err != nil {
		return err
	}
	if uint64(len(openDescriptors)+connectionCount) > limit.Cur {
		return fmt.Errorf("%d connections and %d open descriptors exceed RLIMIT_NOFILE=%d; use fewer clients or agents", connectionCount, len(openDescriptors), limit.Cur)
	}
	return nil
}
