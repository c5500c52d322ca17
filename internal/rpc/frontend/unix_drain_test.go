package frontend

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver"
)

func TestDrainKeepsServingTheClientsOfAUnixSocket(t *testing.T) {
	for _, scheme := range []string{"unix", "unixs"} {
		t.Run(scheme, func(t *testing.T) {
			f := newDrainFixture(t, scheme == "unixs")
			f.drained.timing.indirectInterval = time.Millisecond
			// t.TempDir can exceed the length of a socket's path.
			directory, err := os.MkdirTemp("", "socket")
			f.requireNoError(err)
			defer os.RemoveAll(directory)
			path := filepath.Join(directory, "s")
			var serverTLS *tls.Config
			if tcpTLS := f.drained.listeners[0].tls; tcpTLS != nil {
				serverTLS = &tls.Config{Certificates: tcpTLS.Certificates}
				f.clientTLS.InsecureSkipVerify = true // The certificate names only an address.
			}
			f.requireNoError(f.drained.Listen([]url.URL{{Scheme: scheme, Path: path}}, PortShared, serverTLS))
			// clientv3 sends the socket's file name as :authority.
			state := resolver.State{Addresses: []resolver.Address{{Addr: "member.sock", ServerName: "member.sock"}}}
			dialSocket := grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return net.Dial("unix", path) })
			client := f.newClient(state, dialSocket)
			f.call(client, "")
			f.startDrain()
			for range 100 {
				time.Sleep(time.Millisecond)
				f.call(client, "")
			}
			f.call(f.newClient(state, dialSocket), "")
			if count := f.drained.CountDrainedConnections(); count != 0 {
				t.Errorf("%d connections were drained, expected 0", count)
			}
			f.drained.EndDrain()
			f.drained.DrainAll(t.Context(), math.Inf(1))
			if count := f.drained.CountDrainedConnections(); count != 2 {
				t.Errorf("%d connections were drained for the stop, expected 2", count)
			}
		})
	}
}
