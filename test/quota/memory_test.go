package quota

import (
	"context"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

var memoryBytes = flag.Int64("memory-bytes", 256<<20, "memory limit of each member")

func grantLease(ctx context.Context, client *clientv3.Client, index int64) error {
	// Each distinct TTL has its own queue on the leader.
	_, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: index, TTL: 3600 + index})
	return rpctypes.Error(err)
}

func revokeLease(ctx context.Context, client *clientv3.Client, index int64) error {
	_, err := client.Revoke(ctx, clientv3.LeaseID(index))
	return err
}

// newMixedPuts returns a writeFunction whose value sizes cover 128 B to 128 KiB geometrically.
func newMixedPuts() writeFunction {
	value := harness.NewRandomValue(128 << 10)
	return func(ctx context.Context, client *clientv3.Client, index int64) error {
		_, err := client.Put(ctx, fmt.Sprint(fillPrefix, index), value[:int(128*math.Exp2(float64(index%200)/20))])
		return err
	}
}

func TestLogAndUnsyncedWritesFitTheMemoryLimit(t *testing.T) {
	const valueBytes = 100_000
	f := startFixture(t, slices.Repeat([]machine{{memoryBytes: *memoryBytes}}, 3))
	hung := f.ListOthers(f.WaitForLeader())[0]
	f.SetFault(hung, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	f.client = f.NewClient(f.ListOthers(hung)...)
	f.requireWrites(newPuts(1, 0, 0, valueBytes), *memoryBytes*2/3/valueBytes)
	f.SetFault(hung, harness.Fault{})
	revision := f.readKeptKey(f.client)
	f.WaitForStatus(hung, "has caught up", func(status harness.Status) bool { return status.Revision == revision })
	f.requirePeakMemoryBelow(*memoryBytes, f.Members...)
}

func TestFullMemoryRaisesAlarmAndRecovers(t *testing.T) {
	for name, test := range map[string]struct {
		write writeFunction
		// minBytes is the least memory that one write takes.
		minBytes int64
	}{
		"large values": {newPuts(1, 0, 0, 1<<20), 1 << 20},
		"4 KB values":  {newPuts(16, 0, 0, 4000), 16 * 4000},
		"mixed sizes":  {newMixedPuts(), 16 << 10},
		"small keys":   {newPuts(128, 0, 0, 1), 128 * 128},
		"long keys":    {newPuts(4, 0, 60_000, 1), 4 * 60_000},
		"history":      {newPuts(128, 1024, 0, 1), 128 * 64},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, slices.Repeat([]machine{{memoryBytes: *memoryBytes}}, 3))
			writeCount := f.fillStore(test.write, *memoryBytes/test.minBytes)
			f.requirePeakMemoryBelow(*memoryBytes, f.Members...)
			f.restartMembers()
			f.recoverStore()
			f.requireWrites(test.write, writeCount*2/3)
			f.requirePeakMemoryBelow(*memoryBytes, f.Members...)
		})
	}
}

func TestLeasesRaiseAlarmAndRevocationsClearIt(t *testing.T) {
	f := startFixture(t, []machine{{memoryBytes: *memoryBytes, diskBytes: 4 * *memoryBytes}})
	// Long keys take most of the quota, so that few grants take the rest.
	const keyBytes = 256 << 10
	f.requireWrites(newPuts(1, 0, keyBytes, 0), int64(f.ReadMetric(f.Members[0], "steadykv_store_memory_limit_bytes"))*7/8/keyBytes)
	leaseCount := f.fillStore(grantLease, *memoryBytes/1024)
	f.requirePeakMemoryBelow(*memoryBytes, f.Members...)
	f.restartMembers()
	_, err := f.runWrites(revokeLease, leaseCount/2)
	harness.RequireNoError(t, err)
	_, err = f.client.AlarmDisarm(harness.NewContext(t), &clientv3.AlarmMember{})
	harness.RequireNoError(t, err)
	f.requireWrites(grantLease, leaseCount/8)
}

func TestMemberWithDataBeyondItsMemoryServesAllValues(t *testing.T) {
	const valueBytes = 100_000
	f := startFixture(t, []machine{{memoryBytes: *memoryBytes}, {}, {}})
	small, value, keyCount := f.Members[0], harness.NewRandomValue(valueBytes), *memoryBytes*5/4/valueBytes
	f.requireWrites(func(ctx context.Context, client *clientv3.Client, index int64) error {
		_, err := client.Put(ctx, fmt.Sprint(fillPrefix, index), fmt.Sprint(index, "/", value))
		return err
	}, keyCount)
	compareValues := func() {
		t.Helper()
		f.WaitForStatus(small, "serves", func(status harness.Status) bool { return status.Mode == "serve" })
		f.client = f.NewClient(small)
		f.requireWrites(func(ctx context.Context, client *clientv3.Client, index int64) error {
			isEqual := clientv3.Compare(clientv3.Value(fmt.Sprint(fillPrefix, index)), "=", fmt.Sprint(index, "/", value))
			response, err := client.Txn(ctx).If(isEqual).Then(clientv3.OpPut("compared", "")).Commit()
			if err == nil && !response.Succeeded {
				return fmt.Errorf("key %d has a wrong value", index)
			}
			return err
		}, keyCount)
		f.requirePeakMemoryBelow(*memoryBytes, small)
	}
	compareValues()
	small.Kill()
	f.StartMembers(small)
	compareValues()
	small.Kill()
	harness.RequireNoError(t, small.Erase())
	f.Kill() // The peers' logs are then too short, so the member imports.
	f.StartMembers(f.Members...)
	compareValues()
}

func TestDeletesReturnMemoryOfEachValueSize(t *testing.T) {
	const jobCount, jobBytes, putCount = 8, 24 << 20, 100
	f := startFixture(t, []machine{{}})
	for job := range jobCount {
		value := harness.NewRandomValue(4200 + 500*job)
		f.requireWrites(func(ctx context.Context, client *clientv3.Client, index int64) error {
			puts := []clientv3.Op{clientv3.OpPut(fmt.Sprint("survivor/", job, "/", index), value)}
			for offset := range putCount - 1 {
				puts = append(puts, clientv3.OpPut(fmt.Sprint(fillPrefix, index, "/", offset), value))
			}
			_, err := client.Txn(ctx).Then(puts...).Commit()
			return err
		}, int64(jobBytes/putCount/len(value)))
		f.recoverStore()
	}
	f.requireWrites(newPuts(1, 0, 0, 0), 1)
	f.compactHistory()
	harness.WaitUntil(t, "the store has returned two thirds of the memory", func() bool {
		return f.ReadMetric(f.Members[0], "steadykv_store_memory_used_bytes")+f.ReadMetric(f.Members[0], "steadykv_store_memory_free_bytes") < jobCount*jobBytes/3
	})
}
