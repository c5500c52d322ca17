package transport

import (
	"sync"
	"time"
)

// One process resumes its session, and a restart replaces it once. Two processes
// of one member replace each other's at every redial, for as long as both run.
const (
	minDuplicateReplacements = 16
	maxReplacementInterval   = 2 * slowRedialInterval
)

// replacementSeries counts the consecutive replacements of a link's session.
type replacementSeries struct {
	mutex    sync.Mutex
	count    int
	lastTime time.Time
}

func (r *replacementSeries) recordReplacement(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.lastTime) > maxReplacementInterval {
		r.count = 0
	}
	r.count, r.lastTime = r.count+1, now
}

func (r *replacementSeries) indicatesDuplicate(now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.count >= minDuplicateReplacements && now.Sub(r.lastTime) <= maxReplacementInterval
}

// HasDuplicate reports whether two processes appear to be connecting as peer.
func (t *Transport) HasDuplicate(peer uint64) bool {
	l := t.getLink(peer)
	return l != nil && l.replacements.indicatesDuplicate(time.Now())
}
