package clients

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"steadykv/internal/knownbug"
	"steadykv/test/harness"
)

func TestShortCutFailsNoJSONCallBesideAClientOfAName(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 698, "connection refused")
	cluster, ctx := harness.StartCluster(t, harness.NewFaultOptions(3)), harness.NewContext(t)
	followers := cluster.ListOthers(cluster.WaitForLeader())
	sendJSONPut := func() {
		if _, err := followers[0].Request(ctx, http.MethodPost, "/v3/kv/put", strings.NewReader(`{"key":"a2V5"}`)); err != nil {
			t.Errorf("a JSON put failed: %v", err)
		}
	}
	sendJSONPut()
	client := newClientOfName(t, followers)
	var calls sync.WaitGroup
	defer calls.Wait()
	cluster.SetFault(followers[0], harness.NewIsolation())
	for range 30 {
		calls.Go(sendJSONPut)
		calls.Go(func() { _, _ = client.Put(ctx, "key", "") })
		time.Sleep(100 * time.Millisecond)
	}
	cluster.SetFault(followers[0], harness.Fault{})
}
