// Package upgrade_test checks this release beside the previous one, and on the files of every release.
package upgrade_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

const (
	progressWrites = 40
	holdFlag       = "--max-cluster-version="
)

// upgrade is a cluster that started on an earlier release.
type upgrade struct {
	*harness.Cluster
	t                 *testing.T
	previous, current string
}

func startPreviousRelease(t *testing.T, options harness.Options) *upgrade {
	return startRelease(t, harness.PreviousRelease, options)
}

// runWithRollingReleases calls test for each release that this one runs beside.
func runWithRollingReleases(t *testing.T, test func(*testing.T, harness.Release)) {
	for _, release := range []harness.Release{harness.PreviousRelease, harness.LatestRelease} {
		t.Run(release.Name, func(t *testing.T) { test(t, release) })
	}
}

func startRelease(t *testing.T, release harness.Release, options harness.Options) *upgrade {
	u := &upgrade{t: t, previous: release.Build(t), current: harness.BuildSteadykv(t)}
	options.ConfigureMember = func(member *harness.Member) { member.Binary = u.previous }
	u.Cluster = harness.StartCluster(t, options)
	for _, member := range u.Members {
		u.WaitForStatus(member, "has the release's cluster version", func(status harness.Status) bool {
			return status.ClusterVersion == release.MaxCluster
		})
	}
	return u
}

func formatHoldFlag(release harness.Release) string { return fmt.Sprint(holdFlag, release.MaxCluster) }

// stopForBinary stops member gracefully and configures its next start.
func (u *upgrade) stopForBinary(member *harness.Member, binary string, flags ...string) {
	u.t.Helper()
	harness.RequireNoError(u.t, member.Terminate(harness.Timeout))
	setBinary([]*harness.Member{member}, binary, flags...)
}

func (u *upgrade) restartWithBinary(member *harness.Member, binary string, flags ...string) {
	u.t.Helper()
	u.stopForBinary(member, binary, flags...)
	u.StartMembers(member)
}

func (u *upgrade) waitForStatusOutput(pattern string) {
	u.t.Helper()
	var output string
	defer func() { u.t.Log(output) }()
	harness.WaitUntil(u.t, "status matches "+pattern, func() bool {
		output = harness.RunCommand(u.t, exec.Command(u.current, "status", "--endpoints="+strings.Join(u.Endpoints(), ",")))
		return regexp.MustCompile(pattern).MatchString(output)
	})
}

func (u *upgrade) waitForRise(members ...*harness.Member) {
	u.t.Helper()
	for _, member := range members {
		u.WaitForStatus(member, "has applied the rise", func(status harness.Status) bool { return status.ClusterVersion == version.MaxCluster })
	}
}

func (u *upgrade) requireNoRepair() {
	u.t.Helper()
	for _, member := range u.Members {
		for _, text := range []string{"quarantine", "different state hash", "restarting the member"} {
			if u.CountInLog(member, text) > 0 {
				u.t.Errorf("the log of %s contains %q", member.Name, text)
			}
		}
	}
}

func readDataFiles(t *testing.T, member *harness.Member) map[string]string {
	contents := map[string]string{}
	for path := range harness.ListDataFiles(member) {
		content, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		contents[path] = string(content)
	}
	return contents
}

func TestRollingUpgradeWithRollbackFailsNoWrite(t *testing.T) {
	runWithRollingReleases(t, checkRollingUpgradeWithRollback)
}

