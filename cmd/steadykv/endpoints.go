package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
)

// resolveEndpoint returns the client and the base URL with which to reach endpoint, which may name a Unix socket as in etcdctl.
func (f *clientFlags) resolveEndpoint(client *http.Client, endpoint string) (*http.Client, string) {
	scheme, path, _ := strings.Cut(strings.TrimSpace(endpoint), ":")
	if scheme != "unix" && scheme != "unixs" {
		return client, f.completeURL(endpoint)
	}
	path = strings.TrimPrefix(path, "//")
	clientTLS := &tls.Config{}
	if transport, isTransport := client.Transport.(*http.Transport); isTransport {
		clientTLS = transport.TLSClientConfig.Clone()
	}
	// As in etcdctl, the certificate must be valid for the socket's file name, without a port.
	clientTLS.ServerName, _, _ = strings.Cut(filepath.Base(path), ":")
	socketClient := *client
	socketClient.Transport = &http.Transport{
		TLSClientConfig: clientTLS, DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "unix", path)
		},
	}
	return &socketClient, strings.Replace(scheme, "unix", "http", 1) + "://localhost"
}

// checkSingleCluster fails if answers come from members of different clusters.
func checkSingleCluster(responses []endpointStatus) error {
	var first *endpointStatus
	for i, response := range responses {
		switch {
		case response.Status == nil || response.Status.ClusterID == 0:
		case first == nil:
			first = &responses[i]
		case response.Status.ClusterID != first.Status.ClusterID:
			return fmt.Errorf("%s is in cluster %x, but %s is in cluster %x; check --endpoints and those members' data directories",
				escapeText(first.Endpoint), first.Status.ClusterID, escapeText(response.Endpoint), response.Status.ClusterID)
		}
	}
	return nil
}
