package upgrade_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

const (
	rootFlag      = "--user=root:" + rootPassword + " "
	migrationLine = "migrating the cluster"
)

var hungDisk = harness.Fault{Disk: vfs.DiskFault{Hang: true}}

// migrationSource is a way to run below version.MinCluster.
type migrationSource struct {
	release        harness.Release
	clusterVersion version.Cluster
}

var migrationSources = map[string]migrationSource{
	"0.2.0":      {harness.Releases[0], version.Cluster1},
	"0.3.0":      {harness.Releases[1], version.Cluster2},
	"0.4.0 at 1": {harness.PreviousRelease, version.Cluster1},
	"0.4.0 at 2": {harness.PreviousRelease, version.Cluster2},
}

// migration is a cluster of three voters and a learner that started on a migrationSource.
type migration struct {
	*upgrade
	source  migrationSource
	voters  []*harness.Member
	learner *harness.Member
}

func runWithMigrationSources(t *testing.T, test func(*testing.T, *migration)) {
	t.Parallel()
	for name, source := range migrationSources {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, startMigrationSource(t, source))
		})
	}
}

func (s migrationSource) listFlags() []string {
	if s.clusterVersion == s.release.MaxCluster {
		return nil
	}
	return []string{fmt.Sprint(holdFlag, s.clusterVersion)}
}

// startMigrationSource returns a cluster with a compacted history, leases and users. Its checkpoints are followed by log entries.
func startMigrationSource(t *testing.T, source migrationSource) *migration {
	m := &migration{upgrade: &upgrade{t: t, previous: source.release.Build(t), current: harness.BuildSteadykv(t)}, source: source}
	options := harness.NewFaultOptions(3, "--bcrypt-cost=4")
	options.ConfigureMember = func(member *harness.Member) {
		member.Binary, member.Arguments = m.previous, append(member.Arguments, source.listFlags()...)
	}
	m.Cluster = harness.StartCluster(t, options)
	m.voters = slices.Clone(m.Members)
	client, ctx := m.NewClient(), harness.NewContext(t)
	var err error
	m.learner, err = m.NewMember()
	harness.RequireNoError(t, err)
	m.learner.InitialCluster, m.learner.InitialClusterState = localcluster.FormatInitialCluster(m.Members), "existing"
	_, err = client.MemberAddAsLearner(ctx, []string{m.learner.PeerURL})
	harness.RequireNoError(t, err)
	m.startWithoutWaiting(m.learner)
	for _, member := range m.voters {
		// Release 0.2.0 reports no cluster version.
		m.WaitForStatus(member, "has the source's cluster version", func(status harness.Status) bool {
			return status.Phase == "running" && max(status.ClusterVersion, version.Cluster1) == source.clusterVersion
		})
	}

	held, err := client.Grant(ctx, goldenTTL)
	harness.RequireNoError(t, err)
	_, err = client.Put(ctx, "leased", "", clientv3.WithLease(held.ID))
	harness.RequireNoError(t, err)
	m.writeFiller(client, 60)
	runEtcdctl(t, m.Cluster, fmt.Sprint("compaction ", writeSampleKeys(t, m.Cluster, "logged/")-40))
	for _, command := range []string{
		"user add root:" + rootPassword, "user add reader:secret", "role add readers", "role grant-permission readers read --prefix logged/",
		"user grant-role reader readers", "auth enable",
	} {
		runEtcdctl(t, m.Cluster, command)
	}
	m.waitForRevision(m.Members...)
	return m
}

func (m *migration) writeFiller(client *clientv3.Client, count int) {
	for index := range count {
		_, err := client.Put(harness.NewContext(m.t), fmt.Sprint("filler/", index%7), harness.NewRandomValue(16<<10))
		harness.RequireNoError(m.t, err)
	}
}

func (m *migration) waitForRevision(members ...*harness.Member) {
	response, err := newRootClient(m.t, m.Members[0]).Get(harness.NewContext(m.t), "any")
	harness.RequireNoError(m.t, err)
	for _, member := range members {
		m.WaitForStatus(member, "has the latest revision", func(status harness.Status) bool { return status.Revision == response.Header.Revision })
	}
}

// findLeader is WaitForLeader without credentials.
func (m *migration) findLeader() (leader *harness.Member) {
	harness.WaitUntil(m.t, "a member leads", func() bool {
		for _, member := range m.voters {
			if status := m.ReadStatus(member); status.Leader != 0 && status.Leader == status.ID {
				leader = member
			}
		}
		return leader != nil
	})
	return leader
}

