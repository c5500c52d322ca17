package api

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"
)

const (
	// blockedCallBytes is added for a call's stack and stream. With it, unread
	// responses exhaust the budget before their calls exhaust --max-inflight-requests.
	blockedCallBytes = 32 << 10
	// While a budget is exhausted, a connection that holds part of it is closed
	// unless it accepts minProgressBytes in each progressInterval.
	progressInterval = 2 * time.Second
	minProgressBytes = 1 << 20
	// The checks that begin within progressBatchDuration share a timer.
	progressBatchDuration = progressInterval / 32
)

// responseBacklog is one connection's part of responseMemory.
type responseBacklog struct {
	unsentBytes atomic.Int64
	// isMonitored is set while a progress check is scheduled. hasEmptied is set if
	// unsentBytes was 0 since the previous one.
	isMonitored, hasEmptied atomic.Bool
}

// waitForReader delays a call on conn while its client is far behind with reading
// and the budget is exceeded. It bounds the responses that reserve nothing.
func (m *responseMemory) waitForReader(ctx context.Context, conn *connection) error {
	if conn.backlog.unsentBytes.Load() <= m.small.limitBytes/smallResponseDivisor || m.small.usedBytes.Load() <= m.small.limitBytes {
		return nil
	}
	return m.small.reserve(ctx, 0)
}

// startSend counts byteCount bytes as waiting for the client of conn, until finishSend.
func (m *responseMemory) startSend(conn *connection, byteCount int64) {
	conn.backlog.unsentBytes.Add(byteCount)
	m.scheduleProgressCheck(conn)
}

func (m *responseMemory) finishSend(conn *connection, byteCount int64) {
	if conn.backlog.unsentBytes.Add(-byteCount) == 0 {
		conn.backlog.hasEmptied.Store(true)
	}
}

// progressCheck is a connection and its GetWrittenBytes at the start of a progressInterval.
type progressCheck struct {
	connection  *connection
	startOffset int64
}

// progressBatch collects the checks for the next timer, at most one for each connection.
type progressBatch struct {
	mutex  sync.Mutex
	checks []progressCheck
}

// scheduleProgressCheck closes conn after progressInterval if a budget is exhausted
// and its client is too slow. The check repeats while conn has unsent responses.
func (m *responseMemory) scheduleProgressCheck(conn *connection) {
	backlog, batch := &conn.backlog, &m.progressBatch
	if backlog.isMonitored.Load() || backlog.isMonitored.Swap(true) {
		return
	}
	backlog.hasEmptied.Store(false)
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	if batch.checks = append(batch.checks, progressCheck{conn, conn.GetWrittenBytes()}); len(batch.checks) == 1 {
		time.AfterFunc(progressBatchDuration, m.runProgressChecks)
	}
}

func (m *responseMemory) runProgressChecks() {
	m.progressBatch.mutex.Lock()
	checks := m.progressBatch.checks
	m.progressBatch.checks = make([]progressCheck, 0, len(checks))
	m.progressBatch.mutex.Unlock()
	time.Sleep(progressInterval)
	for _, check := range checks {
		conn, backlog := check.connection, &check.connection.backlog
		isStalled := !backlog.hasEmptied.Load() && conn.GetWrittenBytes()-check.startOffset < minProgressBytes
		backlog.isMonitored.Store(false)
		switch unsentBytes := backlog.unsentBytes.Load(); {
		case unsentBytes == 0:
		case isStalled && (m.small.isExhausted() || m.selectBudget(unsentBytes).isExhausted()):
			m.onStall(conn, unsentBytes)
			conn.Reset()
		default:
			m.scheduleProgressCheck(conn)
		}
	}
}

// sendCounted sends a response to a call with one request.
func (c *call) sendCounted(buffers mem.BufferSlice, retainedBytes int) error {
	byteCount := int64(max(buffers.Len(), retainedBytes)) + blockedCallBytes
	responses := c.server.responses
	budget := responses.selectBudget(byteCount)
	budget.add(byteCount)
	defer budget.release(byteCount)
	// Compression can take seconds, which must not count as a stall of the client.
	response, err := c.Compress(buffers)
	if err != nil {
		return err
	}
	if c.connection != nil {
		responses.startSend(c.connection, byteCount)
		defer responses.finishSend(c.connection, byteCount)
	}
	return c.Send(response)
}

// countedWriter counts the writes of the JSON gateway while they block.
type countedWriter struct {
	http.ResponseWriter
	memory     *responseMemory
	connection *connection
}

func (w countedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w countedWriter) Write(data []byte) (int, error) {
	byteCount := int64(len(data))
	budget := w.memory.selectBudget(byteCount)
	budget.add(byteCount)
	defer budget.release(byteCount)
	w.memory.startSend(w.connection, byteCount)
	defer w.memory.finishSend(w.connection, byteCount)
	return w.ResponseWriter.Write(data)
}
