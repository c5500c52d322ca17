package upgrade_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/storage/archive"
	"steadykv.example/steadykv/test/harness"
)

// writeSampleState leaves a compacted history, a lease, users and a limit.
func (u *upgrade) writeSampleState(binary string) {
	client, ctx := u.NewClient(), harness.NewContext(u.t)
	held, err := client.Grant(ctx, goldenTTL)
	harness.RequireNoError(u.t, err)
	_, err = client.Put(ctx, "leased", "", clientv3.WithLease(held.ID))
	harness.RequireNoError(u.t, err)
	runEtcdctl(u.t, u.Cluster, fmt.Sprint("compaction ", writeSampleKeys(u.t, u.Cluster, "logged/")-8))
	harness.RunCommand(u.t, exec.Command(binary, "limit", "set", "--prefix=limited/", "--max-keys=17", formatEndpointFlag(u.Cluster)))
	for _, command := range []string{
		"user add root:" + rootPassword, "user add reader:secret", "role add readers", "role grant-permission readers read --prefix logged/",
		"user grant-role reader readers",
	} {
		runEtcdctl(u.t, u.Cluster, command)
	}
}

func formatEndpointFlag(cluster *harness.Cluster) string {
	return "--endpoints=" + cluster.Members[0].ClientURL
}

func describeDataAndLimits(t *testing.T, cluster *harness.Cluster) string {
	limits := exec.Command(harness.BuildSteadykv(t), "limit", "list", formatEndpointFlag(cluster), strings.TrimSpace(rootFlag))
	return describeData(t, cluster) + harness.RunCommand(t, limits)
}

// startRestored restores path with this release, without a change of the revision, and starts its members with flags.
func startRestored(t *testing.T, path string, memberCount int, flags ...string) *upgrade {
	u := &upgrade{Cluster: harness.NewCluster(t, harness.Options{MemberCount: memberCount, Arguments: flags}), t: t, current: harness.BuildSteadykv(t)}
	for _, member := range u.Members {
		harness.RunCommand(t, exec.Command(u.current, "snapshot", "restore", path, "--bump-revision=0",
			"--data-dir", member.DataDirectory, "--name", member.Name, "--initial-cluster", member.InitialCluster))
	}
	u.StartMembers(u.Members...)
	return u
}

// The steps are those of "Going back" in docs/upgrade.md.
func TestBackupOfCurrentVersionReturnsToLatestRelease(t *testing.T) {
	t.Parallel()
	source := &upgrade{Cluster: harness.StartCluster(t, harness.Options{Arguments: []string{"--bcrypt-cost=4"}}), t: t}
	source.waitForRise(source.Members...)
	source.writeSampleState(harness.BuildSteadykv(t))
	runEtcdctl(t, source.Cluster, "auth enable")
	expected, path := describeDataAndLimits(t, source.Cluster), filepath.Join(t.TempDir(), backupName)
	runEtcdctl(t, source.Cluster, rootFlag+"snapshot save "+path)
	source.Kill()

	u := startRestored(t, path, 3, formatHoldFlag(harness.LatestRelease))
	for _, member := range u.Members {
		u.restartWithBinary(member, harness.LatestRelease.Build(t))
		if u.CountInLog(member, "not supported by release") > 0 {
			t.Errorf("release %s cannot read a file of %s:\n%s", harness.LatestRelease.Name, member.Name, member.ReadLogTail(4096))
		}
	}
	requireSameText(t, "the restored cluster", describeDataAndLimits(t, u.Cluster), expected)
	runEtcdctl(t, u.Cluster, rootFlag+"put returned yes")
	u.requireNoRepair()
}

// The latest release writes a full backup and increments. This one restores them, and then continues the location across the rise.
func TestContinuousBackupOfLatestReleaseRestoresWholeAndContinues(t *testing.T) {
	t.Parallel()
	u := startRelease(t, harness.LatestRelease, harness.Options{Arguments: []string{"--bcrypt-cost=4"}})
	location, flags := filepath.Join(t.TempDir(), "backups"), []string{formatEndpointFlag(u.Cluster), strings.TrimSpace(rootFlag), "--interval=100ms"}
	backUp := func(binary string, write func()) {
		writer := exec.Command(binary, append([]string{"backup", "run", location}, flags...)...)
		var writerOutput strings.Builder
		writer.Stdout, writer.Stderr = &writerOutput, &writerOutput
		harness.RequireNoError(t, writer.Start())
		defer func() {
			_, _ = writer.Process.Kill(), writer.Wait()
			t.Logf("output of %s:\n%s", binary, &writerOutput)
		}()
		waitForRevision := func(revision int64) {
			harness.WaitUntil(t, fmt.Sprint("the backups reach revision ", revision), func() bool {
				var timelines []archive.TimelineSummary
				output, err := exec.Command(u.current, "backup", "list", location, "-w", "json").Output()
				return err == nil && json.Unmarshal(output, &timelines) == nil && len(timelines) > 0 && timelines[len(timelines)-1].Last.Revision >= revision
			})
		}
		waitForRevision(1)
		write()
		response, err := newRootClient(t, u.Members[0]).Put(harness.NewContext(t), "last", binary)
		harness.RequireNoError(t, err)
		waitForRevision(response.Header.Revision)
	}
	requireRestore := func() {
		path := filepath.Join(t.TempDir(), backupName)
		harness.RunCommand(t, exec.Command(u.current, "backup", "verify", location))
		harness.RunCommand(t, exec.Command(u.current, "backup", "extract", location, path))
		restored := startRestored(t, path, 1, "--initial-cluster-token=restored")
		defer restored.Kill()
		requireSameText(t, "the restored cluster", describeDataAndLimits(t, restored.Cluster), describeDataAndLimits(t, u.Cluster))
	}
	backUp(u.previous, func() { u.writeSampleState(u.previous) })
	// The writer of release 0.5.0 can exit if auth is enabled while it runs.
	runEtcdctl(t, u.Cluster, "auth enable")
	backUp(u.previous, func() {})
	requireRestore()
	u.restartWithBinary(u.Members[0], u.current)
	u.waitForRise(u.Members...)
	backUp(u.current, func() { runEtcdctl(t, u.Cluster, rootFlag+"role add upgraded") })
	requireRestore()
}
