// Package backup_test checks backup, restore and the import of etcd snapshots on real processes.
package backup_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

func saveSnapshot(t *testing.T, cluster *harness.Cluster, flags ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "snapshot.db")
	harness.RunCommand(t, cluster.NewEtcdctl(append(flags, "--endpoints="+cluster.Members[0].ClientURL, "snapshot", "save", path)...))
	return path
}

func runSnapshotCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	return harness.RunCommand(t, exec.Command(harness.BuildSteadykv(t), append([]string{"snapshot"}, arguments...)...))
}

func restoreMembers(t *testing.T, path string, members []*harness.Member, flags ...string) {
	t.Helper()
	for _, member := range members {
		harness.RequireNoError(t, member.Erase())
		runSnapshotCommand(t, append([]string{"restore", path, "--data-dir", member.DataDirectory, "--name", member.Name,
			"--initial-cluster", member.InitialCluster, "--initial-advertise-peer-urls", member.PeerURL}, flags...)...)
	}
}

func putKey(t *testing.T, client *clientv3.Client, key string) (revision int64) {
	t.Helper()
	response, err := client.Put(harness.NewContext(t), key, "value")
	harness.RequireNoError(t, err)
	return response.Header.Revision
}

func readKeys(t *testing.T, client *clientv3.Client, revision int64) *pb.RangeResponse {
	t.Helper()
	response, err := client.Get(harness.NewContext(t), "", clientv3.WithPrefix(), clientv3.WithRev(revision))
	harness.RequireNoError(t, err)
	return &pb.RangeResponse{Kvs: response.Kvs, Count: response.Count}
}

func compareRevisions(t *testing.T, source, restored *clientv3.Client, firstRevision, lastRevision int64) {
	t.Helper()
	for revision := firstRevision; revision <= lastRevision; revision++ {
		if expected, actual := readKeys(t, source, revision), readKeys(t, restored, revision); !proto.Equal(actual, expected) {
			t.Fatalf("revision %d has {%v}, expected {%v}", revision, actual, expected)
		}
	}
}

func readEvents(t *testing.T, client *clientv3.Client, firstRevision, lastRevision int64) *pb.WatchResponse {
	t.Helper()
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	all := &pb.WatchResponse{}
	for response := range client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(firstRevision), clientv3.WithPrevKV()) {
		harness.RequireNoError(t, response.Err())
		all.Events = append(all.Events, response.Events...)
		if all.Events[len(all.Events)-1].Kv.ModRevision >= lastRevision {
			return all
		}
	}
	t.Fatalf("the watch ended before revision %d", lastRevision)
	return nil
}

// writeRandomHistory applies puts, range deletes, transactions and lease revocations.
func writeRandomHistory(t *testing.T, client *clientv3.Client, random *rand.Rand) {
	ctx := harness.NewContext(t)
	var leaseID clientv3.LeaseID
	for index := range 250 {
		key, value := fmt.Sprintf("key%02d", random.IntN(40)), strings.Repeat(fmt.Sprint(index), random.IntN(200))
		var err error
		switch choice := random.IntN(20); {
		case choice == 0 && leaseID != 0:
			_, err = client.Revoke(ctx, leaseID)
			leaseID = 0
		case choice <= 1:
			var granted *clientv3.LeaseGrantResponse
			granted, err = client.Grant(ctx, 600+int64(index))
			harness.RequireNoError(t, err)
			leaseID = granted.ID
		case choice <= 3:
			_, err = client.Delete(ctx, key[:4], clientv3.WithPrefix())
		case choice <= 7:
			_, err = client.Txn(ctx).Then(clientv3.OpPut(key+"/z", value), clientv3.OpDelete(key), clientv3.OpPut(key+"/a", "")).Commit()
		default:
			_, err = client.Put(ctx, key, value, clientv3.WithLease(leaseID))
		}
		harness.RequireNoError(t, err)
	}
}

