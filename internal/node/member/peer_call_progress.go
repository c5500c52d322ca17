package member

import (
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

// peerWriteBytes is the part of a response that must be sent within peerCallTimeout.
const peerWriteBytes = 16 << 10

// peerBytesPerTimeout is the transfer that extends a call's total timeout by one progress timeout.
const peerBytesPerTimeout = 256 << 10

// callTimer ends a call that transfers nothing for progressTimeout, or that outlasts
// twice that time plus one progressTimeout for each peerBytesPerTimeout of its transfer.
type callTimer struct {
	*time.Timer
	progressTimeout time.Duration
	startedAt       time.Time
	byteCount       atomic.Int64
}

func (t *callTimer) addProgress(byteCount int) {
	totalTimeout := time.Duration(float64(t.progressTimeout) * (2 + float64(t.byteCount.Add(int64(byteCount)))/peerBytesPerTimeout))
	t.Reset(min(t.progressTimeout, totalTimeout-time.Since(t.startedAt)))
}

// progressReader reports to timer whenever it has read something.
type progressReader struct {
	io.ReadCloser
	timer *callTimer
}

func (r progressReader) Read(destination []byte) (int, error) {
	count, err := r.ReadCloser.Read(destination)
	if count > 0 {
		r.timer.addProgress(count)
	}
	return count, err
}

// writePeerResponse fails if the caller stops reading, but not because its link is slow.
func writePeerResponse(writer http.ResponseWriter, statusCode int, body []byte) error {
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(statusCode)
	for {
		if err := http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(peerCallTimeout)); err != nil {
			return err
		}
		count, err := writer.Write(body[:min(len(body), peerWriteBytes)])
		body = body[count:]
		if err != nil || len(body) == 0 {
			return err
		}
	}
}
