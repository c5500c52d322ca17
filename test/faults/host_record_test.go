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

// abandonFormerCluster runs the command that the status of a waiting initial member names.
func abandonFormerCluster(t *testing.T, cluster *harness.Cluster, initialMember *harness.Member) {
	t.Helper()
	command := regexp.MustCompile("run `(rm .*)`").FindStringSubmatch(cluster.WaitForError(initialMember, "was a member of cluster"))[1]
	harness.RunCommand(t, exec.Command("rm", strings.Fields(command)[1:]...))
	cluster.WaitForMembers(initialMember)
}

func TestErasedSingleInitialMemberDoesNotServeWhileItsPeersAreDown(t *testing.T) {
	cluster, initialMember, joiners := startGrownCluster(t)
	harness.RequireNoError(t, initialMember.Erase())
	cluster.DeleteMarkers(initialMember)
	startWithoutWaiting(t, initialMember)
	requireUnready(t, initialMember, 12*time.Second)
	if reason := cluster.WaitForError(initialMember, "was a member of cluster"); !strings.Contains(reason, joiners[0].PeerURL) || cluster.CountInLog(initialMember, "run `rm ") == 0 {
		t.Fatalf("the status %q lacks a peer, or the log lacks the command", reason)
	}
	startWithoutWaiting(t, joiners...)
	requireKey(t, cluster, "old", initialMember)
}

// The token of a member with data has no effect, so its flag may have changed unnoticed.
func TestErasedInitialMemberRejoinsWithTheTokenOfItsLastRun(t *testing.T) {
	cluster, initialMember, joiners := startGrownCluster(t)
	initialMember.InitialClusterToken += "-changed"
	cluster.StartMembers(cluster.Members...)
	putKey(t, cluster, "recorded", initialMember)
	cluster.Kill()
	harness.RequireNoError(t, initialMember.Erase())
	startWithoutWaiting(t, joiners...)
	cluster.WaitForMembers(joiners...)
	cluster.StartMembers(initialMember)
	requireKey(t, cluster, "old", initialMember)
}

func TestOperatorEndsWaitOfErasedInitialMember(t *testing.T) {
	for name, removePeer := range map[string]func(*harness.Member) error{"stopped peers": (*harness.Member).Erase, "unreachable machines": (*harness.Member).Pause} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := eraseInitialMemberOfRunningCluster(t)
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
	cluster, initialMember := eraseAllMembers(t)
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
	startWithoutWaiting(t, initialMember)
	cluster.WaitForError(initialMember, "may be on "+peer.Name+"="+peer.PeerURL+";")
	abandonFormerCluster(t, cluster, initialMember)
}

func TestNewClusterFormsOnceEveryFormerPeerIsEmpty(t *testing.T) {
	cluster, initialMember := eraseAllMembers(t)
	startWithoutWaiting(t, cluster.Members[1:]...)
	cluster.StartMembers(initialMember)
}

// eraseAllMembers stops and empties a cluster that has grown from one initial member, without a reboot.
func eraseAllMembers(t *testing.T) (cluster *harness.Cluster, initialMember *harness.Member) {
	cluster, _ = eraseInitialMemberOfRunningCluster(t)
	for _, member := range cluster.Members[1:] {
		harness.RequireNoError(t, member.Erase())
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
	initialMember, first := cluster.Members[0], joinAsKubeadm(t, cluster, cluster.Members)
	second := joinAsKubeadm(t, cluster, cluster.Members)
	addUnstartedMember(t, cluster)
	harness.WaitUntil(t, "every member has a record", func() bool {
		return len(harness.ListHostRecords(&harness.Member{HostRecordDirectory: markerDirectory}, "membership")) == 3
	})
	cluster.Kill()
	harness.RequireNoError(t, initialMember.Erase())
	harness.RequireNoError(t, second.Erase())
	startWithoutWaiting(t, initialMember)
	cluster.WaitForError(initialMember, "may be on "+first.Name+"="+first.PeerURL+";")
	// etcd's scripts delete only this subdirectory.
	harness.RequireNoError(t, os.RemoveAll(harness.FindStateDirectory(first)))
	cluster.WaitForMembers(initialMember)
}

// `kubeadm reset` and `kubeadm init` keep the name, the token and the peer URL.
func TestInitialMemberWithNewAuthorityFormsNewCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Authority: testcert.NewAuthority(t)})
	initialMember := cluster.Members[0]
	cluster.WaitForHostRecord(initialMember, joinAsKubeadm(t, cluster, cluster.Members))
	cluster.Kill()
	harness.RequireNoError(t, initialMember.Erase())
	startWithoutWaiting(t, initialMember)
	cluster.WaitForError(initialMember, "was a member of cluster")

	harness.RequireNoError(t, initialMember.Erase())
	authority := testcert.NewAuthority(t)
	certificate := authority.Issue(t, initialMember.Name, "127.0.0.1")
	initialMember.Arguments = append(initialMember.Arguments, "--peer-trusted-ca-file="+authority.CertFile, "--peer-cert-file="+certificate.CertFile, "--peer-key-file="+certificate.KeyFile)
	cluster.StartMembers(initialMember)
}