func describeLeases(t *testing.T, client *clientv3.Client) (descriptions []string) {
	listed, err := client.Leases(harness.NewContext(t))
	harness.RequireNoError(t, err)
	for _, lease := range listed.Leases {
		response, err := client.TimeToLive(harness.NewContext(t), lease.ID, clientv3.WithAttachedKeys())
		harness.RequireNoError(t, err)
		slices.SortFunc(response.Keys, slices.Compare)
		descriptions = append(descriptions, fmt.Sprintf("%x %d %q", lease.ID, response.GrantedTTL, response.Keys))
	}
	return slices.Sorted(slices.Values(descriptions))
}

func newRootClient(t *testing.T, cluster *harness.Cluster) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), Username: "root", Password: "first", Logger: zap.NewNop()})
	harness.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// writeSourceState fills sourceCluster with history on both sides of a compaction, leases and enabled auth.
func writeSourceState(t *testing.T, sourceCluster *harness.Cluster) (compactRevision, lastRevision int64) {
	source, random, ctx := sourceCluster.NewClient(), rand.New(rand.NewPCG(1, 2)), harness.NewContext(t)
	writeRandomHistory(t, source, random)
	putKey(t, source, "deleted at the compact revision")
	deleted, err := source.Delete(ctx, "deleted at the compact revision")
	harness.RequireNoError(t, err)
	writeRandomHistory(t, source, random)
	compactRevision, lastRevision = deleted.Header.Revision, putKey(t, source, "last")
	_, err = source.Compact(ctx, compactRevision, clientv3.WithCompactPhysical())
	harness.RequireNoError(t, err)
	for _, command := range []string{
		"user add root:first", "user add agent:second", "user add certificate --no-password", "role add reader",
		"role grant-permission reader read key1 last0", "user grant-role agent reader", "user grant-role root root", "auth enable",
	} {
		harness.RunCommand(t, sourceCluster.NewEtcdctl(strings.Fields(command)...))
	}
	return compactRevision, lastRevision
}

// compareClusters checks that cluster has what writeSourceState wrote to sourceCluster. It then writes one key to cluster.
func compareClusters(t *testing.T, sourceCluster, cluster *harness.Cluster, compactRevision, lastRevision int64) {
	ctx := harness.NewContext(t)
	source, restored := newRootClient(t, sourceCluster), newRootClient(t, cluster)
	compareRevisions(t, source, restored, compactRevision, lastRevision)
	expected, actual := readEvents(t, source, compactRevision, lastRevision), readEvents(t, restored, compactRevision, lastRevision)
	if cluster.IsEtcd() {
		expected.Events[0].PrevKv = nil // etcd sends none at the compact revision.
	}
	if !proto.Equal(actual, expected) {
		t.Errorf("the %d restored events differ from the source's %d", len(actual.Events), len(expected.Events))
	}
	if _, err := restored.Get(ctx, "last", clientv3.WithRev(compactRevision-1)); !errors.Is(err, rpctypes.ErrCompacted) {
		t.Errorf("read below the compact revision: %v", err)
	}
	if expected, actual := describeLeases(t, source), describeLeases(t, restored); len(expected) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("leases %q, expected %q", actual, expected)
	}
	for _, command := range []string{"auth status --user=root:first", "user list --user=root:first", "role get reader --user=agent:second", "get last --user=agent:second"} {
		expected := harness.RunCommand(t, sourceCluster.NewEtcdctl(strings.Fields(command)...))
		if actual := harness.RunCommand(t, cluster.NewEtcdctl(strings.Fields(command)...)); actual != expected {
			t.Errorf("etcdctl %s printed %q, expected %q", command, actual, expected)
		}
	}
	if output, err := cluster.NewEtcdctl("get", "key0", "--user=agent:second").CombinedOutput(); !strings.Contains(string(output), "permission denied") {
		t.Errorf("a read without permission printed %q with error %v", output, err)
	}
	if revision := putKey(t, restored, "new"); revision != lastRevision+1 {
		t.Errorf("the first write has revision %d, expected %d", revision, lastRevision+1)
	}
}

