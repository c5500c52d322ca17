package watch

import (
	"cmp"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv/internal/mvcc"
)

// demoteWatchersOf passes the live watchers of key to the replay, which repeats a
// failed read without delaying other streams. The caller holds mutex.
func (h *Hub) demoteWatchersOf(key []byte, revision int64) (hadWatchers bool) {
	buckets := h.live.appendMatches(nil, key)
	for _, b := range buckets {
		for w := b.head; w != nil; {
			s, next := w.stream, w.next
			s.mutex.Lock()
			if s.isFinished {
				h.live.remove(w)
				w.state = stateEnded
			} else {
				s.demote(w, revision)
			}
			s.mutex.Unlock()
			w = next
		}
	}
	return len(buckets) > 0
}

// lostValues has the Kv and PrevKv messages of a page whose values are damaged on every member.
type lostValues map[*mvccpb.KeyValue]*mvcc.ValueError

func (l *lostValues) add(keyValue *mvccpb.KeyValue, cause *mvcc.ValueError) {
	if *l == nil {
		*l = lostValues{}
	}
	(*l)[keyValue] = cause
}

// cancelWatchersOfLostValues cancels each watcher of r that needs a lost value for the
// revision of events[0], before it gets any event of that revision. The caller holds mutex.
func (s *Stream) cancelWatchersOfLostValues(r *replay, events []*mvccpb.Event, lost lostValues) {
	for i, event := range events {
		if i > 0 && isFirstOfRevision(events, i) {
			return
		}
		if cmp.Or(lost[event.Kv], lost[event.PrevKv]) == nil {
			continue
		}
		for _, b := range r.index.appendMatches(nil, event.Kv.Key) {
			for w := b.head; w != nil; w = w.next {
				cause := lost[event.Kv]
				if cause == nil && w.includesPrevious(event) {
					cause = lost[event.PrevKv]
				}
				if cause != nil && w.state == stateLagging && w.accepts(event) {
					s.removeWatcher(w, cause.Error())
				}
			}
		}
	}
}
