package faults

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

const (
	corruptionMessage   = "a stored value is damaged"
	importMessage       = "imported the current state"
	corruptedValuesName = "steadykv_damaged_values"
	repairedValuesName  = "steadykv_repaired_values_total"
	storedKeyPrefix     = "stored/"
	storedVersionsCount = 6
)

// storedVersion is one put.
type storedVersion struct {
	key, value string
	revision   int64
}

// valueCluster has three keys with an old and a current value each. Each value is
// in a segment of its own, and a restart does not replay it.
type valueCluster struct {
	*harness.Cluster
	t            *testing.T
	ctx          context.Context
	old, current []storedVersion
}

func startValueCluster(t *testing.T, memberCount int) *valueCluster {
	t.Parallel()
	return fillValueCluster(t, harness.StartCluster(t, harness.Options{MemberCount: memberCount, Arguments: listValueClusterFlags()}))
}

func listValueClusterFlags() []string {
	return []string{"--segment-bytes=262144", "--max-log-bytes=8388608"}
}

func fillValueCluster(t *testing.T, cluster *harness.Cluster) *valueCluster {
	c, client := &valueCluster{Cluster: cluster, t: t, ctx: harness.NewContext(t)}, cluster.NewClient()
	var versions []storedVersion
	for i := range storedVersionsCount {
		versions = append(versions, c.putValue(client, fmt.Sprint(storedKeyPrefix, i%3), harness.NewRandomValue(1000)))
		c.putValue(client, "filler", harness.NewRandomValue(260<<10))
	}
	c.old, c.current = versions[:3], versions[3:]
	c.writeCheckpoints()
	return c
}

func (c *valueCluster) putValue(client *clientv3.Client, key, value string) storedVersion {
	c.t.Helper()
	response, err := client.Put(c.ctx, key, value)
	harness.RequireNoError(c.t, err)
	return storedVersion{key, value, response.Header.Revision}
}

// writeCheckpoints writes until each member has begun and finished a checkpoint, and has synced its log.
func (c *valueCluster) writeCheckpoints() {
	var initialCounts []float64
	for _, member := range c.Members {
		initialCounts = append(initialCounts, c.ReadMetric(member, "steadykv_checkpoints_total"))
	}
	for i, member := range c.Members {
		for client := c.NewClient(member); c.ReadMetric(member, "steadykv_checkpoints_total") < initialCounts[i]+2; {
			c.putValue(client, "filler", harness.NewRandomValue(200<<10))
		}
	}
	c.waitForLogs(c.Members...)
}

// waitForLogs returns once the logs of members record that all earlier writes were applied.
func (c *valueCluster) waitForLogs(members ...*harness.Member) {
	var index uint64
	for _, member := range slices.Concat(members, members) {
		c.putValue(c.NewClient(member), "filler", "")
		index = c.ReadStatus(member).AppliedIndex
	}
	for _, member := range members {
		c.WaitForStatus(member, "has synced its log", func(status harness.Status) bool { return status.DurableIndex >= index })
	}
}

func (c *valueCluster) flipByte(member *harness.Member, version storedVersion) {
	if !c.CorruptValue(member, version.value) {
		c.t.Fatalf("%s does not store revision %d", member.Name, version.revision)
	}
}

func (c *valueCluster) requireValue(client *clientv3.Client, expected storedVersion) {
	c.t.Helper()
	response, err := client.Get(c.ctx, expected.key, clientv3.WithRev(expected.revision))
	harness.RequireNoError(c.t, err)
	if len(response.Kvs) != 1 || string(response.Kvs[0].Value) != expected.value {
		c.t.Fatalf("key %q has a wrong value at revision %d", expected.key, expected.revision)
	}
}

