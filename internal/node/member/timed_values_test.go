package member

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

// newDelayedValues returns a disk on which a read takes as many milliseconds as its address.
func newDelayedValues(ctx context.Context) *timedValues {
	return &timedValues{
		ctx: ctx, slots: make(chan struct{}, maxDiskReads),
		readBuffered: func(uint64, []byte) (bool, error) { return false, nil },
		readDisk: func(address uint64, destination []byte) error {
			time.Sleep(time.Duration(address) * time.Millisecond)
			copy(destination, "value")
			return nil
		},
	}
}

func TestAbandonedReadLeavesItsDestinationUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values, destination := newDelayedValues(t.Context()), []byte("other")
		if err := values.BeginReads(mvcc.FirstReadTimeout).ReadValue(1000, destination); !errors.Is(err, mvcc.ErrReadTimeout) {
			t.Fatalf("error = %v, expected a timeout", err)
		}
		if err := values.BeginReads(mvcc.FirstReadTimeout).ReadValue(0, destination); !errors.Is(err, mvcc.ErrReadTimeout) {
			t.Errorf("error = %v while a read hangs, expected a timeout", err)
		}
		time.Sleep(time.Minute)
		if string(destination) != "other" {
			t.Errorf("the abandoned read wrote %q", destination)
		}
		series := values.BeginReads(mvcc.FirstReadTimeout)
		for range 1000 {
			if err := series.ReadValue(1, destination); err != nil || string(destination) != "value" {
				t.Fatalf("a healthy disk gave %q and %v", destination, err)
			}
		}
	})
}

func TestEachSpanOfAReadHasItsOwnBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := newDelayedValues(t.Context())
		spans, destination := slices.Repeat([]mvcc.Span{{Address: 1, Length: 5}}, 200), make([]byte, 1000)
		err := values.BeginReads(mvcc.FirstReadTimeout).(mvcc.SpanReader).ReadSpans(spans, destination)
		if err != nil || string(destination) != strings.Repeat("value", len(spans)) {
			t.Fatalf("a healthy disk gave %q and %v", destination, err)
		}
		spans[1].Address = 1000
		startTime := time.Now()
		err = values.BeginReads(mvcc.FirstReadTimeout).(mvcc.SpanReader).ReadSpans(spans, destination)
		if duration := time.Since(startTime); !errors.Is(err, mvcc.ErrReadTimeout) || duration > mvcc.FirstReadTimeout+3*readBudget {
			t.Errorf("error = %v after %v, expected a timeout with the budget of two spans", err, duration)
		}
		time.Sleep(time.Minute)
	})
}

func TestHungReadsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := newDelayedValues(t.Context())
		for range 2 * maxDiskReads {
			if err := values.BeginReads(time.Second).ReadValue(1e6, make([]byte, 5)); !errors.Is(err, mvcc.ErrReadTimeout) {
				t.Fatalf("error = %v, expected a timeout", err)
			}
		}
		values.mutex.Lock()
		abandonedCount := values.abandonedCount
		values.mutex.Unlock()
		if abandonedCount != maxDiskReads {
			t.Errorf("%d reads wait for the disk, expected %d", abandonedCount, maxDiskReads)
		}
		time.Sleep(time.Hour)
	})
}
