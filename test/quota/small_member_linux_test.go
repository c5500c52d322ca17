package quota

import (
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/bench/testbed"
	"steadykv.example/steadykv/test/harness"
)

func TestMemberWithTooLittleMemoryLeavesServiceAndReturnsWithMore(t *testing.T) {
	const limitBytes, keyBytes, descriptorCount = 256 << 20, 4000, 1024
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, ConfigureMember: func(member *harness.Member) {
		if member.Index > 0 {
			return
		}
		removeCgroup, err := testbed.LimitMember(member, limitBytes, descriptorCount)
		if err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { harness.RequireNoError(t, removeCgroup()) })
	}})
	small := cluster.Members[0]
	f := &fixture{t: t, Cluster: cluster, client: cluster.NewClient(cluster.ListOthers(small)...)}
	leader := cluster.WaitForLeader()
	if leader == small {
		_, err := cluster.NewClient(small).MoveLeader(harness.NewContext(t), cluster.GetMemberID(cluster.Members[1]))
		harness.RequireNoError(t, err)
	}
	const putCount, writeCount = 8, limitBytes * 5 / 4 / keyBytes / 8
	f.requireWrites(newPuts(putCount, 0, keyBytes, 0), writeCount)
	for start := 1; start <= 3; start++ {
		harness.WaitUntil(t, "the member says that it lacks memory", func() bool {
			status := cluster.ReadStatus(small)
			return status.Phase == "out of memory" && strings.Contains(strings.Join(status.Errors, ""), "limit of 256 MiB")
		})
		if count := cluster.CountInLog(small, "too little memory"); count != start {
			t.Errorf("the log names the shortage %d times, expected %d", count, start)
		}
		if _, err := small.Request(harness.NewContext(t), "GET", "/readyz", nil); err == nil {
			t.Error("the member is ready")
		}
		harness.RequireNoError(t, small.Terminate(time.Minute))
		if start == 3 {
			small.CommandPrefix = nil
		}
		harness.RequireNoError(t, small.Start())
	}
	cluster.WaitForMembers(small)
	response, err := cluster.NewClient(small).Get(harness.NewContext(t), fillPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil || response.Count != putCount*writeCount || cluster.CountInLog(small, "quarantine") > 0 {
		t.Errorf("Get returned %v, %v, expected %d keys and no quarantine", response, err, putCount*writeCount)
	}
}
