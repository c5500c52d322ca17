package member

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/storage"
)

// diskState has the errors of the data directory and of the restart marker.
type diskState struct {
	config *Config
	// ctx ends with the error of a failed write or sync.
	ctx  context.Context
	fail context.CancelCauseFunc
	// retriedError, unless nil, is that of an operation that is being repeated.
	retriedError atomic.Pointer[error]
	// markerError, unless nil, is why the restart marker did not open.
	markerError atomic.Pointer[error]
}

func newDiskState(config *Config) *diskState {
	d := &diskState{config: config}
	d.ctx, d.fail = context.WithCancelCause(context.Background())
	return d
}

func (d *diskState) openMarker(encodedIdentity []byte) (storage.Marker, error) {
	identity, err := formation.DecodeIdentity(encodedIdentity)
	if err != nil || !identity.IsFormed {
		return nil, err
	}
	marker, err := storage.OpenFileMarker(d.config.MarkerDirectory, identity.ClusterID, identity.ID)
	d.markerError.Store(nil)
	if err != nil {
		d.markerError.Store(&err)
	}
	return marker, err
}

// addRemedy adds the operator's next step to an error that stops the member.
func (d *diskState) addRemedy(err error) error {
	directory := d.config.DataDirectory
	switch {
	case errors.Is(err, version.ErrUnsupported):
		return fmt.Errorf("%w; the data in %q is unchanged; start a later release on it", err, directory)
	case errors.Is(err, mvcc.ErrImportMismatch):
		return fmt.Errorf("%w; the import has overwritten a part of the data; %s; otherwise %s", err, describeReplacement(directory), describeExport(directory))
	case errors.Is(err, storage.ErrBrokenInvariant):
		return fmt.Errorf("%w; the data is unchanged; %s; otherwise %s", err, describeReplacement(directory), describeExport(directory))
	}
	return err
}

// setRetriedError publishes the result of an operation that is repeated until it succeeds.
// One goroutine at a time calls it.
func (d *diskState) setRetriedError(err error) {
	previous := d.retriedError.Load()
	if err == nil {
		if previous != nil {
			d.retriedError.Store(nil)
			d.config.Logger.Info("the data directory works again")
		}
		return
	}
	d.retriedError.Store(new(err))
	if previous != nil && vfs.IsNoSpace(*previous) == vfs.IsNoSpace(err) {
		return
	}
	d.config.Logger.Warn("an operation on the data directory failed and is being repeated", "error", err)
}

// describeErrors returns the elements of Status.Errors about failing operations.
func (d *diskState) describeErrors() []string {
	switch retried := d.retriedError.Load(); {
	case d.ctx.Err() != nil:
		return []string{fmt.Sprintf("a write or sync failed, so the member stores nothing until it has restarted by itself: %v; repair the device, and stop the process first if that needs an unmount", context.Cause(d.ctx))}
	case retried == nil:
		return nil
	case vfs.IsDeviceFailure(*retried):
		return []string{fmt.Sprintf("retrying: %v; repair the device, or, %s", *retried, describeReplacement(d.config.DataDirectory))}
	default:
		return []string{fmt.Sprintf("retrying: %v", *retried)}
	}
}