func TestRestoredClusterEqualsItsSourceAtEveryRevision(t *testing.T) {
	t.Parallel()
	for name, useEtcd := range map[string]bool{"etcd": true, "steadykv": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sourceCluster := harness.StartCluster(t, harness.Options{UseEtcd: useEtcd, Arguments: []string{"--bcrypt-cost=4"}})
			compactRevision, lastRevision := writeSourceState(t, sourceCluster)
			cluster := harness.NewCluster(t, harness.Options{MemberCount: 3})
			restoreMembers(t, saveSnapshot(t, sourceCluster, "--user=root:first"), cluster.Members, "--bump-revision=0")
			cluster.StartMembers(cluster.Members...)
			compareClusters(t, sourceCluster, cluster, compactRevision, lastRevision)
		})
	}
}

func TestBackupUnderLoadHasEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	sourceCluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	source := sourceCluster.NewClient()
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for writer := range 8 {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				if _, err := source.Put(ctx, fmt.Sprint(writer, "/", index%20), strings.Repeat(fmt.Sprint(index), 500)); err != nil && ctx.Err() == nil {
					t.Errorf("write during the backup: %v", err)
				}
			}
		})
	}
	var acknowledged int64
	harness.WaitUntil(t, "the history has 1000 revisions", func() bool { acknowledged = putKey(t, source, "marker"); return acknowledged > 1000 })
	path := saveSnapshot(t, sourceCluster)
	cancel()

	cluster := harness.NewCluster(t, harness.Options{})
	restoreMembers(t, path, cluster.Members, "--bump-revision=0")
	cluster.StartMembers(cluster.Members...)
	restored := cluster.NewClient()
	revision := putKey(t, restored, "new") - 1
	if status := runSnapshotCommand(t, "status", path, "-w", "json"); revision < acknowledged || !strings.Contains(status, fmt.Sprintf(`"revision":%d,`, revision)) {
		t.Fatalf("restored revision %d and status %s; expected equal revisions of at least %d", revision, status, acknowledged)
	}
	compareRevisions(t, source, restored, revision-20, revision)
}

// https://github.com/etcd-io/etcd/issues/16028
func TestRevisionBumpEndsOldWatchesAsCompacted(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{nil, {"--mark-compacted"}, {"--bump-revision=1000000"}, {"--bump-revision=1000000", "--mark-compacted"}} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) { checkOldWatchEndsAsCompacted(t, flags) })
	}
}

func TestContradictoryBumpFlagsAreRejected(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{"--bump-revision=0 --mark-compacted", "--bump-revision=1 --mark-compacted=false"} {
		output, err := exec.Command(harness.BuildSteadykv(t), strings.Fields("snapshot restore absent.db "+flags)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "contradicts --bump-revision") {
			t.Errorf("%s printed %q with error %v, expected a refusal", flags, output, err)
		}
	}
}

func checkOldWatchEndsAsCompacted(t *testing.T, restoreFlags []string) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	client := cluster.NewClient()
	watch := client.Watch(harness.NewContext(t), "", clientv3.WithPrefix(), clientv3.WithRev(putKey(t, client, "saved")))
	path := saveSnapshot(t, cluster)
	lostRevision := putKey(t, client, "lost")
	for seenRevision := int64(0); seenRevision < lostRevision; {
		events := (<-watch).Events
		if len(events) == 0 {
			t.Fatalf("the watch ended after revision %d", seenRevision)
		}
		seenRevision = events[len(events)-1].Kv.ModRevision
	}
	cluster.Kill()
	restoreMembers(t, path, cluster.Members, restoreFlags...)
	cluster.StartMembers(cluster.Members...)
	if response := <-watch; !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Fatalf("the old watch got %+v, expected the compacted error", response)
	}
	if keys, revision := readKeys(t, client, 0), putKey(t, client, "new"); keys.Count != 1 || revision <= lostRevision {
		t.Fatalf("keys {%v} and revision %d; expected only the saved key and a revision above %d", keys, revision, lostRevision)
	}
}

