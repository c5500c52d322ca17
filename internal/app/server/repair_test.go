package server

import (
	"bytes"
	"context"
	"crypto/rand"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
)

// corruptValue inverts one byte of each copy of value in the segments of a stopped member.
func corruptValue(m *testMember, value []byte) {
	count := 0
	for _, path := range require.Value(filepath.Glob(filepath.Join(m.getDataDirectory(), "member", "segments", "*"))) {
		content := require.Value(os.ReadFile(path))
		if offset := bytes.Index(content, value[:32]); offset >= 0 {
			content[offset] ^= 0xff
			count++
			if err := os.WriteFile(path, content, 0o600); err != nil {
				m.t.Fatal(err)
			}
		}
	}
	if count == 0 {
		m.t.Fatalf("no segment of %s has the value", m.name)
	}
}

// The test is not parallel, because it counts goroutines.
func TestRepairUnderOpenCallsLeavesNoGoroutine(t *testing.T) {
	// The first use of os/signal starts one goroutine for the rest of the process.
	_, stopNotifications := signal.NotifyContext(t.Context(), syscall.SIGCONT)
	defer stopNotifications()
	initialCount := runtime.NumGoroutine()
	t.Run("repair", testRepairUnderOpenCalls)
	defer func() {
		if t.Failed() {
			_ = pprof.Lookup("goroutine").WriteTo(t.Output(), 1)
		}
	}()
	waitUntil(t, "the members' goroutines have ended", func() bool { return runtime.NumGoroutine() <= initialCount })
}

func testRepairUnderOpenCalls(t *testing.T) {
	members := startCluster(t, 3, "--segment-bytes=262144")
	leader, followers := findLeader(members)
	ctx, writer, corrupted := newContext(t), newClient(leader), followers[0]
	putRandomValue := func(key string) []byte {
		value := make([]byte, 64<<10)
		rand.Read(value)
		require.Value(writer.Put(ctx, key, string(value)))
		return value
	}
	// A restart reads no old version below the checkpoint, so only a client's read finds this one corrupted.
	oldValue := putRandomValue("z")
	for corrupted.getCounter("steadykv_checkpoints_total") < 3 {
		putRandomValue("z")
	}
	// A backup cannot fit these values into its stream's window, and blocks.
	for range 64 {
		putRandomValue("large")
	}
	assertError(t, "result of Run", corrupted.stop(), nil)
	corruptValue(corrupted, oldValue)
	startMembers([]*testMember{corrupted})

	client := newClient(corrupted)
	firstRevision := require.Value(client.Put(ctx, "a", "")).Header.Revision
	watch := client.Watch(ctx, "a", clientv3.WithRev(firstRevision))
	renewals := require.Value(client.KeepAlive(ctx, require.Value(client.Grant(ctx, 60)).ID))
	require.Value(require.Value(pb.NewMaintenanceClient(corrupted.dial()).Snapshot(ctx, &pb.SnapshotRequest{})).Recv())
	callsCtx, stopCalls := context.WithCancel(ctx)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stopCalls()
	acknowledgedCount, unknownCount := int64(1), int64(0)
	for _, call := range []func(){
		func() {
			if _, err := client.Put(ctx, "a", ""); err == nil {
				acknowledgedCount++
			} else {
				unknownCount++
			}
		},
		func() { _, _ = client.Get(callsCtx, "large") },
		func() { corrupted.request(http.MethodGet, "/metrics", "") },
		func() { corrupted.request(http.MethodPost, "/v3/kv/range", `{"key":"YQ=="}`) },
	} {
		callers.Go(func() {
			for callsCtx.Err() == nil {
				call()
			}
		})
	}

	if actual := require.Value(client.Get(ctx, "z", clientv3.WithRev(2))).Kvs[0].Value; !bytes.Equal(actual, oldValue) {
		t.Error("the corrupt value was served")
	}
	waitUntil(t, "the member serves after its repair", func() bool {
		_, metrics := corrupted.request(http.MethodGet, "/metrics", "")
		return strings.Contains(metrics, "\nsteadykv_serving_mode 0\n") && strings.Contains(metrics, "\nsteadykv_repaired_values_total 1\n")
	})
	stopCalls()
	callers.Wait()
	last := require.Value(client.Get(ctx, "a")).Kvs[0]
	if last.Version < acknowledgedCount || last.Version > acknowledgedCount+unknownCount {
		t.Errorf("version is %d after %d acknowledged puts and %d with an unknown outcome", last.Version, acknowledgedCount, unknownCount)
	}
	receiveRevisions(t, watch, firstRevision, last.ModRevision)
	if <-renewals == nil {
		t.Error("the lease was lost")
	}
}
