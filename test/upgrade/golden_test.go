package upgrade_test

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/test/harness"
)

// An archive in testdata has the files that one release wrote, under these names.
const (
	directoryName = "directory"
	markersName   = "markers"
	backupName    = "backup"
	contentName   = "content.txt"
	hashesName    = "hashes.txt"
)

const (
	rootPassword = "password"
	// goldenTTL keeps a lease alive for the length of a test.
	goldenTTL = 100000
	// bootHashBytes is the length of a marker's first field.
	bootHashBytes = 8
)

var shouldRecord = flag.Bool("record", false, "write the archive of the latest earlier release to testdata")

func newRootClient(t *testing.T, member *harness.Member) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, Username: "root", Password: rootPassword, Logger: zap.NewNop()})
	harness.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func formatKeyValue(keyValue *mvccpb.KeyValue) string {
	digest := sha256.Sum256(keyValue.GetValue())
	return fmt.Sprintf("%q created=%d modified=%d version=%d lease=%d value=%x",
		keyValue.GetKey(), keyValue.GetCreateRevision(), keyValue.GetModRevision(), keyValue.GetVersion(), keyValue.GetLease(), digest[:8])
}

// findLastChange returns the current revision, or the last one before the gaps that follow the latest change.
func findLastChange(t *testing.T, client *clientv3.Client) (revision int64) {
	const minGapLength = 1_000_000_000
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	current, err := client.Get(ctx, "any", clientv3.WithSerializable())
	harness.RequireNoError(t, err)
	if current.Header.Revision < minGapLength {
		return current.Header.Revision
	}
	// A watch stream of its own gets progress only after all of its events.
	watcher := clientv3.NewWatcher(client)
	defer watcher.Close()
	compactRevision := (<-client.Watch(ctx, "any", clientv3.WithRev(1))).CompactRevision
	for response := range watcher.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(compactRevision), clientv3.WithCreatedNotify()) {
		if response.Created {
			harness.RequireNoError(t, watcher.RequestProgress(ctx))
		} else if response.IsProgressNotify() {
			return revision
		}
		for _, event := range response.Events {
			revision = event.Kv.ModRevision
		}
	}
	t.Fatalf("the watch ended at revision %d without progress", revision)
	return 0
}

// describeContent lists the keys, the retained events, the leases and the auth state.
func describeContent(t *testing.T, cluster *harness.Cluster) string {
	client := newRootClient(t, cluster.Members[0])
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	var text strings.Builder
	current, err := client.Get(ctx, "", clientv3.WithPrefix())
	harness.RequireNoError(t, err)
	compactRevision := (<-client.Watch(ctx, "any", clientv3.WithRev(1))).CompactRevision
	lastRevision := findLastChange(t, client)
	fmt.Fprintf(&text, "revision=%d compacted=%d\n", lastRevision, compactRevision)
	for _, keyValue := range current.Kvs {
		fmt.Fprintln(&text, formatKeyValue(keyValue))
	}
	responses := client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(compactRevision+1), clientv3.WithPrevKV())
	for revision := compactRevision; revision < lastRevision; {
		response := <-responses
		if len(response.Events) == 0 {
			t.Fatalf("the watch ended at revision %d: %v", revision, response.Err())
		}
		for _, event := range response.Events {
			revision = event.Kv.ModRevision
			fmt.Fprintln(&text, event.Type, formatKeyValue(event.Kv), "after", formatKeyValue(event.PrevKv))
		}
	}
	leases, err := client.Leases(ctx)
	harness.RequireNoError(t, err)
	for _, lease := range leases.Leases {
		detail, err := client.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys())
		harness.RequireNoError(t, err)
		fmt.Fprintf(&text, "lease %d ttl=%d keys=%q\n", lease.ID, detail.GrantedTTL, detail.Keys)
	}
	for _, command := range []string{"user list", "user get reader", "role get readers"} {
		text.WriteString(runEtcdctl(t, cluster, "--user=root:"+rootPassword+" "+command))
	}
	return text.String()
}

func describeHashes(t *testing.T, member *harness.Member) string {
	maintenance := pb.NewMaintenanceClient(newRootClient(t, member).ActiveConnection())
	state, err := maintenance.Hash(harness.NewContext(t), &pb.HashRequest{})
	harness.RequireNoError(t, err)
	keys, err := maintenance.HashKV(harness.NewContext(t), &pb.HashKVRequest{})
	harness.RequireNoError(t, err)
	return fmt.Sprintf("state=%08x keys=%08x\n", state.Hash, keys.Hash)
}

func runEtcdctl(t *testing.T, cluster *harness.Cluster, command string) string {
	t.Helper()
	return harness.RunCommand(t, cluster.NewEtcdctl(append(strings.Fields(command), "--endpoints="+cluster.Members[0].ClientURL)...))
}

func requireGolden(t *testing.T, path, actual string) {
	t.Helper()
	expected, err := os.ReadFile(path)
	harness.RequireNoError(t, err)
	if actual != string(expected) {
		t.Fatalf("%s is:\n%s\nexpected:\n%s", filepath.Base(path), actual, expected)
	}
}

