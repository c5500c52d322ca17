package quota

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"steadykv.example/steadykv/test/harness"
)

const (
	electionKey         = "/registry/leases/kube-system/scheduler"
	smallQuotaBytes     = 8 << 20
	leaderRecordBytes   = 450
	heartbeatValueBytes = 2000
)

func startWithSmallQuota(t *testing.T) *fixture {
	return startFixture(t, make([]machine, 3), fmt.Sprint("--quota-backend-bytes=", smallQuotaBytes))
}

func (f *fixture) putValue(key string, valueBytes int, options ...clientv3.OpOption) error {
	_, err := f.client.Put(harness.NewContext(f.t), key, harness.NewRandomValue(valueBytes), options...)
	return err
}

// renewLeadership updates electionKey as kube-apiserver does, with a size that varies with index.
func (f *fixture) renewLeadership(index int) {
	f.t.Helper()
	ctx := harness.NewContext(f.t)
	current, err := f.client.Get(ctx, electionKey)
	harness.RequireNoError(f.t, err)
	var revision int64
	if current.Count > 0 {
		revision = current.Kvs[0].ModRevision
	}
	response, err := f.client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(electionKey), "=", revision)).
		Then(clientv3.OpPut(electionKey, harness.NewRandomValue(leaderRecordBytes+index%3*20))).Else(clientv3.OpGet(electionKey)).Commit()
	if err != nil || !response.Succeeded {
		f.t.Fatalf("renewal %d returned %v, %v", index, response, err)
	}
}

func requireNoSpace(t *testing.T, description string, err error) {
	t.Helper()
	if !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Errorf("%s returned %v, expected %v", description, err, rpctypes.ErrNoSpace)
	}
}

func TestElectionsContinueUnderNoSpace(t *testing.T) {
	f := startWithSmallQuota(t)
	f.renewLeadership(0)
	f.fillStore(newPuts(1, 0, 0, 64<<10), 4*smallQuotaBytes>>16)
	f.restartMembers()
	for index := range 20 {
		f.renewLeadership(index)
	}
	// Each candidate starts under the alarm.
	for candidate := range 3 {
		session, err := concurrency.NewSession(f.client)
		harness.RequireNoError(t, err)
		election, ctx := concurrency.NewElection(session, "/election"), harness.NewContext(t)
		harness.RequireNoError(t, election.Campaign(ctx, fmt.Sprint("candidate ", candidate)))
		harness.RequireNoError(t, election.Proclaim(ctx, "the leader's address"))
		harness.RequireNoError(t, session.Close())
	}
	requireNoSpace(t, "a new key", f.putValue("/new", 1))
	requireNoSpace(t, "a larger value", f.putValue(electionKey, 2*leaderRecordBytes))
	_, err := f.client.Grant(harness.NewContext(t), 3600)
	requireNoSpace(t, "a long lease", err)

	f.runLimitCommand("set", "--prefix=/critical/", "--priority=critical")
	harness.RequireNoError(t, f.putValue("/critical/new", 20_000))
	requireNoSpace(t, "a key beside the critical prefix", f.putValue("/critical", 1))
	f.requireAlarmCount(1)
	for _, member := range f.Members {
		f.WaitForError(member, "name the largest prefixes")
		if status := f.GetHTTP(member, "/steadykv/status"); strings.Contains(string(status), "fill/") {
			t.Errorf("the status, which needs no credentials, names a prefix: %s", status)
		}
		harness.WaitUntil(t, "the log names the prefix", func() bool { return f.CountInLog(member, `"largest_prefixes":"\"fill/\"`) > 0 })
	}
}

func TestElectionContinuesAfterAFloodOfLeases(t *testing.T) {
	f := startFixture(t, []machine{{memoryBytes: *memoryBytes}})
	f.renewLeadership(0)
	const keyBytes = 256 << 10
	f.requireWrites(newPuts(1, 0, keyBytes, 0), int64(f.ReadMetric(f.Members[0], "steadykv_store_memory_limit_bytes"))*15/16/keyBytes)
	f.fillStore(grantLease, *memoryBytes/1024)
	for index := range 20 {
		f.renewLeadership(index)
	}
}

func TestHeartbeatsUnderNoSpaceKeepHistoryAndFillNoDiskAndStarveNoElection(t *testing.T) {
	const agentCount = 200
	f := startOnSmallDisks(t)
	value := harness.NewRandomValue(heartbeatValueBytes)
	sendHeartbeat := func(ctx context.Context, client *clientv3.Client, index int64) error {
		_, err := client.Put(ctx, fmt.Sprint("/registry/agents/", index%agentCount, "/heartbeat"), value)
		return err
	}
	f.requireWrites(sendHeartbeat, agentCount)
	f.renewLeadership(0)
	original, err := f.client.Get(harness.NewContext(t), electionKey)
	harness.RequireNoError(t, err)
	f.fillStore(newPuts(1, 0, 0, 64<<10), *diskBytes>>16)
	fullBytes := int64(f.ReadMetric(f.Members[0], "steadykv_retained_bytes"))

	ctx, stopFleet := context.WithCancel(t.Context())
	var fleet sync.WaitGroup
	defer fleet.Wait()
	defer stopFleet()
	var sentCount, successCount atomic.Int64
	for _, member := range slices.Repeat(f.Members, 8) {
		client := f.NewClient(member)
		fleet.Go(func() {
			for ctx.Err() == nil {
				if sendHeartbeat(ctx, client, sentCount.Add(1)) == nil {
					successCount.Add(1)
				}
			}
		})
	}
	// The reserve is a fortieth of the disk. The loop ends once no heartbeat has succeeded during 20 renewals.
	reserveBytes, deadline := *diskBytes/40, time.Now().Add(2*harness.Timeout)
	var heartbeatCount int64
	for index, lastSuccessIndex := 0, 0; index < lastSuccessIndex+20; index++ {
		f.renewLeadership(index)
		if count := successCount.Load(); count > heartbeatCount {
			heartbeatCount, lastSuccessIndex = count, index
		}
		_, err = f.client.Get(harness.NewContext(t), electionKey, clientv3.WithRev(original.Header.Revision))
		harness.RequireNoError(t, err)
		if retainedBytes := int64(f.ReadMetric(f.Members[index%3], "steadykv_retained_bytes")); retainedBytes > fullBytes+reserveBytes || time.Now().After(deadline) {
			t.Fatalf("%d bytes are retained after %d heartbeats, expected their refusal below %d", retainedBytes, heartbeatCount, fullBytes+reserveBytes)
		}
		time.Sleep(250 * time.Millisecond)
	}
	if heartbeatCount < reserveBytes/4/heartbeatValueBytes {
		t.Errorf("%d heartbeats succeeded, expected a quarter of the reserve of %d bytes", heartbeatCount, reserveBytes)
	}

	// kube-apiserver creates this key before its first compaction.
	const claimKey = "compact_rev_key"
	claim, err := f.client.Txn(harness.NewContext(t)).If(clientv3.Compare(clientv3.Version(claimKey), "=", 0)).
		Then(clientv3.OpPut(claimKey, "0")).Else(clientv3.OpGet(claimKey)).Commit()
	harness.RequireNoError(t, err)
	_, err = f.client.Compact(harness.NewContext(t), claim.Header.Revision)
	harness.RequireNoError(t, err)
	harness.WaitUntil(t, "the compaction refills the reserve", func() bool { return successCount.Load() > heartbeatCount+reserveBytes/16/heartbeatValueBytes })
	f.requireAlarmCount(1)
	f.requireNoFullDisk()
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error %v, expected %q", err, expected)
	}
}
