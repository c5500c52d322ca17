package server

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestOtherConnectionsToTheMetricsURLBlockNoProbe(t *testing.T) {
	t.Parallel()
	const connectionCount, request = 100, "GET /livez HTTP/1.1\r\nHost: localhost\r\n"
	send := func(text string) func(net.Conn) { return func(conn net.Conn) { _, _ = io.WriteString(conn, text) } }
	metrics := &testMember{t: t, clientURL: reserveURL(t, "http")}
	m := startCluster(t, 1, "--listen-metrics-urls", metrics.clientURL)[0]
	// It is below the timeout of a handshake.
	client := &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for _, server := range []*testMember{metrics, startProxy(t, "--endpoints", m.clientURL, "--listen-client-urls", reserveURL(t, "http"))} {
		for name, use := range map[string]func(net.Conn){
			"silent":            send(""),
			"idle":              send(request + "\r\n"),
			"incomplete header": send(request),
			"incomplete body":   send(request + "Content-Length: 10\r\n\r\n"),
			"unread responses":  send(strings.Repeat("GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n", 500)),
			"busy": func(conn net.Conn) {
				for reader := bufio.NewReader(conn); ; time.Sleep(5 * time.Millisecond) {
					send(request + "\r\n")(conn)
					response, err := http.ReadResponse(reader, nil)
					if err != nil {
						return
					}
					response.Body.Close()
				}
			},
		} {
			var conns []net.Conn
			for range connectionCount {
				conn := require.Value(net.Dial("tcp", strings.TrimPrefix(server.clientURL, "http://")))
				conns = append(conns, conn)
				go use(conn)
			}
			response, err := client.Get(server.clientURL + "/livez")
			if err != nil {
				t.Fatalf("beside %d connections of the kind %q: %v", connectionCount, name, err)
			}
			response.Body.Close()
			for _, conn := range conns {
				conn.Close()
			}
		}
	}
}
