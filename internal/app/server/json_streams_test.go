package server

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/testing/require"
)

const (
	jsonWatchRequest = `{"create_request":{"key":"YQ=="}}`
	jsonRenewal      = `{"ID":"7"}`
	// maxJSONRequestBytes is the limit of one request with the default --max-request-bytes.
	maxJSONRequestBytes = 8 << 20
	watchStreamGauge    = "etcd_debugging_mvcc_watch_stream_total"
)

// jsonStream is a POST whose body stays open.
type jsonStream struct {
	t         *testing.T
	requests  io.Writer
	responses *bufio.Reader
}

func openJSONStream(t *testing.T, client *http.Client, url, firstRequest string) *jsonStream {
	reader, writer := io.Pipe()
	t.Cleanup(func() { writer.Close() })
	s := &jsonStream{t: t, requests: writer}
	s.sendRequest(firstRequest)
	response := require.Value(client.Post(url, "application/json", reader))
	t.Cleanup(func() { response.Body.Close() })
	s.responses = bufio.NewReader(response.Body)
	return s
}

func (s *jsonStream) sendRequest(text string) {
	go func() { _, _ = io.WriteString(s.requests, text) }()
}

func (s *jsonStream) requireLine(expectedText string) {
	s.t.Helper()
	if line, err := s.responses.ReadString('\n'); !strings.Contains(line, expectedText) {
		s.t.Fatalf("the response is %.300q with the error %v, expected %q", line, err, expectedText)
	}
}

