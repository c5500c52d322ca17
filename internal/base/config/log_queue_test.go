package config

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestLoggingDoesNotWaitForABlockedOutput(t *testing.T) {
	const lineCount = maxQueuedLogLines + 100
	reader, output := io.Pipe()
	queue := startLogQueue(output, slog.New(slog.NewTextHandler(output, nil)))
	logger := slog.New(slog.NewTextHandler(queue, nil))
	for range lineCount {
		logger.Info("event")
	}
	go func() {
		queue.close()
		<-queue.finished
		output.Close()
	}()
	writtenCount, droppedCount := 0, 0
	for lines := bufio.NewScanner(reader); lines.Scan(); {
		if _, count, isReport := strings.Cut(lines.Text(), "line_count="); !isReport {
			writtenCount++
		} else if _, err := fmt.Sscan(count, &droppedCount); err != nil {
			t.Fatal(err)
		}
	}
	if droppedCount == 0 || writtenCount+droppedCount != lineCount {
		t.Errorf("writtenCount=%d droppedCount=%d, expected some dropped and %d in total", writtenCount, droppedCount, lineCount)
	}
}
