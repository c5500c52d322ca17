package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

func TestLaggingMemberRejectsNoTxnForTheCostOfDeletedKeys(t *testing.T) {
	const keyCount, valueBytes, compareCount = 10, 1 << 20, 120
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	leader := cluster.WaitForLeader()
	lagging := cluster.ListOthers(leader)[0]
	leaderClient, laggingClient, ctx := cluster.NewClient(leader), cluster.NewClient(lagging), harness.NewContext(t)
	for index := range keyCount {
		_, err := laggingClient.Put(ctx, fmt.Sprint("large/", index), string(make([]byte, valueBytes)))
		harness.RequireNoError(t, err)
	}
	compares := slices.Repeat([]clientv3.Cmp{clientv3.Compare(clientv3.Value("large/"), "=", "done").WithPrefix()}, compareCount)
	commit := func() error {
		_, err := laggingClient.Txn(ctx).If(compares...).Else(clientv3.OpPut("result", "")).Commit()
		return err
	}
	if commit() == nil {
		t.Fatal("the Txn succeeded before the delete, expected a rejection for its cost")
	}
	cluster.SetFault(leader, harness.Fault{Link: transport.LinkFault{Delay: 80 * time.Millisecond, Peers: []uint64{cluster.GetMemberID(lagging)}}})
	_, err := leaderClient.Delete(ctx, "large/", clientv3.WithPrefix())
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, commit())
}
