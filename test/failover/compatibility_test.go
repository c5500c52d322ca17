package failover_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func discardValue[T any](_ T, err error) error { return err }

// listOutcomes makes calls of every service, and returns the type and the text of each error.
func listOutcomes(ctx context.Context, client *clientv3.Client) (outcomes []string) {
	record := func(name string, err error) { outcomes = append(outcomes, fmt.Sprintf("%s: %T %v", name, err, err)) }
	canceledCtx, cancel := context.WithCancel(ctx)
	cancel()
	expiredCtx, cancel := context.WithTimeout(ctx, -time.Second)
	defer cancel()
	revision := require.Value(client.Put(ctx, "key", strings.Repeat("v", 1<<20))).Header.Revision
	require.Value(client.Put(ctx, "key2", strings.Repeat("v", 1<<20)))
	record("compact", discardValue(client.Compact(ctx, revision+1)))
	record("compacted read", discardValue(client.Get(ctx, "key", clientv3.WithRev(revision))))
	compacted := <-client.Watch(ctx, "key", clientv3.WithRev(revision))
	record("compacted watch", compacted.Err())
	record("future read", discardValue(client.Get(ctx, "key", clientv3.WithRev(revision+100))))
	record("empty key", discardValue(client.Put(ctx, "", "")))
	record("unknown lease", discardValue(client.Put(ctx, "key", "", clientv3.WithLease(7))))
	record("unknown renewal", discardValue(client.KeepAliveOnce(ctx, 7)))
	record("renewal", discardValue(client.KeepAliveOnce(ctx, require.Value(client.Grant(ctx, 60)).ID)))
	record("duplicate key", discardValue(client.Txn(ctx).Then(clientv3.OpPut("a", ""), clientv3.OpPut("a", "")).Commit()))
	record("above the server's limit", discardValue(client.Put(ctx, "key", strings.Repeat("v", 1600<<10))))
	record("above the client's limit", discardValue(client.Put(ctx, "key", strings.Repeat("v", 3<<20))))
	record("canceled write", discardValue(client.Put(canceledCtx, "key", "")))
	record("expired read", discardValue(client.Get(expiredCtx, "key")))
	record("canceled renewal", discardValue(client.KeepAliveOnce(canceledCtx, 7)))
	record("unknown user", discardValue(client.UserGet(ctx, "nobody")))
	record("unknown member", discardValue(client.MemberRemove(ctx, 7)))
	record("alarms", discardValue(client.AlarmList(ctx)))
	record("defragment", discardValue(client.Defragment(ctx, client.Endpoints()[0])))
	record("snapshot", discardValue(io.Copy(io.Discard, require.Value(client.SnapshotWithVersion(ctx)).Snapshot)))
	record("sync", client.Sync(ctx))
	record("transaction", discardValue(concurrency.NewSTM(client, func(stm concurrency.STM) error {
		stm.Put("copy", stm.Get("key2")[:1])
		return nil
	})))
	election := concurrency.NewElection(require.Value(concurrency.NewSession(client)), "election")
	record("campaign", errors.Join(election.Campaign(ctx, "value"), election.Resign(ctx)))
	responses, _ := startWatch(ctx, client, "key")
	record("progress", client.RequestProgress(ctx))
	record("close", client.Close())
	for response := range responses {
		// clientv3 passes on the cancellation of its stream only if that wins a race with its context.
		if response.Err() != nil && !clientv3.IsConnCanceled(response.Err()) {
			record("closed watch", response.Err())
		}
	}
	record("write after close", discardValue(client.Put(ctx, "key", "")))
	return outcomes
}

func TestOutcomesEqualThoseOfClientV3(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]harness.Options{"steadykv": {}, "etcd": {UseEtcd: true}} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, options)
			ctx := harness.NewContext(t)
			expected := strings.Join(listOutcomes(ctx, cluster.NewClient()), "\n")
			if actual := strings.Join(listOutcomes(ctx, newClient(t, cluster, clientv3.Config{})), "\n"); actual != expected {
				t.Errorf("the outcomes are\n%s\nexpected\n%s", actual, expected)
			}
			limited := newClient(t, cluster, clientv3.Config{MaxCallRecvMsgSize: 1 << 20})
			if _, err := limited.Get(ctx, "key", clientv3.WithPrefix()); err == nil || !strings.Contains(err.Error(), "received message larger than max") {
				t.Errorf("a response above MaxCallRecvMsgSize gave %v", err)
			}
		})
	}
}