func (c *valueCluster) requireEvents(responses clientv3.WatchChan, expected ...storedVersion) {
	c.t.Helper()
	var actual []storedVersion
	for len(actual) < len(expected) {
		response, isOpen := <-responses
		if !isOpen || response.Canceled {
			c.t.Fatalf("the watch ended after %d of %d events: %v", len(actual), len(expected), response.Err())
		}
		for _, event := range response.Events {
			actual = append(actual, storedVersion{string(event.Kv.Key), string(event.Kv.Value), event.Kv.ModRevision})
		}
	}
	if !slices.Equal(actual, expected) {
		c.t.Fatalf("the watch has %d events that differ from the %d puts", len(actual), len(expected))
	}
}

func (c *valueCluster) watchHistory(client *clientv3.Client) clientv3.WatchChan {
	return client.Watch(c.ctx, storedKeyPrefix, clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithPrevKV())
}

// swapValue replaces previous if a compare of its value holds, which it requires unless the call fails.
func (c *valueCluster) swapValue(client *clientv3.Client, previous storedVersion) (storedVersion, error) {
	response, err := client.Txn(c.ctx).If(clientv3.Compare(clientv3.Value(previous.key), "=", previous.value)).Then(clientv3.OpPut(previous.key, "swapped")).Commit()
	if err != nil {
		return storedVersion{}, err
	}
	if !response.Succeeded {
		c.t.Fatalf("the compare of key %q with its own value does not hold", previous.key)
	}
	return storedVersion{previous.key, "swapped", response.Header.Revision}, nil
}

func downloadBackup(ctx context.Context, client *clientv3.Client) ([]byte, error) {
	response, err := client.SnapshotWithVersion(ctx)
	if err != nil {
		return nil, err
	}
	defer response.Snapshot.Close()
	return io.ReadAll(response.Snapshot)
}

// requireAllValues reads every value through member by a backup, a watch and ranges.
func (c *valueCluster) requireAllValues(member *harness.Member) {
	c.t.Helper()
	client, versions := c.NewClient(member), slices.Concat(c.old, c.current)
	_, err := downloadBackup(c.ctx, client)
	harness.RequireNoError(c.t, err)
	c.requireEvents(c.watchHistory(client), versions...)
	for _, version := range versions {
		c.requireValue(client, version)
	}
}

func (c *valueCluster) waitForRepair(member *harness.Member, minCount float64) {
	c.t.Helper()
	harness.WaitUntil(c.t, member.Name+" has repaired its values", func() bool {
		return c.ReadMetric(member, repairedValuesName) >= minCount && c.ReadMetric(member, corruptedValuesName) == 0
	})
}

func (c *valueCluster) waitForStatusError(member *harness.Member, text string) {
	c.t.Helper()
	c.WaitForStatus(member, "reports "+text, func(status harness.Status) bool { return strings.Contains(strings.Join(status.Errors, "\n"), text) })
}

func TestDifferentCorruptionOnEveryMemberIsRepaired(t *testing.T) {
	changeFile := func(change func(path string, offset int64) error) func(*valueCluster, *harness.Member, storedVersion) {
		return func(c *valueCluster, member *harness.Member, version storedVersion) {
			for path, offsets := range harness.FindValue(member, version.value) {
				harness.RequireNoError(c.t, change(path, offsets[0]))
			}
		}
	}
	for name, corruption := range map[string]func(*valueCluster, *harness.Member, storedVersion){
		"inverted byte":   (*valueCluster).flipByte,
		"short segment":   changeFile(os.Truncate),
		"missing segment": changeFile(func(path string, _ int64) error { return os.Remove(path) }),
	} {
		t.Run(name, func(t *testing.T) {
			c := startValueCluster(t, 3)
			c.Kill()
			var importCounts []int
			for i, member := range c.Members {
				corruption(c, member, c.old[i])
				corruption(c, member, c.current[i])
				importCounts = append(importCounts, c.CountInLog(member, importMessage))
			}
			c.StartMembers(c.Members...)
			for _, member := range c.Members {
				c.requireAllValues(member)
				c.waitForRepair(member, 2)
			}
			for i, member := range c.Members {
				member.Kill()
				corruptionCount := c.CountInLog(member, corruptionMessage)
				c.StartMembers(member)
				c.requireAllValues(member)
				if corruptionCount == 0 || c.CountInLog(member, corruptionMessage) != corruptionCount {
					t.Errorf("%s reported no damage, or found it again after its repair", member.Name)
				}
				if c.CountInLog(member, importMessage) != importCounts[i] {
					t.Errorf("%s imported state", member.Name)
				}
			}
		})
	}
}