func checkRollingUpgradeWithRollback(t *testing.T, release harness.Release) {
	u := startRelease(t, release, harness.Options{MemberCount: 5, Arguments: []string{"--segment-bytes=524288"}})
	load := workload.Start(t, u.Cluster, workload.Options{RequiresEveryWrite: true})
	roll := func(member *harness.Member, binary string) {
		u.restartWithBinary(member, binary)
		load.WaitForWrites(progressWrites)
	}
	load.WaitForWrites(progressWrites)
	u.waitForStatusOutput(fmt.Sprintf("version %d ", release.MaxCluster))
	// The leader is the fourth, so that each release leads members of the other.
	order := append(u.ListOthers(u.WaitForLeader()), u.WaitForLeader())
	order[3], order[4] = order[4], order[3]
	for _, member := range order[:4] {
		roll(member, u.current)
	}
	// This causes checkpoints and cleaning, which the previous release must read.
	load.Fill(40, 64<<10)
	u.waitForStatusOutput(fmt.Sprintf(`(?ms)version %d .*^%s [^\n]* %s$`, release.MaxCluster, order[0].Name, regexp.QuoteMeta(version.Release)))
	roll(order[0], u.previous)
	roll(order[4], u.current)
	if u.WaitForLeader() == order[0] {
		roll(order[0], u.previous)
	}
	u.waitForStatusOutput(fmt.Sprintf("the cluster version stays %d: %s runs release %s", release.MaxCluster, order[0].Name, release.Name))
	roll(order[0], u.current)
	u.waitForRise(u.Members...)
	load.WaitForWrites(progressWrites)
	load.Finish()
	u.requireNoRepair()

	for path, expected := range map[string][]string{
		"/version": {`"steadykv":"` + version.Release + `"`, fmt.Sprintf(`"steadykv_cluster":"%d"`, version.MaxCluster)},
		"/metrics": {`steadykv_release{release="` + version.Release + `"} 1`, fmt.Sprint("steadykv_cluster_version ", version.MaxCluster)},
	} {
		for _, text := range expected {
			if !strings.Contains(string(u.GetHTTP(order[0], path)), text) {
				t.Errorf("GET %s lacks %s", path, text)
			}
		}
	}
}

func TestHeldClusterReturnsToPreviousRelease(t *testing.T) {
	runWithRollingReleases(t, checkHeldClusterReturns)
}

func checkHeldClusterReturns(t *testing.T, release harness.Release) {
	u := startRelease(t, release, harness.NewFaultOptions(3))
	load := workload.Start(t, u.Cluster, workload.Options{})
	for _, member := range u.Members {
		u.restartWithBinary(member, u.current, formatHoldFlag(release))
	}
	u.waitForStatusOutput(fmt.Sprintf("stays %d: member0 has a lower --max-cluster-version", release.MaxCluster))
	// An import, a reboot and a crash each write records that a running member does not.
	load.Fill(40, 64<<10)
	harness.RequireNoError(t, u.Members[0].Erase())
	u.StartMembers(u.Members[0])
	u.Members[1].Kill()
	u.DeleteMarkers(u.Members[1])
	u.StartMembers(u.Members[1])
	load.WaitForWrites(progressWrites)
	u.Kill()
	for _, member := range u.Members {
		u.stopForBinary(member, u.previous)
	}
	u.StartMembers(u.Members...)
	load.WaitForWrites(progressWrites)
	load.Finish()
	u.requireNoRepair()
}

// These are the steps of docs/upgrade.md: a probe, the way back, and the upgrade.
func TestProbeRollbackAndUpgradeFailNoWrite(t *testing.T) {
	runWithRollingReleases(t, checkProbeRollbackAndUpgrade)
}

func checkProbeRollbackAndUpgrade(t *testing.T, release harness.Release) {
	for name, isSecured := range map[string]bool{"plain": false, "TLS and auth": true} {
		t.Run(name, func(t *testing.T) {
			options := harness.Options{MemberCount: 3, Arguments: []string{"--segment-bytes=524288", "--bcrypt-cost=4"}}
			if isSecured {
				options.Authority = testcert.NewAuthority(t)
			}
			u := startRelease(t, release, options)
			checkAuth := func() {}
			if isSecured {
				checkAuth = u.enableAuth()
			}
			load := workload.Start(t, u.Cluster, workload.Options{RequiresEveryWrite: true})
			rollAll := func(binary string, flags ...string) {
				for _, member := range u.Members {
					u.restartWithBinary(member, binary, flags...)
					load.WaitForWrites(progressWrites)
					checkAuth()
				}
				// This causes checkpoints and cleaning, which the other release must read.
				load.Fill(40, 64<<10)
			}
			rollAll(u.current, formatHoldFlag(release))
			rollAll(u.previous)
			rollAll(u.current)
			u.waitForRise(u.Members...)
			u.waitForMemberLayout(u.Members...)
			rollAll(u.current)
			load.Finish()
			u.requireNoRepair()
		})
	}
}

