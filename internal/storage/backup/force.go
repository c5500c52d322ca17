package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
)

// forceProgressInterval is the period of the log line of a running replacement.
const forceProgressInterval = 5 * time.Second

// ApplyForceFlag precedes every start on directory. If hasFlag is true and was false at the previous start, it
// replaces a member's state by a restore of that state, which forms a cluster of one. See journal/lost-quorum.md.
func ApplyForceFlag(ctx context.Context, directory string, hasFlag bool, logger *slog.Logger) error {
	if !hasFlag && !storage.HasForceFiles(directory) {
		return nil
	}
	replacement, err := storage.BeginReplacement(directory)
	if err != nil {
		return err
	}
	defer replacement.Close()
	if err := finishReplacement(replacement, logger); err != nil {
		return err
	}
	if !hasFlag {
		return replacement.RemoveMarker()
	}
	isMarked, err := replacement.IsMarked()
	if err != nil {
		return err
	}
	if isMarked {
		logger.Warn("--force-new-cluster has no effect, because the previous start had it too; remove the flag, or delete the file to force another cluster",
			"file", filepath.Join(directory, storage.ForceMarkerName))
		return nil
	}
	identity, err := readIdentity(replacement)
	if err != nil {
		return err
	}
	if !identity.IsFormed {
		logger.Warn("--force-new-cluster has no effect, because the data directory belongs to no cluster; remove the flag")
		return replacement.WriteMarker()
	}
	logger.Warn("--force-new-cluster: restoring this member's state as a new cluster of one member")
	err = restoreOwnState(ctx, replacement, identity.ClusterID, logger)
	return errors.Join(err, finishReplacement(replacement, logger))
}

func readIdentity(replacement *storage.Replacement) (formation.Identity, error) {
	encoded, err := replacement.ReadIdentity()
	if encoded == nil || err != nil {
		return formation.Identity{}, err
	}
	return formation.DecodeIdentity(encoded)
}

func finishReplacement(replacement *storage.Replacement, logger *slog.Logger) error {
	previousPath, err := replacement.FinishReplacement(time.Now())
	if previousPath != "" {
		logger.Warn("--force-new-cluster has replaced the state; delete the earlier one once the new cluster serves", "earlier_state", previousPath)
	}
	return err
}

// restoreOwnState commits replacement, unless it fails.
func restoreOwnState(ctx context.Context, replacement *storage.Replacement, clusterID uint64, logger *slog.Logger) error {
	workDirectory, err := replacement.MakeWorkDirectory()
	if err != nil {
		return err
	}
	progress := rate.Sometimes{Interval: forceProgressInterval}
	source := Source{Path: filepath.Join(workDirectory, "backup"), ReportProgress: func(phase string, fraction float64) {
		progress.Do(func() {
			logger.Info("--force-new-cluster is in progress", "phase", phase, "percent", int(100*fraction))
		})
	}}
	report, err := exportOwnState(ctx, replacement, source.Path, func(writtenBytes int64) {
		progress.Do(func() {
			logger.Info("--force-new-cluster is in progress", "phase", "exporting", "written_bytes", writtenBytes)
		})
	})
	if err != nil {
		return err
	}
	logger.Warn("the new cluster lacks any writes after this member's log, and its revision jumps past them",
		"revision", report.Revision, "term", report.Position.Term, "index", report.Position.Index, "notes", report.Notes)
	// The log can end with entries that never committed, so no client may resume from its history.
	options := RestoreOptions{Source: source, Directory: workDirectory, Jump: state.JumpCompactingHistory}
	options.forced = formation.NewForcedState(clusterID, report.Position)
	if _, err := Restore(ctx, options); err != nil {
		return err
	}
	return replacement.Commit()
}

func exportOwnState(ctx context.Context, replacement *storage.Replacement, path string, reportProgress func(writtenBytes int64)) (ExportReport, error) {
	opened, err := replacement.OpenState()
	if err != nil {
		return ExportReport{}, err
	}
	defer opened.Close()
	report, err := prepareExport(ctx, opened)
	if err != nil {
		return report, err
	}
	if len(report.Losses) > 0 {
		return report, fmt.Errorf("the data is unchanged, because the new cluster would lack %s; use another member, "+
			"or restore the file of `steadykv snapshot export --allow-incomplete`", strings.Join(report.Losses, "; and "))
	}
	return report, CreateFile(ctx, path, func(file io.Writer) error {
		return WriteCompact(&progressWriter{destination: file, report: reportProgress}, opened.Machine)
	})
}

// progressWriter calls report with the total size after each write.
type progressWriter struct {
	destination  io.Writer
	report       func(writtenBytes int64)
	writtenBytes int64
}

func (w *progressWriter) Write(data []byte) (int, error) {
	count, err := w.destination.Write(data)
	w.writtenBytes += int64(count)
	w.report(w.writtenBytes)
	return count, err
}
