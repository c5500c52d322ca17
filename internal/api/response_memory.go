package api

import (
	"context"
	"math"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv/internal/mvcc"
)

const (
	// minReservedBytes is the size from which a response is reserved before it is built.
	minReservedBytes = 256 << 10
	// blockedCallBytes is added for a call's stack and stream. With it, unread
	// responses exhaust the budget before their calls exhaust --max-inflight-requests.
	blockedCallBytes = 32 << 10
	// smallBudgetDivisor sizes the budget of small responses, relative to that of
	// large ones, and smallResponseDivisor the largest small response.
	smallBudgetDivisor   = 4
	smallResponseDivisor = 64
	// While a budget is exhausted, a connection that holds part of it is closed
	// unless it accepts minProgressBytes in each progressInterval.
	progressInterval = 2 * time.Second
	minProgressBytes = 1 << 20
)

// responseMemory bounds the responses that are being built or that clients have not
// read. Watch and keepalive streams have their own bounds. See journal/overload.md.
type responseMemory struct {
	// Small responses have a separate budget, so that pages do not wait for whole lists.
	small, large *byteBudget
	// buildSlots bounds the processors that build reserved responses.
	buildSlots chan struct{}
	// onStall is called before a connection is closed.
	onStall func(conn *connection, unsentBytes int64)
}

func newResponseMemory(limitBytes int64, onStall func(*connection, int64)) *responseMemory {
	return &responseMemory{
		small: newByteBudget(limitBytes / smallBudgetDivisor), large: newByteBudget(limitBytes),
		buildSlots: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2)), onStall: onStall,
	}
}

func (m *responseMemory) selectBudget(byteCount int64) *byteBudget {
	if byteCount > m.large.limitBytes/smallResponseDivisor {
		return m.large
	}
	return m.small
}

// reservation is the memory of a response that is being built. The zero value holds none.
type reservation struct {
	budget    *byteBudget
	byteCount int64
	// buildSlots is nil unless the reservation holds one.
	buildSlots chan struct{}
}

func (r reservation) release() {
	if r.budget != nil {
		r.budget.release(r.byteCount)
	}
	if r.buildSlots != nil {
		<-r.buildSlots
	}
}

// reserve waits until there is memory for a response of byteCount bytes.
func (m *responseMemory) reserve(ctx context.Context, byteCount int64) (reservation, error) {
	if byteCount < minReservedBytes {
		return reservation{}, nil
	}
	budget := m.selectBudget(byteCount)
	if err := budget.reserve(ctx, byteCount); err != nil {
		return reservation{}, err
	}
	return reservation{budget: budget, byteCount: byteCount}, nil
}

// reserveRead also waits for a processor, and refuses a response that gRPC cannot send.
func (m *responseMemory) reserveRead(ctx context.Context, size mvcc.RangeSize) (reservation, error) {
	if size.MinEncodedBytes > math.MaxInt32 {
		return reservation{}, status.Errorf(codes.ResourceExhausted, "grpc: trying to send message larger than max (%d vs. %d)", size.MinEncodedBytes, math.MaxInt32)
	}
	reserved, err := m.reserve(ctx, size.MemoryBytes)
	if reserved.budget == nil {
		return reserved, err
	}
	select {
	case m.buildSlots <- struct{}{}:
		reserved.buildSlots = m.buildSlots
		return reserved, nil
	case <-ctx.Done():
		reserved.release()
		return reservation{}, ctx.Err()
	}
}

