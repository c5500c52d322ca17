package upstream

import (
	"net"
	"os"
	"slices"
	"strings"
)

// NewLocalityCheck returns a function that reports whether a URL names this machine, by one of
// its current addresses or by its host name. It resolves no name.
func NewLocalityCheck() func(url string) bool {
	// After an error, fewer URLs count as local.
	addresses, _ := net.InterfaceAddrs()
	hostname, _ := os.Hostname()
	return func(url string) bool {
		e, err := parseEndpoint(url, false)
		return err == nil && (e.isLocal() || strings.EqualFold(e.getHost(), hostname) || slices.ContainsFunc(addresses, func(address net.Addr) bool {
			network, isIP := address.(*net.IPNet)
			return isIP && network.IP.Equal(net.ParseIP(e.getHost()))
		}))
	}
}
