package main

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
)

func TestRequestOutlastsRejectedConnections(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "{}") }))
	defer server.Close()
	flags, dialCount := clientFlags{endpoints: []string{server.URL}}, 0
	client, err := flags.newHTTPClient()
	if err != nil {
		t.Fatal(err)
	}
	client.Transport = &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount++
		if dialCount <= rejectionRetryCount {
			return nil, syscall.ECONNREFUSED
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	if response := flags.requestAll(t.Context(), client, http.MethodGet, "/")[0]; response.Status == nil {
		t.Errorf("the request failed after %d connections: %s", dialCount, response.Error)
	}
}