func TestMembersWithDifferentDataDoNotFormACluster(t *testing.T) {
	t.Parallel()
	// The previous release reads only backups of its cluster version.
	source := harness.StartCluster(t, harness.Options{Arguments: []string{"--max-cluster-version=3"}})
	putKey(t, source.NewClient(), "first")
	first := saveSnapshot(t, source)
	putKey(t, source.NewClient(), "second")
	for name, prepareSecond := range map[string]func([]*harness.Member){
		"another file": func(members []*harness.Member) { restoreMembers(t, saveSnapshot(t, source), members) },
		"another bump": func(members []*harness.Member) {
			restoreMembers(t, first, members, "--bump-revision=1", "--mark-compacted")
		},
		"another release": func(members []*harness.Member) {
			harness.RunCommand(t, exec.Command(harness.PreviousRelease.Build(t), "snapshot", "restore", first,
				"--data-dir", members[0].DataDirectory, "--name", members[0].Name, "--initial-cluster", members[0].InitialCluster))
		},
		"no file": func([]*harness.Member) {},
	} {
		cluster := harness.NewCluster(t, harness.Options{MemberCount: 2})
		restoreMembers(t, first, cluster.Members[:1])
		prepareSecond(cluster.Members[1:])
		harness.RequireNoError(t, errors.Join(cluster.Members[0].Start(), cluster.Members[1].Start()))
		harness.WaitUntil(t, "a member reports that the second was restored from "+name, func() bool {
			return slices.ContainsFunc(cluster.Members, func(member *harness.Member) bool {
				return !member.IsRunning() && strings.Contains(member.ReadLogTail(4096), "restore every member from the same backup")
			})
		})
		cluster.Kill()
	}

	cluster := harness.NewCluster(t, harness.Options{MemberCount: 3})
	member := cluster.Members[0]
	restoreMembers(t, first, cluster.Members[:1])
	member.InitialCluster = member.Name + "=" + cluster.Members[1].PeerURL
	harness.RequireNoError(t, member.Start())
	harness.WaitUntil(t, "a member that was restored as one of three refuses to start alone", func() bool {
		return !member.IsRunning() && strings.Contains(member.ReadLogTail(4096), "--initial-cluster=")
	})
}

// On each of kubeadm's nodes, --initial-cluster lists the nodes that existed when it joined.
func TestRestoredMembersFormOneClusterWithKubeadmFlags(t *testing.T) {
	t.Parallel()
	source, cluster := harness.StartCluster(t, harness.Options{}), harness.NewCluster(t, harness.Options{MemberCount: 3})
	restoreMembers(t, saveSnapshot(t, source), cluster.Members)
	for i, member := range cluster.Members {
		member.InitialCluster = localcluster.FormatInitialCluster(cluster.Members[:i+1])
		if i > 0 {
			member.InitialClusterState = "existing"
		}
		harness.RequireNoError(t, member.Start())
		harness.WaitUntil(t, "the first member waits for the others", func() bool { return cluster.CountInLog(cluster.Members[0], "every initial member") > 0 })
	}
	cluster.WaitForMembers(cluster.Members...)
	cluster.WaitForLeader(cluster.Members...)
}

func TestRestoredMembersIgnoreFlagsThatListAReplacedNode(t *testing.T) {
	t.Parallel()
	source, cluster := harness.StartCluster(t, harness.Options{}), harness.NewCluster(t, harness.Options{MemberCount: 3})
	putKey(t, source.NewClient(), "saved")
	members := slices.Clone(cluster.Members)
	restoreMembers(t, saveSnapshot(t, source), members)
	replaced, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	members[0].InitialCluster = localcluster.FormatInitialCluster([]*harness.Member{members[0], replaced})
	members[1].InitialCluster = localcluster.FormatInitialCluster([]*harness.Member{members[0], replaced})
	members[2].InitialCluster, members[2].InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
	cluster.StartMembers(members...)
	if keys := readKeys(t, cluster.NewClient(members...), 0); keys.Count != 1 {
		t.Fatalf("keys are {%v}, expected the saved one", keys)
	}
}

