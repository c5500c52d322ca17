package chaos

import (
	"syscall"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
)

// stepsPerDiskError is the number of random steps after which injectDiskErrors adds its own.
const stepsPerDiskError = 6

// injectDiskErrors adds errors that corrupt no data: on one member until it is healed,
// or on all members at once for up to maxStepPause.
func (r *run) injectDiskErrors() {
	name, disk := "transient errors", choose(r,
		vfs.DiskFault{OpenErrno: syscall.EMFILE}, vfs.DiskFault{ReadErrno: syscall.ENOMEM}, vfs.DiskFault{WriteErrno: syscall.ENOSPC},
		vfs.DiskFault{OpenErrno: syscall.ENOMEM, ReadErrno: syscall.ENOMEM, WriteErrno: syscall.ENOMEM}, vfs.DiskFault{SyncError: true})
	if disk.SyncError {
		name = "failed sync"
	}
	if r.random.IntN(2) == 0 {
		current := r.chooseTarget()
		r.recordStep(name, current.Name, disk)
		r.setDiskFault(current, disk)
		return
	}
	r.recordStep(name+" on all", disk)
	for _, current := range r.targets {
		defer r.setDiskFault(current, current.fault.Disk)
		r.setDiskFault(current, disk)
	}
	time.Sleep(time.Duration(r.random.Int64N(int64(maxStepPause))))
}

func (r *run) setDiskFault(current *target, disk vfs.DiskFault) {
	fault := current.fault
	fault.Disk = disk
	r.setFault(current, fault)
}
