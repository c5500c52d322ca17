package compat

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/test/harness"
)

// lockFixture is one member that has granted the leases 1, 2 and 3.
type lockFixture struct {
	t      *testing.T
	ctx    context.Context
	member *harness.Member
	client *clientv3.Client
	conn   *grpc.ClientConn
}

// runOnBothServers runs test on etcd too, which shows that its expectations are etcd's.
func runOnBothServers(t *testing.T, test func(*lockFixture)) {
	t.Parallel()
	for name, useEtcd := range map[string]bool{"etcd": true, "steadykv": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{UseEtcd: useEtcd, Arguments: []string{"--bcrypt-cost=4"}})
			server := selectServers(t, cluster, cluster.Members...)[0]
			f := &lockFixture{t, harness.NewContext(t), server, cluster.NewClient(server), dialMember(t, server)}
			for id := range int64(3) {
				f.requireSuccess(pb.NewLeaseClient(f.conn).LeaseGrant(f.ctx, &pb.LeaseGrantRequest{ID: id + 1, TTL: 600}))
			}
			test(f)
		})
	}
}

func (f *lockFixture) requireSuccess(_ any, err error) {
	f.t.Helper()
	harness.RequireNoError(f.t, err)
}

func (f *lockFixture) expectError(actual error, expectedText string) {
	f.t.Helper()
	if !strings.Contains(status.Convert(actual).Message(), expectedText) {
		f.t.Errorf("error is %v, expected %q", actual, expectedText)
	}
}

func (f *lockFixture) waitForKeyCount(prefix string, expected int64) {
	f.t.Helper()
	harness.WaitUntil(f.t, fmt.Sprintf("%d keys have the prefix %q", expected, prefix), func() bool {
		response, err := f.client.Get(f.ctx, prefix, clientv3.WithPrefix())
		return err == nil && response.Count == expected
	})
}

func getError[T any](_ T, err error) error { return err }

func TestLockService(t *testing.T) {
	runOnBothServers(t, func(f *lockFixture) {
		locks := v3lockpb.NewLockClient(f.conn)
		startLock := func(ctx context.Context, lease int64) chan error {
			result := make(chan error, 1)
			go func() { result <- getError(locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("m"), Lease: lease})) }()
			return result
		}
		f.expectError(<-startLock(f.ctx, 9), "requested lease not found")
		held, err := locks.Lock(f.ctx, &v3lockpb.LockRequest{Name: []byte("m"), Lease: 1})
		if err != nil || string(held.Key) != "m/1" || held.Header.Revision != 2 {
			f.t.Fatalf("Lock returned %v, %v", held, err)
		}
		harness.RequireNoError(f.t, <-startLock(f.ctx, 1))

		canceledCtx, cancel := context.WithCancel(f.ctx)
		startLock(canceledCtx, 2)
		f.waitForKeyCount("m/", 2)
		cancel()
		f.waitForKeyCount("m/", 1)

		expired := startLock(f.ctx, 2)
		f.waitForKeyCount("m/", 2)
		waiting := startLock(f.ctx, 3)
		f.waitForKeyCount("m/", 3)
		f.requireSuccess(f.client.Revoke(f.ctx, 2))
		session, err := concurrency.NewSession(f.client)
		harness.RequireNoError(f.t, err)
		f.expectError(concurrency.NewMutex(session, "m").TryLock(f.ctx), concurrency.ErrLocked.Error())
		if len(waiting) > 0 {
			f.t.Fatalf("Lock returned %v while another lease held the lock", <-waiting)
		}
		f.requireSuccess(locks.Unlock(f.ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
		f.expectError(<-expired, "session is expired")
		harness.RequireNoError(f.t, <-waiting)
	})
}