func TestValuesThatFailWithEIOAreRewritten(t *testing.T) {
	c := startValueCluster(t, 3)
	member := c.Members[0]
	member.Kill()
	c.StartMembers(member)
	c.SetFault(member, harness.Fault{Disk: vfs.DiskFault{ReadErrno: syscall.EIO}})
	// Every commit now needs the acknowledgement of member.
	c.Members[1].Kill()
	c.requireAllValues(member)
	c.putValue(c.NewClient(member), "other", "")
	c.SetFault(member, harness.Fault{})
	c.waitForRepair(member, float64(len(c.old)))
}

func TestTransientReadErrorOnEveryMemberIsNotCorruption(t *testing.T) {
	c := startValueCluster(t, 3)
	c.Kill()
	c.StartMembers(c.Members...)
	var watches []clientv3.WatchChan
	for _, member := range c.Members {
		c.SetFault(member, harness.Fault{Disk: vfs.DiskFault{ReadErrno: syscall.EMFILE}})
	}
	for _, member := range c.Members {
		client := c.NewClient(member)
		watches = append(watches, c.watchHistory(client))
		ctx, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
		_, err := client.Get(ctx, c.old[0].key, clientv3.WithRev(c.old[0].revision))
		cancel()
		if err == nil || strings.Contains(err.Error(), "damaged") {
			t.Errorf("%s: error = %v, expected a transient one", member.Name, err)
		}
		c.putValue(client, "other", "")
	}
	for i, member := range c.Members {
		c.SetFault(member, harness.Fault{})
		c.requireEvents(watches[i], slices.Concat(c.old, c.current)...)
		c.requireAllValues(member)
		if c.CountInLog(member, corruptionMessage) > 0 || c.ReadMetric(member, corruptedValuesName) > 0 {
			t.Errorf("%s took the error for damage", member.Name)
		}
	}
}

func TestCompareOfCorruptedValueIsApplied(t *testing.T) {
	t.Run("in the replay, with a peer's copy", func(t *testing.T) { testReplayOfCompare(startValueCluster(t, 3), 2) })
	t.Run("in the replay, without any copy", func(t *testing.T) { testReplayOfCompare(startValueCluster(t, 3), 3) })
	t.Run("in the replay of a sole voter", func(t *testing.T) { testReplayOfCompare(startValueCluster(t, 1), 1) })
	t.Run("by an import, after the peers compacted it", func(t *testing.T) { testCompareOfCompactedValue(t, 1, "--max-cluster-version=4") })
	t.Run("by its hint, after the peers compacted it", func(t *testing.T) { testCompareOfCompactedValue(t, 0) })
}

func testCompareOfCompactedValue(t *testing.T, expectedImportCount int, flags ...string) {
	t.Parallel()
	c := fillValueCluster(t, harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: append(listValueClusterFlags(), flags...)}))
	leader := c.WaitForLeader()
	member, client := c.ListOthers(leader)[0], c.NewClient(leader)
	member.Kill()
	c.flipByte(member, c.current[0])
	swapped, err := c.swapValue(client, c.current[0])
	harness.RequireNoError(t, err)
	swapped.revision = c.putValue(client, "other", "").revision
	_, err = client.Compact(c.ctx, swapped.revision)
	harness.RequireNoError(t, err)
	for _, peer := range c.ListOthers(member) {
		c.WaitForStatus(peer, "has trimmed its history", func(status harness.Status) bool { return status.InUseBytes < 100<<10 })
	}
	c.StartMembers(member)
	c.requireValue(c.NewClient(member), swapped)
	if count := c.CountInLog(member, "no peer supplies a damaged value"); count != expectedImportCount {
		t.Errorf("the member imported %d times, expected %d", count, expectedImportCount)
	}
}