func (m *migration) startWithoutWaiting(members ...*harness.Member) {
	for _, member := range members {
		harness.RequireNoError(m.t, member.Start())
	}
}

// setBinary configures the next start of stopped members.
func setBinary(members []*harness.Member, binary string, flags ...string) {
	for _, member := range members {
		member.Binary = binary
		member.Arguments = append(slices.DeleteFunc(member.Arguments, func(flag string) bool { return strings.HasPrefix(flag, holdFlag) }), flags...)
	}
}

// describeHistory has a digest of the keys that member has at each retained revision.
func describeHistory(t *testing.T, member *harness.Member) string {
	var text strings.Builder
	rootClient := newRootClient(t, member)
	client := pb.NewKVClient(rootClient.ActiveConnection())
	request := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Serializable: true}
	for {
		response, err := client.Range(harness.NewContext(t), request)
		if err != nil {
			return fmt.Sprintf("%srevision %d: %v\n", text.String(), request.Revision, err)
		}
		digest := sha256.New()
		for _, keyValue := range response.Kvs {
			fmt.Fprintln(digest, formatKeyValue(keyValue))
		}
		fmt.Fprintf(&text, "revision %d: %x\n", request.Revision, digest.Sum(nil)[:8])
		if request.Revision == 0 {
			request.Revision = findLastChange(t, rootClient) + 1
		}
		request.Revision--
		if request.Revision == 0 {
			t.Fatal("the history is not compacted")
		}
	}
}

// describeData returns what a backup holds too.
func describeData(t *testing.T, cluster *harness.Cluster) string {
	return describeContent(t, cluster) + describeHistory(t, cluster.Members[0]) + runEtcdctl(t, cluster, rootFlag+"role list")
}

// describeCluster returns everything that a migration keeps.
func (m *migration) describeCluster() string {
	text := describeData(m.t, m.Cluster) + runEtcdctl(m.t, m.Cluster, rootFlag+"alarm list") + runEtcdctl(m.t, m.Cluster, rootFlag+"member list")
	return fmt.Sprintf("%scluster %x\n", text, m.ReadStatus(m.Members[0]).ClusterID)
}

func requireSameText(t *testing.T, description, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is:\n%s\nexpected:\n%s", description, actual, expected)
	}
}

// requireMigrated waits for the rise on members, and compares the cluster and the history of each with expected, a result of describeCluster.
func (m *migration) requireMigrated(expected string, members ...*harness.Member) {
	m.t.Helper()
	m.waitForRise(members...)
	m.WaitForMembers(slices.DeleteFunc(slices.Clone(members), func(member *harness.Member) bool { return member == m.learner })...)
	requireSameText(m.t, "the migrated cluster", m.describeCluster(), expected)
	m.waitForRevision(members...)
	for _, member := range m.ListOthers(m.learner) {
		if member.IsRunning() {
			harness.WaitUntil(m.t, member.Name+" has the whole history", func() bool { return strings.Contains(expected, describeHistory(m.t, member)) })
		}
	}
}

func (m *migration) requireWritable() {
	runEtcdctl(m.t, m.Cluster, rootFlag+"alarm disarm")
	runEtcdctl(m.t, m.Cluster, rootFlag+"put migrated yes")
	m.waitForRevision(m.Members...)
}

// killWithDifferentLogs leaves one voter too far behind for the leader's log, and the leader with an uncommitted entry. It returns describeCluster.
func (m *migration) killWithDifferentLogs() (expected string) {
	lagging := m.ListOthers(m.Members[0], m.findLeader(), m.learner)[0]
	lagging.Kill()
	client := newRootClient(m.t, m.Members[0])
	m.writeFiller(client, 30)
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: m.ReadStatus(m.Members[0]).ID, Alarm: pb.AlarmType_NOSPACE}
	_, err := pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(harness.NewContext(m.t), alarm)
	harness.RequireNoError(m.t, err)
	expected = m.describeCluster()
	if !strings.Contains(expected, "NOSPACE") {
		m.t.Fatalf("the cluster has no alarm:\n%s", expected)
	}

	leader := m.findLeader()
	leaderClient := newRootClient(m.t, leader)
	m.SetFault(m.ListOthers(leader, lagging, m.learner)[0], hungDisk)
	ctx, cancel := context.WithCancel(harness.NewContext(m.t))
	defer cancel()
	// The deletion changes nothing, so the state does not depend on whether it commits.
	go func() { _, _ = leaderClient.Delete(ctx, "absent") }()
	m.WaitForStatus(leader, "has an uncommitted entry", func(status harness.Status) bool { return status.DurableIndex > status.CommitIndex })
	m.Kill()
	return expected
}

