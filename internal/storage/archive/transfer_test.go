package archive

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// throttledStore reads one byte of an object per readInterval.
type throttledStore struct {
	Store
	readInterval time.Duration
}

func (s throttledStore) Put(_ context.Context, _ string, content io.Reader) error {
	for {
		time.Sleep(s.readInterval)
		if _, err := content.Read(make([]byte, 1)); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func TestStoreTimeoutRestartsAtEachReadByTheStore(t *testing.T) {
	for _, readInterval := range []time.Duration{fullTimeout / 2, 2 * fullTimeout} {
		stream := openEmptySegment(t, testTimeline.clusterID)
		synctest.Test(t, func(t *testing.T) {
			// stream is in memory, so the transfer receives nothing more from a member.
			segment := &transfer{stream: stream, storeTimeout: fullTimeout}
			segment.ctx, segment.cancel = context.WithCancelCause(t.Context())
			segment.storeTimer = time.AfterFunc(fullTimeout, func() { segment.cancel(context.DeadlineExceeded) })
			defer segment.storeTimer.Stop()
			_, err := segment.saveObject(throttledStore{readInterval: readInterval}, testTimeline)
			if expectsTimeout := readInterval > fullTimeout; (err != nil) != expectsTimeout {
				t.Errorf("readInterval=%v gave err=%v, expected a timeout: %t", readInterval, err, expectsTimeout)
			}
		})
	}
}