func formatPost(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func TestJSONStreamLimitsEachRequestAndNotTheirSum(t *testing.T) {
	t.Parallel()
	runOnEachListener(t, func(t *testing.T, l *testListener) {
		l.direct.assertResponse(http.MethodPost, "/v3/lease/grant", `{"ID":7,"TTL":600}`, 200, "")
		for _, client := range l.newHTTPClients(t) {
			for _, c := range []struct{ path, request, expectedText string }{
				{"/v3/lease/keepalive", jsonRenewal, `"TTL":"600"`}, {"/v3/watch", jsonWatchRequest, `"created":true`},
			} {
				stream := openJSONStream(t, client, "http://localhost"+c.path, c.request)
				stream.requireLine(c.expectedText)
				for range 5 {
					stream.sendRequest(strings.Repeat(" ", maxJSONRequestBytes/4) + c.request + c.request)
					stream.requireLine(c.expectedText)
					stream.requireLine(c.expectedText)
				}
				if l.metrics == l.direct {
					waitUntil(t, "answered requests are not charged", func() bool { return l.metrics.getCounter(connectionBytesGauge) < 1<<20 })
				}
				stream.sendRequest(strings.Repeat(" ", maxJSONRequestBytes))
				stream.requireLine("request is too large")
			}
		}
	})
}

func TestMalformedRequestEndsItsJSONStream(t *testing.T) {
	t.Parallel()
	runOnEachListener(t, func(t *testing.T, l *testListener) {
		for _, client := range l.newHTTPClients(t) {
			openJSONStream(t, client, "http://localhost/v3/watch", `{"create_request":{"key":"/a.b"}}`).requireLine("invalid value for bytes field key")
			renewals := openJSONStream(t, client, "http://localhost/v3/lease/keepalive", jsonRenewal+"x")
			renewals.requireLine(`"ID":"7"`)
			renewals.requireLine("invalid character 'x'")
			require.Value(io.ReadAll(renewals.responses))
		}
		waitUntil(t, "no watch stream is open", func() bool { return l.direct.getCounter(watchStreamGauge) == 0 })
	})
}

func TestStrayByteAfterAJSONWatchRequestKeepsTheWatch(t *testing.T) {
	t.Parallel()
	runOnEachListener(t, func(t *testing.T, l *testListener) {
		for _, client := range l.newHTTPClients(t) {
			for _, strayByte := range []string{"\x00", ","} {
				stream := openJSONStream(t, client, "http://localhost/v3/watch", jsonWatchRequest+strayByte)
				stream.requireLine(`"created":true`)
				l.direct.assertResponse(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`, 200, "")
				stream.requireLine(`"events"`)
			}
			stream := openJSONStream(t, client, "http://localhost/v3/watch", jsonWatchRequest)
			stream.requireLine(`"created":true`)
			stream.sendRequest(" {x")
			stream.requireLine("invalid character 'x'")
		}
	})
}

func TestConnectionIsReusedOnlyAfterTheWholeBodyOfAJSONStream(t *testing.T) {
	t.Parallel()
	runOnEachListener(t, func(t *testing.T, l *testListener) {
		for body, isReuseExpected := range map[string]bool{jsonRenewal: true, "x" + strings.Repeat(" ", 1000): false} {
			conn := l.dial(t, "http/1.1")
			_ = conn.SetDeadline(time.Now().Add(testTimeout))
			require.Value(io.WriteString(conn, formatPost("/v3/lease/keepalive", body)+formatPost("/v3/lease/keepalive", jsonRenewal)))
			reader := bufio.NewReader(conn)
			first := require.Value(http.ReadResponse(reader, nil))
			require.Value(io.ReadAll(first.Body))
			if _, err := http.ReadResponse(reader, nil); first.Close == isReuseExpected || (err == nil) != isReuseExpected {
				t.Errorf("isReuseExpected=%t: Close=%t, and the next request has the error %v", isReuseExpected, first.Close, err)
			}
		}
	})
}

func TestJSONWatchEndsWithAClientThatSentBytesBeyondItsRequest(t *testing.T) {
	t.Parallel()
	runOnEachListener(t, func(t *testing.T, l *testListener) {
		conn := l.dial(t, "http/1.1")
		require.Value(io.WriteString(conn, formatPost("/v3/watch", jsonWatchRequest)))
		require.Value(bufio.NewReader(require.Value(http.ReadResponse(bufio.NewReader(conn), nil)).Body).ReadString('\n'))
		require.Value(io.WriteString(conn, "\r\n"))
		conn.Close()
		waitUntil(t, "no watch stream is open", func() bool { return l.direct.getCounter(watchStreamGauge) == 0 })
	})
}

// A relay resumes at the revision of the last event, and drops the duplicate.
func TestMovedJSONWatchHoldsNoMemoryForDuplicates(t *testing.T) {
	t.Parallel()
	for name, gauge := range map[string]string{"member": responseBytesGauge, "proxy": "steadykv_proxy_response_bytes"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leader, followers := findLeader(startCluster(t, 3))
			moved, writer := followers[0], newClient(leader)
			url, metrics := moved.clientURL, moved
			if name == "proxy" {
				url = reserveURL(t, "http")
				metrics = startProxy(t, "--endpoints", moved.clientURL, "--listen-client-urls", url)
			}
			stream := openJSONStream(t, &http.Client{Timeout: testTimeout}, url+"/v3/watch", jsonWatchRequest)
			stream.requireLine(`"created":true`)
			require.Value(writer.Put(newContext(t), "a", strings.Repeat("v", 1<<20)))
			stream.requireLine(`"mod_revision":"2"`)
			if name == "proxy" {
				for _, m := range []*testMember{moved, followers[1], leader} {
					assertError(t, "result of Run", m.stop(), nil)
					startMembers([]*testMember{m})
				}
			} else {
				moved.setFaults(blockPeer(0))
				moved.waitForMode(routing.ModeUnavailable)
				moved.setFaults(api.Faults{})
				moved.waitForMode(routing.ModeServe)
			}
			require.Value(writer.Put(newContext(t), "a", "small"))
			stream.requireLine(`"mod_revision":"3"`)
			waitUntil(t, "no response is held", func() bool { return metrics.getCounter(gauge) == 0 })
		})
	}
}
