package archive

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

// barrierStore opens no increment but the last until minOpenCount calls for others have begun.
type barrierStore struct {
	Store
	lastName     string
	minOpenCount int64
	openCount    atomic.Int64
}

func (s *barrierStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.Contains(name, changesDirectory) && name != s.lastName {
		s.openCount.Add(1)
		if err := wait.Until(ctx, 30*time.Second, "the downloads are concurrent", func() bool { return s.openCount.Load() >= s.minOpenCount }); err != nil {
			return nil, err
		}
	}
	return s.Store.Open(ctx, name)
}

func TestRestoreDownloadsIncrementsConcurrently(t *testing.T) {
	const lastIndex = 50
	indexes := []uint64{0, 1}
	for index := uint64(1); index < lastIndex; index++ {
		indexes = append(indexes, index, index+1)
	}
	store := &barrierStore{Store: newTestDirectory(t, indexes...), lastName: newObject(testTimeline, lastIndex-1, lastIndex).getName(), minOpenCount: 16}
	if plan, err := verifyTarget(t.Context(), store, Target{}); err != nil || plan.Revision != lastIndex {
		t.Errorf("the plan is %+v with error %v, expected revision %d", plan, err, lastIndex)
	}
}
