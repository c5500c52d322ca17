package quota

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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

func TestFullMembersOfEqualSizeRestartWithALargeResidentSet(t *testing.T) {
	f := startFixture(t, slices.Repeat([]machine{{memoryBytes: 128 << 20}}, 3))
	f.fillStore(newPuts(8, 0, 0, 4000), 10_000)
	for _, member := range f.Members {
		// The garbage of the replay then takes the resident set beyond 85% of the limit.
		member.Environment = append(slices.Clone(member.Environment), "GOGC=off")
	}
	f.restartMembers()
}

func TestMemberThatIsOutOfMemoryCountsAsFull(t *testing.T) {
	// maxResponseAge exceeds the time for which a member uses a peer's last quota level.
	const keyBytes, smallBytes, mediumBytes, maxResponseAge = 4000, 64 << 20, 256 << 20, 4 * time.Second
	f := startFixture(t, []machine{{memoryBytes: smallBytes}, {memoryBytes: mediumBytes}, {}})
	f.client = f.NewClient(f.Members[2])
	if leader := f.WaitForLeader(); leader != f.Members[2] {
		_, err := f.NewClient(leader).MoveLeader(harness.NewContext(t), f.GetMemberID(f.Members[2]))
		harness.RequireNoError(t, err)
	}
	f.requireWrites(newPuts(8, 0, keyBytes, 0), smallBytes*5/8/keyBytes/8)
	harness.WaitUntil(t, "the small member is out of memory", func() bool { return f.ReadStatus(f.Members[0]).Phase == "out of memory" })
	time.Sleep(maxResponseAge)
	if _, err := f.runWrites(newPuts(8, 0, keyBytes, 0), mediumBytes/4/keyBytes/8); !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Errorf("no NOSPACE alarm although only one voter is within its quota: err=%v, errors=%q", err, f.ReadStatus(f.Members[1]).Errors)
	}
}
