package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

func TestEtcdRestoresABackupAndSteadykvRestoresItAgain(t *testing.T) {
	t.Parallel()
	for _, release := range []harness.EtcdRelease{harness.Etcd35, harness.Etcd36, harness.Etcd37} {
		t.Run(string(release), func(t *testing.T) {
			t.Parallel()
			source := harness.StartCluster(t, harness.Options{Arguments: []string{"--bcrypt-cost=4"}})
			compactRevision, lastRevision := writeSourceState(t, source)
			path := saveSnapshot(t, source, "--user=root:first")
			if status := harness.RunEtcdutl(t, release, "snapshot", "status", "-w", "json", path); !strings.Contains(status, fmt.Sprintf(`"revision":%d,`, lastRevision)) {
				t.Errorf("etcdutl printed %q, expected revision %d", status, lastRevision)
			}
			etcd := harness.RestoreEtcd(t, release, path)
			compareClusters(t, source, etcd, compactRevision, lastRevision)

			lastRevision = putKey(t, newRootClient(t, source), "new")
			returned := etcd.ImportSnapshot("--user=root:first")
			compareClusters(t, source, returned, compactRevision, lastRevision)

			client := newRootClient(t, etcd)
			_, err := client.Compact(harness.NewContext(t), lastRevision, clientv3.WithCompactPhysical())
			harness.RequireNoError(t, err)
			_, err = client.Defragment(harness.NewContext(t), etcd.Members[0].ClientURL)
			harness.RequireNoError(t, err)
			compareRevisions(t, newRootClient(t, source), client, lastRevision, lastRevision)
		})
	}
}

func TestEtcdRestoresACompactBackupAndADirectory(t *testing.T) {
	t.Parallel()
	source, directory := harness.StartCluster(t, harness.Options{Arguments: []string{"--bcrypt-cost=4"}}), t.TempDir()
	compactRevision, lastRevision := writeSourceState(t, source)
	compact, converted, exported := filepath.Join(directory, "compact"), filepath.Join(directory, "converted"), filepath.Join(directory, "exported")
	runSnapshotCommand(t, "save", compact, "--endpoints", source.Members[0].ClientURL, "--user", "root:first")
	content, err := os.ReadFile(compact)
	if err != nil || !strings.HasPrefix(string(content), "steadykv backup\n") {
		t.Fatalf("snapshot save wrote %.20q with error %v, expected the compact format", content, err)
	}
	runSnapshotCommand(t, "convert", compact, converted)
	harness.RequireNoError(t, source.Members[0].Terminate(harness.Timeout))
	runSnapshotCommand(t, "export", source.Members[0].DataDirectory, exported)
	source.StartMembers(source.Members[0])
	for _, path := range []string{converted, exported} {
		compareClusters(t, source, harness.RestoreEtcd(t, harness.Etcd37, path), compactRevision, lastRevision)
	}
}

// After a restore's jump, no key has the revision.
func TestEtcdContinuesFromARevisionGap(t *testing.T) {
	t.Parallel()
	original, jumped := harness.StartCluster(t, harness.Options{}), harness.NewCluster(t, harness.Options{})
	keptRevision := putKey(t, original.NewClient(), "kept")
	restoreMembers(t, saveSnapshot(t, original), jumped.Members, "--mark-compacted=false")
	jumped.StartMembers(jumped.Members...)
	current, err := jumped.NewClient().Get(harness.NewContext(t), "kept")
	harness.RequireNoError(t, err)
	path := saveSnapshot(t, jumped)
	for _, release := range []harness.EtcdRelease{harness.Etcd35, harness.Etcd36, harness.Etcd37} {
		for bump, flags := range map[int64][]string{0: nil, 1000: {"--bump-revision=1000", "--mark-compacted"}} {
			client := harness.RestoreEtcd(t, release, path, flags...).NewClient()
			revision := putKey(t, client, "new")
			if expected := current.Header.Revision + bump + 1; revision != expected || readKeys(t, client, revision).Count != 2 {
				t.Errorf("etcd %s with flags %q wrote revision %d and has {%v}, expected %d and 2 keys", release, flags, revision, readKeys(t, client, revision), expected)
			}
			if response := <-client.Watch(harness.NewContext(t), "new", clientv3.WithRev(keptRevision+2)); !errors.Is(response.Err(), rpctypes.ErrCompacted) {
				t.Errorf("etcd %s answered a watch from a skipped revision with %+v, expected it to end as compacted", release, response)
			}
			_, err := client.Compact(harness.NewContext(t), revision, clientv3.WithCompactPhysical())
			harness.RequireNoError(t, err)
		}
	}
}
