package clients

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

func TestWatchThatFiltersOutALargeDeletionResumesAfterItsCreation(t *testing.T) {
	t.Parallel()
	const batchCount, keysPerBatch = 80, 128
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	member := cluster.WaitForLeader()
	ctx, client := harness.NewContext(t), cluster.NewClient()
	for batchIndex := range batchCount {
		var puts []clientv3.Op
		for index := range keysPerBatch {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("key/%d/%d", batchIndex, index), "before"))
		}
		_, err := client.Txn(ctx).Then(puts...).Commit()
		harness.RequireNoError(t, err)
	}
	filtered := client.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithFilterDelete(), clientv3.WithCreatedNotify())
	<-filtered
	// The event of this watch shows that the member has dispatched the deletion.
	unfiltered := client.Watch(ctx, "key/0/0")
	_, err := client.Delete(ctx, "key/", clientv3.WithPrefix())
	harness.RequireNoError(t, err)
	<-unfiltered
	harness.RequireNoError(t, member.Terminate(time.Minute))
	harness.RequireNoError(t, member.Restart())
	_, err = cluster.NewClient(cluster.WaitForLeader()).Put(ctx, "key/new", "after")
	harness.RequireNoError(t, err)
	response := <-filtered
	for response.IsProgressNotify() {
		response = <-filtered
	}
	if len(response.Events) != 1 || string(response.Events[0].Kv.Value) != "after" {
		t.Fatalf("%d events, expected only the put after the watch's creation: %v", len(response.Events), response.Err())
	}
}
