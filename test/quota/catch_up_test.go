package quota

import (
	"context"
	"fmt"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv/internal/knownbug"
	"steadykv/test/harness"
)

// The new keys sort before the deleted ones, so the import receives them first.
func TestImportOfReplacedKeysFillsNoDisk(t *testing.T) {
	knownbug.AllowFailure(t, 302, "could not write its log")
	const valueBytes = 64 << 10
	f := startFixture(t, slices.Repeat([]machine{{diskBytes: *diskBytes}}, 3), "--max-log-bytes=4194304")
	keyCount, returning := *diskBytes*53/100/valueBytes, f.Members[2]
	f.requireWrites(newPuts(1, 0, 0, valueBytes), keyCount)
	f.readKeptKey(f.NewClient(returning))
	returning.Kill()
	f.WaitForLeader(f.Members[:2]...)
	f.client = f.NewClient(f.Members[:2]...)
	f.recoverStore()
	f.requireWrites(newPuts(1, 0, 0, 1), 1)
	f.compactHistory()
	f.requireWrites(func(ctx context.Context, client *clientv3.Client, index int64) error {
		_, err := client.Put(ctx, fmt.Sprint("a/", index), harness.NewRandomValue(valueBytes))
		return err
	}, keyCount)
	revision := f.readKeptKey(f.client)
	harness.RequireNoError(t, returning.Start())
	harness.WaitUntil(t, "the import ends or the disk is full", func() bool {
		status, err := f.GetStatus(returning)
		return err == nil && status.Header.Revision == revision || f.CountInLog(returning, "an operation on the data directory failed") > 0
	})
	f.requireNoFullDisk()
}
