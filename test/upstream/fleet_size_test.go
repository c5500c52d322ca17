package upstream_test

import (
	"net"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// Bug 1514.
func TestMemberReportsWhetherItHasFewClients(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	client := require.Value(upstream.New(upstream.Config{Endpoints: cluster.Endpoints()}))
	defer client.Close()
	hasFewClients := func() bool {
		response := require.Value(client.Call(harness.NewContext(t), upstream.Request{Method: requestid.SuccessionMethod}))
		defer response.Release()
		return response.Data[len(response.Data)-1] == 1
	}
	if !hasFewClients() {
		t.Error("the member reports many clients, expected few")
	}
	for range requestid.MaxSmallFleetConnections {
		connection := require.Value(net.Dial("tcp", strings.TrimPrefix(cluster.Members[0].ClientURL, "http://")))
		t.Cleanup(func() { connection.Close() })
	}
	harness.WaitUntil(t, "the member reports many clients", func() bool { return !hasFewClients() })
}
