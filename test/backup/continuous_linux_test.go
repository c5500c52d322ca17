package backup_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/storage/archive"
	"steadykv.example/steadykv/internal/storage/backup"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

func TestIncrementsRestoreHistoryLeasesAuthAndLimits(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--bcrypt-cost=4"}}), newDirectoryLocation(t)
	writeRandomHistory(t, source.NewClient(), rand.New(rand.NewPCG(3, 4)))
	writer := backups.startWriter(source, "--user=root:first")
	writer.waitForOutput("wrote and verified a full backup")
	runLimitCommand := func(cluster *harness.Cluster, arguments ...string) string {
		command := backups.newCommand("")
		command.Args = slices.Concat(command.Args[:1], []string{"limit"}, arguments, listClientFlags(cluster), []string{"--user=root:first"})
		return harness.RunCommand(t, command)
	}
	runLimitCommand(source, "set", "--prefix=/limited/", "--max-keys=17")
	compactRevision, _ := writeSourceState(t, source)
	lastRevision := putKey(t, newRootClient(t, source), "after auth")
	if timelines := backups.waitForRevision(lastRevision); len(timelines) != 1 || timelines[0].FullCount != 1 {
		t.Fatalf("timelines are %+v, expected one with one full backup", timelines)
	}
	restored := backups.startRestored()
	compareClusters(t, source, restored, compactRevision, lastRevision)
	harness.WaitUntil(t, "the restored cluster has the limit", func() bool { return strings.Contains(runLimitCommand(restored, "list"), "/limited/") })
	if count := source.CountInLog(source.Members[0], "Snapshot"); count > 3 {
		t.Errorf("the member logged %d backup calls, expected none for increments", count)
	}
	backups.requireFailure("permission denied", "run", append(listClientFlags(source), "--user=agent:second")...)
	backups.requireFailure("user name is empty", "run", listClientFlags(source)...)
}

func TestEachRevisionWithinIncrementHasItsOwnLeasesAndUsers(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{Authority: testcert.NewAuthority(t)}), newDirectoryLocation(t)
	client, ctx := source.NewClient(), harness.NewContext(t)
	writer := backups.startWriter(source)
	writer.waitForOutput("wrote and verified a full backup")
	writer.kill()
	expectedLeases := map[int64][]string{}
	for index := range 3 {
		granted, err := client.Grant(ctx, int64(600+index))
		harness.RequireNoError(t, err)
		_, err = client.RoleAdd(ctx, fmt.Sprint("role", index))
		harness.RequireNoError(t, err)
		response, err := client.Put(ctx, fmt.Sprint("leased", index), "value", clientv3.WithLease(granted.ID))
		harness.RequireNoError(t, err)
		expectedLeases[response.Header.Revision] = describeLeases(t, client)
		_, err = client.Revoke(ctx, granted.ID)
		harness.RequireNoError(t, err)
	}
	backups.startWriter(source)
	backups.waitForRevision(putKey(t, client, "last"))
	for revision, expected := range expectedLeases {
		restored := backups.startRestored(fmt.Sprint("--at-revision=", revision)).NewClient()
		compareRevisions(t, client, restored, 1, revision)
		roles, err := restored.RoleList(ctx)
		harness.RequireNoError(t, err)
		if actual := describeLeases(t, restored); !slices.Equal(actual, expected) || len(roles.Roles) != int(revision/2) {
			t.Errorf("revision %d has leases %q and roles %q, expected %q and %d roles", revision, actual, roles.Roles, expected, revision/2)
		}
		if next := putKey(t, restored, "new"); next != revision+1 {
			t.Errorf("the write after revision %d has revision %d", revision, next)
		}
	}
}

func TestRevisionWithUnknownMetadataRestoresOnlyKeys(t *testing.T) {
	t.Parallel()
	// A member remembers a number of changes of roles in cluster version 4, and a number of their bytes since version 5.
	t.Run("version4", func(t *testing.T) { checkUnknownMetadata(t, 70, 1, "--max-cluster-version=4") })
	t.Run("latest", func(t *testing.T) { checkUnknownMetadata(t, 1200, 8000) })
}

