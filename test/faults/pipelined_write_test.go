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

func checkPipelinedPut(t *testing.T, cluster *harness.Cluster, network, address string) {
	const timeout, valueCount, valueBytes = 500 * time.Millisecond, 12, 1_000_000
	client, ctx := cluster.NewClient(cluster.Members[0]), harness.NewContext(t)
	for index := range valueCount {
		require.Value(client.Put(ctx, fmt.Sprint("b", index), strings.Repeat("x", valueBytes)))
	}
	formatRequest := func(method, body string, timeout time.Duration) string {
		return fmt.Sprintf("POST /v3/kv/%s HTTP/1.1\r\nHost: localhost\r\nGrpc-Timeout: %dm\r\nContent-Length: %d\r\n\r\n%s", method, timeout.Milliseconds(), len(body), body)
	}
	conn := require.Value(net.Dial(network, address))
	defer conn.Close()
	// The small range shows that the wait counts for more than the next request.
	requests := []string{
		formatRequest("range", `{"key":"Yg==","range_end":"Yw=="}`, time.Minute),
		formatRequest("range", `{"key":"a2V5"}`, time.Minute),
		formatRequest("put", `{"key":"a2V5","value":"bGF0ZQ=="}`, timeout),
	}
	require.Value(io.WriteString(conn, strings.Join(requests, "")))
	responses := bufio.NewReader(conn)
	// The first handler has started, so the deadline passes within the sleep however slow the member is.
	require.Value(responses.Peek(1))

	time.Sleep(3 * timeout)
	require.Value(client.Put(ctx, "key", "acknowledged"))
	for range requests {
		response := require.Value(http.ReadResponse(responses, nil))
		require.Value(io.Copy(io.Discard, response.Body))
		require.NoError(t, response.Body.Close())
	}
	requireKeyValue(t, client, "key", "acknowledged")
}
