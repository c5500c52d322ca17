package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

const (
	defaultSourceTimeout = 5 * time.Second
	// maxUnsyncedBytes plus the window is what a kill can make a transfer repeat.
	maxUnsyncedBytes = 16 << 20
	// Retries back off from minRetryDelay to maxRetryDelay.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// failurePenalty is how long a source that failed ranks below the others.
	failurePenalty = time.Minute
	// logInterval is the period of progress and failure messages.
	logInterval = 10 * time.Second
)

var (
	errNoSource      = errors.New("no peer can serve it")
	errSourceDemoted = errors.New("the source is no longer preferred")
)

// Client runs a Receiver over connections to peers. Set the exported fields
// before the first call, and make one call at a time.
type Client struct {
	Receiver *Receiver
	// ListSources returns the peers to ask, best first.
	ListSources func() []uint64
	Dial        func(ctx context.Context, peer uint64) (net.Conn, error)
	// GetUnsyncedBytes returns the size of the log's write buffer.
	GetUnsyncedBytes func() int64
	// WaitDurable waits until the applied records are durable.
	WaitDurable func(context.Context) error
	// IsLogBehind pauses the backfill, which leaves link and disk to the log.
	IsLogBehind func() bool
	// AllowsOldSource, unless it is nil, reports whether a source may run a release that lacks progressSignal.
	AllowsOldSource func() bool
	// OnProgress is called after every response and stream. failure is why the
	// last stream ended early, until the next response.
	OnProgress func(progress Progress, failure error)
	Logger     *slog.Logger
	// SourceTimeout ends a stream that delivers no byte. Zero selects the default.
	SourceTimeout time.Duration

	startedAt                         time.Time
	progressLoggedAt, failureLoggedAt time.Time
	// failedAt has the sources that failed recently, which are tried last.
	failedAt   map[uint64]time.Time
	rates      sourceRates
	retryDelay time.Duration
	// needsProgressSignal is set once a stream has had no signal for so long that its source timed out.
	needsProgressSignal bool
}

// Import returns nil once the machine durably holds a peer's state at the index
// that getMinIndex returns, or later. Besides ctx's error and a failure of the
// disk, it fails only with mvcc.ErrImportMismatch.
func (c *Client) Import(ctx context.Context, getMinIndex func() uint64) error {
	for isFirst := true; isFirst || c.Receiver.IsImporting(); isFirst = false {
		c.Receiver.BeginImport(getMinIndex())
		if err := c.attemptStream(ctx); err != nil {
			return err
		}
	}
	return c.WaitDurable(ctx)
}

// Backfill returns nil once the machine's history needs no more transfer.
func (c *Client) Backfill(ctx context.Context) error {
	for c.Receiver.GetPhase() == PhaseHistory {
		if err := c.attemptStream(ctx); err != nil {
			return err
		}
	}
	return nil
}

