package member

import (
	"io"
	"net/http"
	"strings"
	"testing"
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
