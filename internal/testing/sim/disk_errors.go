package sim

import (
	"slices"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/node/replica"
)

// transientFault fails some of a host's disk operations, and corrupts nothing.
type transientFault struct {
	operations  []vfs.Operation
	errno       syscall.Errno
	probability float64
	until       time.Duration
}

func (s *simulation) drawTransientFault() transientFault {
	drawn := choose(s,
		transientFault{operations: []vfs.Operation{vfs.OperationOpen}, errno: syscall.EMFILE},
		transientFault{operations: []vfs.Operation{vfs.OperationOpen}, errno: syscall.EACCES},
		transientFault{operations: []vfs.Operation{vfs.OperationRead}, errno: syscall.ENOMEM},
		transientFault{operations: []vfs.Operation{vfs.OperationCreate, vfs.OperationWrite, vfs.OperationRename}, errno: syscall.ENOSPC},
		transientFault{operations: []vfs.Operation{
			vfs.OperationOpen, vfs.OperationRead, vfs.OperationCreate, vfs.OperationWrite, vfs.OperationTruncate, vfs.OperationRemove, vfs.OperationRename,
		}, errno: syscall.ENOMEM},
	)
	drawn.probability, drawn.until = choose(s, 0.1, 0.5, 1), s.drawEnd()
	return drawn
}

func (h *host) injectTransientErrors() bool {
	h.transient = h.drawTransientFault()
	return true
}

func (h *host) injectSharedTransientErrors() bool {
	shared := h.drawTransientFault()
	for _, other := range h.hosts {
		other.transient = shared
	}
	return true
}

// drawTransientError is a hook of the host's disk.
func (h *host) drawTransientError(operation vfs.Operation, _ string) error {
	if h.now >= h.transient.until || !slices.Contains(h.transient.operations, operation) || !h.drawBool(h.transient.probability) {
		return nil
	}
	h.count("transient error: " + string(operation))
	return h.transient.errno
}

// injectFailedSync has no precondition, because a failed sync loses nothing that was acknowledged.
func (h *host) injectFailedSync() bool {
	h.failsNextSync = true
	return true
}

// maxPostponedRestart bounds the time for which the syncs of a failed disk keep failing.
const maxPostponedRestart = 5 * time.Second

// handleDiskFailure ends the writer and maintenance after a failed write or sync. The
// process hands off and serves from memory until a sync works again and its clients are drained, and then exits.
func (p *process) handleDiskFailure(cause error) {
	if p.hasCrashed {
		return
	}
	if !p.hasFailedSync || !vfs.IsDeviceFailure(cause) {
		p.fail("no spurious failure", "no sync of member %d has failed, but it fails with: %v", p.id, cause)
	}
	p.logger.Info("the disk failed", "member", p.id, "error", cause)
	p.maintenance.step = func() bool { return false }
	p.writer.step = p.maintenance.step
	p.resign()
	p.schedule(p.drawDuration(choose(p.simulation, 4*housekeepingInterval, maxPostponedRestart)), func() {
		p.runLater(func() {
			p.count("exit after a disk error")
			p.replica.Stop(rpctypes.ErrGRPCStopped)
			p.hasFailedSync = false
			p.killProcess()
		})
	})
}

func (p *process) resign() {
	p.replica.UpdateEnvironment(func(environment *replica.Environment) { environment.IsStopping = true })
	p.replica.HandOff(0, "the member is shutting down")
}
