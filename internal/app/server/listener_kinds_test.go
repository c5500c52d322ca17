package server

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/app/proxy"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testcert"
)

// testListener is one client URL of a member or a proxy.
type testListener struct {
	url       string
	clientTLS *tls.Config
	// direct is the member's plain TCP URL, and metrics that of the process that has the listener.
	direct, metrics *testMember
}

// startProxy runs a proxy in the test's process, and returns its metrics URL.
func startProxy(t *testing.T, arguments ...string) (metrics *testMember) {
	metrics = &testMember{t: t, name: "proxy", clientURL: reserveURL(t, "http")}
	settings := require.Value(config.LoadProxy(append(arguments, "--listen-metrics-urls", metrics.clientURL)))
	t.Cleanup(require.Value(proxy.Start(settings, slog.New(slog.NewTextHandler(t.Output(), nil)))).Close)
	return metrics
}

// newListener returns an unused URL with scheme, and the flags that a server needs for it.
func newListener(t *testing.T, scheme string) (l *testListener, flags []string) {
	l = &testListener{url: reserveURL(t, scheme)}
	if strings.HasPrefix(scheme, "unix") {
		// t.TempDir can exceed the length of a socket's path.
		directory := require.Value(os.MkdirTemp("", "socket"))
		t.Cleanup(func() { os.RemoveAll(directory) })
		l.url = scheme + "://" + filepath.Join(directory, "localhost")
	}
	if strings.HasSuffix(scheme, "s") {
		authority := testcert.NewAuthority(t)
		certificate := authority.Issue(t, "server", "127.0.0.1", "localhost")
		l.clientTLS, flags = authority.NewClientConfig(nil), []string{"--cert-file", certificate.CertFile, "--key-file", certificate.KeyFile}
	}
	return l, flags
}

var clientSchemes = []string{"http", "https", "unix", "unixs"}

// runOnEachListener runs test for each scheme of a member and of a proxy.
func runOnEachListener(t *testing.T, test func(*testing.T, *testListener)) {
	for _, scheme := range clientSchemes {
		t.Run("member/"+scheme, func(t *testing.T) {
			t.Parallel()
			l, flags := newListener(t, scheme)
			members := newMembers(t, 1, nil, flags...)
			l.direct, l.metrics = members[0], members[0]
			l.direct.arguments = append(l.direct.arguments, "--listen-client-urls", l.direct.clientURL+","+l.url)
			startMembers(members)
			test(t, l)
		})
		t.Run("proxy/"+scheme, func(t *testing.T) {
			t.Parallel()
			l, flags := newListener(t, scheme)
			l.direct = startCluster(t, 1)[0]
			l.metrics = startProxy(t, append(flags, "--endpoints", l.direct.clientURL, "--listen-client-urls", l.url)...)
			test(t, l)
		})
	}
}

// dial returns a connection that offers protocols, if l uses TLS.
func (l *testListener) dial(t *testing.T, protocols ...string) net.Conn {
	network, address := config.GetAddress(*require.Value(url.Parse(l.url)))
	conn := require.Value(net.Dial(network, address))
	t.Cleanup(func() { conn.Close() })
	if l.clientTLS == nil {
		return conn
	}
	clientTLS := l.clientTLS.Clone()
	clientTLS.NextProtos = protocols
	return tls.Client(conn, clientTLS)
}

// newHTTPClients returns a client for each protocol in which l serves JSON. They need URLs with http://localhost.
func (l *testListener) newHTTPClients(t *testing.T) map[string]*http.Client {
	clients := map[string]*http.Client{}
	addClient := func(name string, protocols *http.Protocols, offered ...string) {
		clients[name] = &http.Client{Timeout: testTimeout, Transport: &http.Transport{Protocols: protocols,
			// The wrapper keeps net/http from handling TLS itself.
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				return struct{ net.Conn }{l.dial(t, offered...)}, nil
			},
		}}
	}
	addClient("HTTP/1.1", nil, "http/1.1")
	if l.clientTLS != nil {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		addClient("HTTP/2", &protocols, "h2", "http/1.1")
	}
	return clients
}