func checkUnknownMetadata(t *testing.T, roleCount, roleNameBytes int, arguments ...string) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{Arguments: arguments}), newDirectoryLocation(t)
	client := source.NewClient()
	savedRevision := putKey(t, client, "/shop/early")
	writer := backups.startWriter(source)
	writer.waitForOutput("wrote and verified a full backup")
	writer.kill()
	revisionFlag := fmt.Sprint("--at-revision=", putKey(t, client, "/shop/early"))
	for index := range roleCount {
		_, err := client.RoleAdd(harness.NewContext(t), fmt.Sprint(strings.Repeat("r", roleNameBytes), index))
		harness.RequireNoError(t, err)
	}
	lastRevision := putKey(t, client, "/shop/late")
	backups.startWriter(source)
	backups.waitForRevision(lastRevision)
	backups.requireFailure("lacks the order of changes", "extract", "unused", "--dry-run", revisionFlag)
	output, err := backups.newCommand("extract", "unused", "--dry-run", fmt.Sprint("--at-revision=", savedRevision)).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "may lack later changes") {
		t.Errorf("the dry run of the revision before the interruption printed %q with error %v, expected only a warning", output, err)
	}
	roles, err := backups.startRestored().NewClient().RoleList(harness.NewContext(t))
	harness.RequireNoError(t, err)
	backups.run("restore-keys", append(listClientFlags(source), "--prefix=/shop/", revisionFlag)...)
	if keys := readKeys(t, client, 0).Kvs; len(roles.Roles) != roleCount || len(keys) != 1 || string(keys[0].Key) != "/shop/early" {
		t.Errorf("the latest state has %d roles, and the earlier one the keys %v; expected %d and one key", len(roles.Roles), keys, roleCount)
	}
}

func TestRestoreToTimeOmitsLaterWrites(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	client := source.NewClient()
	backups.startWriter(source)
	revision := putKey(t, client, "before")
	backups.waitForRevision(revision)
	timeFlag := "--at-time=" + time.Now().Format(time.RFC3339Nano)
	backups.waitForRevision(putKey(t, client, "after"))

	path := filepath.Join(t.TempDir(), "extracted.db")
	if output := backups.run("extract", path, timeFlag, "--dry-run"); !strings.Contains(output, fmt.Sprintf("Selected revision %d at", revision)) {
		t.Errorf("the dry run printed %q, expected revision %d", output, revision)
	}
	backups.requireFailure("no backup has that state", "extract", path, "--at-time=-1h")
	backups.requireFailure("no backup was taken", "extract", path, "--at-time="+archive.FormatTime(time.Now().Add(time.Hour)))
	backups.requireFailure("no backup has that state", "extract", path, "--at-revision=1000")
	requireMissingFile(t, path)
	if keys := readKeys(t, backups.startRestored(timeFlag).NewClient(), 0).Kvs; len(keys) != 1 || string(keys[0].Key) != "before" {
		t.Errorf("the restored keys are %v, expected only the earlier one", keys)
	}
}

func TestTimelineSurvivesKillsAndLeaderChanges(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{MemberCount: 3}), newDirectoryLocation(t)
	client := source.NewClient()
	writer := backups.startWriter(source, "--full-every=1s")
	backups.waitForRevision(1)
	stopLoad := startLoad(t, client)
	waitForBackup := func(members ...*harness.Member) []archive.TimelineSummary {
		source.WaitForLeader(members...)
		return backups.waitForRevision(putKey(t, source.NewClient(members...), "marker"))
	}
	for range 3 {
		leader := source.WaitForLeader()
		leader.Kill()
		waitForBackup(source.ListOthers(leader)...)
		writer.kill()
		source.StartMembers(leader)
		writer = backups.startWriter(source, "--full-every=1s")
	}
	frozen := source.WaitForLeader()
	harness.RequireNoError(t, frozen.Pause())
	waitForBackup(source.ListOthers(frozen)...)
	harness.RequireNoError(t, frozen.Resume())
	for _, member := range source.Members {
		member.Kill()
	}
	source.StartMembers(source.Members...)
	stopLoad()
	timelines := waitForBackup(source.Members...)
	if len(timelines) != 1 || timelines[0].First.Revision != 1 {
		t.Fatalf("timelines are %+v, expected one from revision 1", timelines)
	}
	backups.run("verify")
	// Only the first full backup remains, so that the restore needs every increment.
	writer.kill()
	for _, path := range backups.listFiles("full/*")[1:] {
		harness.RequireNoError(t, os.Remove(path))
	}
	writer = backups.startWriter(source)
	lastRevision := putKey(t, client, "last")
	backups.waitForRevision(lastRevision)
	restored := backups.startRestored().NewClient()
	compareRevisions(t, client, restored, lastRevision, lastRevision)
	if expected, actual := readEvents(t, client, 1, lastRevision), readEvents(t, restored, 1, lastRevision); expected.String() != actual.String() {
		t.Errorf("the %d restored events differ from the source's %d", len(actual.Events), len(expected.Events))
	}
	if expected, actual := describeLeases(t, client), describeLeases(t, restored); !slices.Equal(actual, expected) {
		t.Errorf("the %d restored leases differ from the source's %d", len(actual), len(expected))
	}
	harness.WaitUntil(t, "the age is under 10 s", func() bool { return writer.readBackupAge() < 10 })
}

