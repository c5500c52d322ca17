package clients

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/test/harness"
)

// newClientOfName returns a connected client whose dialer, like that of a DNS name, tries the next of members only after a rejection.
func newClientOfName(t *testing.T, members []*harness.Member) *clientv3.Client {
	client := newDialingClient(t, "http://cluster.test:2379", func(ctx context.Context, _ string) (conn net.Conn, err error) {
		for _, member := range members {
			if conn, err = new(net.Dialer).DialContext(ctx, "tcp", getAddress(member)); err == nil {
				break
			}
		}
		return conn, err
	})
	_, err := client.Get(harness.NewContext(t), "key")
	harness.RequireNoError(t, err)
	return client
}

func waitForWrite(t *testing.T, client *clientv3.Client) {
	harness.RequireNoError(t, wait.Until(t.Context(), 12*time.Second, "a write succeeds", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		_, err := client.Put(ctx, "key", "")
		return err == nil
	}))
}

// It is TestClientOfANameLeavesCutOffMember after one JSON call on the member's listener.
func TestClientOfANameLeavesCutOffMemberWithJSONClients(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	followers := cluster.ListOthers(cluster.WaitForLeader())
	_, err := followers[0].Request(harness.NewContext(t), http.MethodPost, "/v3/kv/range", strings.NewReader(`{"key":"a2V5"}`))
	harness.RequireNoError(t, err)
	client := newClientOfName(t, followers)
	cluster.SetFault(followers[0], harness.NewIsolation())
	waitForWrite(t, client)
}

func TestClientOfANameLeavesTwoCutOffMembers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(5))
	followers := cluster.ListOthers(cluster.WaitForLeader())
	client := newClientOfName(t, followers)
	cluster.SetFault(followers[0], harness.NewIsolation())
	cluster.SetFault(followers[1], harness.NewIsolation())
	waitForWrite(t, client)
}
