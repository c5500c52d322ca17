package faults

import (
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

func TestWrongDataDirectoryIsRejected(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	member, ownDirectory := cluster.Members[0], cluster.Members[0].DataDirectory
	member.Kill()
	expectRejection := func(directory, expectedText string) {
		t.Helper()
		previousCount := cluster.CountInLog(member, expectedText)
		member.DataDirectory = directory
		startWithoutWaiting(t, member)
		harness.WaitUntil(t, "the member exits", func() bool { return !member.IsRunning() })
		if member.Wait() == nil || cluster.CountInLog(member, expectedText) == previousCount {
			t.Fatalf("the start in %q did not fail with %q", directory, expectedText)
		}
	}
	// The only member of a cluster is its leader at once.
	for _, memberCount := range []int{1, 3} {
		other := harness.StartCluster(t, harness.Options{MemberCount: memberCount})
		other.Kill()
		electionCount := cluster.CountInLog(member, "became leader")
		expectRejection(other.Members[0].DataDirectory, "belongs to cluster")
		if cluster.CountInLog(member, "became leader") != electionCount {
			t.Fatalf("the member led another cluster of %d members before it refused the directory", memberCount)
		}
	}
	peer := cluster.Members[1]
	expectRejection(peer.DataDirectory, "locked")
	peer.Kill()
	expectRejection(peer.DataDirectory, "belongs to member")
	member.DataDirectory = ownDirectory
	cluster.StartMembers(member, peer)
}

func TestSystemdLearnsOfReadinessLivenessAndStop(t *testing.T) {
	t.Parallel()
	address := &net.UnixAddr{Net: "unixgram", Name: filepath.Join(t.TempDir(), "notify")}
	socket, err := net.ListenUnixgram(address.Net, address)
	harness.RequireNoError(t, err)
	defer socket.Close()
	harness.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(harness.Timeout)))
	waitForState := func(expected string) {
		for message := make([]byte, 1024); !strings.HasPrefix(string(message), expected); {
			_, err := socket.Read(message)
			harness.RequireNoError(t, err)
		}
	}
	cluster := harness.NewCluster(t, harness.Options{})
	member := cluster.Members[0]
	member.Environment = append(member.Environment, "NOTIFY_SOCKET="+address.Name, "WATCHDOG_USEC=2000000")
	startWithoutWaiting(t, member)
	waitForState("READY=1")
	cluster.GetHTTP(member, "/readyz")
	waitForState("WATCHDOG=1")
	harness.RequireNoError(t, member.Terminate(harness.Timeout))
	waitForState("STOPPING=1")
}
