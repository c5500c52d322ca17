package backup_test

import (
	"encoding/json"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/storage/backup"
	"steadykv.example/steadykv/test/harness"
)

// Step 4 of the migration in docs/backup.md must reveal every revision that a watch has received.
func TestStatusOfStoppedEtcdIncludesItsLastLeaseExpiry(t *testing.T) {
	for _, release := range []harness.EtcdRelease{harness.Etcd34, harness.Etcd35, harness.Etcd36, harness.Etcd37} {
		t.Run(string(release), func(t *testing.T) {
			t.Parallel()
			source := harness.StartEtcd(t, release)
			client, member := source.NewClient(), source.Members[0]
			lease, err := client.Grant(harness.NewContext(t), 10)
			harness.RequireNoError(t, err)
			put, err := client.Put(harness.NewContext(t), "key", "value", clientv3.WithLease(lease.ID))
			harness.RequireNoError(t, err)
			expiryRevision := put.Header.Revision + 1
			readEvents(t, client, expiryRevision, expiryRevision)

			harness.RequireNoError(t, member.Terminate(harness.Timeout))
			output := runSnapshotCommand(t, "status", "--skip-hash-check", "-w", "json", filepath.Join(member.DataDirectory, "member", "snap", "db"))
			var summary backup.Summary
			harness.RequireNoError(t, json.Unmarshal([]byte(output), &summary))
			if summary.Revision != expiryRevision {
				t.Fatalf("status has revision %d, expected the expiry's revision %d", summary.Revision, expiryRevision)
			}
		})
	}
}
