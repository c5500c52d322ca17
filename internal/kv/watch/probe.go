package watch

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// When a member dies, its watches resume on the others at once, and nearly all have missed no change. A probe shows
// that for a batch of them and makes them live. It needs no scan, and reads the store without a lock of the hub,
// so several probes run in parallel. See journal/watch-resumption.md.
//
// Invariants:
//   - A probe registers under Hub.mutex before it reads the store. So the store shows it every change up
//     to the dispatcher's revision at that time, and the dispatcher gives it the key of each later change.
//   - Any other advance of the dispatcher, and an excess of keys, leaves probe.revision behind. The probe then promotes nobody.
//   - A watcher becomes live only if neither source has a change in its range, whatever its filters. Each
//     other one waits for replay from its first revision, as if there had been no probe.

const (
	// maxProbedWatchers keeps Hub.mutex for about 0.3 ms.
	maxProbedWatchers = 8 * mvcc.PrefetchGroupKeys
	// maxDispatchedKeyBytes holds the keys of about 100 ms at the highest write rate.
	maxDispatchedKeyBytes = 1 << 20
)

// probedWatcher is a lagging watcher that is in no scan and not in Stream.waiting.
type probedWatcher struct {
	reader
	// The probe has a reference to bucket, which keeps keys valid if the watcher is canceled.
	bucket      bucketID
	keys        keyrange.Range
	isUnchanged bool
}

// probe is the memory of one runProbeStep.
type probe struct {
	watchers []probedWatcher

	// dispatchedKeys has the keys that changed from the registration through revision, and keyBytes their bytes.
	// Hub.mutex guards these fields.
	dispatchedKeys [][]byte
	keyBytes       []byte
	revision       int64
}

var probes = sync.Pool{New: func() any { return new(probe) }}

// addUnprobed queues the new lagging watcher w for a probe. The caller holds mutex.
func (s *Stream) addUnprobed(w *watcher) {
	if s.unprobed.getLength() == 0 {
		s.hub.unprobedStreams.push(s)
		wait.Notify(s.hub.probeNeeded)
	}
	s.unprobed.push(s.hub.makeReference(w))
}

// moveUnprobed moves up to maxCount watchers to p. s has just left Hub.unprobedStreams, and returns there if it has more.
func (s *Stream) moveUnprobed(p *probe, maxCount int) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; count < maxCount && s.unprobed.getLength() > 0; count++ {
		if w := s.resolveLagging(s.unprobed.pop()); w != nil {
			s.hub.buckets.get(w.bucket).referenceCount.Add(1)
			p.watchers = append(p.watchers, probedWatcher{reader: s.makeReader(w), bucket: w.bucket, keys: s.hub.buckets.getRange(w.bucket)})
		}
	}
	if s.unprobed.getLength() == 0 {
		s.unprobed = fifo[watcherReference]{}
	} else {
		s.hub.unprobedStreams.push(s)
	}
	return count
}

// runProbes calls runProbeStep after each signal, until ctx ends.
func (h *Hub) runProbes(ctx context.Context, signal chan struct{}) {
	for ctx.Err() == nil {
		if h.runProbeStep() {
			runtime.Gosched() // The scheduler would preempt a backlog only after 10 ms.
		} else {
			wait.ForSignal(ctx, signal)
		}
	}
}

// runProbeStep makes up to maxProbedWatchers new watchers live or passes them to replay, and reports whether there was any.
func (h *Hub) runProbeStep() (didWork bool) {
	p := probes.Get().(*probe)
	defer probes.Put(p)
	remainingCount := maxProbedWatchers
	for remainingCount > 0 {
		s := h.unprobedStreams.pop()
		if s == nil {
			break
		}
		remainingCount -= s.moveUnprobed(p, min(remainingCount, maxStreamShare))
	}
	if remainingCount == 0 {
		processors.PrepareBurst()
		wait.Notify(h.probeBacklog)
	}
	if len(p.watchers) > 0 {
		h.registerProbe(p)
		p.findUnchanged(h.config.Source)
		h.promoteUnchanged(p)
		p.releaseWatchers(h)
	}
	return remainingCount < maxProbedWatchers
}

