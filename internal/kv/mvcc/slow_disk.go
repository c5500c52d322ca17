package mvcc

import (
	"fmt"
	"syscall"
	"time"
)

const (
	// FirstReadTimeout is how long a read of values waits for the local disk before it asks the peers.
	FirstReadTimeout = 50 * time.Millisecond
	// lastReadTimeout is the wait for a disk that has the only reachable copy.
	lastReadTimeout = 10 * time.Second
	// noReadTimeout is for maintenance, which delays no client and must not load the peers.
	noReadTimeout = 0
)

// ErrReadTimeout is the error of a ValueReader that has stopped waiting for the disk. It satisfies vfs.IsTransient.
var ErrReadTimeout = fmt.Errorf("the local disk is too slow: %w", syscall.ETIMEDOUT)

// A read makes one local attempt for each timeout of such a list, and asks the peers after each.
var (
	// clientReadTimeouts also ask the peers again, which may not have applied the revision at first.
	clientReadTimeouts = []time.Duration{FirstReadTimeout, 4 * FirstReadTimeout, time.Second, lastReadTimeout}
	// sharedReadTimeouts are for a caller that others wait for, and that can repeat the read elsewhere.
	sharedReadTimeouts      = clientReadTimeouts[:1]
	maintenanceReadTimeouts = []time.Duration{noReadTimeout}
)

// TimedValues reads the same bytes as Config.Values, with a timeout. It is called concurrently.
type TimedValues interface {
	// BeginReads returns a reader for one series of reads on one goroutine. Once the series
	// has waited too long for the disk, those that need the disk fail with ErrReadTimeout.
	BeginReads(timeout time.Duration) ValueReader
}

// Span is a range of the log.
type Span struct {
	Address uint64
	Length  int
}

// SpanReader is a ValueReader for which one call with several spans costs less than one call for each.
type SpanReader interface {
	// ReadSpans fills destination with the concatenation of spans.
	ReadSpans(spans []Span, destination []byte) error
}

// SetTimedValues makes the reads for clients and the applier fetch values from peers if the local disk is slow.
func (s *Store) SetTimedValues(values TimedValues) { s.fetcher.timedValues.Store(&values) }

func (f *valueFetcher) beginReads(timeout time.Duration) ValueReader {
	if values := f.timedValues.Load(); values != nil && timeout != noReadTimeout {
		return (*values).BeginReads(timeout)
	}
	return f.store.config.Values
}

// readValuesWithin is readLocalValues that fetches from peers what the disk does not supply in time.
func (f *valueFetcher) readValuesWithin(items []item, buffer *byteBuffer, timeouts []time.Duration) (corrupted []*item, err error) {
	for {
		corrupted, delayed, err := f.readLocalValues(items, buffer, timeouts[0])
		if err != nil || len(delayed) == 0 {
			return corrupted, err
		}
		remaining, peerCount, _ := f.askPeers(delayed)
		f.skipped.addSupplied(delayed)
		switch timeouts = timeouts[1:]; {
		case len(remaining) == 0:
			return corrupted, nil
		case len(timeouts) == 0:
			return nil, f.newValueError(remaining[0].item, ErrReadTimeout)
		case peerCount == 0:
			timeouts = timeouts[len(timeouts)-1:]
		}
	}
}
