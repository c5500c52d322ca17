package server

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/storage/backup"
	"steadykv.example/steadykv/internal/testing/require"
)

// startWithoutHistory erases receiver and returns once it has the current state
// and a backfill that cannot finish: first its links are slow, and then its disk hangs.
func startWithoutHistory(receiver *testMember, sources []*testMember) {
	t, slowLink := receiver.t, transport.LinkFault{BytesPerSecond: 2 << 20, Peers: []uint64{receiver.getStatus().ID}}
	assertError(t, "result of Run", receiver.stop(), nil)
	if err := os.RemoveAll(receiver.getDataDirectory()); err != nil {
		t.Fatal(err)
	}
	for _, source := range sources {
		source.setFaults(api.Faults{Link: slowLink})
	}
	receiver.start()
	receiver.waitForMode(routing.ModeServe)
	receiver.setFaults(api.Faults{Disk: vfs.DiskFault{Hang: true}})
	t.Cleanup(func() { receiver.setFaults(api.Faults{}) })
	for _, source := range sources {
		source.setFaults(api.Faults{})
	}
	receiver.waitForMode(routing.ModeServe)
}

func TestHistoryIsServedDuringItsBackfill(t *testing.T) {
	t.Parallel()
	// The history exceeds the 16 MiB that a backfill accepts without a sync.
	const versionCount, valueBytes = 128, 256 << 10
	members := startCluster(t, 3, "--max-log-bytes=65536")
	leader, followers := findLeader(members)
	writer, receiver := newClient(leader), followers[0]
	values := map[int64]string{}
	for range versionCount {
		value := make([]byte, valueBytes)
		rand.Read(value)
		values[require.Value(writer.Put(newContext(t), "a", string(value))).Header.Revision] = string(value)
	}
	startWithoutHistory(receiver, []*testMember{leader, followers[1]})

	client := newClient(receiver)
	assertForwarded := func(description string, call func()) {
		before := receiver.getCounter("steadykv_client_forwarded_total")
		call()
		if receiver.getCounter("steadykv_client_forwarded_total") == before {
			t.Errorf("%s was not forwarded", description)
		}
	}
	assertForwarded("Range", func() {
		for revision, expected := range values {
			if string(require.Value(client.Get(newContext(t), "a", clientv3.WithRev(revision))).Kvs[0].Value) != expected {
				t.Errorf("Range returned a wrong value at revision %d", revision)
			}
		}
	})
	assertForwarded("RangeStream", func() {
		stream := require.Value(pb.NewKVClient(receiver.dial()).RangeStream(newContext(t), &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), Revision: 2}))
		if string(require.Value(stream.Recv()).RangeResponse.Kvs[0].Value) != values[2] {
			t.Error("RangeStream returned a wrong value")
		}
	})
	assertForwarded("Txn", func() {
		response := require.Value(client.Txn(newContext(t)).Then(clientv3.OpPut("b", ""), clientv3.OpGet("a", clientv3.WithRev(2))).Commit())
		if response.Header.Revision != versionCount+2 || string(response.Responses[1].GetResponseRange().Kvs[0].Value) != values[2] {
			t.Errorf("Txn returned a wrong value, or revision %d, expected %d", response.Header.Revision, versionCount+2)
		}
	})
	receiveRevisions(t, client.Watch(newContext(t), "a", clientv3.WithRev(2)), 2, versionCount+1)
	assertForwarded("Snapshot", func() {
		path := filepath.Join(t.TempDir(), "backup")
		if err := os.WriteFile(path, require.Value(io.ReadAll(require.Value(client.SnapshotWithVersion(newContext(t))).Snapshot)), 0o600); err != nil {
			t.Fatal(err)
		}
		if summary := require.Value(backup.Inspect(newContext(t), backup.Source{Path: path})); summary.VersionCount != versionCount+1 {
			t.Errorf("the backup has %d versions, expected %d", summary.VersionCount, versionCount+1)
		}
	})
}