func (h *Hub) registerProbe(p *probe) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	p.dispatchedKeys, p.keyBytes, p.revision = p.dispatchedKeys[:0], p.keyBytes[:0], h.revision.Load()
	h.probes = append(h.probes, p)
}

func (p *probe) findUnchanged(source Source) {
	ranges := make([]keyrange.Range, 0, mvcc.PrefetchGroupKeys)
	for watchers := range slices.Chunk(p.watchers, mvcc.PrefetchGroupKeys) {
		ranges = ranges[:0]
		for i := range watchers {
			ranges = append(ranges, watchers[i].keys)
		}
		lastChanges := source.FindLastChanges(ranges)
		for i := range watchers {
			watchers[i].isUnchanged = watchers[i].nextRevision > lastChanges[i]
		}
	}
}

// selectProbedKey is the dispatcher's mvcc.ChangeQuery.Select while there are probes.
func (h *Hub) selectProbedKey(key []byte) (isSelected, needsPrevious bool) {
	for _, p := range h.probes {
		if len(p.keyBytes) <= maxDispatchedKeyBytes {
			p.keyBytes = append(p.keyBytes, key...)
			p.dispatchedKeys = append(p.dispatchedKeys, p.keyBytes[len(p.keyBytes)-len(key):])
		}
	}
	return h.storage.selector.selectKey(key)
}

// advanceProbes follows a step that has passed every key of the revisions from to to through selectProbedKey. The caller holds mutex.
func (h *Hub) advanceProbes(from, to int64) {
	for _, p := range h.probes {
		if p.revision == from-1 && len(p.keyBytes) <= maxDispatchedKeyBytes {
			p.revision = to
		}
	}
}

// promoteUnchanged ends the registration of p. Afterwards only the watchers that need no replay have isUnchanged.
func (h *Hub) promoteUnchanged(p *probe) {
	h.requestMutex.Lock()
	defer h.requestMutex.Unlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.probes = slices.DeleteFunc(h.probes, func(other *probe) bool { return other == p })
	slices.SortFunc(p.dispatchedKeys, bytes.Compare)
	for i := range p.watchers {
		probed := &p.watchers[i]
		probed.isUnchanged = probed.isUnchanged && p.revision == h.revision.Load() && !p.hasDispatchedKey(probed.keys)
	}
	for watchers := range slices.Chunk(p.watchers, mvcc.PrefetchGroupKeys) {
		h.prefetchInsertions(watchers)
		for len(watchers) > 0 {
			watchers = watchers[0].stream.promoteProbed(watchers)
		}
	}
}

// promoteProbed promotes the unchanged watchers of s at the start of watchers, and returns those from the next stream on.
// The caller holds Hub.mutex.
func (s *Stream) promoteProbed(watchers []probedWatcher) []probedWatcher {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(watchers) > 0 && watchers[0].stream == s; watchers = watchers[1:] {
		if w := s.resolveLagging(watchers[0].watcher); w != nil && watchers[0].isUnchanged {
			w.nextRevision = max(w.nextRevision, s.hub.revision.Load()+1)
			s.promoteWatcher(w)
		}
	}
	s.respondToProgress()
	return watchers
}

// hasDispatchedKey requires that dispatchedKeys is sorted.
func (p *probe) hasDispatchedKey(keys keyrange.Range) bool {
	index, _ := slices.BinarySearchFunc(p.dispatchedKeys, keys.Key, bytes.Compare)
	return index < len(p.dispatchedKeys) && keys.Contains(p.dispatchedKeys[index])
}

// releaseWatchers passes the changed watchers to replay, and empties p.
func (p *probe) releaseWatchers(h *Hub) {
	for i := range p.watchers {
		if !p.watchers[i].isUnchanged {
			p.watchers[i].returnToStream()
		}
		h.buckets.release(p.watchers[i].bucket)
	}
	clear(p.watchers)
	p.watchers = p.watchers[:0]
}
