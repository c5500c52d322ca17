package compat

import (
	"maps"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/test/harness"
)

// The watch checkers of the simulator, the fault tests and the benchmark accept a
// missing prev_kv only where this test finds it missing on both servers.
func TestPreviousValuesAtCompactRevision(t *testing.T) {
	t.Parallel()
	pair := startServerPair(t, harness.Etcd37)
	for _, server := range []struct {
		name       string
		connection *grpc.ClientConn
		expected   map[string]string
	}{
		{"etcd", pair.etcd, map[string]string{"put": "", "deleted": "", "later": "old"}},
		{"steadykv", pair.members[0], map[string]string{"put": "", "deleted": "old", "later": "old"}},
	} {
		kv := clientv3.NewKVFromKVClient(pb.NewKVClient(server.connection), nil)
		commitTxn := func(operations ...clientv3.Op) (revision int64) {
			response, err := kv.Txn(harness.NewContext(t)).Then(operations...).Commit()
			harness.RequireNoError(t, err)
			return response.Header.Revision
		}
		commitTxn(clientv3.OpPut("put", "old"), clientv3.OpPut("deleted", "old"), clientv3.OpPut("later", "old"))
		compactRevision := commitTxn(clientv3.OpPut("put", "new"), clientv3.OpDelete("deleted"))
		lastRevision := commitTxn(clientv3.OpPut("later", "new"))
		checkPreviousValues := func(phase string, expected map[string]string) {
			w := openWatchStream(t, server.connection)
			watchID := w.createWatch(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("z"), StartRevision: compactRevision, PrevKv: true}).WatchId
			w.waitForProgress(lastRevision)
			actual := map[string]string{}
			for _, event := range w.events[watchID] {
				actual[string(event.Kv.Key)] = string(event.PrevKv.GetValue())
			}
			if !maps.Equal(actual, expected) {
				t.Errorf("%s %s: the previous values are %q, expected %q", server.name, phase, actual, expected)
			}
		}
		checkPreviousValues("before the compaction", map[string]string{"put": "old", "deleted": "old", "later": "old"})
		_, err := kv.Compact(harness.NewContext(t), compactRevision, clientv3.WithCompactPhysical())
		harness.RequireNoError(t, err)
		checkPreviousValues("after the compaction", server.expected)
	}
}
