package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// outerNamespaceVariable holds the identity of the network namespace that the
// benchmark left.
const outerNamespaceVariable = "STEADYKV_BENCH_OUTER_NETWORK"

const namespacePath = "/proc/thread-self/ns/net"

// IsInPrivateNetwork reports whether RunInPrivateNetwork started this process.
func IsInPrivateNetwork() bool {
	current, err := os.Readlink(namespacePath)
	outer := os.Getenv(outerNamespaceVariable)
	return err == nil && outer != "" && outer != current
}

// CheckNamespaceSupport returns the reason why network namespaces cannot be used.
func CheckNamespaceSupport() error {
	for _, tool := range []string{"ip", "tc", "nft", "nsenter"} {
		if _, err := exec.LookPath(tool); err != nil {
			return err
		}
	}
	namespace, err := createNamespace()
	if err != nil {
		return fmt.Errorf("create network namespace (this needs root): %w", err)
	}
	return namespace.Close()
}

// RunInPrivateNetwork runs this program again, with arguments, in new network and
// mount namespaces, so that the machine's own network and mounts are never changed.
func RunInPrivateNetwork(ctx context.Context, arguments []string, output, errorOutput io.Writer) error {
	outer, err := os.Readlink(namespacePath)
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "sh", append([]string{"-ec", `ip link set dev lo up; exec "$0" "$@"`, self}, arguments...)...)
	command.Env = append(os.Environ(), outerNamespaceVariable+"="+outer)
	command.Stdout, command.Stderr = output, errorOutput
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGTERM}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	runtime.LockOSThread() // Pdeathsig refers to this thread.
	defer runtime.UnlockOSThread()
	return command.Run()
}

// createNamespace returns a new network namespace, which lasts while the file is open.
func createNamespace() (namespace *os.File, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open(namespacePath)
	if err != nil {
		return nil, err
	}
	defer original.Close()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return nil, err
	}
	namespace, err = os.Open(namespacePath)
	return namespace, errors.Join(err, unix.Setns(int(original.Fd()), unix.CLONE_NEWNET))
}
