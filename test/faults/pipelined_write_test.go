package faults

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// Bug 2701. The client reads nothing until the deadline of its put has passed, and does not close the connection.
func TestPipeliningDoesNotExtendTheDeadlineOfAWrite(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the detection of pipelining needs TCP_INFO")
	}
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	checkPipelinedPut(t, cluster, "tcp", strings.TrimPrefix(cluster.Members[0].ClientURL, "http://"))
}

func TestPipeliningOnAUnixSocketDoesNotExtendTheDeadlineOfAWrite(t *testing.T) {
	t.Parallel()
	// A pause of the member just before the put is deducted, and hides the bug.
	knownbug.AllowFailure(t, 2701, `expected the value "acknowledged"`)
	// The path of t.TempDir can exceed the limit of a socket address.
	directory := require.Value(os.MkdirTemp("", "pipeline"))
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "socket")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, ConfigureMember: func(member *harness.Member) {
		member.Arguments = append(member.Arguments, "--listen-client-urls="+member.ClientURL+",unix://"+path)
	}})
	checkPipelinedPut(t, cluster, "unix", path)
}

// The put follows an old request, but the client reads as soon as it has sent it.
func TestRecentWriteInAnOldPipelineSucceeds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 2741, "the put has the status 503")
	const timeout = 2 * time.Second
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	putLargeRange(t, cluster)
	conn := require.Value(net.Dial("tcp", strings.TrimPrefix(cluster.Members[0].ClientURL, "http://")))
	defer conn.Close()
	require.Value(io.WriteString(conn, formatKVRequest("range", largeRangeBody, time.Minute)+formatKVRequest("range", largeRangeBody, time.Minute)))
	responses := bufio.NewReader(conn)
	require.Value(responses.Peek(1))
	time.Sleep(timeout)
	require.Value(io.WriteString(conn, formatKVRequest("put", `{"key":"a2V5"}`, timeout)))
	if statusCode := readResponses(t, responses, 3); statusCode != http.StatusOK {
		t.Errorf("the put has the status %d", statusCode)
	}
}

// largeRangeBody selects the keys of putLargeRange, whose response exceeds the socket buffers.
const largeRangeBody = `{"key":"Yg==","range_end":"Yw=="}`

func putLargeRange(t *testing.T, cluster *harness.Cluster) {
	const valueCount, valueBytes = 12, 1_000_000
	client, ctx := cluster.NewClient(cluster.Members[0]), harness.NewContext(t)
	for index := range valueCount {
		require.Value(client.Put(ctx, fmt.Sprint("b", index), strings.Repeat("x", valueBytes)))
	}
}

func formatKVRequest(method, body string, timeout time.Duration) string {
	return fmt.Sprintf("POST /v3/kv/%s HTTP/1.1\r\nHost: localhost\r\nGrpc-Timeout: %dm\r\nContent-Length: %d\r\n\r\n%s", method, timeout.Milliseconds(), len(body), body)
}

func readResponses(t *testing.T, responses *bufio.Reader, count int) (lastStatusCode int) {
	for range count {
		response := require.Value(http.ReadResponse(responses, nil))
		require.Value(io.Copy(io.Discard, response.Body))
		require.NoError(t, response.Body.Close())
		lastStatusCode = response.StatusCode
	}
	return lastStatusCode
}

func checkPipelinedPut(t *testing.T, cluster *harness.Cluster, network, address string) {
	const timeout = 500 * time.Millisecond
	client, ctx := cluster.NewClient(cluster.Members[0]), harness.NewContext(t)
	putLargeRange(t, cluster)
	conn := require.Value(net.Dial(network, address))
	defer conn.Close()
	// The small range shows that the wait counts for more than the next request.
	requests := []string{
		formatKVRequest("range", largeRangeBody, time.Minute),
		formatKVRequest("range", `{"key":"a2V5"}`, time.Minute),
		formatKVRequest("put", `{"key":"a2V5","value":"bGF0ZQ=="}`, timeout),
	}
	require.Value(io.WriteString(conn, strings.Join(requests, "")))
	responses := bufio.NewReader(conn)
	// The first handler has started, so the deadline passes within the sleep however slow the member is.
	require.Value(responses.Peek(1))

	time.Sleep(3 * timeout)
	require.Value(client.Put(ctx, "key", "acknowledged"))
	readResponses(t, responses, len(requests))
	requireKeyValue(t, client, "key", "acknowledged")
}
