package faults

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

// requireUnready requires that member runs for duration without passing /readyz.
func requireUnready(t *testing.T, member *harness.Member, duration time.Duration) {
	t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if _, err := member.Request(harness.NewContext(t), "GET", "/readyz", nil); err == nil || !member.IsRunning() {
			t.Fatalf("%s serves or has exited: isRunning=%t", member.Name, member.IsRunning())
		}
	}
}

// requireNoExit fails with message if member exits within 5 s.
func requireNoExit(t *testing.T, member *harness.Member, message string) {
	t.Helper()
	select {
	case <-member.Exited():
		t.Fatal(message)
	case <-time.After(5 * time.Second):
	}
}

// abandonFormerCluster runs the command that the status of a waiting founder names.
func abandonFormerCluster(t *testing.T, cluster *harness.Cluster, founder *harness.Member) {
	t.Helper()
	command := regexp.MustCompile("run `(rm .*)`").FindStringSubmatch(cluster.WaitForError(founder, "was a member of cluster"))[1]
	harness.RunCommand(t, exec.Command("rm", strings.Fields(command)[1:]...))
	cluster.WaitForMembers(founder)
}

func TestWipedSoleFounderDoesNotServeWhileItsPeersAreDown(t *testing.T) {
	cluster, founder, joiners := startGrownCluster(t)
	harness.RequireNoError(t, founder.Wipe())
	cluster.DeleteMarkers(founder)
	startWithoutWaiting(t, founder)
	requireUnready(t, founder, 12*time.Second)
	if reason := cluster.WaitForError(founder, "was a member of cluster"); !strings.Contains(reason, joiners[0].PeerURL) || cluster.CountInLog(founder, "run `rm ") == 0 {
		t.Fatalf("the status %q lacks a peer, or the log lacks the command", reason)
	}
	startWithoutWaiting(t, joiners...)
	requireKey(t, cluster, "old", founder)
}

// The token of a member with data has no effect, so its flag may have changed unnoticed.
func TestWipedFounderRejoinsWithTheTokenOfItsLastRun(t *testing.T) {
	cluster, founder, joiners := startGrownCluster(t)
	founder.InitialClusterToken += "-changed"
	cluster.StartMembers(cluster.Members...)
	putKey(t, cluster, "recorded", founder)
	cluster.Kill()
	harness.RequireNoError(t, founder.Wipe())
	startWithoutWaiting(t, joiners...)
	cluster.WaitForMembers(joiners...)
	cluster.StartMembers(founder)
	requireKey(t, cluster, "old", founder)
}

func TestOperatorEndsWaitOfWipedFounder(t *testing.T) {
	for name, removePeer := range map[string]func(*harness.Member) error{"stopped peers": (*harness.Member).Wipe, "unreachable machines": (*harness.Member).Pause} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := wipeFounderOfRunningCluster(t)
			for _, peer := range cluster.Members[1:] {
				harness.RequireNoError(t, removePeer(peer))
			}
			startWithoutWaiting(t, cluster.Members[0])
			abandonFormerCluster(t, cluster, cluster.Members[0])
			putKey(t, cluster, "new", cluster.Members[0])
		})
	}
}

func TestOperatorEndsWaitForFormerPeerWithFullDisk(t *testing.T) {
	cluster, founder := wipeAllMembers(t)
	peer := cluster.Members[2]
	harness.RequireNoError(t, os.MkdirAll(peer.DataDirectory, 0o700))
	// The root directory takes the only inode. The mount ends with the process.
	const mountScript = `mount -t tmpfs -o nr_inodes=1,mode=700 tmpfs "$0" && exec "$@"`
	peer.CommandPrefix = []string{"unshare", "--mount", "sh", "-c", mountScript, peer.DataDirectory}
	if output, err := exec.Command(peer.CommandPrefix[0], peer.CommandPrefix[1:]...).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a tmpfs: %v: %s", err, output)
	}
	startWithoutWaiting(t, cluster.Members[1:]...)
	harness.WaitUntil(t, "the former peer retries opening its directory", func() bool { return cluster.CountInLog(peer, "is being repeated") > 0 })
	startWithoutWaiting(t, founder)
	cluster.WaitForError(founder, "may be on "+peer.Name+"="+peer.PeerURL+";")
	abandonFormerCluster(t, cluster, founder)
}

