package faults

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// sendJSONPut returns a new HTTP/1 connection on which it has sent a put.
func sendJSONPut(t *testing.T, server *harness.Member, key, value string) net.Conn {
	t.Helper()
	encode := base64.StdEncoding.EncodeToString
	body := fmt.Sprintf(`{"key":%q,"value":%q}`, encode([]byte(key)), encode([]byte(value)))
	request, err := http.NewRequest(http.MethodPost, server.ClientURL+"/v3/kv/put", strings.NewReader(body))
	harness.RequireNoError(t, err)
	conn, err := net.Dial("tcp", request.URL.Host)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	harness.RequireNoError(t, request.Write(conn))
	return conn
}

// The paused process finds each canceled put, its cancellation and the later put in its sockets at once.
func TestJSONPutOnAClosedConnectionDoesNotOvertakeALaterOne(t *testing.T) {
	t.Parallel()
	const roundCount, keyCount = 10, 50
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	client := cluster.NewClient()
	var keys []string
	for name, server := range map[string]*harness.Member{"member": cluster.Members[0], "proxy": cluster.StartProxy()} {
		for round := range roundCount {
			harness.RequireNoError(t, newPutCall(cluster.NewClient(server), "warm-up", "")(harness.NewContext(t)))
			harness.RequireNoError(t, server.Pause())
			laterConns := map[string]net.Conn{}
			for index := range keyCount {
				key := fmt.Sprint(name, "/", round, "/", index)
				sendJSONPut(t, server, key, "canceled").Close()
				laterConns[key] = sendJSONPut(t, server, key, "acknowledged")
			}
			harness.RequireNoError(t, server.Resume())
			for key, conn := range laterConns {
				response, err := http.ReadResponse(bufio.NewReader(conn), nil)
				harness.RequireNoError(t, err)
				response.Body.Close()
				if response.StatusCode != http.StatusOK {
					t.Fatalf("the later put of %s has the status %d", key, response.StatusCode)
				}
				keys = append(keys, key)
			}
		}
	}
	for _, key := range keys {
		requireKeyValue(t, client, key, "acknowledged")
	}
}

// Observe is the only streaming call of the lock services, and so has no separate caller context on the pipe.
func TestProxyServesJSONCallsAfterACanceledObserve(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	proxy, ctx := cluster.StartProxy(), harness.NewContext(t)
	// Closing the body of an unfinished response closes its connection.
	for _, method := range []string{"campaign", "observe", "leader", "observe", "leader"} {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, proxy.ClientURL+"/v3/election/"+method, strings.NewReader(`{"name":"bmFtZQ=="}`))
		harness.RequireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		harness.RequireNoError(t, err)
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Fatalf("%s has the status %d", method, response.StatusCode)
		}
	}
}