func TestMarkerDirectoryReplacesUnusableHostRecordDirectory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{ConfigureMember: func(member *harness.Member) { member.HostRecordDirectory = os.DevNull + "/records" }})
	initialMember := cluster.Members[0]
	for range 2 {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	cluster.Kill()
	if cluster.CountInLog(initialMember, "cannot record the membership") != 1 {
		t.Error("the log does not report the unusable directory once")
	}
	harness.RequireNoError(t, initialMember.Erase())
	startWithoutWaiting(t, initialMember)
	abandonFormerCluster(t, cluster, initialMember)
}

// growAfterCopyOfInitialMember copies the directory of a single voter that has the key "old", and then adds two voters.
func growAfterCopyOfInitialMember(t *testing.T) (*harness.Cluster, *harness.Member) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	initialMember := cluster.Members[0]
	putKey(t, cluster, "old", initialMember)
	initialMember.Kill()
	cluster.CopyData(initialMember)
	cluster.StartMembers(initialMember)
	for range 2 {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	return cluster, initialMember
}

// requireCopyWaitsForItsPeers reboots initial member alone on its copy, twice, and requires that it serves only with the later key.
func requireCopyWaitsForItsPeers(t *testing.T, cluster *harness.Cluster, initialMember *harness.Member) {
	t.Helper()
	putKey(t, cluster, "new", cluster.Members...)
	cluster.WaitForHostRecord(initialMember, cluster.Members[2])
	cluster.Kill()
	for range 2 {
		initialMember.Kill()
		cluster.RollBackData(initialMember)
		cluster.DeleteMarkers(initialMember)
		startWithoutWaiting(t, initialMember)
		requireUnready(t, initialMember, 3*time.Second)
	}
	cluster.WaitForError(initialMember, cluster.Members[2].PeerURL)
	startWithoutWaiting(t, cluster.ListOthers(initialMember)...)
	requireKey(t, cluster, "new", initialMember)
}

// The initial member's --initial-cluster lists only itself.
func TestCopyOfSingleVoterDoesNotServeWhileItsPeersAreDown(t *testing.T) {
	cluster, initialMember := growAfterCopyOfInitialMember(t)
	requireCopyWaitsForItsPeers(t, cluster, initialMember)
}

func TestOperatorAcceptsCopyOfSingleVoterWhosePeersAreLost(t *testing.T) {
	cluster, initialMember := growAfterCopyOfInitialMember(t)
	cluster.Kill()
	cluster.RollBackData(initialMember)
	cluster.DeleteMarkers(initialMember)
	startWithoutWaiting(t, initialMember)
	cluster.WaitForError(initialMember, "a copy from before its cluster grew")
	cluster.WaitForStatus(initialMember, "names the command", harness.NeedsOperator)
	harness.RunCommand(t, exec.Command(initialMember.Binary, "member", "accept-unverified-disks", "--endpoints="+initialMember.ClientURL))
	requireKey(t, cluster, "old", initialMember)
	harness.WaitUntil(t, "the record is deleted", func() bool { return len(harness.ListHostRecords(initialMember, "membership")) == 0 })
}

// The copy has both learners, but the initial member's --initial-cluster lists neither.
func TestCopyOfSingleVoterDoesNotServeWhileItsPromotedLearnersAreDown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	initialMember := cluster.Members[0]
	for range 2 {
		addUnstartedMember(t, cluster)
	}
	initialMember.Kill()
	cluster.CopyData(initialMember)
	cluster.StartMembers(cluster.Members...)
	client := cluster.NewClient(initialMember)
	harness.WaitUntil(t, "all members are voters", func() bool {
		response, err := client.MemberList(harness.NewContext(t))
		return err == nil && !slices.ContainsFunc(response.Members, (*pb.Member).GetIsLearner)
	})
	requireCopyWaitsForItsPeers(t, cluster, initialMember)
}

func TestMemberThatMissedRemovalDoesNotStopNewClusterOfRemovedInitialMember(t *testing.T) {
	for name, isInitialMemberDown := range map[string]bool{"founder saw its removal": false, "founder missed it too": true} {
		t.Run(name, func(t *testing.T) {
			cluster, initialMember, joiners := startGrownCluster(t)
			cluster.StartMembers(cluster.Members...)
			joiners = append(joiners, joinAsKubeadm(t, cluster, cluster.Members))
			lagging := joinAsKubeadm(t, cluster, cluster.Members)
			lagging.Kill()
			if isInitialMemberDown {
				removeStoppedMember(t, cluster, initialMember, joiners)
			} else {
				removeMember(t, cluster, cluster.NewClient(joiners...), initialMember)
				// Only the initial member's own record can tell.
				killMembers(joiners...)
			}
			harness.RequireNoError(t, initialMember.Erase())
			cluster.DeleteMarkers(initialMember)
			cluster.StartMembers(initialMember)
			putKey(t, cluster, "new", initialMember)
			killMembers(joiners...)
			startWithoutWaiting(t, lagging)
			requireNoExit(t, initialMember, "a member that lacks the removal stopped the founder's new cluster")
			requireKey(t, cluster, "new", initialMember)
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