// enableAuth returns a check that a user with a password may read only its own keys. The harness's clients are root by their certificate.
func (u *upgrade) enableAuth() (check func()) {
	for _, command := range []string{
		"user add root:" + rootPassword, "user add reader:secret", "role add readers", "role grant-permission readers read --prefix readable/",
		"user grant-role reader readers", "auth enable",
	} {
		runEtcdctl(u.t, u.Cluster, command)
	}
	reader, err := clientv3.New(clientv3.Config{Endpoints: u.Endpoints(), TLS: u.ClientTLS, Username: "reader", Password: "secret", Logger: zap.NewNop()})
	harness.RequireNoError(u.t, err)
	u.t.Cleanup(func() { reader.Close() })
	return func() {
		// The client sends each call to its next endpoint.
		for range u.Members {
			_, err := reader.Get(harness.NewContext(u.t), "readable/key")
			harness.RequireNoError(u.t, err)
		}
		if _, err := reader.Get(harness.NewContext(u.t), "other"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			u.t.Fatalf("the read of another key returned %v, expected %v", err, rpctypes.ErrPermissionDenied)
		}
	}
}

func TestEachReleaseImportsFromTheOther(t *testing.T) {
	runWithRollingReleases(t, checkEachReleaseImports)
}

func checkEachReleaseImports(t *testing.T, release harness.Release) {
	u := startRelease(t, release, harness.NewFaultOptions(3))
	load := workload.Start(t, u.Cluster, workload.Options{DisablesCompaction: true})
	replace := func(member *harness.Member, binary string) {
		load.Fill(10, 64<<10)
		u.stopForBinary(member, binary)
		harness.RequireNoError(t, member.Erase())
		u.StartMembers(member)
		harness.WaitUntil(t, member.Name+" has its history", func() bool { return u.CountInLog(member, "the backfill of history is complete") > 0 })
	}
	replace(u.Members[0], u.current)
	u.restartWithBinary(u.Members[1], u.current)
	replace(u.Members[2], u.previous)
	load.Finish()
	u.requireNoRepair()
}

func TestDeadMemberPreventsRiseUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	u := startPreviousRelease(t, harness.Options{MemberCount: 3})
	dead, others := u.Members[0], u.Members[1:]
	id := u.GetMemberID(dead)
	for _, member := range others {
		u.restartWithBinary(member, u.current)
	}
	dead.Kill()
	u.waitForStatusOutput(fmt.Sprintf("stays 3: %s does not answer.*etcdctl member remove %x", dead.Name, id))
	harness.RunCommand(t, u.NewEtcdctl("--endpoints="+others[0].ClientURL, "member", "remove", fmt.Sprintf("%x", id)))
	u.waitForRise(others...)
}

func TestPreviousReleaseKeepsItsDataAfterTheRise(t *testing.T) {
	runWithRollingReleases(t, checkReleaseKeepsItsDataAfterTheRise)
}

func checkReleaseKeepsItsDataAfterTheRise(t *testing.T, release harness.Release) {
	refusal := `it contains "member"`
	if release.MaxCluster >= version.Cluster4 {
		refusal = fmt.Sprintf("format version %d is not supported", version.MaxCluster)
	}
	u := startRelease(t, release, harness.NewFaultOptions(3))
	load := workload.Start(t, u.Cluster, workload.Options{})
	load.WaitForWrites(progressWrites)
	returning := u.Members[0]
	u.stopForBinary(returning, u.current)
	u.CopyData(returning)
	for _, member := range u.Members {
		u.restartWithBinary(member, u.current)
	}
	u.waitForRise(u.Members...)
	u.waitForMemberLayout(u.Members...)
	// The leader's log then starts after the copy's ends.
	load.Fill(10, 64<<10)

	u.stopForBinary(returning, u.previous)
	before := readDataFiles(t, returning)
	harness.RequireNoError(t, returning.Start())
	if err := returning.WaitReady(harness.NewContext(t)); !errors.Is(err, localcluster.ErrNotRunning) || u.CountInLog(returning, refusal) == 0 {
		t.Fatalf("the previous release did not refuse a directory of version %d: %v", version.MaxCluster, err)
	}
	if !maps.Equal(before, readDataFiles(t, returning)) {
		t.Error("the previous release changed a directory that it refused")
	}

	u.RollBackData(returning)
	harness.RequireNoError(t, returning.Start())
	harness.WaitUntil(t, "the previous release exits", func() bool { return !returning.IsRunning() })
	if u.CountInLog(returning, fmt.Sprintf("is in cluster version %d, which is not supported", version.MaxCluster)) == 0 {
		t.Error("the previous release did not name the cluster version of its peers")
	}
	returning.Binary = u.current
	u.StartMembers(returning)
	load.Finish()
	u.requireNoRepair()
}
