package faults

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

func TestMembersWithLargeStoresAnnounceTheirTrims(t *testing.T) {
	const txnCount, putCount = 2400, 128
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	client, observer := cluster.NewClient(), cluster.Members[0]
	var revision int64
	putKeys := func(txnIndex int) {
		var puts []clientv3.Op
		for index := range putCount {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("%d/%d", txnIndex, index), "value"))
		}
		response, err := client.Txn(t.Context()).Then(puts...).Commit()
		harness.RequireNoError(t, err)
		revision = response.Header.Revision
	}
	for txnIndex := range txnCount {
		putKeys(txnIndex)
	}
	var compactedAt time.Time
	claimants := map[uint64]bool{}
	harness.WaitUntil(t, "a member has seen the claims of all members", func() bool {
		hasClaim := false
		for _, member := range cluster.ReadStatus(observer).Members {
			if member.Health.Report.ClaimsMaintenance {
				claimants[member.ID], hasClaim = true, true
			}
		}
		if !hasClaim && time.Since(compactedAt) > time.Second {
			putKeys(0)
			_, err := client.Compact(t.Context(), revision)
			harness.RequireNoError(t, err)
			compactedAt = time.Now()
		}
		return len(claimants) == len(cluster.Members)
	})
}
