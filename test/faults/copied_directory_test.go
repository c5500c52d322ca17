package faults

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

const (
	unlistedURLText = "do not lead to this process"
	sessionText     = "established TCP streaming connection"
)

// copyMember returns a stopped member with the name and a copy of the directory of original, at other URLs.
// Its --initial-cluster lists only itself. original must be stopped. The copy is appended to cluster.Members.
func copyMember(t *testing.T, cluster *harness.Cluster, original *harness.Member) *harness.Member {
	t.Helper()
	copied, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	copied.Name, copied.InitialClusterState = original.Name, "new"
	copied.InitialCluster = copied.Name + "=" + copied.PeerURL
	harness.RequireNoError(t, os.CopyFS(copied.DataDirectory, os.DirFS(original.DataDirectory)))
	return copied
}

// requireNoSession starts copied, sends it a delete of key, and requires that it has connected to no peer.
func requireNoSession(t *testing.T, cluster *harness.Cluster, copied *harness.Member, key string) {
	t.Helper()
	warningCount := cluster.CountInLog(copied, unlistedURLText)
	startWithoutWaiting(t, copied)
	harness.WaitUntil(t, "the copy waits or connects", func() bool {
		return cluster.CountInLog(copied, unlistedURLText) > warningCount || cluster.CountInLog(copied, sessionText) > 0
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	// Only the copy of a single voter can apply it.
	_, _ = cluster.NewClient(copied).Delete(ctx, key)
	if cluster.CountInLog(copied, sessionText) > 0 {
		t.Fatal("the copy has a session with a member of the original's cluster")
	}
	cluster.WaitForError(copied, unlistedURLText)
}

func updatePeerURL(t *testing.T, cluster *harness.Cluster, id uint64, peerURL string, endpoints ...*harness.Member) {
	t.Helper()
	client := cluster.NewClient(endpoints...)
	harness.WaitUntil(t, "the peer URL is updated", func() bool {
		_, err := client.MemberUpdate(harness.NewContext(t), id, []string{peerURL})
		return err == nil
	})
}

func TestCopiedDirectoryGetsNoSession(t *testing.T) {
	t.Parallel()
	for name, configureCopy := range map[string]func(copied, original *harness.Member){
		"flags that list only the copy": func(_, _ *harness.Member) {},
		"flags that list the original's peers": func(copied, original *harness.Member) {
			copied.InitialCluster = strings.Replace(original.InitialCluster, original.PeerURL, copied.PeerURL, 1)
		},
		"the original's flags": func(copied, original *harness.Member) {
			copied.InitialCluster = original.InitialCluster
			copied.Arguments = append(copied.Arguments, "--initial-advertise-peer-urls="+original.PeerURL)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
			putKey(t, cluster, "kept", cluster.Members...)
			original := cluster.ListOthers(cluster.WaitForLeader())[0]
			original.Kill()
			copied := copyMember(t, cluster, original)
			configureCopy(copied, original)
			requireNoSession(t, cluster, copied, "kept")
			copied.Kill()

			cluster.StartMembers(original)
			requireNoSession(t, cluster, copied, "kept")
			requireKey(t, cluster, "kept", cluster.ListOthers(copied)...)
		})
	}
}

func TestCopiedReplicaGetsNoSession(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithReplicas(t, 1)
	putKey(t, cluster, "kept", cluster.Members...)
	cluster.Replicas[0].Kill()
	copied := copyMember(t, cluster, cluster.Replicas[0])
	copied.JoinEndpoints = cluster.Replicas[0].JoinEndpoints
	requireNoSession(t, cluster, copied, "kept")
	requireKey(t, cluster, "kept", cluster.ListOthers(copied)...)
}

func TestMovedSingleVoterServesAndReachesItsReplicaAfterUpdate(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	harness.RequireNoError(t, cluster.StartReplicas(harness.NewContext(t), 1, nil))
	original, replica := cluster.Members[0], cluster.Replicas[0]
	putKey(t, cluster, "kept", replica)
	id := cluster.GetMemberID(original)
	original.Kill()
	moved := copyMember(t, cluster, original)
	requireNoSession(t, cluster, moved, "other")
	requireKey(t, cluster, "kept", moved)
	updatePeerURL(t, cluster, id, moved.PeerURL, moved)
	putKey(t, cluster, "new", moved)
	requireKey(t, cluster, "new", replica)
}

func TestMovedMemberJoinsAfterUpdateAndItsFormerDirectoryDoesNot(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Authority: testcert.NewAuthority(t)})
	putKey(t, cluster, "kept", cluster.Members...)
	original := cluster.ListOthers(cluster.WaitForLeader())[0]
	id, others := cluster.GetMemberID(original), cluster.ListOthers(original)
	original.Kill()
	moved, former := copyMember(t, cluster, original), copyMember(t, cluster, original)
	requireNoSession(t, cluster, moved, "kept")
	// The flags do not have this name.
	updatePeerURL(t, cluster, id, strings.Replace(moved.PeerURL, "127.0.0.1", "localhost", 1), others...)
	requireKey(t, cluster, "kept", moved)

	// Its log lacks the update.
	former.PeerURL, former.InitialCluster = original.PeerURL, original.InitialCluster
	requireNoSession(t, cluster, former, "kept")
	requireKey(t, cluster, "kept", moved)
}

