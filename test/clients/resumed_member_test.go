package clients

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

// batchingConn returns all input of 50 ms in one read, so that its client, like a busy process, gets a probe's preface together with the GOAWAY.
type batchingConn struct{ net.Conn }

func (c batchingConn) Read(destination []byte) (int, error) {
	length, err := c.Conn.Read(destination)
	if err != nil {
		return length, err
	}
	// The next read reports a lasting error.
	_ = c.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	addedLength, _ := io.ReadFull(c.Conn, destination[length:])
	return length + addedLength, c.SetReadDeadline(time.Time{})
}

func TestDrainAfterOnePauseExpiresNoLeaseOfClientsWithOneEndpoint(t *testing.T) {
	t.Parallel()
	const ttlSeconds = 15
	cluster, ctx := harness.StartCluster(t, harness.NewFaultOptions(3)), harness.NewContext(t)
	leader := cluster.WaitForLeader()
	// The members count the same connections as for one client with all endpoints.
	for _, member := range cluster.Members {
		client := newDialingClient(t, member.ClientURL, func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return batchingConn{conn}, err
		})
		lease, err := client.Grant(ctx, ttlSeconds)
		harness.RequireNoError(t, err)
		_, err = client.KeepAlive(ctx, lease.ID)
		harness.RequireNoError(t, err)
	}
	time.Sleep(connectionCountsDelay)
	faultTarget := cluster.ListOthers(leader)[0]
	harness.RequireNoError(t, faultTarget.Pause())
	time.Sleep(1500 * time.Millisecond)
	harness.RequireNoError(t, faultTarget.Resume())
	time.Sleep(ttlSeconds * time.Second)
	listed, err := cluster.NewClient(leader).Leases(ctx)
	harness.RequireNoError(t, err)
	if len(listed.Leases) != len(cluster.Members) {
		t.Errorf("%d renewed leases remain, expected %d", len(listed.Leases), len(cluster.Members))
	}
}
