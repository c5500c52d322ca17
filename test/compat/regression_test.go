package compat

import (
	"errors"
	"fmt"
	"regexp"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

var overdueLeasePattern = regexp.MustCompile(`(?m)^steadykv_leases_overdue 1$`)

// https://github.com/kubernetes/kubernetes/issues/65497
func TestLeaseExpiresOneTTLAfterLastLeaderChange(t *testing.T) {
	const ttl = 8 * time.Second
	f := startFixture(t)
	lease, err := f.client.Grant(harness.NewContext(t), int64(ttl.Seconds()))
	harness.RequireNoError(t, err)
	grantTime := time.Now()
	revision := f.run(clientv3.OpPut("key", "value", clientv3.WithLease(lease.ID))).Put().Header.Revision
	deletions := f.client.Watch(t.Context(), "key", clientv3.WithRev(revision+1))

	var changeTime time.Time // Precedes the start of the last term.
	for changeTime.Sub(grantTime) < ttl/2 {
		time.Sleep(ttl / 8) // The interval between leader changes.
		leader := f.WaitForLeader()
		successorID, client := f.GetMemberID(f.ListOthers(leader)[0]), f.NewClient(leader)
		startTime := time.Now()
		// A busy machine can move the leadership first.
		if _, err := client.MoveLeader(harness.NewContext(t), successorID); err == nil {
			changeTime = startTime
		} else if time.Since(grantTime) > harness.Timeout {
			t.Fatal(err)
		}
	}
	harness.WaitUntil(t, "the leader reports the lease as overdue", func() bool {
		return overdueLeasePattern.Match(f.GetHTTP(f.WaitForLeader(), "/metrics"))
	})
	remaining, err := f.client.TimeToLive(harness.NewContext(t), lease.ID)
	if err != nil || remaining.TTL >= lease.TTL+1 {
		t.Errorf("TimeToLive returned %v, %v; expected at most the granted TTL", remaining, err)
	}
	select {
	case response := <-deletions:
		if elapsed := time.Since(changeTime); len(response.Events) != 1 || elapsed < ttl {
			t.Errorf("received %v %s after the last leader change, expected the deletion after ttl=%s", response, elapsed, ttl)
		}
	case <-time.After(harness.Timeout):
		t.Error("the lease did not expire")
	}
}

// https://github.com/etcd-io/etcd/issues/18667
func TestTxnWithCompactedRangeAppliesNoPut(t *testing.T) {
	f := startFixture(t)
	oldRevision := f.putKey("other", "1")
	revision := f.putKey("other", "2")
	f.compactHistory(revision)
	for _, member := range f.Members {
		_, err := f.NewClient(member).Txn(harness.NewContext(t)).
			Then(clientv3.OpPut("key", "value"), clientv3.OpGet("other", clientv3.WithRev(oldRevision))).Commit()
		if !errors.Is(err, rpctypes.ErrCompacted) {
			t.Errorf("%s returned %v, expected %v", member.Name, err, rpctypes.ErrCompacted)
		}
	}
	for _, member := range f.Members {
		response, err := f.NewClient(member).Get(harness.NewContext(t), "key")
		if err != nil || response.Count != 0 || response.Header.Revision != revision {
			t.Errorf("%s returned %v, %v; expected no key at revision %d", member.Name, response, err, revision)
		}
	}
}

// https://github.com/xline-kv/Xline/issues/471
func TestTxnReadsSeeOnlyEarlierWrites(t *testing.T) {
	f := startFixture(t)
	f.putKey("key", "old")
	operations := []clientv3.Op{clientv3.OpGet("key"), clientv3.OpPut("key", "new"), clientv3.OpGet("key")}
	responses := f.run(clientv3.OpTxn(nil, operations, nil)).Txn().Responses
	for i, expected := range map[int]string{0: "old", 2: "new"} {
		if keyValues := responses[i].GetResponseRange().Kvs; len(keyValues) != 1 || string(keyValues[0].Value) != expected {
			t.Errorf("operation %d read %v, expected the value %q", i, keyValues, expected)
		}
	}
}

// The differential test cannot send this Txn or this compaction, because each crashes etcd.
func TestTxnThatDeletesAndPutsOneKey(t *testing.T) {
	f := startFixture(t)
	f.putKey("key", "old")
	operations := []clientv3.Op{clientv3.OpDelete("a", clientv3.WithFromKey()), clientv3.OpPut("key", "", clientv3.WithIgnoreValue(), clientv3.WithIgnoreLease())}
	f.compactHistory(f.run(clientv3.OpTxn(nil, operations, nil)).Txn().Header.Revision)
	f.Kill()
	f.StartMembers(f.Members...)
	if keyValues := f.run(clientv3.OpGet("key")).Get().Kvs; len(keyValues) != 1 || len(keyValues[0].Value) > 0 || keyValues[0].Version != 1 {
		t.Errorf("read %v, expected version 1 with an empty value", keyValues)
	}
}

// https://github.com/k3s-io/kine/pull/271
func TestCountIgnoresLimitAtEveryRevision(t *testing.T) {
	const batchCount, batchSize = 20, 100
	f := startFixture(t)
	expectedCounts := map[int64]int64{}
	var keyCount int64
	for batch := range batchCount {
		var operations []clientv3.Op
		for i := range batchSize {
			operations = append(operations, clientv3.OpPut(fmt.Sprintf("prefix/%d/%d", i, batch), "value"))
		}
		keyCount += batchSize
		expectedCounts[f.run(clientv3.OpTxn(nil, operations, nil)).Txn().Header.Revision] = keyCount
		keyCount--
		expectedCounts[f.deleteKey(fmt.Sprintf("prefix/%d/0", batch))] = keyCount
	}
	expectedCounts[0] = keyCount
	for revision, expected := range expectedCounts {
		response := f.run(clientv3.OpGet("prefix/", clientv3.WithPrefix(), clientv3.WithLimit(1), clientv3.WithRev(revision))).Get()
		if response.Count != expected || !response.More || len(response.Kvs) != 1 {
			t.Errorf("revision %d: received %v, expected one key, more=true and count=%d", revision, response, expected)
		}
	}
}

// https://github.com/etcd-io/etcd/issues/11947
func TestWritesResumeAfterQuotaAlarmIsDisarmed(t *testing.T) {
	const quotaBytes, valueBytes = 4 << 20, 128 << 10
	f := startFixture(t, fmt.Sprint("--quota-backend-bytes=", quotaBytes))
	f.putKey("other", "value")
	var err error
	harness.WaitUntil(t, "a Put fails", func() bool {
		_, err = f.client.Put(harness.NewContext(t), "key", newRandomValue(valueBytes))
		return err != nil
	})
	if !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatalf("Put returned %v, expected %v", err, rpctypes.ErrNoSpace)
	}
	for _, member := range f.Members {
		client := f.NewClient(member)
		_, putErr := client.Put(harness.NewContext(t), "small", "")
		_, grantErr := client.Grant(harness.NewContext(t), longTTL)
		if !errors.Is(putErr, rpctypes.ErrNoSpace) || !errors.Is(grantErr, rpctypes.ErrNoSpace) {
			t.Errorf("%s: Put returned %v and LeaseGrant %v, expected %v", member.Name, putErr, grantErr, rpctypes.ErrNoSpace)
		}
	}
	if count := f.run(clientv3.OpGet("key")).Get().Count; count != 1 {
		t.Errorf("read %d keys during the alarm, expected 1", count)
	}
	f.requireEtcdctlOutput("alarm:NOSPACE", "alarm", "list")

	f.compactHistory(f.deleteKey("other"))
	f.requireEtcdctlOutput("Finished defragmenting", "defrag")
	f.requireEtcdctlOutput("alarm:NOSPACE", "alarm", "disarm")
	for range quotaBytes / valueBytes / 2 {
		f.putKey("key", newRandomValue(valueBytes))
	}
	f.requireEtcdctlOutput(`\A\z`, "alarm", "list")
}