// measureTxn estimates the memory for the larger branch of request. Unless
// includesSingleKeys, a branch with one operation on one key counts as 0, which keeps
// ordinary writes from taking the store's lock.
func measureTxn(store *mvcc.Store, request *pb.TxnRequest, includesSingleKeys bool) (maxBytes int64) {
	for _, branch := range [...][]*pb.RequestOp{request.Success, request.Failure} {
		var branchBytes int64
		countsSingleKeys := includesSingleKeys || len(branch) > 1
		for _, operation := range branch {
			switch variant := operation.GetRequest().(type) {
			case *pb.RequestOp_RequestRange:
				if countsSingleKeys || len(variant.RequestRange.GetRangeEnd()) > 0 {
					branchBytes += store.MeasureRange(variant.RequestRange).MemoryBytes
				}
			case *pb.RequestOp_RequestDeleteRange:
				if countsSingleKeys || len(variant.RequestDeleteRange.GetRangeEnd()) > 0 {
					branchBytes += measureDelete(store, variant.RequestDeleteRange)
				}
			case *pb.RequestOp_RequestPut:
				if countsSingleKeys && variant.RequestPut.GetPrevKv() {
					branchBytes += store.MeasureRange(&pb.RangeRequest{Key: variant.RequestPut.Key}).MemoryBytes
				}
			case *pb.RequestOp_RequestTxn:
				branchBytes += measureTxn(store, variant.RequestTxn, true)
			}
		}
		maxBytes = max(maxBytes, branchBytes)
	}
	return maxBytes
}

func measureDelete(store *mvcc.Store, request *pb.DeleteRangeRequest) int64 {
	if !request.GetPrevKv() {
		return 0
	}
	return store.MeasureRange(&pb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd}).MemoryBytes
}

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

// startSend counts a response of byteCount bytes until finishSend. conn may be nil.
func (m *responseMemory) startSend(conn *connection, byteCount int64) {
	m.selectBudget(byteCount).add(byteCount)
	if conn != nil {
		conn.backlog.unsentBytes.Add(byteCount)
		m.scheduleProgressCheck(conn)
	}
}

func (m *responseMemory) finishSend(conn *connection, byteCount int64) {
	m.selectBudget(byteCount).release(byteCount)
	if conn != nil && conn.backlog.unsentBytes.Add(-byteCount) == 0 {
		conn.backlog.hasEmptied.Store(true)
	}
}

// scheduleProgressCheck closes conn after progressInterval if a budget is exhausted
// and its client is too slow. The check repeats while conn has unsent responses.
func (m *responseMemory) scheduleProgressCheck(conn *connection) {
	backlog := &conn.backlog
	if backlog.isMonitored.Load() || backlog.isMonitored.Swap(true) {
		return
	}
	backlog.hasEmptied.Store(false)
	startOffset := conn.socket.io.writtenBytes.Load()
	time.AfterFunc(progressInterval, func() {
		isStalled := !backlog.hasEmptied.Load() && conn.socket.io.writtenBytes.Load()-startOffset < minProgressBytes
		backlog.isMonitored.Store(false)
		switch unsentBytes := backlog.unsentBytes.Load(); {
		case unsentBytes == 0:
		case isStalled && (m.small.isExhausted() || m.selectBudget(unsentBytes).isExhausted()):
			m.onStall(conn, unsentBytes)
			conn.reset()
		default:
			m.scheduleProgressCheck(conn)
		}
	})
}

// sendCounted sends a response to a call with one request.
func (c *call) sendCounted(message any) error {
	buffers, err := encodeMessage(message)
	if err != nil {
		return status.Errorf(codes.Internal, "encode the response: %v", err)
	}
	byteCount := int64(buffers.Len()) + blockedCallBytes
	c.server.responses.startSend(c.connection, byteCount)
	defer c.server.responses.finishSend(c.connection, byteCount)
	return c.ServerStream.SendMsg(rawMessage{buffers})
}

// countedWriter counts the writes of the JSON gateway while they block.
type countedWriter struct {
	http.ResponseWriter
	memory     *responseMemory
	connection *connection
}

func (w countedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w countedWriter) Write(data []byte) (int, error) {
	w.memory.startSend(w.connection, int64(len(data)))
	defer w.memory.finishSend(w.connection, int64(len(data)))
	return w.ResponseWriter.Write(data)
}
