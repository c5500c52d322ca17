package load

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// maxDistinctErrors bounds an errorLog. Further messages are only counted.
const maxDistinctErrors = 10

// ErrWrongResponse is the cause of every error that reports a failed check.
var ErrWrongResponse = errors.New("wrong answer")

// errorLog counts errors by message. It is safe for concurrent use, and takes no
// lock because an overload fails every request in flight at once.
type errorLog struct {
	totalCount, distinctCount atomic.Int64
	counts                    sync.Map // message string to *atomic.Int64
}

// add ignores nil.
func (l *errorLog) add(err error) {
	if err == nil {
		return
	}
	// The ports in a network error would make the message of each connection distinct.
	message, _, _ := strings.Cut(err.Error(), " tcp ")
	count, isKnown := l.counts.Load(message)
	if !isKnown && l.distinctCount.Load() < maxDistinctErrors {
		count, isKnown = l.counts.LoadOrStore(message, new(atomic.Int64))
		if !isKnown {
			l.distinctCount.Add(1)
		}
	}
	if count != nil {
		count.(*atomic.Int64).Add(1)
	}
	l.totalCount.Add(1)
}

func (l *errorLog) getCount() int64 { return l.totalCount.Load() }

func (l *errorLog) getCounts() map[string]int64 {
	counts := map[string]int64{}
	for message, count := range l.counts.Range {
		counts[message.(string)] = count.(*atomic.Int64).Load()
	}
	return counts
}

// clearMessages makes room for new messages. It keeps the total.
func (l *errorLog) clearMessages() {
	l.counts.Clear()
	l.distinctCount.Store(0)
}

// getError returns nil for an empty log, and otherwise wraps ErrWrongResponse.
func (l *errorLog) getError() error {
	totalCount := l.getCount()
	if totalCount == 0 {
		return nil
	}
	return fmt.Errorf("%w (%d in total):\n  %s", ErrWrongResponse, totalCount, strings.Join(slices.Sorted(maps.Keys(l.getCounts())), "\n  "))
}