// testReplayOfCompare corrupts a value on the disks of corruptedCount members, which compare its copy in memory and restart.
func testReplayOfCompare(c *valueCluster, corruptedCount int) {
	for _, member := range c.Members[:corruptedCount] {
		c.flipByte(member, c.current[0])
	}
	swapped, err := c.swapValue(c.NewClient(), c.current[0])
	harness.RequireNoError(c.t, err)
	c.waitForLogs(c.Members...)
	c.Kill()
	c.StartMembers(c.Members...)
	for i, member := range c.Members {
		c.requireValue(c.NewClient(member), swapped)
		if i < corruptedCount {
			// The replay uses the logged result, so only a read shows that the compared value is corrupted.
			_, _ = c.NewClient(member).Get(c.ctx, c.current[0].key, clientv3.WithRev(c.current[0].revision))
			harness.WaitUntil(c.t, member.Name+" reports the damage", func() bool { return c.CountInLog(member, corruptionMessage) > 0 })
		}
	}
}

func TestValueCorruptedOnEveryMemberFailsOnlyItsOwnReads(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			c := startValueCluster(t, memberCount)
			c.Kill()
			for _, member := range c.Members {
				c.flipByte(member, c.current[0])
			}
			c.StartMembers(c.Members...)
			c.requireLostValue(c.current[0])
		})
	}
}

// requireLostValue checks a cluster in which no member has the current value lost, and then repairs it as status says.
func (c *valueCluster) requireLostValue(lost storedVersion) {
	if erased := c.Members[0]; len(c.Members) > 1 {
		erased.Kill()
		harness.RequireNoError(c.t, erased.Erase())
		c.StartMembers(erased)
		c.WaitForStatus(erased, "has its history", func(status harness.Status) bool { return status.CatchUp == "" })
	}
	for _, member := range c.Members {
		c.waitForStatusError(member, "is damaged on every member; replace it with `etcdctl put KEY")
		harness.WaitUntil(c.t, "the log names the key", func() bool {
			return c.CountInLog(member, "is damaged on every member; replace it with `etcdctl put "+lost.key+" VALUE`") > 0
		})
		c.requireOnlyOwnReadsFail(c.NewClient(member), lost)
	}
	client := c.NewClient()
	live, withPrevious := client.Watch(c.ctx, lost.key), client.Watch(c.ctx, lost.key, clientv3.WithPrevKV())
	replaced := c.putValue(client, lost.key, "replaced")
	c.requireEvents(live, replaced)
	c.requireCancellation(withPrevious)
	c.putValue(client, "other", "")
	for _, member := range c.Members {
		c.requireValue(c.NewClient(member), replaced)
		c.waitForStatusError(member, fmt.Sprintf("`etcdctl compaction %d`", replaced.revision+1))
		_, err := downloadBackup(c.ctx, c.NewClient(member))
		harness.RequireNoError(c.t, err)
	}
	_, err := client.Compact(c.ctx, replaced.revision+1)
	harness.RequireNoError(c.t, err)
	for _, member := range c.Members {
		c.waitForRepair(member, 0)
		c.WaitForStatus(member, "reports no error", func(status harness.Status) bool { return len(status.Errors) == 0 })
		_, err = downloadBackup(c.ctx, c.NewClient(member))
		harness.RequireNoError(c.t, err)
	}
}

func (c *valueCluster) requireCancellation(responses clientv3.WatchChan) {
	c.t.Helper()
	for response := range responses {
		if len(response.Events) > 0 {
			c.t.Fatalf("a watch that needs a lost value received %v", response.Events)
		}
	}
	harness.RequireNoError(c.t, c.ctx.Err())
}