func TestMembersRestoredAtNewAddressesIgnoreFlagsThatListFormerOnes(t *testing.T) {
	t.Parallel()
	source, cluster := harness.StartCluster(t, harness.Options{MemberCount: 3}), harness.NewCluster(t, harness.Options{MemberCount: 3})
	putKey(t, source.NewClient(), "saved")
	restoreMembers(t, saveSnapshot(t, source), cluster.Members)
	source.Kill()
	for i, member := range cluster.Members {
		member.InitialCluster = localcluster.FormatInitialCluster(source.Members[:i+1])
	}
	for range 2 {
		cluster.StartMembers(cluster.Members...)
		if keys := readKeys(t, cluster.NewClient(), 0); keys.Count != 1 {
			t.Fatalf("keys are {%v}, expected the saved one", keys)
		}
		cluster.Kill()
	}
}

func TestMemberRestoredWithoutListAcceptsCorrectedFlags(t *testing.T) {
	t.Parallel()
	source, cluster := harness.StartCluster(t, harness.Options{}), harness.NewCluster(t, harness.Options{MemberCount: 2})
	members, path := slices.Clone(cluster.Members), saveSnapshot(t, source)
	for _, member := range members {
		runSnapshotCommand(t, "restore", path, "--data-dir", member.DataDirectory, "--name", member.Name, "--initial-advertise-peer-urls", member.PeerURL)
	}
	absent, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	members[0].InitialCluster = localcluster.FormatInitialCluster([]*harness.Member{members[0], absent})
	harness.RequireNoError(t, members[0].Start())
	harness.WaitUntil(t, "the member waits for the absent one", func() bool { return cluster.CountInLog(members[0], "every initial member") > 0 })
	members[0].Kill()
	members[0].InitialCluster = members[1].InitialCluster
	cluster.StartMembers(members...)
}

func TestMemberAddedAfterAnExportAndRestoreReceivesTheState(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	client, path := cluster.NewClient(), filepath.Join(t.TempDir(), "exported")
	revision := putKey(t, client, "saved")
	expected := readKeys(t, client, revision)
	harness.RequireNoError(t, cluster.Terminate(harness.Timeout))
	runSnapshotCommand(t, "export", cluster.Members[0].DataDirectory, path)
	restoreMembers(t, path, cluster.Members)
	cluster.StartMembers(cluster.Members...)

	added, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	_, err = cluster.NewClient(cluster.Members[0]).MemberAdd(harness.NewContext(t), []string{added.PeerURL})
	harness.RequireNoError(t, err)
	cluster.StartMembers(added)
	if actual := readKeys(t, cluster.NewClient(added), 0); !proto.Equal(actual, expected) {
		t.Fatalf("the added member has {%v}, expected {%v}", actual, expected)
	}
	// The import moved the added member's revision from 1 past the bump.
	revision = putKey(t, client, "new")
	readEvents(t, cluster.NewClient(added), revision, revision)
}

// A member that joined its old cluster still has this flag in its manifest, and etcd ignores it after a restore.
func TestRestoredMembersFormAClusterDespiteStateExisting(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	putKey(t, cluster.NewClient(), "saved")
	path := saveSnapshot(t, cluster)
	cluster.Kill()
	restoreMembers(t, path, cluster.Members)
	for _, member := range cluster.Members[1:] {
		member.InitialClusterState = "existing"
	}
	cluster.StartMembers(cluster.Members...)
	if keys := readKeys(t, cluster.NewClient(), 0); keys.Count != 1 {
		t.Fatalf("keys are {%v}, expected the saved one", keys)
	}
}
