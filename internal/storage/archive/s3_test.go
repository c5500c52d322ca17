package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestS3DownloadResumesAfterClosedOrStalledResponse(t *testing.T) {
	content := []byte(strings.Repeat("0123456789", 1000))
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("list-type") {
			fmt.Fprint(response, "<ListBucketResult></ListBucketResult>")
			return
		}
		if request.URL.Path == "/bucket/missing" {
			http.NotFound(response, request)
			return
		}
		recorded := httptest.NewRecorder()
		http.ServeContent(recorded, request, "", testTime, bytes.NewReader(content))
		for name, values := range recorded.Header() {
			response.Header()[name] = values
		}
		response.WriteHeader(recorded.Code)
		if request.URL.Path == "/bucket/partial" {
			_, _ = response.Write(recorded.Body.Next(1500))
		}
		response.(http.Flusher).Flush()
		if requestCount.Add(1) == 2 {
			<-request.Context().Done()
		}
	}))
	defer server.Close()
	store, err := OpenS3(t.Context(), S3Config{Endpoint: server.URL, Bucket: "bucket", Region: "region", Credentials: credentials.NewStaticV4("key", "secret", "")})
	require.NoError(t, err)
	store.stallTimeout = time.Second
	readObject := func(name string) ([]byte, error) {
		download, err := store.Open(t.Context(), name)
		require.NoError(t, err)
		defer download.Close()
		return io.ReadAll(download)
	}
	if actual, err := readObject("partial"); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("the download has %d bytes and the error %v, expected the %d of the object", len(actual), err, len(content))
	}
	if _, err := readObject("missing"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing object has the error %v, expected %v", err, fs.ErrNotExist)
	}
	if _, err := readObject("empty-responses"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("responses without a body give the error %v, expected that of a download", err)
	}
}