func TestMigrationOfKilledMembersKeepsEverything(t *testing.T) {
	runWithMigrationSources(t, func(_ *testing.T, m *migration) {
		expected := m.killWithDifferentLogs()
		setBinary(m.Members, m.current)
		m.startWithoutWaiting(m.Members...)
		m.requireMigrated(expected, m.Members...)
		// The directories replay the entries from before the migration.
		m.Kill()
		m.startWithoutWaiting(m.Members...)
		m.requireMigrated(expected, m.Members...)
		m.requireWritable()
	})
}

func TestMigrationOfStoppedAndRebootedMembersKeepsEverything(t *testing.T) {
	runWithMigrationSources(t, func(_ *testing.T, m *migration) {
		expected := m.describeCluster()
		for _, member := range m.Members {
			m.stopForBinary(member, m.current)
			m.DeleteMarkers(member)
		}
		m.startWithoutWaiting(m.Members...)
		m.requireMigrated(expected, m.Members...)
		m.requireWritable()
	})
}

func TestMigrationFinishesImportOfEarlierRelease(t *testing.T) {
	runWithMigrationSources(t, func(t *testing.T, m *migration) {
		importer := m.ListOthers(m.Members[0], m.findLeader(), m.learner)[0]
		slowLink := harness.Fault{Link: transport.LinkFault{BytesPerSecond: 300 << 10, Peers: []uint64{m.ReadStatus(importer).ID}}}
		importer.Kill()
		client := newRootClient(t, m.Members[0])
		for index := range 200 {
			_, err := client.Put(harness.NewContext(t), fmt.Sprint("imported/", index%190), harness.NewRandomValue(16<<10))
			harness.RequireNoError(t, err)
		}
		expected, storedBytes := m.describeCluster(), harness.CountDataBytes(importer)
		for _, member := range m.ListOthers(importer) {
			m.SetFault(member, slowLink)
		}
		m.startWithoutWaiting(importer)
		m.WaitForStatus(importer, "has stored a part of its import", func(status harness.Status) bool {
			return strings.Contains(status.CatchUp, "current state") && harness.CountDataBytes(importer) > storedBytes+1<<20
		})
		m.Kill()
		setBinary(m.Members, m.current)
		m.startWithoutWaiting(m.Members...)
		m.requireMigrated(expected, m.Members...)
	})
}

func TestInterruptedMigrationKeepsEverything(t *testing.T) {
	runWithMigrationSources(t, func(t *testing.T, m *migration) {
		expected := m.killWithDifferentLogs()
		setBinary(m.Members, m.current)
		m.startWithoutWaiting(m.Members...)
		for deadline := time.Now().Add(harness.Timeout); !slices.ContainsFunc(m.voters, m.hasBegunMigration); {
			if time.Now().After(deadline) {
				t.Fatalf("no member has logged %q", migrationLine)
			}
		}
		m.Kill()
		for _, member := range m.Members {
			m.DeleteMarkers(member)
		}
		m.startWithoutWaiting(m.Members...)
		m.requireMigrated(expected, m.Members...)
		m.requireWritable()
	})
}

func (m *migration) hasBegunMigration(member *harness.Member) bool {
	return m.CountInLog(member, migrationLine) > 0
}

// Only the leader and the learner have the entry with which release 0.4.0 raises the version.
func TestMigrationAfterInterruptedRiseKeepsEverything(t *testing.T) {
	t.Parallel()
	m := startMigrationSource(t, migrationSources["0.4.0 at 1"])
	expected := m.describeCluster()
	m.stopForBinary(m.learner, m.previous)
	m.startWithoutWaiting(m.learner)
	harness.WaitUntil(t, "the learner is promoted again", func() bool { return m.CountInLog(m.learner, "promoted after catching up") > 1 })
	harness.RequireNoError(t, m.learner.Pause())
	for _, member := range m.voters {
		m.restartWithBinary(member, m.previous)
	}
	leader := m.findLeader()
	m.WaitForStatus(leader, "waits only for the learner", func(status harness.Status) bool {
		blockerCount := 0
		for _, member := range status.Members {
			if member.RiseBlocker != "" {
				blockerCount++
			}
		}
		return blockerCount == 1
	})
	for _, follower := range m.ListOthers(leader, m.learner) {
		m.SetFault(follower, hungDisk)
	}
	harness.RequireNoError(t, m.learner.Resume())
	harness.WaitUntil(t, "the leader appends the rise", func() bool { return m.CountInLog(leader, "raising the cluster version") > 0 })
	status := m.WaitForStatus(leader, "has synced the rise", func(status harness.Status) bool { return status.DurableIndex > status.CommitIndex })
	if status.ClusterVersion != version.Cluster1 {
		t.Fatalf("the cluster version is %d, expected an uncommitted rise from 1", status.ClusterVersion)
	}
	m.Kill()
	setBinary(m.Members, m.current)
	m.startWithoutWaiting(m.Members...)
	m.requireMigrated(expected, m.Members...)
	m.requireWritable()
}

