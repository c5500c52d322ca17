package quota

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

const keptValueBytes = 1_000_000

// putRepeatedKeys returns a writeFunction for one Txn that puts keyCount existing keys with ignore_value.
func (f *fixture) putRepeatedKeys(keyCount int) writeFunction {
	var puts []clientv3.Op
	for index := range keyCount {
		key := fmt.Sprint(fillPrefix, index)
		harness.RequireNoError(f.t, f.putValue(key, keptValueBytes))
		puts = append(puts, clientv3.OpPut(key, "", clientv3.WithIgnoreValue()))
	}
	return func(ctx context.Context, client *clientv3.Client, _ int64) error {
		_, err := client.Txn(ctx).Then(puts...).Commit()
		return err
	}
}

func TestIgnoreValueKeepsWithinTheQuota(t *testing.T) {
	for _, keyCount := range []int{1, 20} {
		t.Run(fmt.Sprint(keyCount, " keys"), func(t *testing.T) {
			f := startFixture(t, []machine{{diskBytes: 256 << 20}, {diskBytes: 256 << 20}, {diskBytes: 256 << 20}})
			successCount, err := f.runWrites(f.putRepeatedKeys(keyCount), 2000)
			if !errors.Is(err, rpctypes.ErrNoSpace) {
				t.Fatalf("error %v after %d writes, expected %v", err, successCount, rpctypes.ErrNoSpace)
			}
			// The quota is 0.6 of the disk, and a member that catches up stores each version's value.
			if share := float64((successCount+1)*int64(keyCount)*keptValueBytes) / (256 << 20); share < 0.5 || share > 0.8 {
				t.Errorf("the versions need %.2f of the disk, expected 0.5 to 0.8", share)
			}
			f.recoverStore()
			f.requireWrites(newPuts(1, 0, 0, keptValueBytes), 1)
		})
	}
}

func TestIgnoreValueCountsAgainstTheByteRate(t *testing.T) {
	const bytesPerSecond = 100_000
	f := startFixture(t, make([]machine, 1))
	write := f.putRepeatedKeys(1)
	f.runLimitCommand("set", "--prefix="+fillPrefix, fmt.Sprint("--write-bytes-per-second=", bytesPerSecond))
	startTime := time.Now()
	successCount, err := f.runWrites(write, 100)
	requireErrorText(t, err, "write-bytes-per-second")
	if maxCount := 1 + int64(time.Since(startTime).Seconds()*bytesPerSecond/keptValueBytes); successCount > maxCount {
		t.Errorf("%d puts succeeded, expected at most %d", successCount, maxCount)
	}
}

func TestDisarmOfFullClusterAdmitsNoData(t *testing.T) {
	const quotaBytes, valueBytes = 8 << 20, 64 << 10
	f := startFixture(t, make([]machine, 3), fmt.Sprint("--quota-backend-bytes=", quotaBytes))
	write := newPuts(1, 0, 0, valueBytes)
	f.fillStore(write, 100*quotaBytes/valueBytes)
	for _, member := range f.Members {
		client := f.NewClient(member)
		response, err := client.AlarmDisarm(harness.NewContext(t), &clientv3.AlarmMember{})
		if err != nil || len(response.Alarms) != 1 {
			t.Fatalf("the disarm returned %v, %v, expected the alarm", response, err)
		}
		if err := write(harness.NewContext(t), client, 0); !errors.Is(err, rpctypes.ErrNoSpace) || f.CountInLog(member, "NOSPACE stays after a disarm") != 1 {
			t.Errorf("after a disarm through %s, a put returned %v; expected %v and a warning", member.Name, err, rpctypes.ErrNoSpace)
		}
	}
	// A voter that does not answer prevents no disarm.
	leader := f.WaitForLeader()
	f.ListOthers(leader)[0].Kill()
	f.client = f.NewClient(leader)
	f.recoverStore()
	f.requireWrites(write, 10)
}
