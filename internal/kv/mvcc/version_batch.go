package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"unsafe"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// itemBytes is the memory of an item without its key and value.
const itemBytes = int(unsafe.Sizeof(item{}))

// VersionBatch is consecutive versions of a View, whose values are not read yet.
type VersionBatch struct {
	view  *View
	items []item
}

// OmitKeys removes the versions of the keys of values, which are in key order.
func (b *VersionBatch) OmitKeys(values []*ValueError) {
	b.items = slices.DeleteFunc(b.items, func(it item) bool {
		_, isListed := slices.BinarySearchFunc(values, it.key, func(value *ValueError, key []byte) int { return bytes.Compare(value.Key, key) })
		return isListed
	})
}

// Visit reads the values, and calls visit for each version with no lock held. The version is valid during the call.
// Call Visit at most once, on any goroutine, while the view is open.
func (b *VersionBatch) Visit(visit func(Version) error) error {
	scratch, buffer := b.view.store.getStepBuffer()
	defer scratch.Release()
	fetcher := &b.view.store.fetcher
	fetcher.copyResidentValues(b.items, &buffer, &buffer)
	return b.view.explainError(fetcher.visitItems(b.items, &buffer, visit))
}

// visitItems fetches the values that items lack into buffer, and decompresses one at a time.
func (f *valueFetcher) visitItems(items []item, buffer *byteBuffer, visit func(Version) error) error {
	var decoded []byte
	return f.visitStoredItems(items, buffer, func(it *item) error {
		if it.isCompressed() {
			decoded = slices.Grow(decoded[:0], it.estimateValueBytes())
		}
		value, err := it.decodeValue(&byteBuffer{unused: decoded[:cap(decoded)]})
		if err != nil {
			return err
		}
		return visit(it.makeVersion(value))
	})
}

// visitStoredItems fetches the values that items lack into buffer, and calls visit for each item.
func (f *valueFetcher) visitStoredItems(items []item, buffer *byteBuffer, visit func(*item) error) error {
	err := f.fetchAvailableValues(items, buffer)
	for i := 0; i < len(items) && err == nil; i++ {
		if items[i].needsFetch() {
			return f.newValueError(&items[i], ErrCorrupted)
		}
		err = visit(&items[i])
	}
	return err
}

// explainError returns the cause of a failed scan, or nil if err is.
func (v *View) explainError(err error) error {
	switch {
	case err != nil && v.isClosed.Load():
		return ErrViewRevoked
	case errors.Is(err, rpctypes.ErrGRPCCompacted):
		return ErrImporting // Only an import frees the values of an open view.
	}
	return err
}

// batchCollector groups items into batches of about maxBytes.
type batchCollector struct {
	view                *View
	visit               func(*VersionBatch) error
	items               []item
	byteCount, maxBytes int
}

func (c *batchCollector) addItems(items []item) error {
	for i := range items {
		c.items = append(c.items, items[i])
		c.byteCount += itemBytes + len(items[i].key) + int(items[i].record.length)
		if c.byteCount < c.maxBytes && len(c.items) < batchKeysFactor*c.view.store.config.BatchKeys {
			continue
		}
		if err := c.flush(); err != nil {
			return err
		}
		c.items = make([]item, 0, cap(c.items))
	}
	return nil
}

func (c *batchCollector) flush() error {
	if len(c.items) == 0 {
		return nil
	}
	c.byteCount = 0
	return c.visit(&VersionBatch{c.view, c.items})
}

// ScanVersionsFrom is ScanVersions for the versions that are retained at
// compactRevision, which must be at least the view's.
func (v *View) ScanVersionsFrom(compactRevision int64, visit func(Version) error) error {
	return v.ScanBatchesFrom(compactRevision, v.store.config.StepBytes, func(batch *VersionBatch) error {
		return batch.Visit(func(version Version) error {
			version.Value = bytes.Clone(version.Value)
			return visit(version)
		})
	})
}

// ScanBatchesFrom passes the versions of ScanVersionsFrom to visit, in batches that store about batchBytes.
func (v *View) ScanBatchesFrom(compactRevision int64, batchBytes int, visit func(*VersionBatch) error) error {
	if !v.transfer.hasChangesFrom(compactRevision) {
		return ErrHistoryUnavailable
	}
	var cursor scanCursor
	var items []item
	var chain longChain
	collector := batchCollector{view: v, visit: visit, maxBytes: batchBytes}
	for isDone := false; !isDone; {
		x, err := v.beginSession(modeRead)
		if err == nil {
			limit := len(items) + x.config.BatchKeys
			isDone, err = x.scanVersions(&cursor, v.revision, compactRevision, func(_ []byte, version *versionRecord) bool {
				items = append(items, x.copyItem(version, false))
				return len(items) < limit
			})
		}
		x.end()
		if err != nil {
			return err
		}
		// The last key's chain may continue in the next batch.
		items = chain.takeItems(items)
		if len(items) == 0 && !isDone {
			continue
		}
		completeCount := len(items)
		if !isDone {
			completeCount, _ = slices.BinarySearchFunc(items, cursor.key, func(it item, key []byte) int { return bytes.Compare(it.key, key) })
		}
		reverseChains(items[:completeCount])
		if err = v.visitChain(&chain, collector.addItems); err == nil {
			err = collector.addItems(items[:completeCount])
		}
		if err != nil {
			return err
		}
		items = slices.Delete(items, 0, completeCount)
		if len(items) >= v.store.config.BatchKeys {
			chain.key = items[0].key
		}
	}
	return collector.flush()
}

// reverseChains puts the versions of each key, which are adjacent and newest first, in revision order.
func reverseChains(items []item) {
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count].record.keyID == items[0].record.keyID {
			count++
		}
		slices.Reverse(items[:count])
		items = items[count:]
	}
}
