package failover_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/client/v3/namespace"
	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

const writerCount = 8

// writeUntil puts one key for each writer until endTime, and returns the number of writes.
func writeUntil(ctx context.Context, kv clientv3.KV, endTime time.Time) (writeCount int64, err error) {
	var writers errgroup.Group
	var counts [writerCount]int64
	for i := range counts {
		writers.Go(func() error {
			for ; time.Now().Before(endTime); time.Sleep(10 * time.Millisecond) {
				if _, err := kv.Put(ctx, fmt.Sprint("data/", i), ""); err != nil {
					return err
				}
				counts[i]++
			}
			return nil
		})
	}
	err = writers.Wait()
	for _, count := range counts {
		writeCount += count
	}
	return writeCount, err
}

func TestFaultOfTheUsedMemberCostsNoCallEventOrLock(t *testing.T) {
	t.Parallel()
	freeze := func(_ *harness.Cluster, member *harness.Member) error { return member.Pause() }
	for name, test := range map[string]struct {
		isLeader, isPreviousRelease bool
		inject                      func(*harness.Cluster, *harness.Member) error
	}{
		"frozen leader":            {isLeader: true, inject: freeze},
		"frozen follower of 0.4.0": {isPreviousRelease: true, inject: freeze},
		"killed leader": {isLeader: true, inject: func(_ *harness.Cluster, member *harness.Member) error {
			member.Kill()
			return nil
		}},
		"isolated follower": {inject: func(cluster *harness.Cluster, member *harness.Member) error {
			cluster.SetFault(member, harness.NewIsolation())
			return nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			options := harness.Options{MemberCount: 3, Authority: testcert.NewAuthority(t)}
			if test.isPreviousRelease {
				options.ConfigureMember = func(member *harness.Member) { member.Binary = harness.PreviousRelease.Build(t) }
			}
			cluster := startCluster(t, options)
			ctx := harness.NewContext(t)
			harness.EnableAuth(ctx, cluster.NewClient())
			client := newClient(t, cluster, clientv3.Config{Username: "agent", Password: "agent"})
			client.KV, client.Watcher, client.Lease = namespace.NewKV(client.KV, "agent/"), namespace.NewWatcher(client.Watcher, "agent/"), namespace.NewLease(client.Lease, "agent/")
			session := require.Value(concurrency.NewSession(client, concurrency.WithTTL(4)))
			lock := concurrency.NewMutex(session, "lock")
			harness.RequireNoError(t, lock.Lock(ctx))
			responses, created := startWatch(ctx, client, "data/")
			faultTarget := findMember(t, cluster, created)
			selectRole(cluster, faultTarget, test.isLeader)

			var writers errgroup.Group
			var writeCount int64
			writers.Go(func() (err error) {
				writeCount, err = writeUntil(ctx, client, time.Now().Add(6*time.Second))
				return err
			})
			require.Value(client.Get(ctx, "data/"))
			harness.RequireNoError(t, test.inject(cluster, faultTarget))
			harness.RequireNoError(t, writers.Wait())

			last := require.Value(client.Txn(ctx).If(lock.IsOwner()).Commit())
			if !last.Succeeded || session.Ctx().Err() != nil {
				t.Errorf("the lock is held: %t; the session has ended with %v", last.Succeeded, session.Ctx().Err())
			}
			if appliedCount := last.Header.Revision - created.Revision; appliedCount != writeCount {
				t.Errorf("%d writes were applied, expected %d", appliedCount, writeCount)
			}
			requireRevisions(t, responses, created.Revision+1, last.Header.Revision)
		})
	}
}

// selectRole makes member the leader or a follower.
func selectRole(cluster *harness.Cluster, member *harness.Member, isLeader bool) {
	successor := member
	if !isLeader {
		successor = cluster.ListOthers(member)[0]
	}
	cluster.MoveLeader(successor)
}

func TestPeerCutFailsNoWrite(t *testing.T) {
	cluster := startCluster(t, harness.NewFaultOptions(3))
	ctx, client := harness.NewContext(t), newClient(t, cluster, clientv3.Config{})
	faultTarget := findMember(t, cluster, require.Value(client.Put(ctx, "key", "")).Header)
	selectRole(cluster, faultTarget, false)
	cluster.SetFault(faultTarget, harness.Fault{Link: transport.LinkFault{BlockedOut: []uint64{0}}})
	var writers errgroup.Group
	for range 40 {
		writers.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			_, err := client.Put(ctx, "key", "")
			return err
		})
	}
	harness.RequireNoError(t, writers.Wait())
	if version := require.Value(client.Get(ctx, "key")).Kvs[0].Version; version != 41 {
		t.Errorf("the key has version %d, expected 41", version)
	}
}

func TestRangeStreamContinuesAfterAKill(t *testing.T) {
	const keyCount = 200
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	ctx, client := harness.NewContext(t), newClient(t, cluster, clientv3.Config{})
	for i := range keyCount {
		require.Value(client.Put(ctx, fmt.Sprintf("key/%03d", i), strings.Repeat("v", 100<<10)))
	}
	_, created := startWatch(ctx, client, "unused")
	stream := require.Value(pb.NewKVClient(client.ActiveConnection()).RangeStream(ctx, &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0")}))
	keyValues := require.Value(stream.Recv()).RangeResponse.Kvs
	findMember(t, cluster, created).Kill()
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		}
		harness.RequireNoError(t, err)
		keyValues = append(keyValues, chunk.RangeResponse.Kvs...)
	}
	for i, keyValue := range keyValues {
		if expected := fmt.Sprintf("key/%03d", i); string(keyValue.Key) != expected {
			t.Fatalf("key %d is %q, expected %q", i, keyValue.Key, expected)
		}
	}
	if len(keyValues) != keyCount {
		t.Errorf("the stream had %d keys, expected %d", len(keyValues), keyCount)
	}
}

func TestCallWithoutDeadlineWaitsForAMember(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	cluster.Members[0].Kill()
	client, result := newClient(t, cluster, clientv3.Config{}), make(chan error, 1)
	go func() {
		_, err := client.Put(t.Context(), "key", "")
		result <- err
	}()
	time.Sleep(11 * time.Second) // The proxy gives up after 10 s.
	cluster.StartMembers(cluster.Members...)
	harness.RequireNoError(t, <-result)
}
