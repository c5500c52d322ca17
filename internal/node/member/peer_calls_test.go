package member

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestHistoryResponseIsBounded(t *testing.T) {
	const body, unknownLength = "0123456789", -1
	for _, contentLength := range []int64{int64(len(body)), unknownLength} {
		for maxBytes, isAccepted := range map[int64]bool{10: true, 9: false} {
			actual, err := readPeerResponse(&http.Response{ContentLength: contentLength, Body: io.NopCloser(strings.NewReader(body))}, maxBytes)
			if (err == nil) != isAccepted || isAccepted && string(actual) != body {
				t.Errorf("contentLength=%d, maxBytes=%d: returned %q and the error %v", contentLength, maxBytes, actual, err)
			}
		}
	}
}

// slowPeer answers with responseBytes at bytesPerSecond.
type slowPeer struct{ responseBytes, bytesPerSecond int }

func (p slowPeer) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	go func() {
		for remainingBytes := p.responseBytes; remainingBytes > 0 && request.Context().Err() == nil; remainingBytes -= p.bytesPerSecond {
			_, _ = writer.Write(make([]byte, min(remainingBytes, p.bytesPerSecond)))
			select {
			case <-time.After(time.Second):
			case <-request.Context().Done():
			}
		}
		writer.CloseWithError(context.Cause(request.Context()))
	}()
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(p.responseBytes), Body: reader}, nil
}

func TestValueFetchHasATotalTimeout(t *testing.T) {
	const responseBytes, attemptCount = 2 << 20, 4
	for bytesPerSecond, isExpectedToFinish := range map[int]bool{16 << 10: true, 100: false} {
		synctest.Test(t, func(t *testing.T) {
			client := peerClient{&http.Client{Transport: slowPeer{responseBytes, bytesPerSecond}}, valueFetchTimeout}
			peers, err := &valuePeers{ctx: t.Context(), client: client, timeouts: map[uint64]time.Duration{}}, context.DeadlineExceeded
			for i := 0; i < attemptCount && errors.Is(err, context.DeadlineExceeded); i++ {
				_, err = peers.FetchValues(1, nil)
			}
			if (err == nil) != isExpectedToFinish {
				t.Errorf("bytesPerSecond=%d: error = %v after up to %d attempts", bytesPerSecond, err, attemptCount)
			}
		})
	}
}
