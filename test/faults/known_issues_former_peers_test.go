package faults

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestNewClusterFormsBesideFormerPeerWithFullDisk(t *testing.T) {
	// One query that times out after the first 10 s ends the wait.
	knownbug.AllowFailure(t, 736, "the founder still waits for its former peer")
	cluster, founder, peer := wipeAllMembers(t)
	harness.RequireNoError(t, os.MkdirAll(peer.DataDirectory, 0o700))
	// The root directory takes the only inode. The mount ends with the process.
	const mountScript = `mount -t tmpfs -o nr_inodes=1,mode=700 tmpfs "$0" && exec "$@"`
	peer.CommandPrefix = []string{"unshare", "--mount", "sh", "-c", mountScript, peer.DataDirectory}
	if output, err := exec.Command(peer.CommandPrefix[0], peer.CommandPrefix[1:]...).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a tmpfs: %v: %s", err, output)
	}
	startWithoutWaiting(t, peer)
	harness.WaitUntil(t, "the former peer retries opening its directory", func() bool { return cluster.CountInLog(peer, "is being repeated") > 0 })

	startWithoutWaiting(t, founder)
	// An unreachable former peer delays a new cluster for 10 s.
	const timeout = 25 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	err := founder.WaitReady(ctx)
	if err != nil && cluster.ReadStatus(founder).Phase == "forming" &&
		cluster.CountInLog(founder, "was a member of cluster") > 0 && cluster.CountInLog(founder, transport.RejectionUnavailable.Error()) > 0 {
		t.Fatalf("the founder still waits for its former peer after %v", timeout)
	}
	harness.RequireNoError(t, err)
}

func TestNewClusterFormsBesideFormerPeerWithEmptyDirectory(t *testing.T) {
	cluster, founder, peer := wipeAllMembers(t)
	startWithoutWaiting(t, peer)
	harness.WaitUntil(t, "the former peer has opened its directory", func() bool { return cluster.ReadStatus(peer).Phase == "forming" })
	cluster.StartMembers(founder)
}

// wipeAllMembers stops and empties a cluster that has grown from one founder, without a reboot.
func wipeAllMembers(t *testing.T) (cluster *harness.Cluster, founder, peer *harness.Member) {
	cluster, _ = wipeFounderOfRunningCluster(t)
	for _, member := range cluster.Members[1:] {
		harness.RequireNoError(t, member.Wipe())
	}
	return cluster, cluster.Members[0], cluster.Members[2]
}