func TestNewClusterFormsOnceEveryFormerPeerIsEmpty(t *testing.T) {
	cluster, founder := wipeAllMembers(t)
	startWithoutWaiting(t, cluster.Members[1:]...)
	cluster.StartMembers(founder)
}

// wipeAllMembers stops and empties a cluster that has grown from one founder, without a reboot.
func wipeAllMembers(t *testing.T) (cluster *harness.Cluster, founder *harness.Member) {
	cluster, _ = wipeFounderOfRunningCluster(t)
	for _, member := range cluster.Members[1:] {
		harness.RequireNoError(t, member.Wipe())
	}
	return cluster, cluster.Members[0]
}

// The members share one marker directory, and have no --host-record-dir.
func TestGrownClusterOnOneMachineStartsAfreshWithTheSameFlags(t *testing.T) {
	t.Parallel()
	markerDirectory := t.TempDir()
	cluster := harness.StartCluster(t, harness.Options{ConfigureMember: func(member *harness.Member) {
		member.HostRecordDirectory, member.Arguments = "", append(member.Arguments, "--marker-dir="+markerDirectory)
	}})
	founder, first := cluster.Members[0], joinAsKubeadm(t, cluster, cluster.Members)
	second := joinAsKubeadm(t, cluster, cluster.Members)
	addUnstartedMember(t, cluster)
	harness.WaitUntil(t, "every member has a record", func() bool {
		return len(harness.ListHostRecords(&harness.Member{HostRecordDirectory: markerDirectory}, "membership")) == 3
	})
	cluster.Kill()
	harness.RequireNoError(t, founder.Wipe())
	harness.RequireNoError(t, second.Wipe())
	startWithoutWaiting(t, founder)
	cluster.WaitForError(founder, "may be on "+first.Name+"="+first.PeerURL+";")
	// etcd's scripts delete only this subdirectory.
	harness.RequireNoError(t, os.RemoveAll(harness.FindStateDirectory(first)))
	cluster.WaitForMembers(founder)
}

// `kubeadm reset` and `kubeadm init` keep the name, the token and the peer URL.
func TestFounderWithNewAuthorityFormsNewCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Authority: testcert.NewAuthority(t)})
	founder := cluster.Members[0]
	cluster.WaitForHostRecord(founder, joinAsKubeadm(t, cluster, cluster.Members))
	cluster.Kill()
	harness.RequireNoError(t, founder.Wipe())
	startWithoutWaiting(t, founder)
	cluster.WaitForError(founder, "was a member of cluster")

	harness.RequireNoError(t, founder.Wipe())
	authority := testcert.NewAuthority(t)
	certificate := authority.Issue(t, founder.Name, "127.0.0.1")
	founder.Arguments = append(founder.Arguments, "--peer-trusted-ca-file="+authority.CertFile, "--peer-cert-file="+certificate.CertFile, "--peer-key-file="+certificate.KeyFile)
	cluster.StartMembers(founder)
}

func TestMarkerDirectoryReplacesUnusableHostRecordDirectory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{ConfigureMember: func(member *harness.Member) { member.HostRecordDirectory = os.DevNull + "/records" }})
	founder := cluster.Members[0]
	for range 2 {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	cluster.Kill()
	if cluster.CountInLog(founder, "cannot record the membership") != 1 {
		t.Error("the log does not report the unusable directory once")
	}
	harness.RequireNoError(t, founder.Wipe())
	startWithoutWaiting(t, founder)
	abandonFormerCluster(t, cluster, founder)
}

// growAfterCopyOfFounder copies the directory of a sole voter that has the key "old", and then adds two voters.
func growAfterCopyOfFounder(t *testing.T) (*harness.Cluster, *harness.Member) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	founder := cluster.Members[0]
	putKey(t, cluster, "old", founder)
	founder.Kill()
	cluster.CopyData(founder)
	cluster.StartMembers(founder)
	for range 2 {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	return cluster, founder
}

