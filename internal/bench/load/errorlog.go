package load

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// maxDistinctErrors bounds an errorLog. Further messages are only counted.
const maxDistinctErrors = 10

// ErrWrongAnswer is the cause of every error that reports a failed check.
var ErrWrongAnswer = errors.New("wrong answer")

// errorLog counts errors by message. It is safe for concurrent use.
type errorLog struct {
	mutex      sync.Mutex
	totalCount int64
	counts     map[string]int64
}

// add ignores nil.
func (l *errorLog) add(err error) {
	if err == nil {
		return
	}
	message := err.Error()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount++
	if l.counts == nil {
		l.counts = map[string]int64{}
	}
	if len(l.counts) < maxDistinctErrors || l.counts[message] > 0 {
		l.counts[message]++
	}
}

func (l *errorLog) getCount() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.totalCount
}

// takeCounts returns the count of each message and empties the log.
func (l *errorLog) takeCounts() map[string]int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	counts := l.counts
	l.counts, l.totalCount = nil, 0
	return counts
}

// getError returns nil for an empty log, and otherwise wraps ErrWrongAnswer.
func (l *errorLog) getError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.totalCount == 0 {
		return nil
	}
	return fmt.Errorf("%w (%d in total):\n  %s", ErrWrongAnswer, l.totalCount, strings.Join(slices.Sorted(maps.Keys(l.counts)), "\n  "))
}
