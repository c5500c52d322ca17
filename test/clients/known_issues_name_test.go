package clients

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"steadykv/internal/knownbug"
	"steadykv/internal/wait"
	"steadykv/test/harness"
)

// It is TestClientOfANameLeavesCutOffMember after one JSON call on the member's listener.
func TestClientOfANameLeavesCutOffMemberWithJSONClients(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 629, "stays on the cut-off member")
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	followers := cluster.ListOthers(cluster.WaitForLeader())
	_, err := followers[0].Request(harness.NewContext(t), http.MethodPost, "/v3/kv/range", strings.NewReader(`{"key":"a2V5"}`))
	harness.RequireNoError(t, err)
	client := newDialingClient(t, "http://cluster.test:2379", func(ctx context.Context, _ string) (net.Conn, error) {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", getAddress(followers[0])); err == nil {
			return conn, nil
		}
		return new(net.Dialer).DialContext(ctx, "tcp", getAddress(followers[1]))
	})
	_, err = client.Get(harness.NewContext(t), "key")
	harness.RequireNoError(t, err)
	cluster.SetFault(followers[0], harness.NewIsolation())
	if err := wait.Until(t.Context(), 12*time.Second, "a write succeeds", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		_, err := client.Put(ctx, "key", "")
		return err == nil
	}); err != nil {
		t.Errorf("the client stays on the cut-off member: %v", err)
	}
}

func TestClientOfANameLeavesTwoCutOffMembers(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 669, "stays on the cut-off members")
	cluster := harness.StartCluster(t, harness.NewFaultOptions(5))
	followers := cluster.ListOthers(cluster.WaitForLeader())
	client := newDialingClient(t, "http://cluster.test:2379", func(ctx context.Context, _ string) (conn net.Conn, err error) {
		for _, member := range followers {
			if conn, err = new(net.Dialer).DialContext(ctx, "tcp", getAddress(member)); err == nil {
				break
			}
		}
		return conn, err
	})
	_, err := client.Get(harness.NewContext(t), "key")
	harness.RequireNoError(t, err)
	cluster.SetFault(followers[0], harness.NewIsolation())
	cluster.SetFault(followers[1], harness.NewIsolation())
	if err := wait.Until(t.Context(), 12*time.Second, "a write succeeds", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		_, err := client.Put(ctx, "key", "")
		return err == nil
	}); err != nil {
		t.Errorf("the client stays on the cut-off members: %v", err)
	}
}
