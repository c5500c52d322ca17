package faults

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

func TestHeartbeatIntervalAloneKeepsTheLeader(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--heartbeat-interval=500"}})
	// A lack of CPU time can change the leader in any one attempt.
	harness.WaitUntil(t, "a term lasts for 5 s", func() bool {
		term := readTerm(t, cluster)
		time.Sleep(5 * time.Second)
		return readTerm(t, cluster) == term
	})
}

func TestLeaderMovesWhileAllDisksAreSlow(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.Options{MemberCount: 3}), t.Context()
	for _, member := range cluster.Members {
		cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{SyncDelay: 150 * time.Millisecond}})
	}
	client := cluster.NewClient()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			go func() { _, _ = client.Put(ctx, "key", "") }()
		}
	}()
	// A lack of CPU time can change the leader, or degrade the successor, in any one attempt.
	harness.WaitUntil(t, "move-leader succeeds", func() bool {
		time.Sleep(2 * time.Second)
		leader := cluster.WaitForLeader()
		_, err := cluster.NewClient(leader).MoveLeader(harness.NewContext(t), cluster.GetMemberID(cluster.ListOthers(leader)[0]))
		t.Logf("move-leader: err=%v", err)
		return err == nil
	})
}

func TestMemberUsesARelayToAnUnknownLeader(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 4})
	absent, voters := cluster.Members[0], cluster.Members[1:]
	absentIDs := []uint64{cluster.GetMemberID(absent)}
	harness.RequireNoError(t, absent.Terminate(harness.Timeout))
	added := joinAsKubeadm(t, cluster, voters)
	// The added member is refused as isolated until its links are up.
	cluster.MoveLeader(added)
	cluster.SetFault(added, harness.Fault{Link: transport.LinkFault{BlockedIn: absentIDs, BlockedOut: absentIDs}})
	startWithoutWaiting(t, absent)
	cluster.WaitForStatus(absent, "has the new membership", func(status harness.Status) bool { return len(status.Members) == 5 && status.Mode == "serve" })
}

// A lack of CPU time can change the leader in any one attempt. Each has a new cluster, because degraded members replace no leader.
func TestLargeWriteKeepsTheLeader(t *testing.T) {
	t.Parallel()
	const maxAttemptCount = 15
	hasKeptLeader := false
	for attempt := 0; attempt < maxAttemptCount && !hasKeptLeader; attempt++ {
		t.Run(fmt.Sprint("attempt", attempt), func(t *testing.T) {
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
			for _, member := range cluster.Members {
				cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{BytesPerSecond: 4 << 20}})
			}
			client, term := cluster.NewClient(cluster.WaitForLeader()), readTerm(t, cluster)
			_, err := client.Put(harness.NewContext(t), "key", harness.NewRandomValue(1400<<10))
			current := readTerm(t, cluster)
			t.Logf("terms %d to %d, err=%v", term, current, err)
			hasKeptLeader = err == nil && current == term
		})
	}
	if !hasKeptLeader {
		t.Errorf("the term rose or the put failed in each of %d attempts", maxAttemptCount)
	}
}

func TestLargePutsThatSaturateSlowLinksKeepTheLeader(t *testing.T) {
	t.Parallel()
	// duration is three times that for which a large write excuses any queue.
	const duration = 21 * time.Second
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	for _, member := range cluster.Members {
		cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{BytesPerSecond: 4 << 20}})
	}
	client, term, value := cluster.NewClient(cluster.WaitForLeader()), readTerm(t, cluster), harness.NewRandomValue(1<<20)
	for startTime := time.Now(); time.Since(startTime) < duration; {
		_, err := client.Put(harness.NewContext(t), "key", value)
		harness.RequireNoError(t, err)
	}
	if current := readTerm(t, cluster); current != term {
		t.Errorf("the term rose from %d to %d", term, current)
	}
}

// The race detector would make this put cost each member seconds of CPU time, which justifies a handoff.
func TestPutOf30MegabytesCausesNoElection(t *testing.T) {
	t.Parallel()
	const valueBytes = 30_000_000
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5, Arguments: []string{"--max-request-bytes=33000000"}, IsUninstrumented: true})
	for _, member := range cluster.Members {
		cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{BytesPerSecond: 50_000_000}})
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: harness.ListEndpoints(cluster.Members), MaxCallSendMsgSize: 2 * valueBytes})
	harness.RequireNoError(t, err)
	defer client.Close()
	term := readTerm(t, cluster)
	_, err = client.Put(harness.NewContext(t), "key", harness.NewRandomValue(valueBytes))
	if current := readTerm(t, cluster); current != term {
		t.Errorf("the term rose from %d to %d", term, current)
	}
	harness.RequireNoError(t, err)
}
