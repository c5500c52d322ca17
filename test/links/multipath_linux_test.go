package links

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/test/harness"
)

// Go listens with MPTCP by default if the kernel allows it. Accepted sockets then lose TCP_NOTSENT_LOWAT.
func TestMemberListensWithoutMultipathTCP(t *testing.T) {
	harness.RunInPrivateNetwork(t, func() {
		if err := os.WriteFile("/proc/sys/net/mptcp/enabled", []byte("1"), 0); err != nil {
			t.Skip(err)
		}
		member := harness.StartCluster(t, harness.Options{}).Members[0]
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", member.PID()))
		harness.RequireNoError(t, err)
		socketCounts := map[string]int{}
		for _, path := range paths {
			name := make([]byte, 32)
			if length, err := unix.Getxattr(path, "system.sockprotoname", name); err == nil {
				socketCounts[strings.TrimSuffix(strings.TrimRight(string(name[:length]), "\x00"), "v6")]++
			}
		}
		if socketCounts["MPTCP"] > 0 || socketCounts["TCP"] < 2 {
			t.Errorf("socketCounts=%v, expected the client and peer listeners as TCP, and no MPTCP", socketCounts)
		}
	})
}
