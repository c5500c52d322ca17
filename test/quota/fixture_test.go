// Package quota fills clusters on small machines until they reject writes.
package quota

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

const (
	writerCount = 32
	fillPrefix  = "fill/"
	// keptKey is written before the store is filled, and never deleted.
	keptKey, keptValue = "kept", "value"
)

// writeFunction performs write number index.
type writeFunction func(ctx context.Context, client *clientv3.Client, index int64) error

type fixture struct {
	*harness.Cluster
	t      testing.TB
	client *clientv3.Client
	// dataDirectories has each member's path for the test.
	dataDirectories []string
}

func startFixture(t testing.TB, machines []machine, arguments ...string) *fixture {
	f := &fixture{t: t}
	f.Cluster = harness.StartCluster(t, harness.Options{MemberCount: len(machines), Arguments: arguments, ConfigureMember: func(member *harness.Member) {
		f.dataDirectories = append(f.dataDirectories, machines[member.Index].attachMember(t, member))
	}})
	f.client = f.NewClient()
	_, err := f.client.Put(harness.NewContext(t), keptKey, keptValue)
	harness.RequireNoError(t, err)
	return f
}

// newPuts returns a writeFunction for one Txn of putCount puts. Keys repeat after keyCount, unless that is 0.
func newPuts(putCount, keyCount int64, keySuffixBytes, valueBytes int) writeFunction {
	suffix, value := harness.NewRandomValue(keySuffixBytes), harness.NewRandomValue(valueBytes)
	return func(ctx context.Context, client *clientv3.Client, index int64) error {
		puts := make([]clientv3.Op, putCount)
		for offset := range putCount {
			number := index*putCount + offset
			if keyCount > 0 {
				number %= keyCount
			}
			puts[offset] = clientv3.OpPut(fmt.Sprint(fillPrefix, number, "/", suffix), value)
		}
		_, err := client.Txn(ctx).Then(puts...).Commit()
		return err
	}
}

// runWrites calls write concurrently, until maxCount calls or the first error other than overload.
func (f *fixture) runWrites(write writeFunction, maxCount int64) (successCount int64, err error) {
	var startedCount, finishedCount atomic.Int64
	writers, running := errgroup.WithContext(f.t.Context())
	for range writerCount {
		writers.Go(func() error {
			for index := startedCount.Add(1); index <= maxCount && running.Err() == nil; {
				ctx, cancel := context.WithTimeout(f.t.Context(), harness.Timeout)
				err := write(ctx, f.client, index)
				cancel()
				if err == nil {
					finishedCount.Add(1)
					index = startedCount.Add(1)
				} else if !errors.Is(err, rpctypes.ErrTooManyRequests) {
					return err
				}
			}
			return nil
		})
	}
	err = writers.Wait()
	return finishedCount.Load(), err
}

// fillStore writes until NOSPACE, which must come within maxCount writes, and returns the number that succeeded.
func (f *fixture) fillStore(write writeFunction, maxCount int64) int64 {
	f.t.Helper()
	successCount, err := f.runWrites(write, maxCount)
	if !errors.Is(err, rpctypes.ErrNoSpace) {
		f.t.Fatalf("error %v after %d writes, expected %v", err, successCount, rpctypes.ErrNoSpace)
	}
	f.requireAlarmCount(1)
	f.t.Logf("NOSPACE after %d writes: %q", successCount, f.ReadStatus(f.Members[0]).Errors)
	return successCount
}

func (f *fixture) requireWrites(write writeFunction, count int64) {
	f.t.Helper()
	if successCount, err := f.runWrites(write, count); err != nil {
		f.t.Fatalf("error after %d of %d writes: %v", successCount, count, err)
	}
	f.requireAlarmCount(0)
}

func (f *fixture) countAlarms() int {
	f.t.Helper()
	response, err := f.client.AlarmList(harness.NewContext(f.t))
	harness.RequireNoError(f.t, err)
	return len(response.Alarms)
}

func (f *fixture) requireAlarmCount(expected int) {
	f.t.Helper()
	if alarmCount := f.countAlarms(); alarmCount != expected {
		f.t.Fatalf("%d alarms are active, expected %d", alarmCount, expected)
	}
}

// readKeptKey verifies keptKey and returns the current revision.
func (f *fixture) readKeptKey(client *clientv3.Client) (revision int64) {
	f.t.Helper()
	response, err := client.Get(harness.NewContext(f.t), keptKey)
	if err != nil || len(response.Kvs) != 1 || string(response.Kvs[0].Value) != keptValue {
		f.t.Fatalf("Get(%q) returned %v, %v, expected %q", keptKey, response, err, keptValue)
	}
	return response.Header.Revision
}

// restartMembers kills all members together, and requires that none loses a revision.
func (f *fixture) restartMembers() {
	f.t.Helper()
	expected := f.readKeptKey(f.client)
	f.Kill()
	f.StartMembers(f.Members...)
	f.client = f.NewClient()
	for _, member := range f.Members {
		if revision := f.readKeptKey(f.NewClient(member)); revision != expected {
			f.t.Fatalf("%s is at revision %d after the restart, expected %d", member.Name, revision, expected)
		}
	}
}

func (f *fixture) compactHistory() {
	f.t.Helper()
	// After a large delete, the quota may have compacted at the current revision already.
	if _, err := f.client.Compact(harness.NewContext(f.t), f.readKeptKey(f.client)); !errors.Is(err, rpctypes.ErrCompacted) {
		harness.RequireNoError(f.t, err)
	}
}

// recoverStore deletes, compacts and disarms, without a pause between the steps.
func (f *fixture) recoverStore() {
	f.t.Helper()
	_, err := f.client.Delete(harness.NewContext(f.t), fillPrefix, clientv3.WithPrefix())
	harness.RequireNoError(f.t, err)
	f.compactHistory()
	_, err = f.client.AlarmDisarm(harness.NewContext(f.t), &clientv3.AlarmMember{})
	harness.RequireNoError(f.t, err)
}

func (f *fixture) requirePeakMemoryBelow(limitBytes int64, members ...*harness.Member) {
	f.t.Helper()
	for _, member := range members {
		usage := localcluster.ReadProcessUsage(member.PID())
		f.t.Logf("%s has %d MiB resident, and had at most %d MiB", member.Name, usage.ResidentBytes>>20, usage.PeakResidentBytes>>20)
		// The race detector multiplies the heap.
		if usage.PeakResidentBytes == 0 || usage.PeakResidentBytes >= limitBytes && os.Getenv("STEADYKV_TEST_RACE") != "1" {
			f.t.Errorf("%s had %d bytes resident, expected 1 to %d", member.Name, usage.PeakResidentBytes, limitBytes)
		}
	}
}

func (f *fixture) requireNoFullDisk() {
	f.t.Helper()
	for _, member := range f.Members {
		if f.CountInLog(member, "an operation on the data directory failed") > 0 {
			f.t.Errorf("%s could not write its log", member.Name)
		}
	}
}
