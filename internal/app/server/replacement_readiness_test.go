package server

import (
	"crypto/rand"
	"net/http"
	"os"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/testing/require"
)

// The log exceeds --max-unsynced-bytes, so the member catches up in routing.ModeForward.
func TestErasedMemberIsReadyOnlyWithDurableData(t *testing.T) {
	t.Parallel()
	leader, followers := findLeader(startCluster(t, 3, "--max-unsynced-bytes=16777216"))
	client, value := newClient(leader), make([]byte, 1<<20)
	require.Value(rand.Read(value))
	for range 32 {
		require.Value(client.Put(newContext(t), "key", string(value)))
	}
	commitIndex, erased := leader.getStatus().CommitIndex, followers[0]
	_ = erased.stop()
	if err := os.RemoveAll(erased.getDataDirectory()); err != nil {
		t.Fatal(err)
	}
	erased.start()
	waitUntil(t, "the wiped member answers", func() bool { return erased.getStatus().Phase != "" })
	erased.setFaults(api.Faults{Disk: vfs.DiskFault{SyncDelay: 200 * time.Millisecond}})
	waitUntil(t, "every readiness signal passes", func() bool {
		var signals []string
		select {
		case <-erased.ready:
			signals = append(signals, "READY=1")
		default:
		}
		for _, path := range []string{"/health", "/readyz"} {
			if code, _ := erased.request(http.MethodGet, path, ""); code == http.StatusOK {
				signals = append(signals, path)
			}
		}
		if status := erased.getStatus(); len(signals) > 0 && (status.DurableIndex < commitIndex || status.DiskStatus != raft.DiskVerified.String()) {
			t.Fatalf("%v passed with a %s disk at index %d, expected a verified one at %d", signals, status.DiskStatus, status.DurableIndex, commitIndex)
		}
		return len(signals) == 3
	})
}
