package mvcc

import "bytes"

// A round of an import learns that a key was deleted or overwritten only when its
// cursor reaches that key. If writes stay ahead of the cursor, as those of a queue
// can, the round does not end and obsolete versions accumulate behind the cursor.
//
// A latest version behind the cursor is one of three kinds. One that precedes the
// round was current at the round's start, and one at or above the compact revision
// is retained by the source, so the source's size bounds both. One in between is
// unconfirmed: the source may have freed it. A rewind bounds those by starting the
// next round early.
const (
	// unconfirmedDivisor limits unconfirmed versions to a quarter of the other current data.
	unconfirmedDivisor = 4
	// relistingFactor limits the keys that a rewind makes the source list again to
	// an eighth of the unconfirmed versions, so that rewinds cannot occupy the link.
	relistingFactor = 8
)

// lowestKey is the end cursor of a rewind. An empty one would mark all keys as synced.
var lowestKey = []byte{0}

// NeedsRewind reports whether the unconfirmed versions of an import exceed both
// minBytes and their share of the store. It scans the keys behind the cursor.
func (r *Receiver) NeedsRewind(minBytes int64) (bool, error) {
	x, err := r.store.beginSession(modeInspect)
	defer x.end()
	t := r.transferState
	if err != nil || !t.isImporting {
		return false, err
	}
	roundRevision := t.current[t.current.find(lowestKey)].revision
	if roundRevision >= x.baseCompactRevision {
		return false, nil
	}
	var unconfirmedBytes, listingBytes int64
	var keys keyCodec
	var encodedKey []byte
	err = x.scanKeys(makeOpenRange(nil), includeDeletedKeys, func(keyID uint32, key []byte) bool {
		switch version := x.getLatest(keyID); {
		case bytes.Compare(key, t.cursor.key) >= 0:
			return false
		case version.isTombstone():
		case version.modRevision > roundRevision && version.modRevision < x.baseCompactRevision:
			unconfirmedBytes += x.getVersionBytes(version)
		default:
			encodedKey = keys.appendKey(encodedKey[:0], key)
			listingBytes += int64(len(encodedKey))
		}
		return true
	})
	return unconfirmedBytes > max(minBytes, (r.store.stats.CurrentBytes-unconfirmedBytes)/unconfirmedDivisor, relistingFactor*listingBytes), err
}

// AppendRewindChunk appends a chunk for this store's ImportChunk that covers no
// key and moves the cursor back to the lowest one.
func (r *Receiver) AppendRewindChunk(destination []byte) []byte {
	request := r.MakeImportRequest()
	header := transferHeader{
		kind: chunkChangedKeys, revision: request.revision, compactRevision: request.compactRevision,
		startCursor: request.cursor, endCursor: scanCursor{key: lowestKey},
	}
	return header.appendTo(destination)
}