func requestIncrement(t *testing.T, client *clientv3.Client, previous backup.SegmentHeader) (backup.SegmentHeader, error) {
	content, err := backup.OpenSegmentDownload(harness.NewContext(t), client.ActiveConnection(), backup.SegmentRequest{ClusterID: previous.ClusterID, Start: previous.End})
	if err != nil {
		return backup.SegmentHeader{}, err
	}
	stream, err := backup.OpenSegmentStream(content)
	return stream.Header, err
}

func TestCompactionEndsTimelineOnlyAfterHistoryIsFreed(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	client := source.NewClient()
	compactAll := func() (revision int64) {
		for range 3 {
			revision = putKey(t, client, "key")
		}
		_, err := client.Compact(harness.NewContext(t), revision)
		harness.RequireNoError(t, err)
		return revision
	}
	writer := backups.startWriter(source)
	backups.waitForRevision(1)
	var savedRevision int64
	for range 5 {
		savedRevision = compactAll()
	}
	if timelines := backups.waitForRevision(savedRevision); len(timelines) != 1 {
		t.Fatalf("timelines are %+v, expected one", timelines)
	}
	writer.kill()
	saved, err := requestIncrement(t, client, backup.SegmentHeader{})
	harness.RequireNoError(t, err)
	compactRevision := compactAll()
	// A restart ends the member's hold for the writer.
	source.Kill()
	source.StartMembers(source.Members...)
	harness.WaitUntil(t, "the member frees the compacted changes", func() bool {
		_, err := requestIncrement(t, client, saved)
		return status.Code(err) == backup.CodeDiscontinuity
	})
	backups.startWriter(source).waitForOutput("are compacted")
	if timelines := backups.waitForRevision(compactRevision); len(timelines) != 2 {
		t.Fatalf("timelines are %+v, expected two", timelines)
	}
	backups.requireFailure("no backup has that state", "extract", "unused", "--dry-run", fmt.Sprint("--at-revision=", savedRevision+1))
	for _, revision := range []int64{savedRevision - 1, compactRevision} {
		if keys := readKeys(t, backups.startRestored(fmt.Sprint("--at-revision=", revision)).NewClient(), 0).Kvs; len(keys) != 1 || keys[0].ModRevision != revision {
			t.Errorf("revision %d has the keys %v", revision, keys)
		}
	}
}

func TestRolledBackClusterStartsNewTimeline(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	member, client := source.Members[0], source.NewClient()
	putKey(t, client, "common")
	member.Kill()
	source.CopyData(member)
	source.StartMembers(member)
	writer := backups.startWriter(source)
	lostRevision := putKey(t, client, "lost")
	backups.waitForRevision(lostRevision)
	member.Kill()
	source.RollBackData(member)
	source.DeleteMarkers(member)
	source.StartMembers(member)
	writer.waitForOutput("may have lost writes")
	backups.waitForRevision(putKey(t, client, "new"))
	for flag, expected := range map[string]string{fmt.Sprint("--at-revision=", lostRevision): "lost", "--at-time=0s": "new"} {
		if keys := readKeys(t, backups.startRestored(flag).NewClient(), 0).Kvs; len(keys) != 2 || string(keys[1].Key) != expected {
			t.Errorf("%s restores %v, expected the keys common and %s", flag, keys, expected)
		}
	}
}

