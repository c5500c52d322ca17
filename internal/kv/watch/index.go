package watch

import "steadykv.example/steadykv/internal/base/keyrange"

// unboundedEnd is the range_end that selects every key from the start key on.
const unboundedEnd = "\x00"

// index finds the buckets that contain a key: single keys and prefixes in hash maps,
// and other ranges in an interval tree.
type index struct {
	buckets  *bucketTable
	keys     bucketMap
	prefixes prefixTable
	ranges   rangeTree
}

func (x *index) isEmpty() bool {
	return len(x.keys) == 0 && len(x.prefixes.lengths) == 0 && x.ranges.root == nil
}

// insert returns the bucket of keys, which it adds if it is absent. spare is an argument of bucketTable.obtain.
func (x *index) insert(keys keyrange.Range, spare bucketID) bucketID {
	if keys.IsSingleKey() {
		if id := x.keys.find(x.buckets, keys.Key); id != 0 {
			return id
		}
		return x.keys.add(x.buckets, keys, spare)
	}
	if id := x.prefixes.insert(x.buckets, keys, spare); id != 0 {
		return id
	}
	return x.ranges.insert(x.buckets, keys, spare)
}

// remove takes a bucket out of the index, and drops the index's reference to it.
func (x *index) remove(id bucketID) {
	if x.buckets.get(id).endLength == 0 {
		x.keys.remove(x.buckets, id)
	} else if !x.prefixes.remove(x.buckets, id) {
		x.ranges.remove(id)
	}
	x.buckets.release(id)
}

// appendMatches appends the buckets that contain key.
func (x *index) appendMatches(matches []bucketID, key []byte) []bucketID {
	if id := x.keys.find(x.buckets, key); id != 0 {
		matches = append(matches, id)
	}
	return x.ranges.appendMatches(x.prefixes.appendMatches(x.buckets, matches, key), key)
}

// insertLive adds w to the live index as a watcher of keys. The caller holds mutex.
func (h *Hub) insertLive(w *watcher, keys keyrange.Range) {
	spare := w.bucket
	if spare != 0 && h.buckets.get(spare).head != 0 {
		spare = 0 // Other watchers have kept it in the index.
	}
	id := h.live.insert(keys, spare)
	b := h.buckets.get(id)
	b.referenceCount.Add(1)
	if w.bucket != 0 {
		h.buckets.release(w.bucket)
	}
	w.state, w.bucket, w.previous, w.next = stateLive, id, 0, b.head
	if b.head != 0 {
		h.getWatcher(b.head).previous = w.row
	}
	b.head = w.row
	if w.needsPrevious {
		b.previousCount++
	}
}

// removeLive takes w out of the live index. w.bucket still names its range. The caller holds mutex.
func (h *Hub) removeLive(w *watcher) {
	b := h.buckets.get(w.bucket)
	if w.next != 0 {
		h.getWatcher(w.next).previous = w.previous
	}
	if w.previous != 0 {
		h.getWatcher(w.previous).next = w.next
	} else {
		b.head = w.next
	}
	if w.needsPrevious {
		b.previousCount--
	}
	if b.head == 0 {
		h.live.remove(w.bucket)
	}
}

// visitLiveWatchers calls visit, which may remove w, under the lock of s. The caller holds mutex.
func (h *Hub) visitLiveWatchers(id bucketID, visit func(s *Stream, w *watcher)) {
	for row := h.buckets.get(id).head; row != 0; {
		w := h.getWatcher(row)
		s := h.streams[w.streamIndex]
		row = w.next
		s.mutex.Lock()
		visit(s, w)
		s.mutex.Unlock()
	}
}
