package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/storage/backup"
	"steadykv.example/steadykv/test/harness"
)

const (
	overlapPrefix   = "overlap/"
	overlapKeyCount = 60
)

// change is a comparable summary of a KeyValue. version is 0 for a deletion.
type change struct {
	key                                  string
	modRevision, createRevision, version int64
	valueHash                            uint64
}

func summarizeChange(keyValue *mvccpb.KeyValue) change {
	return change{string(keyValue.Key), keyValue.ModRevision, keyValue.CreateRevision, keyValue.Version, xxhash.Sum64(keyValue.Value)}
}

// listLiveKeys returns the state that changes produce at revision, in key order.
func listLiveKeys(changes []change, revision int64) []change {
	latest := map[string]change{}
	for _, current := range changes {
		if current.modRevision <= revision {
			latest[current.key] = current
		}
	}
	maps.DeleteFunc(latest, func(_ string, current change) bool { return current.version == 0 })
	return slices.SortedFunc(maps.Values(latest), compareChanges)
}

func compareChanges(a, b change) int {
	return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.modRevision, b.modRevision))
}

func selectChanges(changes []change, firstRevision, lastRevision int64) []change {
	return slices.DeleteFunc(slices.Clone(changes), func(current change) bool {
		return current.modRevision < firstRevision || current.modRevision > lastRevision
	})
}

// overlapRun collects answers, which are compared with one complete watch at the end.
type overlapRun struct {
	t *testing.T
	// watchedRevision is the progress of that watch, which no compaction overtakes.
	watchedRevision, compactRevision atomic.Int64

	mutex     sync.Mutex
	responses map[string][]response
}

type response struct {
	actual      []change
	getExpected func(reference []change) []change
}

func (r *overlapRun) recordResponse(kind string, actual []change, getExpected func([]change) []change) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.responses[kind] = append(r.responses[kind], response{actual, getExpected})
}

func (r *overlapRun) chooseRevision() int64 {
	first := r.compactRevision.Load()
	return first + rand.N(max(r.watchedRevision.Load()-first, 1))
}

func (r *overlapRun) writeKey(ctx context.Context, client *clientv3.Client) {
	key, value := fmt.Sprint(overlapPrefix, rand.N(overlapKeyCount)), harness.NewRandomValue(rand.N(16<<10))
	put := clientv3.OpPut(key, value)
	operations := []clientv3.Op{
		put, put, clientv3.OpPut(key, "", clientv3.WithIgnoreValue()), clientv3.OpPut(key, "", clientv3.WithIgnoreValue()),
		clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value(key), ">", value)}, []clientv3.Op{clientv3.OpDelete(key, clientv3.WithPrefix())}, []clientv3.Op{put}),
	}
	_, _ = client.Do(ctx, operations[rand.N(len(operations))]) // The reference watch shows the outcome.
}

func (r *overlapRun) compactHistory(ctx context.Context, client *clientv3.Client) {
	r.compactRevision.Store(r.chooseRevision())
	_, _ = client.Compact(ctx, r.compactRevision.Load())
}

