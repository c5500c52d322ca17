package quota

import (
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/test/harness"
)

// A restart loads no superseded value.
func TestWriteWithOversizedResponseIsRejectedAfterARestart(t *testing.T) {
	f := startFixture(t, []machine{{memoryBytes: 1 << 30}})
	putValue := func(key, value string) (revision int64) {
		response, err := f.client.Put(harness.NewContext(t), key, value)
		harness.RequireNoError(t, err)
		return response.Header.Revision
	}
	countCheckpoints := func() float64 { return f.ReadMetric(f.Members[0], "steadykv_checkpoints_total") }
	for range 12 {
		putValue("garbage", harness.NewRandomValue(1<<20))
	}
	revision := putValue("large", strings.Repeat("v", 1_400_000))
	putValue("large", "")
	checkpointCount := countCheckpoints()
	_, err := f.client.Compact(harness.NewContext(t), revision)
	harness.RequireNoError(t, err)
	harness.WaitUntil(t, "a checkpoint is written", func() bool { return countCheckpoints() > checkpointCount })
	f.restartMembers()

	expectedRevision := f.readKeptKey(f.client)
	gets := slices.Repeat([]clientv3.Op{clientv3.OpGet("large", clientv3.WithRev(revision))}, 120)
	_, err = f.client.Txn(harness.NewContext(t)).Then(append(gets, clientv3.OpPut("other", ""))...).Commit()
	if actualRevision := f.readKeptKey(f.client); status.Code(err) != codes.ResourceExhausted || actualRevision != expectedRevision {
		t.Errorf("the Txn ended with %v at revision %d, expected ResourceExhausted at revision %d", err, actualRevision, expectedRevision)
	}
}
