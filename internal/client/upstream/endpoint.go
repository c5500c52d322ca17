package upstream

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// endpoint is a parsed client URL.
type endpoint struct {
	// scheme is http, https, unix or unixs. address is host:port or a path.
	scheme, address string
}

func parseEndpoint(text string, defaultsToTLS bool) (endpoint, error) {
	scheme, address, hasScheme := strings.Cut(text, "://")
	if !hasScheme {
		scheme, address = "http", text
		if defaultsToTLS {
			scheme = "https"
		}
	}
	switch e := (endpoint{scheme, address}); {
	case e.isUnix() && address != "":
		return e, nil
	case scheme != "http" && scheme != "https":
		return e, fmt.Errorf("endpoint %q is not host:port or a URL with the scheme http, https, unix or unixs", text)
	}
	address = strings.TrimSuffix(address, "/")
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" || strings.ContainsAny(host, "/@ ") {
		return endpoint{}, fmt.Errorf("endpoint %q needs a host and a port from 1 to 65535, and no path", text)
	}
	return endpoint{scheme, address}, nil
}

func (e endpoint) String() string { return e.scheme + "://" + e.address }
func (e endpoint) isUnix() bool   { return e.scheme == "unix" || e.scheme == "unixs" }
func (e endpoint) usesTLS() bool  { return e.scheme == "https" || e.scheme == "unixs" }

func (e endpoint) getHost() string {
	if e.isUnix() {
		return "localhost"
	}
	host, _, _ := net.SplitHostPort(e.address)
	return host
}

// isLocal reports whether e means something else on each machine.
func (e endpoint) isLocal() bool {
	address, _ := netip.ParseAddr(e.getHost())
	return e.getHost() == "localhost" || address.IsLoopback() || address.IsUnspecified()
}
