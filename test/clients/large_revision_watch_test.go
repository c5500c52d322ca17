package clients

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestIdleWatchAfterALargeRevisionSurvivesACompaction(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	cluster, ctx := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{fmt.Sprint("--max-txn-ops=", keyCount)}}), harness.NewContext(t)
	leader := cluster.WaitForLeader()
	writer, follower := cluster.NewClient(leader), cluster.ListOthers(leader)[0]
	var puts []clientv3.Op
	for index := range keyCount {
		puts = append(puts, clientv3.OpPut(fmt.Sprint("other/", index), ""))
	}
	require.Value(writer.Txn(ctx).Then(puts...).Commit())
	watch := cluster.NewClient(follower).Watch(ctx, "idle", clientv3.WithCreatedNotify())
	<-watch
	require.Value(writer.Put(ctx, "other", ""))
	require.Value(writer.Compact(ctx, require.Value(writer.Put(ctx, "other", "")).Header.Revision))
	time.Sleep(3 * time.Second) // The peers receive the idle record.
	killAndRestart(cluster, follower)
	require.Value(writer.Put(ctx, "idle", ""))
	if response := <-watch; len(response.Events) != 1 {
		t.Errorf("the watch has %d events and the error %v, expected the put", len(response.Events), response.Err())
	}
}