func TestRestoredClusterMustNameTheOneThatItReplaces(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	oldWriter := backups.startWriter(source, "--full-every=1s")
	backups.waitForRevision(putKey(t, source.NewClient(), "common"))
	restored := backups.startRestored()
	revision := putKey(t, source.NewClient(), "old")
	oldTimeline := backups.waitForRevision(revision)[0].Name
	_, oldClusterID, _ := strings.Cut(oldTimeline, "-")
	backups.requireFailure("add --replaces-cluster "+oldClusterID, "run", append(listClientFlags(restored), "--keep=1ms")...)

	putKey(t, restored.NewClient(), "restored")
	backups.startWriter(restored, "--replaces-cluster", oldClusterID).waitForOutput("wrote and verified a full backup")
	oldWriter.waitForOutput("the destination holds the backups of another cluster")
	revisionFlag := fmt.Sprint("--at-revision=", revision)
	backups.requireFailure("choose one with --timeline", "extract", "unused", "--dry-run", revisionFlag)
	compareRevisions(t, source.NewClient(), backups.startRestored(revisionFlag, "--timeline", oldTimeline).NewClient(), 1, revision)
}

func TestTwoWritersShareDestinationAndExpireOldBackups(t *testing.T) {
	t.Parallel()
	checkTwoWritersWithRetention(t, newDirectoryLocation(t))
}

func checkTwoWritersWithRetention(t *testing.T, backups *location) {
	const retention = 3 * time.Second
	source := harness.StartCluster(t, harness.Options{MemberCount: 3})
	client, flags := source.NewClient(), []string{"--full-every=1s", fmt.Sprint("--keep=", retention)}
	writers := []*process{backups.startWriter(source, flags...), backups.startWriter(source, flags...)}
	firstRevision := backups.waitForRevision(1)[0].First.Revision
	stopLoad := startLoad(t, client)
	harness.WaitUntil(t, "the first full backups have expired", func() bool {
		backups.run("verify")
		return backups.listTimelines()[0].First.Revision > firstRevision+200
	})
	stopLoad()
	lastRevision := putKey(t, client, "last")
	backups.waitForRevision(lastRevision)
	for _, writer := range writers {
		writer.kill()
		if output := writer.getOutput(); strings.Contains(output, "cannot remove") {
			t.Errorf("retention failed: %s", output)
		}
	}
	timelines := backups.listTimelines()
	if len(timelines) != 1 || time.Since(timelines[0].First.Time) < retention {
		t.Fatalf("timelines are %+v, expected one that began %v ago", timelines, retention)
	}
	backups.run("verify")
	middleRevision := (timelines[0].First.Revision + lastRevision) / 2
	for _, revision := range []int64{timelines[0].First.Revision + 1, middleRevision, lastRevision} {
		compareRevisions(t, client, backups.startRestored(fmt.Sprint("--at-revision=", revision)).NewClient(), revision-2, revision)
	}
}

func TestFullDiskRaisesAgeAndLeavesNoGap(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	client := source.NewClient()
	writer := backups.startWriter(source)
	writer.waitForOutput("wrote and verified a full backup")
	limitFileSize := func(byteCount uint64) {
		harness.RequireNoError(t, unix.Prlimit(writer.command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: byteCount, Max: unix.RLIM_INFINITY}, nil))
	}
	limitFileSize(100)
	revision := putKey(t, client, "while full")
	writer.waitForOutput("file too large")
	harness.WaitUntil(t, "the age exceeds 1 s", func() bool { return writer.readBackupAge() > 1 })
	backups.run("verify")
	limitFileSize(unix.RLIM_INFINITY)
	if timelines := backups.waitForRevision(revision); len(timelines) != 1 {
		t.Fatalf("timelines are %+v, expected one", timelines)
	}
	backups.run("verify")

	rules, err := os.ReadFile("../../deploy/prometheus-backup-rules.yaml")
	harness.RequireNoError(t, err)
	names := regexp.MustCompile(`steadykv_\w+`).FindAllString(string(rules), -1)
	if metrics := writer.readMetrics(); len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(metrics, "\n"+name) }) {
		t.Errorf("the alerts use %q, but the metrics are %s", names, metrics)
	}
}

