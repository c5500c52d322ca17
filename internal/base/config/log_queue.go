package config

import (
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedLogLines bounds the lines that wait for the output. Later ones are dropped and counted.
	maxQueuedLogLines = 8192
	// logFlushTimeout bounds how long a blocked output delays the exit.
	logFlushTimeout = time.Second
)

// logQueue is a writer that never blocks. The log often shares the disk that has
// stalled, and the consensus loop logs exactly then.
type logQueue struct {
	// lines takes a nil line as the end.
	lines        chan []byte
	droppedCount atomic.Int64
	finished     chan struct{}
}

// startLogQueue copies lines to output. direct writes to output too, and reports dropped lines.
func startLogQueue(output io.Writer, direct *slog.Logger) *logQueue {
	q := &logQueue{lines: make(chan []byte, maxQueuedLogLines), finished: make(chan struct{})}
	go func() {
		defer close(q.finished)
		for line := <-q.lines; line != nil; line = <-q.lines {
			_, _ = output.Write(line) // There is nowhere to report a failure.
			if count := q.droppedCount.Swap(0); count > 0 {
				direct.Error("the log output was blocked, so lines were dropped", "line_count", count)
			}
		}
	}()
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- slices.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

// close writes the queued lines. Later ones are lost.
func (q *logQueue) close() {
	go func() { q.lines <- nil }()
	select {
	case <-q.finished:
	case <-time.After(logFlushTimeout):
	}
}
