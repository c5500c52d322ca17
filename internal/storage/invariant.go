package storage

import (
	"errors"
	"fmt"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
)

// ErrBrokenInvariant is wrapped by errors about data that passes its checksums and
// is wrong nevertheless. The cause may be a bug that all members share.
var ErrBrokenInvariant = errors.New("broken invariant")

// MarkDiverged makes every later Open fail with reason, so that a supervisor cannot
// restart the member into serving a wrong state. It changes no other file.
func (s *Storage) MarkDiverged(reason string) error {
	return s.directory.writeSmallFile(divergedName, []byte(reason))
}

func (d directory) checkDivergence() error {
	reason, err := d.readReason(divergedName)
	if reason == "" {
		return err
	}
	return fmt.Errorf("%w, recorded in %q: %s", ErrBrokenInvariant, d.getPath(divergedName), reason)
}

// needsQuarantine reports whether err, from recovery, proves that the files are corrupted.
// A failed read does not: an outage of shared storage fails those of all members.
func needsQuarantine(err error) bool { return errors.Is(err, ErrCorrupt) && !vfs.IsDeviceFailure(err) }

// ClassifyError makes err match ErrBrokenInvariant, unless it is nil or has another class.
func ClassifyError(err error) error {
	if err == nil || vfs.IsTransient(err) || vfs.IsDeviceFailure(err) || errors.Is(err, ErrCorrupt) ||
		errors.Is(err, version.ErrUnsupported) || errors.Is(err, vfs.ErrDirectoryLost) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrBrokenInvariant, err)
}
