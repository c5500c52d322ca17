package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"steadykv.example/steadykv/internal/testing/require"
)

// multipartTransport answers the requests of an upload in this process, and opens no connection.
type multipartTransport struct {
	partByteCount          int64
	isCompleted, isAborted bool
	// receivePart, if set, begins to read the body of each part.
	receivePart func(body io.Reader) int64
}

func (m *multipartTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	response.Header().Set("Etag", `"1"`)
	switch query := request.URL.Query(); {
	case query.Has("uploads"):
		_, _ = response.WriteString("<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case request.Method == http.MethodPut && request.Header.Get("Content-Md5") != "":
		if m.receivePart != nil {
			m.partByteCount += m.receivePart(request.Body)
		}
		m.partByteCount += require.Value(io.Copy(io.Discard, request.Body))
	case request.Method == http.MethodPost:
		m.isCompleted = true
		_, _ = response.WriteString("<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
	case request.Method == http.MethodDelete:
		m.isAborted = true
		response.WriteHeader(http.StatusNoContent)
	default:
		response.WriteHeader(http.StatusBadRequest)
	}
	return response.Result(), nil
}

// The library selects another upload by the name of this host.
func TestLargeObjectIsUploadedInPartsToGoogleCloudStorage(t *testing.T) {
	errContent := errors.New("the member has stopped")
	for _, test := range []struct {
		byteCount int64
		err       error
	}{{partBytes, nil}, {2*partBytes + 1, nil}, {partBytes + 1, errContent}, {partBytes + 1, io.ErrUnexpectedEOF}} {
		transport := &multipartTransport{}
		client := require.Value(minio.New("storage.googleapis.com", &minio.Options{Creds: credentials.NewStaticV4("key", "secret", ""), Secure: true, Region: "auto", Transport: transport}))
		content := io.Reader(bytes.NewReader(make([]byte, test.byteCount)))
		if test.err != nil {
			content = io.MultiReader(content, iotest.ErrReader(test.err))
		}
		err := (&S3{client: client, bucket: "bucket"}).Put(t.Context(), "object", content)
		if !errors.Is(err, test.err) || transport.isCompleted != (err == nil) || transport.isAborted != (err != nil) || err == nil && transport.partByteCount != test.byteCount {
			t.Errorf("%+v: err=%v and the service has %+v", test, err, *transport)
		}
	}
}

// A member ends a backup that is not read for a minute, which one part can take on a slow link.
func TestContentIsReadWhileAPartIsUploaded(t *testing.T) {
	content, source := io.Pipe()
	isRead, isPartSent := make(chan struct{}), false
	go func() {
		_, _ = source.Write(make([]byte, partBytes+partBytes/4))
		close(isRead)
		source.Close()
	}()
	transport := &multipartTransport{receivePart: func(body io.Reader) int64 {
		if isPartSent {
			return 0
		}
		isPartSent = true
		byteCount := require.Value(io.CopyN(io.Discard, body, partBytes/2))
		select {
		case <-isRead:
		case <-time.After(time.Minute):
			t.Error("no content was read while half of a part was uploaded")
		}
		return byteCount
	}}
	client := require.Value(minio.New("service.invalid", &minio.Options{Creds: credentials.NewStaticV4("key", "secret", ""), Secure: true, Region: "auto", Transport: transport}))
	require.NoError(t, (&S3{client: client, bucket: "bucket"}).Put(t.Context(), "object", content))
	if transport.partByteCount != partBytes+partBytes/4 {
		t.Errorf("the service has %d bytes, expected %d", transport.partByteCount, partBytes+partBytes/4)
	}
}

// No read of the content follows the last part, or an object of one request, and the caller's timeout must not end their upload.
func TestUploadReportsProgressAfterTheContentHasEnded(t *testing.T) {
	for _, byteCount := range []int{partBytes / 2, 2*partBytes - 1} {
		var reportCount atomic.Int64
		transport := &multipartTransport{receivePart: func(body io.Reader) (receivedBytes int64) {
			for range 3 {
				previousCount := reportCount.Load()
				receivedBytes += require.Value(io.CopyN(io.Discard, body, 1<<20))
				if reportCount.Load() == previousCount {
					t.Errorf("byteCount=%d: 1 MiB was sent without a report", byteCount)
				}
			}
			return receivedBytes
		}}
		client := require.Value(minio.New("service.invalid", &minio.Options{Creds: credentials.NewStaticV4("key", "secret", ""), Secure: true, Region: "auto", Transport: transport}))
		require.NoError(t, (&S3{client: client, bucket: "bucket"}).Put(t.Context(), "object", reportingContent{bytes.NewReader(make([]byte, byteCount)), func() { reportCount.Add(1) }}))
		if transport.partByteCount != int64(byteCount) {
			t.Errorf("the service has %d bytes, expected %d", transport.partByteCount, byteCount)
		}
	}
}

func TestServiceWithOnlyVirtualHostBucketsOpens(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Host != "bucket.service.invalid" || request.URL.Path != "/" {
			writer.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(writer, "<Error><Code>SecondLevelDomainForbidden</Code><Message>path-style requests are rejected</Message></Error>")
			return
		}
		_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
	}))
	defer server.Close()
	// No resolver is sure to know a name below localhost, so every connection goes to server.
	newTransport := minio.DefaultTransport
	defer func() { minio.DefaultTransport = newTransport }()
	minio.DefaultTransport = func(bool) (*http.Transport, error) {
		return &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
		}}, nil
	}
	for _, usesVirtualHost := range []bool{false, true} {
		_, err := OpenS3(t.Context(), S3Config{
			Endpoint: "http://service.invalid", Bucket: "bucket", UsesVirtualHost: usesVirtualHost, Region: "region", Credentials: credentials.NewStaticV4("key", "secret", ""),
		})
		if (err == nil) != usesVirtualHost {
			t.Errorf("UsesVirtualHost=%t gave err=%v", usesVirtualHost, err)
		}
	}
}
