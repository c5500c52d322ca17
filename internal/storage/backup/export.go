package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
)

// substituteLeaseTTL, in seconds, is given to a lease of which only the keys are known.
const substituteLeaseTTL = 3600

// ErrIncomplete reports an export that would lack data, without ExportOptions.AllowsIncomplete.
var ErrIncomplete = errors.New("the export would lack the data listed as missing; export another member, or pass --allow-incomplete")

// ExportOptions configures Export.
type ExportOptions struct {
	storage.ReadOnlyOptions
	// Path is the file to create.
	Path             string
	AllowsIncomplete bool
	// ReportProgress is Progress.Report.
	ReportProgress func(fraction float64)
}

// ExportReport describes an export. Losses and Notes are set after ErrIncomplete too.
type ExportReport struct {
	Revision int64
	// Position is the last entry that the export includes. Of two complete exports, the
	// one with the higher term, and then index, has every acknowledged write of the other.
	Position raft.Position
	// Losses and Notes are as in storage.ReadOnly.
	Losses, Notes []string
}

// Export writes a backup of a stopped member's data directory, which it does not
// change. It is for a cluster that has lost its quorum for good.
func Export(ctx context.Context, options ExportOptions) (ExportReport, error) {
	opened, err := storage.OpenReadOnly(options.ReadOnlyOptions)
	if err != nil {
		return ExportReport{}, err
	}
	defer opened.Close()
	report, err := prepareExport(ctx, opened)
	if err != nil {
		return report, err
	}
	if len(report.Losses) > 0 && !options.AllowsIncomplete {
		return report, ErrIncomplete
	}
	return report, CreateFile(ctx, options.Path, func(destination io.Writer) error {
		return WriteEtcd(destination, opened.Machine, Progress{Pace: ctx.Err, Report: options.ReportProgress})
	})
}

// prepareExport discards the unreadable values of opened, and reports what an export then lacks.
func prepareExport(ctx context.Context, opened *storage.ReadOnly) (ExportReport, error) {
	report := ExportReport{Position: opened.Machine.Applied(), Losses: opened.Losses, Notes: opened.Notes}
	err := report.discardUnreadable(ctx, opened.Machine)
	return report, err
}

func (r *ExportReport) addLoss(format string, arguments ...any) {
	r.Losses = append(r.Losses, fmt.Sprintf(format, arguments...))
}

// discardUnreadable reduces machine to a state that a backup can hold, and records the difference.
func (r *ExportReport) discardUnreadable(ctx context.Context, machine *state.Machine) error {
	store := machine.Store()
	if store.IsImporting() {
		lowest, highest := store.Receiver().AbandonImport()
		r.addLoss("one consistent revision, because the member was catching up: each key is present or absent as at some revision "+
			"from %d to %d, and leases, users and roles are those of log entry %d", lowest, highest, r.Position.Index)
	}
	compactRevision := store.CompactRevision()
	err := store.DiscardCorruptedValues(ctx, func(value mvcc.CorruptedValue) {
		if value.IsCurrent {
			r.addLoss("key %q, whose current value of revision %d is damaged", value.Key, value.Revision)
		} else {
			r.addLoss("the earlier value of key %q at revision %d, which is damaged", value.Key, value.Revision)
		}
	})
	if err != nil {
		return err
	}
	for _, id := range store.ListAttachedLeases() {
		if machine.Leases().Add(lease.Lease{ID: id, TTL: substituteLeaseTTL}) {
			r.addLoss("the TTL of lease %x, which becomes %d s", id, substituteLeaseTTL)
		}
	}
	view := store.OpenView()
	defer view.Close()
	r.Revision = max(view.Revision(), view.GetHistoryStart())
	if view.GetHistoryStart() > view.CompactRevision() {
		r.addLoss("the history below revision %d, which the member was still copying from a peer", view.GetHistoryStart())
	} else if view.CompactRevision() > compactRevision {
		r.addLoss("the history below revision %d, which needs the damaged values", view.CompactRevision())
	}
	return nil
}

// CreateFile fills the new file path through write, and syncs it. After an error the file is removed.
func CreateFile(ctx context.Context, path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	buffer := bufio.NewWriterSize(file, fileBufferBytes)
	if err := errors.Join(write(buffer), buffer.Flush(), file.Sync(), vfs.OS{}.SyncDirectory(filepath.Dir(path))); err != nil {
		return errors.Join(ctx.Err(), err, os.Remove(path))
	}
	return nil
}