// runWithArchives calls test with an unpacked copy of each release's archive, and a stopped cluster of one.
func runWithArchives(t *testing.T, test func(t *testing.T, release harness.Release, root string, cluster *harness.Cluster)) {
	for _, release := range harness.Releases {
		t.Run(release.Name, func(t *testing.T) {
			archive, err := zip.OpenReader(filepath.Join("testdata", release.Name+".zip"))
			harness.RequireNoError(t, err)
			defer archive.Close()
			root := t.TempDir()
			harness.RequireNoError(t, os.CopyFS(root, archive))
			test(t, release, root, harness.NewCluster(t, harness.Options{}))
		})
	}
}

// readSingleFile returns the path and content of the single file in directory.
func readSingleFile(t *testing.T, directory string) (path string, content []byte) {
	entries, err := os.ReadDir(directory)
	if len(entries) != 1 {
		t.Fatalf("%s has %d files, expected 1: %v", directory, len(entries), err)
	}
	path = filepath.Join(directory, entries[0].Name())
	content, err = os.ReadFile(path)
	harness.RequireNoError(t, err)
	return path, content
}

// setBootHash replaces the hash of the boot ID in the archive's marker, and keeps the rest.
func setBootHash(t *testing.T, root string, bootHash []byte) {
	path, marker := readSingleFile(t, filepath.Join(root, markersName))
	copy(marker, bootHash)
	harness.RequireNoError(t, os.WriteFile(path, marker, 0o600))
}

// getBootHash returns the hash that release itself writes into a marker on this boot.
func getBootHash(t *testing.T, release harness.Release) []byte {
	cluster := harness.NewCluster(t, harness.Options{})
	member, directory := cluster.Members[0], filepath.Join(t.TempDir(), markersName)
	member.Binary, member.Arguments = release.Build(t), append(member.Arguments, "--marker-dir="+directory)
	cluster.StartMembers(member)
	member.Kill()
	_, marker := readSingleFile(t, directory)
	return marker[:bootHashBytes]
}

func openArchive(t *testing.T, release harness.Release, root string, cluster *harness.Cluster) (*upgrade, *harness.Member) {
	u, member := &upgrade{Cluster: cluster, t: t}, cluster.Members[0]
	member.DataDirectory = filepath.Join(root, directoryName)
	member.Arguments = append(member.Arguments, "--marker-dir="+filepath.Join(root, markersName))
	u.restartWithBinary(member, member.Binary, fmt.Sprint(holdFlag, max(release.MaxCluster, version.MinCluster)))
	return u, member
}

func TestReleasedDirectoriesOpenAfterReboot(t *testing.T) {
	t.Parallel()
	runWithArchives(t, func(t *testing.T, release harness.Release, root string, cluster *harness.Cluster) {
		setBootHash(t, root, make([]byte, bootHashBytes))
		_, member := openArchive(t, release, root, cluster)
		if cluster.CountInLog(member, `"disk_status":"unverified","applied_index"`) != 1 {
			t.Error("the marker of another boot did not leave the directory unverified")
		}
		requireGolden(t, filepath.Join(root, contentName), describeContent(t, cluster))
	})
}

func TestReleasedDirectoriesOpen(t *testing.T) {
	t.Parallel()
	runWithArchives(t, func(t *testing.T, release harness.Release, root string, cluster *harness.Cluster) {
		setBootHash(t, root, getBootHash(t, release))
		u, member := openArchive(t, release, root, cluster)
		if cluster.CountInLog(member, `"disk_status":"verified","applied_index"`) != 1 {
			t.Error("the release's marker did not verify its directory")
		}
		requireGolden(t, filepath.Join(root, hashesName), describeHashes(t, member))
		requireGolden(t, filepath.Join(root, contentName), describeContent(t, cluster))
		for range 2 {
			u.restartWithBinary(member, member.Binary)
			u.waitForRise(member)
			requireGolden(t, filepath.Join(root, contentName), describeContent(t, cluster))
		}
	})
}

func TestReleasedBackupsAndDirectoriesRestore(t *testing.T) {
	t.Parallel()
	runWithArchives(t, func(t *testing.T, _ harness.Release, root string, cluster *harness.Cluster) {
		member, exported := cluster.Members[0], filepath.Join(root, "exported")
		harness.RunCommand(t, exec.Command(member.Binary, "snapshot", "export", filepath.Join(root, directoryName), exported))
		for _, path := range []string{filepath.Join(root, backupName), exported} {
			harness.RequireNoError(t, member.Erase())
			harness.RunCommand(t, exec.Command(member.Binary, "snapshot", "restore", path, "--data-dir", member.DataDirectory, "--bump-revision=0"))
			cluster.StartMembers(member)
			requireGolden(t, filepath.Join(root, contentName), describeContent(t, cluster))
		}
	})
}

