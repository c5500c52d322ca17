package proxy

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/client/upstream"
)

// All responses and watch events of a proxy share one socket, so each list in flight delays them by its bytes.
// A request does not show that size. The proxy predicts it from earlier responses, and bounds the sum. See journal/floods.md.

const (
	// A scan with a predicted response of up to maxShortScanBytes passes the gate, like a read of one key.
	maxShortScanBytes = 64 << 10
	// A slow scan counts as slowScanBytesPerSecond of its duration, so that it does not occupy the gate.
	slowScanBytesPerSecond = 256 << 10
	// scanBudgetBytes exceeds the largest TCP window of Linux's defaults, so the socket stays busy.
	scanBudgetBytes = 8 << 20
	// minConcurrentScans run at once whatever their size.
	minConcurrentScans = 4
	// maxScanHoldDuration keeps scans that are slow on the member from blocking others.
	maxScanHoldDuration = time.Second

	responseSizeCount = 4096
	rangeLimitField   = 3
)

var responseSizeSeed = maphash.MakeSeed()

// responseSize predicts the bytes of a response. The zero value has seen none.
type responseSize struct{ byteCount atomic.Int64 }

func (s *responseSize) predictBytes() int64 {
	if byteCount := s.byteCount.Load(); byteCount > 0 {
		return byteCount
	}
	return upstream.UnreservedResponseBytes
}

// recordResponse lowers the prediction slowly, because the last page of a list is short.
func (s *responseSize) recordResponse(byteCount int, duration time.Duration) {
	s.byteCount.Store(max(int64(byteCount), int64(duration.Seconds()*slowScanBytesPerSecond), s.byteCount.Load()*3/4, 1))
}

// responseSizes is a hash table without keys. A collision only worsens a prediction.
type responseSizes [responseSizeCount]responseSize

// findSize returns the entry of the scans with the same prefix as key, and the same limit as request.
func (s *responseSizes) findSize(fullMethodName string, key, request []byte) *responseSize {
	var limit uint64
	if fullMethodName == pb.KV_Range_FullMethodName {
		limit = wire.FindField(request, rangeLimitField).Varint
	}
	prefixHash := maphash.Bytes(responseSizeSeed, fairness.GetPrefix(key, fairness.PrefixDepth))
	return &s[maphash.Comparable(responseSizeSeed, [2]uint64{prefixHash, limit})%responseSizeCount]
}

// scanBudget bounds the predicted responses of the scans in flight. Flows take turns for it.
type scanBudget struct {
	bytes *admission.ByteBudget
	turns fairness.Turns
}

func newScanBudget() *scanBudget {
	return &scanBudget{bytes: admission.NewByteBudget(scanBudgetBytes)}
}

// scanReservation is a part of a scanBudget. The zero value holds nothing.
type scanReservation struct {
	expiry       *time.Timer
	releaseBytes func()
}

// reserve waits until a response of turn.Cost bytes fits.
func (b *scanBudget) reserve(ctx context.Context, turn fairness.Turn) (scanReservation, error) {
	byteCount := min(turn.Cost, scanBudgetBytes/minConcurrentScans)
	if err := b.turns.RunInTurn(ctx, turn, func() error { return b.bytes.Reserve(ctx, byteCount) }); err != nil {
		return scanReservation{}, err
	}
	releaseBytes := func() { b.bytes.Release(byteCount) }
	return scanReservation{time.AfterFunc(maxScanHoldDuration, releaseBytes), releaseBytes}, nil
}

// release may be called again.
func (r scanReservation) release() {
	if r.expiry != nil && r.expiry.Stop() {
		r.releaseBytes()
	}
}

// callScanInTurn is callInTurn for a scan.
func (c *call) callScanInTurn(gated *fairness.Call, request []byte) (*pool.Buffer, error) {
	size := c.service.responseSizes.findSize(c.method.fullName, gated.Key, request)
	callAndRecord := func(request []byte) (*pool.Buffer, error) {
		startTime := time.Now()
		response, err := c.callWithinBudget(request)
		if err == nil {
			size.recordResponse(len(response.Data), time.Since(startTime))
		}
		return response, err
	}
	predictedBytes := size.predictBytes()
	gated.Cost += predictedBytes
	if predictedBytes <= maxShortScanBytes {
		return c.callBehindGate(gated, request, callAndRecord)
	}
	turn := fairness.Turn{
		Connection: c.account.GetID(), Cost: gated.Cost, RejectionTime: fairness.GetRejectionTime(c.Context(), time.Now()),
		GetFlow: func() fairness.Flow {
			c.identifyCaller(gated)
			return c.gate.GetFlow(gated.Class)
		},
	}
	var err error
	if c.scan, err = c.scans.reserve(c.Context(), turn); err != nil {
		return nil, c.countRejection(err)
	}
	defer c.scan.release()
	return callAndRecord(request)
}