func (c *valueCluster) requireOnlyOwnReadsFail(client *clientv3.Client, lost storedVersion) {
	revision := c.putValue(client, "other", "").revision
	_, compareErr := c.swapValue(client, lost)
	_, backupErr := downloadBackup(c.ctx, client)
	failures := []error{compareErr, backupErr}
	for _, operation := range []clientv3.Op{
		clientv3.OpGet(lost.key), clientv3.OpGet("a", clientv3.WithFromKey()), clientv3.OpDelete(lost.key, clientv3.WithPrevKV()),
		clientv3.OpPut(lost.key, "", clientv3.WithIgnoreValue()), clientv3.OpPut(lost.key, "", clientv3.WithPrevKV()),
	} {
		_, err := client.Do(c.ctx, operation)
		failures = append(failures, err)
	}
	for i, err := range failures {
		if status.Code(err) != codes.DataLoss || !strings.Contains(err.Error(), lost.key) {
			c.t.Errorf("call %d: error = %v, expected code %v and key %q", i, err, codes.DataLoss, lost.key)
		}
	}
	keys, err := client.Get(c.ctx, lost.key, clientv3.WithKeysOnly())
	harness.RequireNoError(c.t, err)
	if keys.Count != 1 || keys.Header.Revision != revision {
		c.t.Errorf("count = %d at revision %d after the refused writes, expected 1 at revision %d", keys.Count, keys.Header.Revision, revision)
	}
	c.requireValue(client, c.current[1])
	own, other := client.Watch(c.ctx, lost.key, clientv3.WithRev(lost.revision)), client.Watch(c.ctx, c.old[1].key, clientv3.WithRev(1))
	c.requireCancellation(own)
	c.requireEvents(other, c.old[1], c.current[1])
}

func TestIgnoreValuePutsWhileValuesLoadLeaveNoneOnDisk(t *testing.T) {
	t.Parallel()
	const keyCount = 128
	cluster, ctx := harness.StartCluster(t, harness.Options{Arguments: []string{"--segment-bytes=1048576"}}), harness.NewContext(t)
	member, client := cluster.Members[0], cluster.NewClient()
	var puts []clientv3.Op
	for i := range keyCount {
		_, err := client.Put(ctx, fmt.Sprint(storedKeyPrefix, i), harness.NewRandomValue(512<<10))
		harness.RequireNoError(t, err)
		puts = append(puts, clientv3.OpPut(fmt.Sprint(storedKeyPrefix, i), "", clientv3.WithIgnoreValue()))
	}
	harness.RequireNoError(t, member.Restart())
	// Failing reads keep the loader from finishing before the puts.
	for cluster.ReadStatus(member).Phase != "running" && ctx.Err() == nil {
	}
	cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{ReadErrno: syscall.ENOMEM}})
	client = cluster.NewClient()
	_, err := client.Txn(ctx).Then(puts...).Commit()
	harness.RequireNoError(t, err)
	harness.WaitUntil(t, "a read of all values needs no disk", func() bool {
		cluster.SetFault(member, harness.Fault{})
		time.Sleep(500 * time.Millisecond)
		cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		response, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Value(storedKeyPrefix).WithPrefix(), "!=", "")).Commit()
		return err == nil && response.Succeeded
	})
}

func TestStatusOmitsTheKeyOfALostValueWhileAuthIsEnabled(t *testing.T) {
	c := startValueCluster(t, 1)
	member, lost := c.Members[0], c.current[0]
	for _, command := range []string{"user add root:password", "user grant-role root root", "auth enable"} {
		harness.RunCommand(t, c.NewEtcdctl(strings.Fields(command)...))
	}
	member.Kill()
	c.flipByte(member, lost)
	c.StartMembers(member)
	c.waitForStatusError(member, fmt.Sprintf("at revision %d is damaged on every member", lost.revision))
	if descriptions := strings.Join(c.ReadStatus(member).Errors, "\n"); strings.Contains(descriptions, lost.key) {
		t.Errorf("status reveals the key: %s", descriptions)
	}
	harness.WaitUntil(t, "the log names the key", func() bool { return c.CountInLog(member, lost.key) > 0 })
}