func TestCallsOnAFrozenClusterEndWithTheErrorOfTheirContext(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	client := newClient(t, cluster, clientv3.Config{})
	require.Value(client.Put(harness.NewContext(t), "key", ""))
	harness.RequireNoError(t, cluster.Members[0].Pause())
	// SIGSTOP takes effect only when one thread has had a processor.
	// The kernel reports that at once, so the first call begins before the client can suspect the member.
	harness.WaitUntil(t, "the member is frozen", func() bool {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(cluster.Members[0].PID(), &status, syscall.WUNTRACED|syscall.WNOHANG, nil)
		return err == nil && pid > 0 && status.Stopped()
	})
	for name, call := range map[string]func(context.Context) error{
		"Put":           func(ctx context.Context) error { return discardValue(client.Put(ctx, "key", "")) },
		"Get":           func(ctx context.Context) error { return discardValue(client.Get(ctx, "key")) },
		"Grant":         func(ctx context.Context) error { return discardValue(client.Grant(ctx, 5)) },
		"KeepAliveOnce": func(ctx context.Context) error { return discardValue(client.KeepAliveOnce(ctx, 7)) },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		if err := call(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s returned %v, expected %v", name, err, context.DeadlineExceeded)
		}
		cancel()
	}
}

// losingConnection drops what it reads while isLosing is set, and closes itself once a write has been applied.
type losingConnection struct {
	net.Conn
	isLosing *atomic.Bool
	applied  <-chan struct{}
}

func (c losingConnection) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if err == nil && c.isLosing.CompareAndSwap(true, false) {
		<-c.applied
		return 0, errors.Join(io.ErrUnexpectedEOF, c.Close())
	}
	return length, err
}

func TestWriteWhoseResponseIsLostAppliesOnce(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options     harness.Options
		expectedErr error
	}{"steadykv": {}, "etcd": {harness.Options{UseEtcd: true}, rpctypes.ErrTimeout}} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, test.options)
			ctx, observer, isLosing, applied := harness.NewContext(t), cluster.NewClient(), new(atomic.Bool), make(chan struct{}, 1)
			client := newClient(t, cluster, clientv3.Config{DialOptions: []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				return losingConnection{conn, isLosing, applied}, err
			})}})
			for name, write := range map[string]struct {
				call         func() error
				countEffects func() int
			}{
				"Put": {
					func() error { return discardValue(client.Put(ctx, "key", "")) },
					func() int { return int(require.Value(observer.Get(ctx, "key")).Header.Revision) },
				},
				"Grant": {
					func() error { return discardValue(client.Grant(ctx, 600)) },
					func() int { return len(require.Value(observer.Leases(ctx)).Leases) },
				},
			} {
				harness.RequireNoError(t, write.call())
				previousCount, result := write.countEffects(), make(chan error, 1)
				isLosing.Store(true)
				go func() { result <- write.call() }()
				harness.WaitUntil(t, name+" is applied", func() bool { return write.countEffects() > previousCount })
				applied <- struct{}{}
				err := <-result
				if count := write.countEffects() - previousCount; !errors.Is(err, test.expectedErr) || count != 1 {
					t.Errorf("%s returned %v and was applied %d times, expected %v and once", name, err, count, test.expectedErr)
				}
			}
		})
	}
}

func TestReadsAndWatchesOutlastAFrozenEtcdMember(t *testing.T) {
	cluster := startCluster(t, harness.Options{UseEtcd: true, MemberCount: 3})
	ctx, client := harness.NewContext(t), newClient(t, cluster, clientv3.Config{})
	responses, created := startWatch(ctx, client, "key")
	faultTarget := findMember(t, cluster, created)
	selectRole(cluster, faultTarget, false)
	harness.RequireNoError(t, faultTarget.Pause())
	require.Value(client.Get(ctx, "key"))
	last := require.Value(cluster.NewClient(cluster.ListOthers(faultTarget)...).Put(ctx, "key", ""))
	requireRevisions(t, responses, created.Revision+1, last.Header.Revision)
}

// etcdutl restores a snapshot under a new cluster ID, and by default does not raise the revision.
func TestClientFollowsEtcdToANewClusterID(t *testing.T) {
	cluster := startCluster(t, harness.Options{UseEtcd: true})
	ctx, client, member := harness.NewContext(t), newClient(t, cluster, clientv3.Config{}), cluster.Members[0]
	formerID := require.Value(client.Put(ctx, "key", "")).Header.ClusterId
	member.Kill()
	harness.RequireNoError(t, os.RemoveAll(member.DataDirectory))
	member.Arguments = append(member.Arguments, "--initial-cluster-token=restored")
	cluster.StartMembers(member)
	if clusterID := require.Value(client.Put(ctx, "key", "")).Header.ClusterId; clusterID == formerID {
		t.Errorf("the cluster ID is still %x", clusterID)
	}
}