func TestMigrationContinuesWithoutLostVoter(t *testing.T) {
	runWithMigrationSources(t, func(t *testing.T, m *migration) {
		expected, lost := m.describeCluster(), m.voters[2]
		m.Kill()
		setBinary(m.Members, m.current)
		m.startWithoutWaiting(m.ListOthers(lost)...)
		if m.source.clusterVersion == version.Cluster1 {
			for _, member := range m.voters[:2] {
				m.WaitForStatus(member, "names the missing voter and the command", func(status harness.Status) bool {
					text := strings.Join(status.Errors, "\n")
					return strings.Contains(text, fmt.Sprintf("waits for voter %q", lost.Name)) && strings.Contains(text, "accept-unverified-disks")
				})
			}
			endpoints := "--endpoints=" + strings.Join(harness.ListEndpoints(m.voters[:2]), ",")
			harness.RunCommand(t, exec.Command(m.current, "member", "accept-unverified-disks", endpoints, strings.TrimSpace(rootFlag)))
		}
		m.requireMigrated(expected, m.ListOthers(lost)...)
		m.startWithoutWaiting(lost)
		m.requireMigrated(expected, m.Members...)
	})
}

func TestRollingUpgradeBelowMinVersionIsRejectedAndCanBeUndone(t *testing.T) {
	runWithMigrationSources(t, func(t *testing.T, m *migration) {
		expected, member := m.describeCluster(), m.Members[0]
		m.stopForBinary(member, m.current)
		m.startWithoutWaiting(member)
		harness.WaitUntil(t, "the upgraded member exits", func() bool { return !member.IsRunning() })
		if tail := member.ReadLogTail(2048); !strings.Contains(tail, "has no rolling upgrade") || !strings.Contains(tail, "stop all members") {
			t.Fatalf("the member exited without the way to migrate:\n%s", tail)
		}
		setBinary(m.Members[:1], m.previous, m.source.listFlags()...)
		m.StartMembers(member)
		requireSameText(t, "the cluster after the attempt", m.describeCluster(), expected)
		m.requireWritable()
	})
}

func TestBackupBelowMinVersionRestoresWhole(t *testing.T) {
	runWithMigrationSources(t, func(t *testing.T, m *migration) {
		expected, path := describeData(t, m.Cluster), filepath.Join(t.TempDir(), backupName)
		runEtcdctl(t, m.Cluster, rootFlag+"snapshot save "+path)
		m.Kill()
		restored := harness.NewCluster(t, harness.Options{MemberCount: 3})
		for _, member := range restored.Members {
			harness.RunCommand(t, exec.Command(m.current, "snapshot", "restore", path, "--bump-revision=0",
				"--data-dir", member.DataDirectory, "--name", member.Name, "--initial-cluster", member.InitialCluster))
		}
		restored.StartMembers(restored.Members...)
		requireSameText(t, "the restored cluster", describeData(t, restored), expected)
	})
}

func TestInitialMemberRejectsPeerThatIsHeldBelowMinVersion(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{MemberCount: 2})
	setBinary(cluster.Members[1:], harness.PreviousRelease.Build(t), holdFlag+"2")
	initialMember := cluster.Members[0]
	harness.RequireNoError(t, cluster.Members[1].Start())
	harness.RequireNoError(t, initialMember.Start())
	harness.WaitUntil(t, "the founder exits", func() bool { return !initialMember.IsRunning() })
	if cluster.CountInLog(initialMember, "runs release 0.4.0 with --max-cluster-version=2") == 0 {
		t.Errorf("the founder did not name the flag:\n%s", initialMember.ReadLogTail(2048))
	}
}
