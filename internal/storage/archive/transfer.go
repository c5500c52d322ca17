package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/storage/backup"
)

// transfer is one segment on its way from a member to a Store. It must be closed.
type transfer struct {
	header backup.SegmentHeader
	// receiveTime follows the moment at which the member had the state at header.End.
	receiveTime time.Time

	ctx     context.Context
	cancel  context.CancelCauseFunc
	content io.Reader
	stream  *backup.SegmentStream
	// memberTimer runs during a Read. storeTimer restarts after each, and whenever the Store reads or sends, so storeTimeout must be at least memberTimeout.
	memberTimer, storeTimer     *time.Timer
	memberTimeout, storeTimeout time.Duration
}

// openTransfer receives the header of a segment. The transfer fails if a side makes no progress for its timeout.
func openTransfer(ctx context.Context, connection grpc.ClientConnInterface, request backup.SegmentRequest, memberTimeout, storeTimeout time.Duration) (*transfer, error) {
	t := &transfer{memberTimeout: memberTimeout, storeTimeout: storeTimeout}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	t.memberTimer = time.AfterFunc(memberTimeout, func() { t.cancel(fmt.Errorf("the cluster sent nothing for %v", memberTimeout)) })
	t.storeTimer = time.AfterFunc(storeTimeout, func() { t.cancel(fmt.Errorf("the destination accepted nothing for %v", storeTimeout)) })
	t.storeTimer.Stop()
	var err error
	t.content, err = backup.OpenSegmentDownload(t.ctx, connection, request)
	if err == nil {
		t.stream, err = backup.OpenSegmentStream(t)
	}
	if err != nil {
		defer t.close()
		return nil, errors.Join(context.Cause(t.ctx), err)
	}
	// A name has milliseconds, and must not precede a write of its object.
	t.receiveTime = time.Now().Truncate(time.Millisecond).Add(time.Millisecond)
	t.header = t.stream.Header
	return t, nil
}

func (t *transfer) Read(buffer []byte) (int, error) {
	t.storeTimer.Stop()
	t.memberTimer.Reset(t.memberTimeout)
	length, err := t.content.Read(buffer)
	t.memberTimer.Stop()
	t.storeTimer.Reset(t.storeTimeout)
	return length, err
}

// saveObject stores the segment in parent, unless it fails its checksum.
func (t *transfer) saveObject(store Store, parent timeline) (object, error) {
	saved := object{timeline: parent, time: t.receiveTime, startIndex: t.header.Start.Index, endIndex: t.header.End.Index, revision: t.header.End.Revision}
	content, encoded := io.Pipe()
	var encoding sync.WaitGroup
	encoding.Go(func() { encoded.CloseWithError(t.stream.WriteSegment(encoded)) })
	// The compressor and the Store can have minutes of output queued, during which nothing calls Read.
	reportProgress := func() { t.storeTimer.Reset(t.storeTimeout) }
	meter := &progressMeter{report: func(string, float64) { reportProgress() }}
	err := store.Put(t.ctx, saved.getName(), reportingContent{&meteredReader{ctx: t.ctx, source: content, meter: meter}, reportProgress})
	if err != nil {
		err = fmt.Errorf("write %s: %w", saved.getName(), errors.Join(context.Cause(t.ctx), err))
	}
	t.cancel(nil)
	content.Close()
	encoding.Wait()
	saved.byteCount = meter.byteCount
	return saved, err
}

func (t *transfer) close() {
	t.memberTimer.Stop()
	t.storeTimer.Stop()
	t.cancel(nil)
}