func TestMemberExitsOnceItRunsAtItsUpdatedURL(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	original := cluster.ListOthers(cluster.WaitForLeader())[0]
	original.Kill()
	moved := copyMember(t, cluster, original)
	cluster.StartMembers(original)
	updatePeerURL(t, cluster, cluster.GetMemberID(original), moved.PeerURL, original)
	putKey(t, cluster, "kept", original)
	startWithoutWaiting(t, moved)
	waitForExitMessage(t, cluster, original, "where another process runs it")
	requireKey(t, cluster, "kept", moved)
}

func TestCopiesOfAllMembersContinueWithForcedCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	putKey(t, cluster, "kept", cluster.Members...)
	leader := cluster.WaitForLeader()
	cluster.WaitForStatus(leader, "has synced its log", func(status harness.Status) bool { return status.DurableIndex >= status.CommitIndex })
	cluster.Kill()
	var copies []*harness.Member
	for _, original := range append([]*harness.Member{leader}, cluster.ListOthers(leader)...) {
		copies = append(copies, copyMember(t, cluster, original))
	}
	cluster.StartMembers(cluster.ListOthers(copies...)...)
	for _, copied := range copies {
		copied.InitialCluster = localcluster.FormatInitialCluster(copies)
	}
	startWithoutWaiting(t, copies[1:]...)
	requireNoSession(t, cluster, copies[0], "kept")

	killMembers(copies...)
	copies[0].Arguments, copies[0].InitialCluster = append(copies[0].Arguments, "--force-new-cluster"), localcluster.FormatInitialCluster(copies[:1])
	cluster.StartMembers(copies[0])
	requireKey(t, cluster, "kept", copies[0])
	_, err := cluster.NewClient(copies[0]).Delete(harness.NewContext(t), "kept")
	harness.RequireNoError(t, err)
	requireKey(t, cluster, "kept", cluster.ListOthers(copies...)...)
}

func TestMembersWithWildcardListenersAndHostNamesRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{MemberCount: 3})
	for _, member := range cluster.Members {
		parsed, err := url.Parse(member.PeerURL)
		harness.RequireNoError(t, err)
		member.Arguments = append(member.Arguments, "--listen-peer-urls=http://"+net.JoinHostPort("0.0.0.0", parsed.Port()))
		member.PeerURL = "http://" + net.JoinHostPort("localhost", parsed.Port())
	}
	for _, member := range cluster.Members {
		member.InitialCluster = localcluster.FormatInitialCluster(cluster.Members)
	}
	cluster.StartMembers(cluster.Members...)
	putKey(t, cluster, "kept", cluster.Members...)
	cluster.Kill()
	cluster.StartMembers(cluster.Members...)
	requireKey(t, cluster, "kept", cluster.Members...)
}

