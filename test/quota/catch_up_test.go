package quota

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// The new keys sort before the deleted ones, so the import receives them first.
func TestImportOfReplacedKeysFillsNoDisk(t *testing.T) {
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

// The missed entries exceed the disk, and the compactions among them arrive faster than the cleaner works.
func TestCatchUpFromTheLogFillsNoDisk(t *testing.T) {
	const valueBytes = 64 << 10
	f := startFixture(t, slices.Repeat([]machine{{diskBytes: *diskBytes}}, 3), fmt.Sprint("--max-log-bytes=", 8**diskBytes))
	keyCount, returning := *diskBytes/3/valueBytes, f.Members[2]
	f.requireWrites(newPuts(1, 0, 0, valueBytes), keyCount)
	f.readKeptKey(f.NewClient(returning))
	returning.Kill()
	f.WaitForLeader(f.Members[:2]...)
	f.client = f.NewClient(f.Members[:2]...)
	write := newPuts(1, keyCount, 0, valueBytes)
	for range 80 {
		f.requireWrites(func(ctx context.Context, client *clientv3.Client, _ int64) error {
			return write(ctx, client, rand.Int64N(keyCount))
		}, keyCount/8)
		f.compactHistory()
	}
	revision := f.readKeptKey(f.client)
	harness.RequireNoError(t, returning.Start())
	harness.WaitUntil(t, "the member has caught up or its disk is full", func() bool {
		status, err := f.GetStatus(returning)
		return err == nil && status.Header.Revision == revision || f.CountInLog(returning, "an operation on the data directory failed") > 0
	})
	f.requireNoFullDisk()
}
