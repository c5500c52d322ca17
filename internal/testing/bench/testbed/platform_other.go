//go:build !linux

package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"steadykv.example/steadykv/internal/base/vfs"
)

var errNeedsLinux = fmt.Errorf("network namespaces and seccomp need Linux: %w", errors.ErrUnsupported)

// IsInPrivateNetwork is always false without Linux.
func IsInPrivateNetwork() bool { return false }

// CheckNamespaceSupport always fails without Linux.
func CheckNamespaceSupport() error { return errNeedsLinux }

// RunInPrivateNetwork always fails without Linux.
func RunInPrivateNetwork(context.Context, []string, io.Writer, io.Writer) error { return errNeedsLinux }

// ExecWithSyncFilter always fails without Linux.
func ExecWithSyncFilter(string, []string) error { return errNeedsLinux }

func createNamespace() (*os.File, error)       { return nil, errNeedsLinux }
func createTAPDevice(string) (*os.File, error) { return nil, errNeedsLinux }
func getDeviceNumber(string) (string, error)   { return "", errNeedsLinux }
func reclaimFilePages(int, string) error       { return errNeedsLinux }

type syncDelayer struct{ commandPrefix []string }

func startSyncDelayer(string) (*syncDelayer, error) { return nil, errNeedsLinux }
func (*syncDelayer) setFault(vfs.DiskFault)         {}
func (*syncDelayer) close()                         {}
