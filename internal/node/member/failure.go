package member

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/shell"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/storage"
)

// No reaction in this file changes stored data unless the other members serve, because all can have the
// same error at once. journal/error-classes.md lists every site and its class.

const (
	// writeRetryInterval and openRetryInterval are the periods at which a failed operation is repeated.
	writeRetryInterval = 100 * time.Millisecond
	openRetryInterval  = time.Second
)

// errHashOutvoted is wrapped by the error of a member whose state differs from that of a majority.
var errHashOutvoted = errors.New("the state differs from that of a majority")

// IsRecoverable reports whether a member that failed with err can work again without
// an operator. The caller calls Stop, and then Start with the same Config.
func IsRecoverable(err error) bool {
	return vfs.IsExhausted(err) || errors.Is(err, replica.ErrCorruptedEntry) || vfs.IsDeviceFailure(err) && !errors.Is(err, syscall.EROFS)
}

// DiskFailed is closed after a failed write or sync, which Err then returns. The member
// acknowledges nothing more, but serves from memory while the caller postpones the restart and drains its clients.
func (m *Member) DiskFailed() <-chan struct{} { return m.disk.ctx.Done() }

// fail handles the error with which a goroutine of the member has ended.
func (n *node) fail(err error) {
	if vfs.IsDeviceFailure(err) {
		n.logger.Error("the disk failed; this member acknowledges nothing until it has restarted", "error", err)
		n.disk.fail(err)
		return
	}
	n.cancel(n.disk.addRemedy(err))
	if errors.Is(err, errHashOutvoted) || errors.Is(err, raft.ErrCommittedConflict) {
		if err := n.storage.MarkDiverged(err.Error()); err != nil {
			n.logger.Error("cannot record the divergence; do not start this member on the same data directory", "error", err)
		}
	}
}

func describeReplacement(directory string) string {
	return fmt.Sprintf("if the other members serve, move the contents of %q elsewhere while this member is stopped, so that it copies their state", directory)
}

func describeExport(directory string) string {
	return fmt.Sprintf("stop all members, run `steadykv snapshot export --allow-incomplete %s FILE` on each, "+
		"and pass the file with the highest term and index, or a backup if every export fails, to `steadykv snapshot restore`", shell.Quote(directory))
}

// openStorage repeats storage.Open while its error is recoverable.
func (m *Member) openStorage(config storage.Config) (*storage.Storage, error) {
	config.Machine.Store.PinsResults = true
	rejectionLog := &rate.Sometimes{Interval: time.Minute}
	for failureCount := 0; ; {
		store, err := storage.Open(config)
		// Stop does not wait for a hung disk, so the previous Member may still hold the lock.
		isClosing := m.config.IsRestart && errors.Is(err, vfs.ErrLocked)
		if err != nil && !IsRecoverable(err) && !isClosing {
			return nil, m.disk.addRemedy(err)
		}
		m.disk.setRetriedError(err)
		if err == nil {
			return store, nil
		}
		config.DeletesUnreadableFiles, config.IsReplaceable = vfs.IsDeviceFailure(err), nil
		if !config.DeletesUnreadableFiles {
			failureCount = 0
		} else if failureCount++; failureCount >= minUnreadableOpenCount {
			config.IsReplaceable = func(identity []byte) bool { return m.canPeersReplaceData(identity, rejectionLog) }
		}
		if err := wait.Sleep(m.ctx, openRetryInterval); err != nil {
			return nil, err
		}
	}
}

// describeQuarantines returns the elements of Status.Errors about a repair or maintenance that cannot proceed.
func (n *node) describeQuarantines(status raft.Status) (descriptions []string) {
	if err := n.storage.GetMaintenanceError(); err != nil {
		descriptions = append(descriptions, fmt.Sprintf("maintenance fails, so disk use can grow; retrying: %v", err))
	}
	retried := n.disk.retriedError.Load()
	for _, quarantine := range n.storage.ListQuarantines() {
		if status.Leader == 0 {
			descriptions = append(descriptions, fmt.Sprintf("the data directory did not open (%s); if too few others open for a quorum, %s",
				quarantine.Reason, describeExport(quarantine.Path)))
		} else if retried != nil && vfs.IsNoSpace(*retried) {
			descriptions = append(descriptions, fmt.Sprintf("the repair needs space; move %q, or any before-repair-N beside it, to another volume", quarantine.Path))
		}
	}
	return descriptions
}