// writeSampleKeys uses every kind of key and lease command, with raw and compressed values.
func writeSampleKeys(t *testing.T, cluster *harness.Cluster, prefix string) (revision int64) {
	client, ctx := cluster.NewClient(cluster.Members[0]), harness.NewContext(t)
	raw := make([]byte, 600)
	_, _ = rand.NewChaCha8([32]byte{}).Read(raw) // It never fails.
	revoked, err := client.Grant(ctx, goldenTTL)
	harness.RequireNoError(t, err)
	expiring, err := client.Grant(ctx, 2)
	harness.RequireNoError(t, err)
	for _, operation := range []clientv3.Op{
		clientv3.OpPut(prefix+"expired", "", clientv3.WithLease(expiring.ID)),
		clientv3.OpPut(prefix+"revoked", "", clientv3.WithLease(revoked.ID)),
		clientv3.OpPut(prefix+"raw\x00\xff", string(raw)),
		clientv3.OpPut(prefix+"compressed", strings.Repeat(prefix, 500)),
		clientv3.OpPut(prefix+"compressed", "", clientv3.WithIgnoreValue()),
		clientv3.OpPut("leased", prefix, clientv3.WithIgnoreLease()),
		clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value("leased"), "=", prefix)}, []clientv3.Op{
			clientv3.OpPut(prefix+"deleted/a", "a"), clientv3.OpGet(prefix, clientv3.WithPrefix()),
			clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(prefix+"absent"), ">", 0)}, nil, []clientv3.Op{clientv3.OpPut(prefix+"deleted/b", "b")}),
		}, nil),
		clientv3.OpDelete(prefix+"deleted/", clientv3.WithPrefix()),
	} {
		_, err := client.Do(ctx, operation)
		harness.RequireNoError(t, err)
	}
	_, err = client.Revoke(ctx, revoked.ID)
	harness.RequireNoError(t, err)
	harness.WaitUntil(t, "the lease expires", func() bool {
		response, err := client.Get(ctx, prefix+"expired")
		harness.RequireNoError(t, err)
		revision = response.Header.Revision
		return response.Count == 0
	})
	return revision
}

// The directory has a checkpoint, and after it a log with imported history, a membership change and auth changes.
func TestRecordPreviousRelease(t *testing.T) {
	if !*shouldRecord {
		t.Skip("-record is not set")
	}
	release := harness.LatestRelease
	u := startRelease(t, release, harness.Options{MemberCount: 3, Arguments: []string{"--max-log-bytes=65536", "--segment-bytes=262144", "--bcrypt-cost=4"}})
	member, root, ctx := u.Members[0], t.TempDir(), harness.NewContext(t)
	client := u.NewClient()
	held, err := client.Grant(ctx, goldenTTL)
	harness.RequireNoError(t, err)
	_, err = client.Put(ctx, "leased", "", clientv3.WithLease(held.ID))
	harness.RequireNoError(t, err)
	// The archive stores the repeated value once.
	filler := make([]byte, 4<<10)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(filler)
	for index := range 40 {
		_, err := client.Put(ctx, fmt.Sprintf("filler/%d", index%20), string(filler))
		harness.RequireNoError(t, err)
	}
	compactRevision := writeSampleKeys(t, u.Cluster, "imported/") - 20
	harness.RequireNoError(t, member.Erase())
	member.DataDirectory, member.Arguments = filepath.Join(root, directoryName), append(member.Arguments, "--marker-dir="+filepath.Join(root, markersName))
	u.StartMembers(member)
	harness.WaitUntil(t, "the backfill ends", func() bool { return u.CountInLog(member, "the backfill of history is complete") > 0 })
	runEtcdctl(t, u.Cluster, fmt.Sprint("compaction ", compactRevision))
	harness.WaitUntil(t, "a checkpoint exists", func() bool {
		_, err := client.Put(ctx, "filler/0", string(filler))
		harness.RequireNoError(t, err)
		return harness.ListDataFiles(member)[filepath.Join(member.DataDirectory, "member", "checkpoint")] > 0
	})
	writeSampleKeys(t, u.Cluster, "logged/")
	for _, removed := range u.Members[1:] {
		id := u.GetMemberID(removed)
		harness.WaitUntil(t, "the removal succeeds", func() bool {
			_, err := u.NewClient(member).MemberRemove(harness.NewContext(t), id)
			return err == nil
		})
	}
	for _, command := range []string{
		fmt.Sprint("compaction ", compactRevision+1),
		"user add root:" + rootPassword, "user add reader:secret", "role add readers", "role grant-permission readers read --prefix logged/",
		"user grant-role reader readers", "auth enable",
	} {
		runEtcdctl(t, u.Cluster, command)
	}
	runEtcdctl(t, u.Cluster, "--user=root:"+rootPassword+" snapshot save "+filepath.Join(root, backupName))
	harness.RequireNoError(t, os.WriteFile(filepath.Join(root, contentName), []byte(describeContent(t, u.Cluster)), 0o600))
	harness.RequireNoError(t, os.WriteFile(filepath.Join(root, hashesName), []byte(describeHashes(t, member)), 0o600))
	member.Kill()

	file, err := os.Create(filepath.Join("testdata", release.Name+".zip"))
	harness.RequireNoError(t, err)
	defer file.Close()
	archive := zip.NewWriter(file)
	harness.RequireNoError(t, archive.AddFS(os.DirFS(root)))
	harness.RequireNoError(t, archive.Close())
}
