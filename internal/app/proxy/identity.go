package proxy

import (
	"fmt"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"

	"steadykv.example/steadykv/internal/base/config"
)

// computeProxyID returns requestid.Proxy.ID. The boot ID separates machines that have one name, and hides the result from others.
func computeProxyID(settings *config.Proxy) uint64 {
	hostname, _ := os.Hostname()
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	urls := config.FormatURLs(settings.ListenClientURLs)
	slices.Sort(urls)
	return max(1, xxhash.Sum64String(fmt.Sprintf("%q %q %q", hostname, bootID, urls)))
}