// requireCopyWaitsForItsPeers reboots founder alone on its copy, twice, and requires that it serves only with the later key.
func requireCopyWaitsForItsPeers(t *testing.T, cluster *harness.Cluster, founder *harness.Member) {
	t.Helper()
	putKey(t, cluster, "new", cluster.Members...)
	cluster.WaitForHostRecord(founder, cluster.Members[2])
	cluster.Kill()
	for range 2 {
		founder.Kill()
		cluster.RollBackData(founder)
		cluster.DeleteMarkers(founder)
		startWithoutWaiting(t, founder)
		requireUnready(t, founder, 3*time.Second)
	}
	cluster.WaitForError(founder, cluster.Members[2].PeerURL)
	startWithoutWaiting(t, cluster.ListOthers(founder)...)
	requireKey(t, cluster, "new", founder)
}

// The founder's --initial-cluster lists only itself.
func TestCopyOfSoleVoterDoesNotServeWhileItsPeersAreDown(t *testing.T) {
	cluster, founder := growAfterCopyOfFounder(t)
	requireCopyWaitsForItsPeers(t, cluster, founder)
}

func TestOperatorAcceptsCopyOfSoleVoterWhosePeersAreLost(t *testing.T) {
	cluster, founder := growAfterCopyOfFounder(t)
	cluster.Kill()
	cluster.RollBackData(founder)
	cluster.DeleteMarkers(founder)
	startWithoutWaiting(t, founder)
	cluster.WaitForError(founder, "a copy from before its cluster grew")
	cluster.WaitForStatus(founder, "names the command", harness.NeedsOperator)
	harness.RunCommand(t, exec.Command(founder.Binary, "member", "accept-unverified-disks", "--endpoints="+founder.ClientURL))
	requireKey(t, cluster, "old", founder)
	harness.WaitUntil(t, "the record is deleted", func() bool { return len(harness.ListHostRecords(founder, "membership")) == 0 })
}

// The copy has both learners, but the founder's --initial-cluster lists neither.
func TestCopyOfSoleVoterDoesNotServeWhileItsPromotedLearnersAreDown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	founder := cluster.Members[0]
	for range 2 {
		addUnstartedMember(t, cluster)
	}
	founder.Kill()
	cluster.CopyData(founder)
	cluster.StartMembers(cluster.Members...)
	client := cluster.NewClient(founder)
	harness.WaitUntil(t, "all members are voters", func() bool {
		response, err := client.MemberList(harness.NewContext(t))
		return err == nil && !slices.ContainsFunc(response.Members, (*pb.Member).GetIsLearner)
	})
	requireCopyWaitsForItsPeers(t, cluster, founder)
}

func TestMemberThatMissedRemovalDoesNotStopNewClusterOfRemovedFounder(t *testing.T) {
	for name, isFounderDown := range map[string]bool{"founder saw its removal": false, "founder missed it too": true} {
		t.Run(name, func(t *testing.T) {
			cluster, founder, joiners := startGrownCluster(t)
			cluster.StartMembers(cluster.Members...)
			joiners = append(joiners, joinAsKubeadm(t, cluster, cluster.Members))
			lagging := joinAsKubeadm(t, cluster, cluster.Members)
			lagging.Kill()
			if isFounderDown {
				removeStoppedMember(t, cluster, founder, joiners)
			} else {
				removeMember(t, cluster, cluster.NewClient(joiners...), founder)
				// Only the founder's own record can tell.
				killMembers(joiners...)
			}
			harness.RequireNoError(t, founder.Wipe())
			cluster.DeleteMarkers(founder)
			cluster.StartMembers(founder)
			putKey(t, cluster, "new", founder)
			killMembers(joiners...)
			startWithoutWaiting(t, lagging)
			requireNoExit(t, founder, "a member that lacks the removal stopped the founder's new cluster")
			requireKey(t, cluster, "new", founder)
		})
	}
}

// removeStoppedMember kills member, and returns once voters have applied its removal.
func removeStoppedMember(t *testing.T, cluster *harness.Cluster, member *harness.Member, voters []*harness.Member) {
	t.Helper()
	id, client := cluster.GetMemberID(member), cluster.NewClient(voters...)
	member.Kill()
	cluster.WaitForLeader(voters...)
	harness.WaitUntil(t, member.Name+" is removed", func() bool {
		_, err := client.MemberRemove(harness.NewContext(t), id)
		return err == nil
	})
	putKey(t, cluster, "removed", voters...)
	requireKey(t, cluster, "removed", voters...)
}
