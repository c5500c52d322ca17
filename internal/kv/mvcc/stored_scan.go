package mvcc

import (
	"errors"
	"hash/crc32"
	"slices"
	"time"
)

const (
	// compactedReadTimeout bounds the time without progress in a read of compacted values, during which a continuous backup saves nothing.
	compactedReadTimeout = 2500 * time.Millisecond
	// compactedFailureDuration follows that timeout, and has no retries, because a backup asks each of its endpoints before it gives up.
	compactedFailureDuration = 10 * time.Second
	compactedRetryDelay      = 100 * time.Millisecond
)

// ScanStored calls visit, with no lock held, for all versions. Their values are in the stored encoding, for a
// ValueDecoder, so the scan only copies them, into one buffer. The version is valid during the call.
func (o *RevisionOrder) ScanStored(visit func(Version) error) error {
	return o.scanItems(changeID{}, o.versionCount, true, func(items []item, buffer *byteBuffer) error {
		return o.view.store.fetcher.visitStoredItems(items, buffer, func(it *item) error { return visit(it.makeVersion(it.stored)) })
	})
}

// ScanChanges is ScanStored that retries a failed read of changes before compactRevision, whose values the peers may have freed.
func (c *ChangeSeries) ScanChanges(compactRevision int64, visit func(Version) error) error {
	fetcher := &c.view.store.fetcher
	return c.scanItems(changeID{}, c.versionCount, true, func(items []item, buffer *byteBuffer) error {
		if items[0].record.modRevision < compactRevision {
			if err := fetcher.fetchCompactedValues(items, buffer); err != nil {
				return err
			}
		}
		return fetcher.visitStoredItems(items, buffer, func(it *item) error { return visit(it.makeVersion(it.stored)) })
	})
}

// fetchCompactedValues fetches all values of items, and fails if none has arrived for compactedReadTimeout.
func (f *valueFetcher) fetchCompactedValues(items []item, buffer *byteBuffer) error {
	for progressTime, previousCount := time.Now(), countMissingValues(items); previousCount > 0; {
		timeouts, failureTime := []time.Duration{FirstReadTimeout, compactedReadTimeout}, f.compactedFailureTime.Load()
		hasFailed := failureTime != nil && time.Since(*failureTime) < compactedFailureDuration
		if hasFailed {
			timeouts[1] = compactedRetryDelay
		}
		err := f.fetchValuesWithin(items, buffer, timeouts)
		if _, isValueError := errors.AsType[*ValueError](err); err != nil && !isValueError {
			return err
		}
		switch missingCount := countMissingValues(items); {
		case missingCount < previousCount:
			progressTime, previousCount = time.Now(), missingCount
		case hasFailed:
			return err // If it is nil, visitStoredItems reports the corrupted value.
		case time.Since(progressTime) >= compactedReadTimeout:
			f.compactedFailureTime.Store(new(time.Now()))
			return err
		default:
			time.Sleep(compactedRetryDelay)
		}
	}
	return nil
}

func countMissingValues(items []item) (count int) {
	for i := range items {
		if items[i].needsFetch() {
			count++
		}
	}
	return count
}

// ValueDecoder decodes the values of ScanStored. The zero value is ready.
type ValueDecoder struct{ decoded []byte }

// Decode verifies stored, and returns its value, which is valid until stored changes or the next call.
func (d *ValueDecoder) Decode(stored []byte) ([]byte, error) {
	it := item{stored: stored}
	if it.isCompressed() {
		d.decoded = slices.Grow(d.decoded[:0], min(getDecodedLength(stored), maxValueBytes))
	}
	value, err := it.decodeValue(&byteBuffer{unused: d.decoded[:cap(d.decoded)]})
	if err == nil && len(stored) > 0 {
		err = verifyStoredValue(stored, crc32.Checksum(value, castagnoli))
	}
	return value, err
}