// attemptStream returns only the errors that another attempt cannot fix.
func (c *Client) attemptStream(ctx context.Context) error {
	if c.startedAt.IsZero() {
		c.startedAt, c.failedAt, c.rates = time.Now(), map[uint64]time.Time{}, sourceRates{}
	}
	request := c.Receiver.NextRequest()
	if request == nil {
		return nil
	}
	source, err := uint64(0), errNoSource
	if sources := c.ListSources(); len(sources) > 0 {
		maps.DeleteFunc(c.failedAt, func(_ uint64, failedAt time.Time) bool { return time.Since(failedAt) > failurePenalty })
		source = slices.MinFunc(sources, func(a, b uint64) int { return c.failedAt[a].Compare(c.failedAt[b]) })
		if err = c.runStream(ctx, source, source == sources[0], request); err != nil {
			err = fmt.Errorf("member %x: %w", source, err)
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	c.OnProgress(c.Receiver.GetProgress(), err)
	if err == nil || errors.Is(err, mvcc.ErrImportMismatch) {
		return err
	}
	c.failedAt[source] = time.Now()
	// A source that the receiver has left by choice has not failed, and may replace a slower one.
	if !errors.Is(err, errSlowSource) && !errors.Is(err, errSourceDemoted) {
		c.rates[source] = sourceRate{measuredAt: time.Now()}
	}
	if !errors.Is(err, errNoSource) && time.Since(c.failureLoggedAt) >= logInterval {
		c.failureLoggedAt = time.Now()
		c.Logger.Warn("catch-up was interrupted and will resume", "error", err)
	}
	c.retryDelay = min(max(2*c.retryDelay, minRetryDelay), maxRetryDelay)
	return wait.Sleep(ctx, c.retryDelay)
}

// signalWriter sends a receiver's signals to its source.
type signalWriter struct {
	connection net.Conn
	timeout    time.Duration
	lastSentAt atomic.Pointer[time.Time]
	// isProgressEnabled permits progressSignal.
	isProgressEnabled bool
}

// sendSignal ignores a failure, because the reader fails too, after the responses that it holds.
func (w *signalWriter) sendSignal(signal byte) {
	w.lastSentAt.Store(new(time.Now()))
	_ = w.connection.SetWriteDeadline(time.Now().Add(w.timeout))
	_, _ = w.connection.Write([]byte{signal})
}

// idleTimeoutReader fails a read that delivers no byte within timeout.
type idleTimeoutReader struct {
	connection net.Conn
	timeout    time.Duration
	meter      *rateMeter
	signals    *signalWriter
}

func (r idleTimeoutReader) Read(destination []byte) (int, error) {
	if err := r.connection.SetReadDeadline(time.Now().Add(r.timeout)); err != nil {
		return 0, err
	}
	count, err := r.connection.Read(destination)
	r.meter.byteCount.Add(int64(count))
	if count > 0 && r.signals.isProgressEnabled && time.Since(*r.signals.lastSentAt.Load()) >= progressSignalDelay {
		r.signals.sendSignal(progressSignal)
	}
	return count, err
}

func (c *Client) runStream(ctx context.Context, source uint64, wasBest bool, request []byte) error {
	timeout := cmp.Or(c.SourceTimeout, defaultSourceTimeout)
	dialContext, cancelDial := context.WithTimeout(ctx, timeout)
	defer cancelDial()
	connection, err := c.Dial(dialContext, source)
	if err != nil {
		return err
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	_ = connection.SetWriteDeadline(time.Now().Add(timeout))
	if err := writeFrame(connection, request); err != nil {
		return err
	}

	// The link stays busy while a record is applied or synced.
	responses, meter := make(chan receivedResponse, stateWindow), &rateMeter{interval: rateIntervalTimeouts * timeout}
	signals := &signalWriter{connection: connection, timeout: timeout}
	signals.isProgressEnabled = c.needsProgressSignal || c.AllowsOldSource == nil || !c.AllowsOldSource()
	signals.lastSentAt.Store(new(time.Now()))
	var readErr error
	reader.Go(func() {
		defer close(responses)
		var decoder responseDecoder
		for readErr == nil {
			var message []byte
			message, readErr = readFrame(idleTimeoutReader{connection, timeout, meter, signals}, maxMessageBytes)
			if readErr == nil && !send(ctx, responses, decoder.decodeMessage(message)) {
				readErr = ctx.Err()
			}
		}
	})
	for {
		message, isOpen, err := c.receiveResponse(source, responses, meter)
		if err != nil {
			return err
		} else if !isOpen {
			if time.Since(*signals.lastSentAt.Load()) >= receiverTimeout-receiverTimeoutMargin {
				c.needsProgressSignal = true
			}
			return readErr
		}
		if isLast, err := c.handleResponse(ctx, source, message); isLast || err != nil {
			return err
		}
		// A source that became the leader or unhealthy moves to the end of the list.
		if sources := c.ListSources(); wasBest && c.Receiver.streamPhase != PhaseFinal && len(sources) > 1 && sources[len(sources)-1] == source {
			return errSourceDemoted
		}
		signals.sendSignal(appliedSignal)
	}
}

func (c *Client) handleResponse(ctx context.Context, source uint64, message receivedResponse) (isLast bool, err error) {
	isHistory := c.Receiver.streamPhase == PhaseHistory
	for isHistory && c.IsLogBehind() && err == nil {
		err = wait.Sleep(ctx, minRetryDelay)
	}
	if err == nil && c.GetUnsyncedBytes() >= maxUnsyncedBytes {
		err = c.WaitDurable(ctx)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return true, err
	}
	if isLast, err = c.Receiver.applyResponse(time.Since(c.startedAt), message); err != nil {
		return true, err
	}
	c.rates.discardOldRates()
	progress := c.Receiver.GetProgress()
	c.OnProgress(progress, nil)
	if isLast {
		c.retryDelay = 0
	} else if c.retryDelay = min(c.retryDelay, minRetryDelay); time.Since(c.progressLoggedAt) >= logInterval {
		c.progressLoggedAt = time.Now()
		c.Logger.Info("catching up", "source", fmt.Sprintf("%x", source), "progress", progress.String())
	}
	return isLast || progress.Phase == PhaseNone, nil
}
