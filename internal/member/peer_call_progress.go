package member

import (
	"io"
	"net/http"
	"strconv"
	"time"
)

// peerWriteBytes is the part of a response that must be sent within peerCallTimeout.
const peerWriteBytes = 16 << 10

// progressReader restarts timer whenever it has read something.
type progressReader struct {
	io.ReadCloser
	timer   *time.Timer
	timeout time.Duration
}

func (r progressReader) Read(destination []byte) (int, error) {
	count, err := r.ReadCloser.Read(destination)
	if count > 0 {
		r.timer.Reset(r.timeout)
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
		if body = body[count:]; err != nil || len(body) == 0 {
			return err
		}
	}
}
