package quota

import (
	"context"
	"errors"
	"flag"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

var diskBytes = flag.Int64("disk-bytes", 64<<20, "size of each member's file system")

func startOnSmallDisks(t *testing.T) *fixture {
	return startFixture(t, slices.Repeat([]machine{{diskBytes: *diskBytes}}, 3))
}

func TestFullDisksRaiseAlarmAndRecover(t *testing.T) {
	for name, test := range map[string]struct {
		write writeFunction
		// minBytes is the least disk space that one write takes.
		minBytes int64
	}{
		"large values": {newPuts(1, 0, 0, 1<<20), 1 << 20},
		"small keys":   {newPuts(128, 0, 0, 1), 128 * 20},
		"long keys":    {newPuts(4, 0, 60_000, 1), 4 * 60_000},
		"history":      {newPuts(16, 1024, 0, 4000), 16 * 4000},
	} {
		t.Run(name, func(t *testing.T) {
			f := startOnSmallDisks(t)
			harness.RequireNoError(t, grantLease(harness.NewContext(t), f.client, 1))
			writeCount := f.fillStore(test.write, *diskBytes/test.minBytes)
			t.Logf("the data directory has %d bytes", f.ReadStatus(f.Members[0]).DiskBytes)
			rejectedWrite := newPuts(1, 0, 0, 1<<20)
			_, err := f.runWrites(func(ctx context.Context, client *clientv3.Client, index int64) error {
				if err := rejectedWrite(ctx, client, index); !errors.Is(err, rpctypes.ErrNoSpace) {
					return errors.Join(errors.New("expected NOSPACE"), err)
				}
				return nil
			}, *diskBytes>>20)
			harness.RequireNoError(t, err)
			f.restartMembers()
			harness.RequireNoError(t, revokeLease(harness.NewContext(t), f.client, 1))
			f.recoverStore()
			f.requireWrites(test.write, writeCount*2/3)
			f.requireNoFullDisk()
		})
	}
}

func TestWritesRightAfterDisarmFillNoDisk(t *testing.T) {
	const valueBytes = 64 << 10
	f, write := startOnSmallDisks(t), newPuts(1, 0, 0, valueBytes)
	for range 3 {
		if writeCount := f.fillStore(write, *diskBytes/valueBytes); writeCount*valueBytes < *diskBytes/2 {
			t.Errorf("NOSPACE came after %d bytes, expected at least half of %d", writeCount*valueBytes, *diskBytes)
		}
		f.recoverStore()
	}
	f.requireNoFullDisk()
}

func TestFailedTransactionsFillNoDisk(t *testing.T) {
	const valueBytes = 16 << 10
	f, value := startOnSmallDisks(t), harness.NewRandomValue(valueBytes)
	f.requireWrites(newPuts(1, 0, 0, valueBytes), *diskBytes/2/valueBytes)
	f.requireWrites(func(ctx context.Context, client *clientv3.Client, _ int64) error {
		_, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Version(keptKey), "=", 0)).Then(clientv3.OpPut(keptKey, value)).Commit()
		return err
	}, 2**diskBytes/valueBytes)
	f.requireNoFullDisk()
}

func TestOneSmallDiskIsMasked(t *testing.T) {
	const valueBytes = 64 << 10
	f := startFixture(t, []machine{{diskBytes: *diskBytes / 4}, {diskBytes: *diskBytes}, {diskBytes: 4 * *diskBytes}})
	small, write := f.Members[0], newPuts(1, 0, 0, valueBytes)
	_, err := f.NewClient(f.WaitForLeader()).MoveLeader(harness.NewContext(t), f.GetMemberID(small))
	harness.RequireNoError(t, err)
	f.requireWrites(write, *diskBytes/2/valueBytes)
	harness.WaitUntil(t, "the small disk is full", func() bool { return f.CountInLog(small, "no space left on device") > 0 })
	// The second full disk would end all commits, so the alarm precedes it.
	f.fillStore(write, *diskBytes/2/valueBytes)
	f.recoverStore()
	f.requireWrites(write, 10)
}

func TestAlarmForAnotherProgramsFileEndsWithThatFile(t *testing.T) {
	const valueBytes = 64 << 10
	f, write := startOnSmallDisks(t), newPuts(1, 0, 0, valueBytes)
	f.requireWrites(write, *diskBytes/4/valueBytes)
	for _, directory := range f.dataDirectories {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "foreign"), make([]byte, *diskBytes*2/3), 0o600))
	}
	harness.WaitUntil(t, "the alarm is raised", func() bool { return f.countAlarms() == 1 })
	for _, directory := range f.dataDirectories {
		harness.RequireNoError(t, os.Remove(filepath.Join(directory, "foreign")))
	}
	harness.WaitUntil(t, "a write succeeds", func() bool { return write(harness.NewContext(t), f.client, 0) == nil })
	f.requireWrites(write, 100)
}

func TestStalledBackupCannotHoldHistoryBeyondQuota(t *testing.T) {
	const valueBytes = 64 << 10
	f, write := startFixture(t, []machine{{diskBytes: 4 * *diskBytes}}), func(ctx context.Context, client *clientv3.Client, _ int64) error {
		_, err := client.Put(ctx, fillPrefix, harness.NewRandomValue(valueBytes))
		return err
	}
	// The compressed backup exceeds the buffers of the connection.
	f.requireWrites(write, *diskBytes/valueBytes)
	backup, err := f.client.SnapshotWithVersion(harness.NewContext(t))
	harness.RequireNoError(t, err)
	defer backup.Snapshot.Close()
	f.client = f.NewClient()
	for range 20 {
		f.compactHistory()
		f.requireWrites(write, *diskBytes/4/valueBytes)
	}
	if _, err := io.Copy(io.Discard, backup.Snapshot); err == nil || !strings.Contains(err.Error(), "quota") {
		t.Errorf("the backup ended with %v, expected an error that names the quota", err)
	}
	f.requireNoFullDisk()
}

func TestTxnsWithoutPutsFillNoDiskUnderTheAlarm(t *testing.T) {
	const operandBytes = 256 << 10
	f, operand := startOnSmallDisks(t), harness.NewRandomValue(operandBytes)
	f.fillStore(newPuts(128, 0, 0, 1), *diskBytes/128/20)
	_, err := f.runWrites(func(ctx context.Context, client *clientv3.Client, _ int64) error {
		_, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Value(keptKey), "=", operand)).Then(clientv3.OpDelete(keptKey)).Commit()
		return err
	}, 2**diskBytes/operandBytes)
	harness.RequireNoError(t, err)
	f.recoverStore()
	f.requireNoFullDisk()
}

func TestAlarmEndsIfMismatchedFileIsDeletedWhileMembersAreStopped(t *testing.T) {
	const valueBytes = 64 << 10
	f, write := startOnSmallDisks(t), newPuts(1, 0, 0, valueBytes)
	f.requireWrites(write, *diskBytes/4/valueBytes)
	for _, directory := range f.dataDirectories {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "foreign"), make([]byte, *diskBytes*2/3), 0o600))
	}
	harness.WaitUntil(t, "the alarm is raised", func() bool { return f.countAlarms() > 0 })
	f.Kill()
	for _, directory := range f.dataDirectories {
		harness.RequireNoError(t, os.Remove(filepath.Join(directory, "foreign")))
	}
	f.StartMembers(f.Members...)
	f.client = f.NewClient()
	f.readKeptKey(f.client)
	harness.WaitUntil(t, "NOSPACE is cleared after the restart", func() bool { return f.countAlarms() == 0 })
	f.requireWrites(write, 100)
}