// forwardConnections passes the connections of listener to address. It closes those that begin with a query, unless admitQuery returns true.
func forwardConnections(listener net.Listener, address string, admitQuery func() bool) {
	const purposeOffset, purposeQuery = 5, 255
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer accepted.Close()
			header := make([]byte, purposeOffset+1)
			if _, err := io.ReadFull(accepted, header); err != nil || header[purposeOffset] == purposeQuery && !admitQuery() {
				return
			}
			dialed, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			go func() {
				defer dialed.Close()
				_, _ = io.Copy(dialed, io.MultiReader(bytes.NewReader(header), accepted))
			}()
			_, _ = io.Copy(accepted, dialed)
		}()
	}
}

func TestMemberThatCannotQueryItsOwnURLJoinsAfterDialOfPeer(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	mapped := cluster.ListOthers(cluster.WaitForLeader())[0]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.RequireNoError(t, err)
	defer listener.Close()
	go forwardConnections(listener, strings.TrimPrefix(mapped.PeerURL, "http://"), func() bool { return false })
	updatePeerURL(t, cluster, cluster.GetMemberID(mapped), "http://"+listener.Addr().String(), mapped)
	mapped.Kill()
	cluster.DeleteMarkers(mapped)
	putKey(t, cluster, "kept", cluster.ListOthers(mapped)...)
	cluster.StartMembers(mapped)
	requireKey(t, cluster, "kept", mapped)
}

// The member answers its own query of the first new URL after the second update.
func TestMemberKeepsRunningAfterTwoQuickUpdates(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	updated := cluster.ListOthers(cluster.WaitForLeader())[0]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.RequireNoError(t, err)
	defer listener.Close()
	var hasQuery atomic.Bool
	queryHold, releaseQuery := context.WithCancel(t.Context())
	defer releaseQuery()
	go forwardConnections(listener, strings.TrimPrefix(updated.PeerURL, "http://"), func() bool {
		hasQuery.Store(true)
		<-queryHold.Done()
		return true
	})
	id := cluster.GetMemberID(updated)
	// The peers send queries too when they begin to serve.
	time.Sleep(2 * time.Second)
	updatePeerURL(t, cluster, id, "http://"+listener.Addr().String(), updated)
	harness.WaitUntil(t, "the member queries its new URL", hasQuery.Load)
	updatePeerURL(t, cluster, id, strings.Replace(updated.PeerURL, "127.0.0.1", "localhost", 1), updated)
	releaseQuery()
	time.Sleep(2 * time.Second)
	if !updated.IsRunning() {
		t.Fatalf("the member has exited: %s", updated.ReadLogTail(512))
	}
	putKey(t, cluster, "kept", updated)
}

// prepareCopyAtListedURL returns a stopped member and its stopped copy, which has the original's address on its loopback
// interface, as a host name in its own /etc/hosts would give it. It needs a private network.
func prepareCopyAtListedURL(t *testing.T) (cluster *harness.Cluster, original, copied *harness.Member) {
	t.Helper()
	cluster = harness.StartCluster(t, harness.Options{MemberCount: 5, UseNamespaces: true})
	putKey(t, cluster, "kept", cluster.Members...)
	followers := cluster.ListOthers(cluster.WaitForLeader())
	original, spare := followers[0], followers[1]
	killMembers(original, spare)
	// Only the initial members have a network namespace.
	copied = copyMember(t, cluster, original)
	copied.CommandPrefix, copied.ClientURL = spare.CommandPrefix, spare.ClientURL
	listed, err := url.Parse(original.PeerURL)
	harness.RequireNoError(t, err)
	runInMemberNetwork(t, copied, "ip address add "+listed.Hostname()+"/32 dev lo")
	copied.Arguments = append(copied.Arguments, "--listen-peer-urls=http://"+net.JoinHostPort("0.0.0.0", listed.Port()))
	return cluster, original, copied
}