func TestCorruptedOrMissingIncrementFailsRestoreAndVerification(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	writer := backups.startWriter(source)
	backups.waitForRevision(1)
	for range 4 {
		backups.waitForRevision(putKey(t, source.NewClient(), "key"))
	}
	writer.kill()
	corrupted, path := backups.listFiles("changes/*/*-3")[0], filepath.Join(t.TempDir(), "extracted.db")
	content, err := os.ReadFile(corrupted)
	harness.RequireNoError(t, err)
	otherContent, err := os.ReadFile(backups.listFiles("changes/*/*-4")[0])
	harness.RequireNoError(t, err)
	flipped := slices.Clone(content)
	flipped[len(flipped)-40] ^= 1
	for _, replacement := range [][]byte{flipped, content[:len(content)-1], content[:30], otherContent, {}} {
		harness.RequireNoError(t, os.WriteFile(corrupted, replacement, 0o600))
		backups.requireFailure(filepath.Base(corrupted)+": the backup is corrupt", "extract", path)
		backups.requireFailure(filepath.Base(corrupted)+": the backup is corrupt", "verify")
	}
	harness.RequireNoError(t, os.Remove(corrupted))
	backups.requireFailure("is missing", "extract", path)
	backups.requireFailure("is missing", "extract", path, "--at-revision=3")
	backups.requireFailure("is missing", "verify")
	requireMissingFile(t, path)
	backups.extract("--at-revision=2")
}

func TestContinuousBackupWorksThroughProxy(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{MemberCount: 3}), newDirectoryLocation(t)
	writer := startProcess(t, backups.newCommand("run", "--interval=100ms", "--endpoints", source.StartProxy().ClientURL))
	writer.waitForOutput("wrote and verified a full backup")
	source.WaitForLeader().Kill()
	remainingMember := source.WaitForLeader()
	if timelines := backups.waitForRevision(putKey(t, source.NewClient(remainingMember), "key")); len(timelines) != 1 {
		t.Errorf("timelines are %+v, expected one", timelines)
	}
}

func TestPlannedStopSavesEveryEarlierWrite(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	writer := backups.startWriter(source, "--interval=10s")
	writer.waitForOutput("wrote and verified a full backup")
	revision := putKey(t, source.NewClient(), "key")
	harness.RequireNoError(t, writer.command.Process.Signal(unix.SIGTERM))
	<-writer.exited
	if last := backups.listTimelines()[0].Last; last.Revision != revision || !writer.command.ProcessState.Success() {
		t.Errorf("the writer ended with %v at %v, expected success at revision %d", writer.command.ProcessState, last, revision)
	}
}

func TestOlderClustersRejectContinuousBackup(t *testing.T) {
	t.Parallel()
	for _, options := range []harness.Options{
		{Arguments: []string{"--max-cluster-version=3"}},
		{ConfigureMember: func(member *harness.Member) { member.Binary = harness.PreviousRelease.Build(t) }},
		{UseEtcd: true},
	} {
		newDirectoryLocation(t).requireFailure("needs steadykv in cluster version 4", "run", listClientFlags(harness.StartCluster(t, options))...)
	}
}

