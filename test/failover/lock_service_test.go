package failover_test

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// The client's only endpoint, which would serve the Lock and Election calls, holds its writes in a cut link.
func TestCanceledLockOrElectionCallDoesNotOvertakeALaterWrite(t *testing.T) {
	cluster := startCluster(t, harness.NewFaultOptions(3))
	faultTarget := cluster.ListOthers(cluster.WaitForLeader())[0]
	ctx, client := harness.NewContext(t), newClient(t, cluster, clientv3.Config{Endpoints: []string{faultTarget.ClientURL}})
	locks, elections := v3lockpb.NewLockClient(client.ActiveConnection()), v3electionpb.NewElectionClient(client.ActiveConnection())
	lease := int64(require.Value(client.Grant(ctx, 600)).ID)
	campaign := func(ctx context.Context, name, value string) (*v3electionpb.CampaignResponse, error) {
		return elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: lease, Value: []byte(value)})
	}
	calls := map[string]func(context.Context, *v3electionpb.LeaderKey){
		"unlock": func(ctx context.Context, leader *v3electionpb.LeaderKey) {
			_, _ = locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: leader.Key})
		},
		"resign": func(ctx context.Context, leader *v3electionpb.LeaderKey) {
			_, _ = elections.Resign(ctx, &v3electionpb.ResignRequest{Leader: leader})
		},
		"proclaim": func(ctx context.Context, leader *v3electionpb.LeaderKey) {
			_, _ = elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: leader, Value: []byte("canceled")})
		},
	}
	leaders := map[string]*v3electionpb.LeaderKey{}
	for name := range calls {
		leaders[name] = require.Value(campaign(ctx, name, "first")).Leader
	}
	callUntilCanceled := func(call func(context.Context)) {
		ctx, cancel := context.WithCancel(ctx)
		defer time.AfterFunc(20*time.Millisecond, cancel).Stop()
		defer cancel()
		call(ctx)
	}
	cluster.SetFault(faultTarget, harness.Fault{Link: transport.LinkFault{BlockedOut: []uint64{0}}})
	for name, call := range calls {
		callUntilCanceled(func(ctx context.Context) { call(ctx, leaders[name]) })
	}
	callUntilCanceled(func(ctx context.Context) {
		_, _ = locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("new/lock"), Lease: lease})
	})
	callUntilCanceled(func(ctx context.Context) { _, _ = campaign(ctx, "new/campaign", "canceled") })
	for _, leader := range leaders {
		require.Value(client.Put(ctx, string(leader.Key), "acknowledged"))
	}
	revision := require.Value(client.Delete(ctx, "new/", clientv3.WithPrefix())).Header.Revision
	cluster.SetFault(faultTarget, harness.Fault{})
	// This put follows the writes in the link.
	if last := require.Value(cluster.NewClient(faultTarget).Put(ctx, "flush", "")).Header.Revision; last != revision+1 {
		t.Errorf("%d canceled writes followed the acknowledged ones: %v", last-revision-1, require.Value(client.Get(ctx, "", clientv3.WithPrefix())).Kvs)
	}
}

func TestLockServiceWaitsCleansUpAndReportsErrorsAsAMemberDoes(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 1})
	ctx, client, direct := harness.NewContext(t), newClient(t, cluster, clientv3.Config{}), cluster.NewClient()
	lock := func(ctx context.Context, client *clientv3.Client, lease clientv3.LeaseID) (*v3lockpb.LockResponse, error) {
		return v3lockpb.NewLockClient(client.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(lease)})
	}
	waitForKeys := func(keyCount int64) {
		harness.WaitUntil(t, "the contenders have their keys", func() bool {
			return require.Value(direct.Get(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count == keyCount
		})
	}
	holder, results := require.Value(lock(ctx, direct, 0)), make(chan error)
	startWaiter := func(ctx context.Context) {
		go func() {
			_, err := lock(ctx, client, 0)
			results <- err
		}()
		waitForKeys(2)
	}
	canceledCtx, cancel := context.WithCancel(ctx)
	startWaiter(canceledCtx)
	// A call that is canceled before it knows its key cannot delete it.
	time.Sleep(time.Second)
	cancel()
	if err := <-results; status.Code(err) != codes.Canceled {
		t.Errorf("the canceled call ended with %v", err)
	}
	waitForKeys(1)
	startWaiter(ctx)
	require.Value(direct.Delete(ctx, string(holder.Key)))
	harness.RequireNoError(t, <-results)

	_, expected := lock(ctx, direct, 1)
	if _, err := lock(ctx, client, 1); err == nil || err.Error() != expected.Error() {
		t.Errorf("a call with an unknown lease ended with %v, expected %v", err, expected)
	}
}

func TestCloseDeletesTheKeysOfWaitingLockAndCampaignCalls(t *testing.T) {
	cluster := startCluster(t, harness.Options{MemberCount: 1})
	ctx, client, direct := harness.NewContext(t), newClient(t, cluster, clientv3.Config{}), cluster.NewClient()
	request, results := &v3lockpb.LockRequest{Name: []byte("lock")}, make(chan error, 2)
	require.Value(v3lockpb.NewLockClient(direct.ActiveConnection()).Lock(ctx, request))
	go func() {
		_, err := v3lockpb.NewLockClient(client.ActiveConnection()).Lock(ctx, request)
		results <- err
	}()
	go func() {
		_, err := v3electionpb.NewElectionClient(client.ActiveConnection()).Campaign(ctx, &v3electionpb.CampaignRequest{Name: request.Name})
		results <- err
	}()
	countKeys := func() int64 {
		return require.Value(direct.Get(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count
	}
	harness.WaitUntil(t, "the contenders have their keys", func() bool { return countKeys() == 3 })
	// A call that is canceled before it knows its key cannot delete it.
	time.Sleep(time.Second)
	// Closing only this part of the client ends no call.
	harness.RequireNoError(t, client.Lease.Close())
	if keyCount := countKeys(); keyCount != 3 {
		t.Errorf("%d keys remain after Lease.Close, expected 3", keyCount)
	}
	client.Close()
	if keyCount := countKeys(); keyCount != 1 {
		t.Errorf("%d keys remain after Close, expected only the holder's", keyCount)
	}
	for range cap(results) {
		if err := <-results; !clientv3.IsConnCanceled(err) {
			t.Errorf("a waiting call ended with %v, expected the error of a closed connection", err)
		}
	}
}