func (r *overlapRun) readRange(ctx context.Context, client *clientv3.Client) {
	revision := r.chooseRevision()
	response, err := client.Get(ctx, overlapPrefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
	if errors.Is(err, rpctypes.ErrCompacted) && revision >= r.compactRevision.Load() {
		r.t.Errorf("revision %d is reported as compacted before any such compaction", revision)
	}
	if err != nil {
		return
	}
	var actual []change
	for _, keyValue := range response.Kvs {
		actual = append(actual, summarizeChange(keyValue))
	}
	r.recordResponse("range", actual, func(reference []change) []change { return listLiveKeys(reference, revision) })
}

func (r *overlapRun) readWatch(ctx context.Context, client *clientv3.Client) {
	revision := r.chooseRevision()
	var actual []change
	for response := range client.Watch(ctx, overlapPrefix, clientv3.WithPrefix(), clientv3.WithRev(revision)) {
		if response.CompactRevision > r.compactRevision.Load() {
			r.t.Errorf("a watch reports the compact revision %d before any such compaction", response.CompactRevision)
		}
		for _, event := range response.Events {
			actual = append(actual, summarizeChange(event.Kv))
		}
	}
	if len(actual) > 0 {
		r.recordResponse("watch", actual, func(reference []change) []change {
			return selectChanges(reference, revision, actual[len(actual)-1].modRevision)
		})
	}
}

func (r *overlapRun) readBackup(ctx context.Context, client *clientv3.Client) {
	if content, err := downloadBackup(ctx, client); err == nil {
		if err := r.restoreBackup(content); err != nil {
			r.t.Errorf("restore a backup: %v", err)
		}
	}
}

func (r *overlapRun) restoreBackup(content []byte) error {
	directory := r.t.TempDir()
	defer os.RemoveAll(directory)
	options := backup.RestoreOptions{Source: backup.Source{Path: filepath.Join(directory, "backup")}, Directory: filepath.Join(directory, "data")}
	if err := os.WriteFile(options.Source.Path, content, 0o600); err != nil {
		return err
	}
	if _, err := backup.Restore(context.Background(), options); err != nil {
		return err
	}
	// A member that the test is starting inherits the restore's lock until its exec.
	store, err := storage.Open(storage.Config{Directory: options.Directory})
	for ; errors.Is(err, vfs.ErrLocked); store, err = storage.Open(storage.Config{Directory: options.Directory}) {
		time.Sleep(10 * time.Millisecond)
	}
	if err != nil {
		return err
	}
	defer store.CloseWithoutFlush()
	view := store.Machine().Store().OpenView()
	defer view.Close()
	var actual []change
	err = view.ScanVersions(true, func(version mvcc.Version) error {
		actual = append(actual, change{string(version.Key), version.ModRevision, version.CreateRevision, version.Version, xxhash.Sum64(version.Value)})
		return nil
	})
	r.recordResponse("backup", actual, func(reference []change) []change {
		expected := slices.Concat(listLiveKeys(reference, view.CompactRevision()-1), selectChanges(reference, view.CompactRevision(), view.Revision()))
		slices.SortFunc(expected, compareChanges)
		return expected
	})
	return err
}

// Backups, compactions, cleaning, value loading, imports and backfills overlap, and each restarted member takes over.
func TestOverlappingMaintenanceChangesNoResponse(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	r := &overlapRun{t: t, responses: map[string][]response{}}
	r.compactRevision.Store(1)
	var clients []*clientv3.Client
	for _, member := range cluster.Members {
		clients = append(clients, cluster.NewClient(member))
	}
	var reference []change
	var watcher, workers sync.WaitGroup
	defer workers.Wait()
	watchContext, stopWatcher := context.WithCancel(t.Context())
	defer stopWatcher()
	ctx, stopWorkers := context.WithCancel(watchContext)
	defer stopWorkers()
	// The first member is never stopped.
	responses := cluster.NewClient(cluster.Members[0]).Watch(watchContext, overlapPrefix, clientv3.WithPrefix(), clientv3.WithRev(1))
	watcher.Go(func() {
		for response := range responses {
			for _, event := range response.Events {
				reference = append(reference, summarizeChange(event.Kv))
				r.watchedRevision.Store(event.Kv.ModRevision)
			}
		}
	})
	for interval, step := range map[time.Duration]func(context.Context, *clientv3.Client){
		time.Millisecond: r.writeKey, 20 * time.Millisecond: r.readRange, 50 * time.Millisecond: r.readWatch, 200 * time.Millisecond: r.readBackup,
	} {
		for _, client := range clients {
			workers.Go(func() { repeatStep(ctx, interval, step, client) })
		}
	}
	workers.Go(func() { repeatStep(ctx, 700*time.Millisecond, r.compactHistory, clients[0]) })

	r.restartMembers(cluster)
	harness.WaitUntil(t, "a range, a watch and a backup have succeeded", func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return len(r.responses) == 3
	})
	stopWorkers()
	workers.Wait()
	lastRevision := putThroughMember(t, cluster, cluster.Members[0], overlapPrefix, nil)
	harness.WaitUntil(t, "the reference watch is complete", func() bool { return r.watchedRevision.Load() >= lastRevision })
	stopWatcher()
	watcher.Wait()
	for kind, replies := range r.responses {
		t.Logf("%d answers of kind %s", len(replies), kind)
		for _, current := range replies {
			if expected := current.getExpected(reference); !slices.Equal(current.actual, expected) {
				t.Fatalf("a %s has %v, expected %v", kind, current.actual, expected)
			}
		}
	}
	for _, member := range cluster.Members {
		if cluster.CountInLog(member, corruptionMessage)+cluster.CountInLog(member, "different state hash")+cluster.CountInLog(member, "skipped a rejected") > 0 {
			t.Errorf("%s has an intact disk, but reported damage", member.Name)
		}
	}
}

func repeatStep(ctx context.Context, interval time.Duration, step func(context.Context, *clientv3.Client), client *clientv3.Client) {
	for wait.Sleep(ctx, interval) == nil {
		stepContext, cancel := context.WithTimeout(ctx, time.Second)
		step(stepContext, client)
		cancel()
	}
}

func (r *overlapRun) restartMembers(cluster *harness.Cluster) {
	for round := range 4 {
		member := cluster.Members[1+round%2]
		member.Kill()
		if round == 2 {
			harness.RequireNoError(r.t, member.Erase())
		}
		// These writes exceed the log in memory.
		revision := r.watchedRevision.Load() + 300
		harness.WaitUntil(r.t, "the writes continue", func() bool { return r.watchedRevision.Load() >= revision })
		startWithoutWaiting(r.t, member)
		time.Sleep(rand.N(300 * time.Millisecond))
		member.Kill()
		cluster.StartMembers(member)
		cluster.MoveLeader(member)
	}
	if cluster.CountInLog(cluster.Members[1], importMessage) == 0 {
		r.t.Error("no import has finished")
	}
}
