package pagelock

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// LockExecutable keeps the kernel from reading the executable and its libraries from disk again. If
// RLIMIT_MEMLOCK forbids locking it, as in most containers, its pages become private copies,
// which only swapping can evict.
func LockExecutable() error {
	process, err := procfs.Self()
	if err != nil {
		return err
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		return err
	}
	for _, m := range mappings {
		if m.Inode != 0 && m.Perms.Private && m.Perms.Read && callOnMapping(unix.SYS_MLOCK, m, 0) != nil {
			err = errors.Join(err, copyPages(m))
		}
	}
	return err
}

func callOnMapping(trap uintptr, m *procfs.ProcMap, argument uintptr) error {
	if _, _, errno := unix.Syscall(trap, m.StartAddr, m.EndAddr-m.StartAddr, argument); errno != 0 {
		return errno
	}
	return nil
}

// copyPages causes a copy-on-write fault for each page of m, without changing a byte.
func copyPages(m *procfs.ProcMap) error {
	protection := uintptr(unix.PROT_READ)
	if m.Perms.Write {
		protection |= unix.PROT_WRITE
	}
	if m.Perms.Execute {
		protection |= unix.PROT_EXEC
	}
	if err := callOnMapping(unix.SYS_MPROTECT, m, protection|unix.PROT_WRITE); err != nil {
		return fmt.Errorf("RLIMIT_MEMLOCK is too low, and mprotect fails: %w", err)
	}
	return errors.Join(callOnMapping(unix.SYS_MADVISE, m, unix.MADV_POPULATE_WRITE), callOnMapping(unix.SYS_MPROTECT, m, protection))
}

// HasSwap reports whether the machine has swap space.
func HasSwap() bool {
	var info unix.Sysinfo_t
	return unix.Sysinfo(&info) == nil && info.Totalswap > 0
}

// LockAll locks each page of the process from its first use on. It needs CAP_IPC_LOCK or an unlimited RLIMIT_MEMLOCK.
func LockAll() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit); err != nil {
		return err
	}
	// A finite limit would fail a later allocation. With a limit of 0, only the capability lets mlockall succeed.
	limit.Cur = 0
	if limit.Max == unix.RLIM_INFINITY {
		limit.Cur = limit.Max
	}
	if err := unix.Setrlimit(unix.RLIMIT_MEMLOCK, &limit); err != nil {
		return err
	}
	if err := unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT); err != nil {
		return fmt.Errorf("mlockall needs CAP_IPC_LOCK or an unlimited RLIMIT_MEMLOCK: %w", err)
	}
	return nil
}
