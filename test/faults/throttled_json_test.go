package faults

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// The pause takes over half of the timeout, but a request that arrives at its end has not waited in it.
func TestJSONRequestThatArrivesLateInAPauseSucceeds(t *testing.T) {
	t.Parallel()
	const pauseDuration, timeout = 4 * time.Second, "6S"
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	member := cluster.Members[0]
	client, results := cluster.NewClient(member), map[string]chan int{}
	post := func(transport *http.Transport, path string) (statusCode int) {
		request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodPost, member.ClientURL+path, strings.NewReader(`{"key":"YQ=="}`)))
		request.Header.Set("Grpc-Timeout", timeout)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
	startPost := func(name string, transport *http.Transport, path string) {
		t.Cleanup(transport.CloseIdleConnections)
		result := make(chan int, 1)
		results[name] = result
		go func() { result <- post(transport, path) }()
	}
	idle := &http.Transport{}
	harness.WaitUntil(t, "a put succeeds", func() bool { return post(idle, "/v3/kv/put") == http.StatusOK })
	pauseServer(t, member, client)
	startPost("early read", &http.Transport{}, "/v3/maintenance/status")
	startPost("early write", &http.Transport{}, "/v3/kv/put")
	time.Sleep(pauseDuration)
	startPost("late write on a new connection", &http.Transport{}, "/v3/kv/put")
	startPost("late write on an idle connection", idle, "/v3/kv/put")
	time.Sleep(50 * time.Millisecond)
	harness.RequireNoError(t, member.Resume())
	for name, result := range results {
		expected := http.StatusOK
		if name == "early write" {
			expected = http.StatusServiceUnavailable
		}
		if statusCode := <-result; statusCode != expected {
			t.Errorf("%s: status %d, expected %d", name, statusCode, expected)
		}
	}
}

// Python's http.client sends the headers and the body in separate segments.
func TestJSONRequestOfTwoSegmentsThatArrivesLateInAPauseSucceeds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1563, "the late put has status 503")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	member := cluster.Members[0]
	client, connection := cluster.NewClient(member), require.Value(net.Dial("tcp", strings.TrimPrefix(member.ClientURL, "http://")))
	defer connection.Close()
	reader := bufio.NewReader(connection)
	sendPut := func() {
		const body = `{"key":"YQ=="}`
		require.Value(fmt.Fprintf(connection, "POST /v3/kv/put HTTP/1.1\r\nHost: localhost\r\nGrpc-Timeout: 6S\r\nContent-Length: %d\r\n\r\n", len(body)))
		time.Sleep(10 * time.Millisecond)
		require.Value(io.WriteString(connection, body))
	}
	readStatusCode := func() int {
		harness.RequireNoError(t, connection.SetReadDeadline(time.Now().Add(harness.Timeout)))
		response := require.Value(http.ReadResponse(reader, nil))
		defer response.Body.Close()
		require.Value(io.Copy(io.Discard, response.Body))
		return response.StatusCode
	}
	harness.WaitUntil(t, "a put succeeds", func() bool {
		sendPut()
		return readStatusCode() == http.StatusOK
	})
	pauseServer(t, member, client)
	time.Sleep(4 * time.Second)
	sendPut()
	harness.RequireNoError(t, member.Resume())
	if statusCode := readStatusCode(); statusCode != http.StatusOK {
		t.Errorf("the late put has status %d", statusCode)
	}
}
