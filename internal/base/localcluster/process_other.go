//go:build !linux

package localcluster

import (
	"os"
	"syscall"
)

// newProcessAttributes keeps the child in the parent's process group. Without a
// parent-death signal, the terminal's signals are what stops orphaned members.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

func getExitUsage(*os.ProcessState) Usage { return Usage{} }

// ReadProcessUsage returns zero, because it needs Linux's /proc.
func ReadProcessUsage(int) Usage { return Usage{} }
