package grpcserver

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func startHandler(t *testing.T, handle http.HandlerFunc) (address string) {
	server := newTestServer(Config{IsRepeatable: func(string) bool { return false }}, nil, nil)
	server.HandleHTTP(handle)
	return startListener(t, server)
}

func newHTTP2Client(t *testing.T) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), ExpectContinueTimeout: 2 * testTimeout}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: testTimeout}
}

// writeHTTPHeaders takes fields that alternate names and values.
func writeHTTPHeaders(c testhttp2.Client, streamID uint32, isComplete bool, fields ...string) {
	var block bytes.Buffer
	for encoder, i := hpack.NewEncoder(&block), 0; i < len(fields); i += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1], Sensitive: true})
	}
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: isComplete})
}

func TestHTTPBodiesOfAnyLengthShareAConnection(t *testing.T) {
	address := startHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Echo", request.Method+" "+request.URL.Query().Get("name")+" "+request.Header.Get("Authorization"))
		writer.Header().Set("Transfer-Encoding", "chunked")
		// An unread body must return its part of the connection's window.
		if request.URL.Path != "/unread" {
			body, _ := io.ReadAll(request.Body)
			_, _ = writer.Write(body)
		}
	})
	client := newHTTP2Client(t)
	var requests sync.WaitGroup
	for index := range 300 {
		requests.Go(func() {
			body, path := make([]byte, []int{0, 1, maxBufferedResponseBytes + 1, 3 * streamWindowBytes}[index%4]), []string{"/", "/", "/unread"}[index%3]
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(body)
			request := require.Value(http.NewRequest(http.MethodPut, "http://"+address+path+"?name=a%20b", bytes.NewReader(body)))
			request.Header.Set("Authorization", "token")
			if index%5 == 0 && len(body) > 0 {
				request.Header.Set("Expect", "100-continue")
				request.Trailer, request.ContentLength = http.Header{"Checksum": {"0"}}, -1
			}
			response, err := client.Do(request)
			if err != nil {
				t.Errorf("request %d: %v", index, err)
				return
			}
			defer response.Body.Close()
			if path == "/unread" {
				body = nil
			}
			if echoed, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(echoed, body) || response.Header.Get("Echo") != "PUT a b token" {
				t.Errorf("request %d of %d bytes got %d bytes, %v and the error %v", index, len(body), len(echoed), response.Header, err)
			}
		})
	}
	requests.Wait()
}

func TestUnreadHTTPBodiesHoldTheConnectionWindow(t *testing.T) {
	c := testhttp2.Dial(t, startHandler(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	testhttp2.ReadFrame[*http2.WindowUpdateFrame](t, c)
	const streamCount = connectionWindowBytes / 2 / grpcwire.MaxFrameBytes
	for i := range uint32(streamCount) {
		writeHTTPHeaders(c, 2*i+1, false, ":method", "PUT", ":path", "/")
		_ = c.WriteData(2*i+1, false, make([]byte, grpcwire.MaxFrameBytes))
	}
	_ = c.WritePing(false, [8]byte{1})
	for isAnswered := false; !isAnswered; {
		frame := testhttp2.ReadFrame[http2.Frame](t, c)
		if _, isAnswered = frame.(*http2.PingFrame); frame.Header().Type == http2.FrameWindowUpdate {
			t.Fatal("the window was extended although no handler reads")
		}
	}
	for i := range uint32(streamCount) {
		_ = c.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
	}
	testhttp2.ReadFrame[*http2.WindowUpdateFrame](t, c)
}

func TestMalformedHTTPRequestsAreReset(t *testing.T) {
	address := startHandler(t, func(_ http.ResponseWriter, request *http.Request) { _, _ = io.ReadAll(request.Body) })
	for _, test := range [][2]string{{"no slash", "2"}, {"/", "-1"}, {"/", "1"}, {"/", "3"}} {
		c := testhttp2.Dial(t, address)
		writeHTTPHeaders(c, 1, false, ":method", "POST", ":path", test[0], "content-length", test[1])
		_ = c.WriteData(1, true, []byte("{}"))
		if code := testhttp2.ReadFrame[*http2.RSTStreamFrame](t, c).ErrCode; code != http2.ErrCodeProtocol {
			t.Errorf("path and content-length %q: the stream was reset with %v, expected PROTOCOL_ERROR", test, code)
		}
	}
}

func TestHTTPHandlerCanFlushAbortAndOmitItsBody(t *testing.T) {
	hasRead := make(chan struct{})
	url, client := "http://"+startHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, "start")
		if request.Method == http.MethodGet {
			writer.(http.Flusher).Flush()
			<-hasRead
			panic(http.ErrAbortHandler)
		}
	}), newHTTP2Client(t)
	response := require.Value(client.Get(url))
	defer response.Body.Close()
	_, err := io.ReadFull(response.Body, make([]byte, len("start")))
	close(hasRead)
	if _, endErr := io.ReadAll(response.Body); err != nil || endErr == nil {
		t.Errorf("the flushed part has the error %v and the rest %v, expected only the latter", err, endErr)
	}
	head := require.Value(client.Head(url))
	defer head.Body.Close()
	if head.ContentLength != int64(len("start")) || !strings.HasPrefix(head.Header.Get("Content-Type"), "text/plain") {
		t.Errorf("the response to HEAD has %v", head.Header)
	}
}

func TestHTTPDeadlinesEndBlockedReadsAndWrites(t *testing.T) {
	results := make(chan error, 2)
	c := testhttp2.Dial(t, startHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		_ = controller.SetReadDeadline(time.Now().Add(time.Millisecond))
		_, err := io.ReadAll(request.Body)
		results <- err
		_ = controller.SetWriteDeadline(time.Now().Add(time.Millisecond))
		_, err = writer.Write(make([]byte, 2*grpcwire.InitialWindowBytes))
		results <- err
	}))
	writeHTTPHeaders(c, 1, false, ":method", "POST", ":path", "/")
	if readErr, writeErr := <-results, <-results; !errors.Is(readErr, os.ErrDeadlineExceeded) || writeErr == nil {
		t.Errorf("the read ended with %v and the write with %v, expected two errors", readErr, writeErr)
	}
}

func TestEndCallbackOfAnHTTPRequestPrecedesTheNextRequest(t *testing.T) {
	isRegistered, events := make(chan struct{}), make(chan string, 2)
	c := testhttp2.Dial(t, startHandler(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/next" {
			events <- "next request"
			return
		}
		CallOnEnd(request.Context(), func() {
			time.Sleep(20 * time.Millisecond)
			events <- "end"
		})
		close(isRegistered)
		<-request.Context().Done()
	}))
	writeHTTPHeaders(c, 1, true, ":method", "POST", ":path", "/")
	<-isRegistered
	_ = c.WriteRSTStream(1, http2.ErrCodeCancel)
	writeHTTPHeaders(c, 3, true, ":method", "POST", ":path", "/next")
	if first := <-events; first != "end" {
		t.Errorf("the first event is %q, expected the end of the reset request", first)
	}
}