func TestRestoreKeysChangesOnlyItsPrefix(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{MemberCount: 3}), newDirectoryLocation(t)
	client, ctx := source.NewClient(), harness.NewContext(t)
	backups.startWriter(source).waitForOutput("wrote and verified a full backup")
	expected := map[string]string{}
	put := func(key, value string, leaseID clientv3.LeaseID) int64 {
		response, err := client.Put(ctx, key, value, clientv3.WithLease(leaseID))
		harness.RequireNoError(t, err)
		return response.Header.Revision
	}
	putExpected := func(key, value string, leaseID clientv3.LeaseID) {
		put(key, value, leaseID)
		expected[key] = fmt.Sprint(leaseID, " ", value)
	}
	for index := range 300 {
		putExpected(fmt.Sprint("/shop/deleted/", index), fmt.Sprint(index), 0)
	}
	var leaseIDs [2]clientv3.LeaseID
	for index := range leaseIDs {
		granted, err := client.Grant(ctx, 600)
		harness.RequireNoError(t, err)
		leaseIDs[index] = granted.ID
		putExpected(fmt.Sprint("/shop/deleted/large", index), harness.NewRandomValue(1<<20), 0)
	}
	putExpected("/shop/deleted/leased", "value", leaseIDs[0])
	putExpected("/shop/same", "value", 0)
	putExpected("/shop/changed", "value", 0)
	put("/shop0", "earlier", 0)
	revision := put("/shop/lock", "holder", leaseIDs[1])

	_, err := client.Delete(ctx, "/shop/deleted/", clientv3.WithPrefix())
	harness.RequireNoError(t, err)
	_, err = client.Revoke(ctx, leaseIDs[1])
	harness.RequireNoError(t, err)
	putExpected("/shop0", "later", 0)
	put("/shop/changed", "wrong", 0)
	lastRevision := put("/shop/added", "wrong", 0)
	backups.waitForRevision(lastRevision)

	flags := append(listClientFlags(source), "--prefix=/shop/", fmt.Sprint("--at-revision=", revision))
	output := backups.run("restore-keys", append(flags, "--dry-run")...)
	for _, line := range []string{`skip "/shop/lock"`, `delete "/shop/added"`, `update "/shop/changed"`, "303 keys created, 1 updated, 1 deleted, 1 unchanged, and 1 skipped"} {
		if !strings.Contains(output, line) {
			t.Errorf("the dry run printed %q, expected %q in it", output, line)
		}
	}
	if current := putKey(t, client, "/shop/added"); current != lastRevision+1 {
		t.Errorf("the dry run raised the revision from %d to %d", lastRevision, current-1)
	}
	backups.run("restore-keys", flags...)
	keys := readKeys(t, client, 0).Kvs
	for _, restored := range keys {
		if actual := fmt.Sprint(restored.Lease, " ", string(restored.Value)); actual != expected[string(restored.Key)] {
			t.Errorf("key %s has the lease and value %.40q, expected %.40q", restored.Key, actual, expected[string(restored.Key)])
		}
	}
	if output := backups.run("restore-keys", flags...); len(keys) != len(expected) || !strings.Contains(output, "0 keys created, 0 updated, 0 deleted") {
		t.Errorf("the cluster has %d keys, expected %d, and a second run printed %q", len(keys), len(expected), output)
	}
}

func TestRestoreKeysFailsBesideWriterOfItsPrefix(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	client, ctx := source.NewClient(), harness.NewContext(t)
	backups.startWriter(source)
	backups.waitForRevision(putKey(t, client, "/shop/a"))
	plan, err := archive.MakePlan(ctx, archive.Directory(backups.path), archive.Target{})
	harness.RequireNoError(t, err)
	// One write races with a restored key, and the other adds a key that the restore has not seen.
	for _, racingKey := range []string{"/shop/a", "/shop/b"} {
		_, err := client.Delete(ctx, "/shop/a")
		harness.RequireNoError(t, err)
		var racingRevision int64
		err = archive.RestoreKeys(ctx, plan, archive.KeyRestoreOptions{
			Client: client, Prefix: "/shop/", ReportProgress: func(string, float64) {},
			ReportKey: func(archive.KeyAction, string) { racingRevision = putKey(t, client, racingKey) },
		})
		keys := readKeys(t, client, 0).Kvs
		if err == nil || !strings.Contains(err.Error(), "another client") || keys[len(keys)-1].ModRevision != racingRevision {
			t.Errorf("beside a write of %s, the restore returned %v and left %v", racingKey, err, keys)
		}
	}
}

// Only a member that has sent a segment holds the later changes through a compaction, and only its rejection is final.
func TestWriterWithPasswordUsesEveryEndpoint(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{MemberCount: 2, Arguments: []string{"--bcrypt-cost=4"}}), newDirectoryLocation(t)
	for _, command := range []string{"user add root:first", "user grant-role root root", "auth enable"} {
		harness.RunCommand(t, source.NewEtcdctl(strings.Fields(command)...))
	}
	backups.startWriter(source, "--user=root:first").waitForOutput("wrote and verified a full backup")
	const name, minCallCount = `grpc_server_started_total{grpc_method="Snapshot",grpc_service="etcdserverpb.Maintenance",grpc_type="server_stream"}`, 30
	var counts [2]float64
	harness.WaitUntil(t, "the members have sent increments", func() bool {
		counts = [...]float64{source.ReadMetric(source.Members[0], name), source.ReadMetric(source.Members[1], name)}
		return counts[0]+counts[1] >= minCallCount
	})
	if min(counts[0], counts[1]) < minCallCount/3 {
		t.Errorf("the members received %v calls, expected about equal counts", counts)
	}
}
