package faults

import (
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
	"steadykv.example/steadykv/test/harness"
)

// Bug 2571. The client keeps its connection, as one behind a cut link seems to do.
func TestWaitInTheAcceptQueueDoesNotExtendTheDeadlineOfAWrite(t *testing.T) {
	t.Parallel()
	const timeout = 400 * time.Millisecond
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, ConfigureMember: limitDescriptors})
	member, ctx := cluster.Members[0], harness.NewContext(t)
	client := cluster.NewClient(member)
	require.Value(client.Put(ctx, "key", "first"))
	var idleClients []testhttp2.Client
	for range descriptorLimit {
		idleClients = append(idleClients, testhttp2.Dial(t, strings.TrimPrefix(member.ClientURL, "http://")))
	}
	harness.WaitUntil(t, "the member accepts no more connections", func() bool { return cluster.CountInLog(member, "wait for a file descriptor") > 0 })

	var callers sync.WaitGroup
	for _, isHTTP2 := range []bool{false, true} {
		transport, written := &http.Transport{Protocols: new(http.Protocols)}, make(chan struct{})
		transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
		transport.Protocols.SetHTTP1(!isHTTP2)
		defer transport.CloseIdleConnections()
		reportWritten := sync.OnceFunc(func() { close(written) })
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { reportWritten() }})
		request := require.Value(http.NewRequestWithContext(traced, http.MethodPost, member.ClientURL+"/v3/kv/put", strings.NewReader(`{"key":"a2V5"}`)))
		request.Header.Set("Grpc-Timeout", fmt.Sprint(timeout.Milliseconds(), "m"))
		callers.Go(func() {
			defer reportWritten()
			if response, err := transport.RoundTrip(request); err != nil {
				t.Errorf("isHTTP2=%t: the put has no response: %v", isHTTP2, err)
			} else {
				response.Body.Close()
			}
		})
		<-written
	}
	time.Sleep(2 * timeout)
	require.Value(client.Put(ctx, "key", "acknowledged"))
	for _, idle := range idleClients {
		idle.Conn.Close()
	}
	callers.Wait()
	requireKeyValue(t, client, "key", "acknowledged")
}
