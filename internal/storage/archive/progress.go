package archive

import (
	"context"
	"errors"
	"io"
)

// ProgressReporter is called very often with the completed fraction of a phase.
type ProgressReporter func(phase string, fraction float64)

// progressMeter counts the bytes that one phase has read. A nil meter reports nothing.
type progressMeter struct {
	report                ProgressReporter
	phase                 string
	byteCount, totalBytes int64
}

func newProgressMeter(report ProgressReporter, phase string, objects []object) *progressMeter {
	return &progressMeter{report: report, phase: phase, totalBytes: countBytes(objects)}
}

// meteredReader counts the bytes of source, and fails once ctx has ended.
type meteredReader struct {
	ctx    context.Context
	source io.Reader
	meter  *progressMeter
	// sourceErr is the last error of source other than io.EOF.
	sourceErr error
}

func (r *meteredReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	length, err := r.source.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.sourceErr = err
	}
	if meter := r.meter; meter != nil {
		meter.byteCount += int64(length)
		meter.report(meter.phase, min(float64(meter.byteCount)/float64(meter.totalBytes), 1))
	}
	return length, err
}