func TestCopyThatReachesItselfAtTheListedURLGetsNoSession(t *testing.T) {
	t.Parallel()
	harness.RunInPrivateNetwork(t, func() {
		cluster, original, copied := prepareCopyAtListedURL(t)
		cluster.StartMembers(original)
		requireNoSession(t, cluster, copied, "kept")
		// The peers' reports become final, and then outlast the original.
		time.Sleep(8 * time.Second)
		original.Kill()
		time.Sleep(3 * time.Second)
		if cluster.CountInLog(copied, sessionText) > 0 {
			t.Fatal("the copy has a session after the original has stopped")
		}
		cluster.StartMembers(original)
		requireKey(t, cluster, "kept", original)
	})
}

// Bug 1440.
func TestRunningSingleVoterRewritesTheMarkerOfItsCopy(t *testing.T) {
	cluster, original, copied := copyPausedSingleVoter(t)
	cluster.StartMembers(copied)
	harness.RequireNoError(t, original.Resume())
	requireKey(t, cluster, "kept", original)
	time.Sleep(time.Second)
	for range 10 {
		putKey(t, cluster, "other", copied)
	}
	copied.Kill()
	time.Sleep(4 * time.Second)
	original.Kill()
	cluster.StartMembers(original)
	requireKey(t, cluster, "kept", original)
}

// Bug 2381: the copy starts beside its serving original, and then takes its place.
func TestOlderImageOfCopyThatReplacedItsSingleVoterIsStale(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	original := cluster.Members[0]
	memberID := cluster.GetMemberID(original)
	harness.RequireNoError(t, original.Pause())
	copied := copyMember(t, cluster, original)
	harness.RequireNoError(t, original.Resume())
	cluster.StartMembers(copied)
	time.Sleep(4 * time.Second)
	original.Kill()
	updatePeerURL(t, cluster, memberID, copied.PeerURL, copied)
	harness.RequireNoError(t, copied.Pause())
	cluster.CopyData(copied)
	harness.RequireNoError(t, copied.Resume())
	putKey(t, cluster, "acknowledged", copied)
	copied.Kill()
	cluster.RollBackData(copied)
	if diskStatus := startAndGetDiskStatus(t, cluster, copied); diskStatus != "stale" {
		t.Fatalf("the image without the acknowledged write is %s, expected stale", diskStatus)
	}
}

func startAndGetDiskStatus(t *testing.T, cluster *harness.Cluster, member *harness.Member) string {
	t.Helper()
	startWithoutWaiting(t, member)
	return cluster.WaitForStatus(member, "has loaded its data", func(status harness.Status) bool { return status.DiskStatus != "" }).DiskStatus
}

// copyPausedSingleVoter returns a paused single voter with the key "kept", and its stopped copy with the same marker directory.
func copyPausedSingleVoter(t *testing.T) (cluster *harness.Cluster, original, copied *harness.Member) {
	t.Parallel()
	cluster = harness.StartCluster(t, harness.Options{})
	original = cluster.Members[0]
	putKey(t, cluster, "kept", original)
	harness.RequireNoError(t, original.Pause())
	copied = copyMember(t, cluster, original)
	copied.Arguments = original.Arguments
	return cluster, original, copied
}

// Bug 1200.
func TestCopyThatReachesItselfGetsNoSessionWhileTheOriginalIsDown(t *testing.T) {
	t.Parallel()
	harness.RunInPrivateNetwork(t, func() {
		cluster, _, copied := prepareCopyAtListedURL(t)
		requireNoSession(t, cluster, copied, "kept")
	})
}