func TestElectionService(t *testing.T) {
	runOnBothServers(t, func(f *lockFixture) {
		elections, name := v3electionpb.NewElectionClient(f.conn), &v3electionpb.LeaderRequest{Name: []byte("e")}
		f.expectError(getError(elections.Leader(f.ctx, name)), "election: no leader")
		f.expectError(getError(elections.Resign(f.ctx, &v3electionpb.ResignRequest{})), `"leader" field must be provided`)
		observations, err := elections.Observe(f.ctx, name)
		harness.RequireNoError(f.t, err)
		expectLeader := func(expected string) {
			observed, err := observations.Recv()
			current, _ := elections.Leader(f.ctx, name)
			if string(observed.GetKv().GetValue()) != expected || string(current.GetKv().GetValue()) != expected {
				f.t.Fatalf("Observe returned %v, %v and Leader %v, expected the value %q", observed, err, current, expected)
			}
		}
		first, err := elections.Campaign(f.ctx, &v3electionpb.CampaignRequest{Name: name.Name, Lease: 1, Value: []byte("first")})
		if leader := first.GetLeader(); err != nil || string(leader.Name) != "e" || string(leader.Key) != "e/1" || leader.Rev != 2 || leader.Lease != 1 {
			f.t.Fatalf("Campaign returned %v, %v", first, err)
		}
		expectLeader("first")
		second := make(chan error, 1)
		go func() {
			second <- getError(elections.Campaign(f.ctx, &v3electionpb.CampaignRequest{Name: name.Name, Lease: 2, Value: []byte("second")}))
		}()
		f.waitForKeyCount("e/", 2)
		proclamation := &v3electionpb.ProclaimRequest{Leader: first.Leader, Value: []byte("changed")}
		f.requireSuccess(elections.Proclaim(f.ctx, proclamation))
		expectLeader("changed")
		f.requireSuccess(elections.Resign(f.ctx, &v3electionpb.ResignRequest{Leader: first.Leader}))
		harness.RequireNoError(f.t, <-second)
		expectLeader("second")
		f.expectError(getError(elections.Proclaim(f.ctx, proclamation)), "election: not leader")
	})
}

func TestLockAndElectionOverJSON(t *testing.T) {
	runOnBothServers(t, func(f *lockFixture) {
		for _, step := range []struct{ path, body, expectedText string }{
			{"lock/lock", `{"name":"bQ==","lease":"1"}`, `"key":"bS8x"`},
			{"lock/unlock", `{"key":"bS8x"}`, `"revision":"3"`},
			// The prefix "mm/" has 3 bytes, so its base64 form does not depend on the generated lease ID.
			{"lock/lock", `{"name":"bW0="}`, `"key":"bW0v`},
			{"lock/lock", `{"name":`, `"code":3`},
			{"election/leader", `{"name":"ZQ=="}`, `election: no leader`},
			{"election/campaign", `{"name":"ZQ==","lease":2,"value":"YQ=="}`, `"leader":{"name":"ZQ==","key":"ZS8y","rev":"5","lease":"2"}`},
			{"election/proclaim", `{"leader":{"key":"ZS8y","rev":"5","lease":"2"},"value":"Yg=="}`, `"revision":"6"`},
			{"election/observe", `{"name":"ZQ=="}`, `"mod_revision":"6"`},
			{"election/resign", `{"leader":{"key":"ZS8y","rev":"5"}}`, `"revision":"7"`},
		} {
			request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.member.ClientURL+"/v3/"+step.path, strings.NewReader(step.body))
			harness.RequireNoError(f.t, err)
			response, err := http.DefaultClient.Do(request)
			harness.RequireNoError(f.t, err)
			line, _ := bufio.NewReader(response.Body).ReadString('\n') // Only a stream ends its responses with a newline.
			response.Body.Close()
			if !strings.Contains(strings.ReplaceAll(line, ", ", ","), step.expectedText) {
				f.t.Errorf("%s returned %q, expected %q", step.path, line, step.expectedText)
			}
		}
	})
}

func TestLockNeedsPermissionForItsKeys(t *testing.T) {
	runOnBothServers(t, func(f *lockFixture) {
		for _, name := range []string{"root", "agent"} {
			f.requireSuccess(f.client.RoleAdd(f.ctx, name))
			f.requireSuccess(f.client.UserAdd(f.ctx, name, "password"))
			f.requireSuccess(f.client.UserGrantRole(f.ctx, name, name))
		}
		f.requireSuccess(f.client.RoleGrantPermission(f.ctx, "agent", "own/", "own0", clientv3.PermissionType(clientv3.PermReadWrite)))
		f.requireSuccess(f.client.AuthEnable(f.ctx))
		login, err := f.client.Authenticate(f.ctx, "agent", "password")
		harness.RequireNoError(f.t, err)
		locks, agentCtx := v3lockpb.NewLockClient(f.conn), metadata.AppendToOutgoingContext(f.ctx, "token", login.Token)
		f.expectError(getError(locks.Lock(f.ctx, &v3lockpb.LockRequest{Name: []byte("own"), Lease: 1})), "user name is empty")
		f.expectError(getError(locks.Lock(agentCtx, &v3lockpb.LockRequest{Name: []byte("other"), Lease: 1})), "permission denied")
		f.expectError(getError(locks.Unlock(agentCtx, &v3lockpb.UnlockRequest{Key: []byte("secret")})), "permission denied")
		f.expectError(getError(v3electionpb.NewElectionClient(f.conn).Leader(agentCtx, &v3electionpb.LeaderRequest{Name: []byte("other")})), "permission denied")
		f.requireSuccess(locks.Lock(agentCtx, &v3lockpb.LockRequest{Name: []byte("own"), Lease: 1}))
	})
}
