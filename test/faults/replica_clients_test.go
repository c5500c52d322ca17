package faults

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

// startProxyOfReplicas returns a client of a proxy whose calls go to a replica. The cluster needs as many replicas as voters.
func startProxyOfReplicas(t *testing.T, cluster *harness.Cluster) *clientv3.Client {
	client := cluster.NewClient(cluster.StartProxy())
	harness.WaitUntil(t, "the proxy uses a replica", func() bool { return slices.Contains(cluster.Replicas, findProxiedMember(t, cluster, client)) })
	return client
}

func TestReplicasJoinAndServeWithMutualTLS(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Authority: authority})
	ctx, root := harness.NewContext(t), cluster.NewClient()
	for _, name := range []string{"root", "agent"} {
		_, roleErr := root.RoleAdd(ctx, name)
		_, userErr := root.UserAddWithOptions(ctx, name, "", &clientv3.UserAddOptions{NoPassword: true})
		_, grantErr := root.UserGrantRole(ctx, name, name)
		harness.RequireNoError(t, errors.Join(roleErr, userErr, grantErr))
	}
	_, grantErr := root.RoleGrantPermission(ctx, "agent", "agent/", "agent0", clientv3.PermissionType(clientv3.PermReadWrite))
	_, enableErr := root.AuthEnable(ctx)
	harness.RequireNoError(t, errors.Join(grantErr, enableErr))
	harness.RequireNoError(t, cluster.StartReplicas(ctx, 3, nil))

	endpoints := harness.ListEndpoints(cluster.Replicas)
	agent, err := load.NewClient(endpoints, authority.NewClientConfig(authority.Issue(t, "agent")))
	harness.RequireNoError(t, err)
	defer agent.Close()
	lease, err := agent.Grant(ctx, 600)
	harness.RequireNoError(t, err)
	put, err := agent.Put(ctx, "agent/key", "value", clientv3.WithLease(lease.ID))
	harness.RequireNoError(t, err)
	_, err = agent.KeepAliveOnce(ctx, lease.ID)
	harness.RequireNoError(t, err)
	if response := <-agent.Watch(ctx, "agent/key", clientv3.WithRev(put.Header.Revision)); len(response.Events) != 1 {
		t.Errorf("the watch returned %v with the error %v, expected one event", response.Events, response.Err())
	}
	requireKeyValue(t, startProxyOfReplicas(t, cluster), "agent/key", "value")
	if _, err := agent.Put(ctx, "other", ""); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("a put outside the certificate's role returned %v, expected %v", err, rpctypes.ErrPermissionDenied)
	}

	mismatched, err := load.NewClient(endpoints, authority.NewClientConfig(testcert.NewAuthority(t).Issue(t, "root")))
	harness.RequireNoError(t, err)
	defer mismatched.Close()
	if callWithTimeout(ctx, callTimeout, newPutCall(mismatched, "agent/key", "foreign")) == nil {
		t.Error("a replica accepted the certificate of another authority")
	}
}

// The frames of the abandoned writes wait in a link of the replica, or in one of its source.
func TestCanceledWriteDoesNotOvertakeALaterOneThroughAProxyOfReplicas(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"replica", "source"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterWithReplicas(t, 3)
			client := startProxyOfReplicas(t, cluster)
			selectFaultTarget := func() (faultTarget *harness.Member) {
				harness.WaitUntil(t, "the proxy uses a replica", func() bool {
					faultTarget = findProxiedMember(t, cluster, client)
					return slices.Contains(cluster.Replicas, faultTarget)
				})
				if role == "source" {
					return findSource(cluster, faultTarget)
				}
				return faultTarget
			}
			if (cutWorkload{client, client, callWithCancellation, 30 * time.Millisecond, outboundCut}).run(t, cluster, selectFaultTarget) == 0 {
				t.Error("no call was abandoned")
			}
		})
	}
}

func TestFrequentCancellationsKeepTheOrderThroughReplicas(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithReplicas(t, 3)
	t.Run("replica", func(t *testing.T) { runCancellations(t, cluster.NewClient(cluster.Replicas[0])) })
	t.Run("proxy", func(t *testing.T) { runCancellations(t, startProxyOfReplicas(t, cluster)) })
}

func TestPeerCutOfAReplicaGivesNoLockTwoHoldersAndOverwritesNoPut(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithReplicas(t, 2)
	faultTarget := cluster.Replicas[0]
	workload := cutWorkload{cluster.NewClient(faultTarget), cluster.NewClient(cluster.Replicas[1]), callWithTimeout, callTimeout, outboundCut}
	if workload.run(t, cluster, func() *harness.Member { return faultTarget }) == 0 {
		t.Error("no call was abandoned")
	}
}

// The renewals reach the leader through the replica's source, which stays healthy. A slow machine only delays the expiry.
func TestLeaseOfAFailedReplicaGetsOneMoreTTL(t *testing.T) {
	const ttl = 5 * time.Second
	t.Parallel()
	freeze := func(t *testing.T, _ *harness.Cluster, carrier *harness.Member) {
		harness.RequireNoError(t, carrier.Pause())
	}
	for name, inject := range map[string]func(*testing.T, *harness.Cluster, *harness.Member){
		"frozen": freeze,
		"killed": func(_ *testing.T, _ *harness.Cluster, carrier *harness.Member) { carrier.Kill() },
		"isolated": func(_ *testing.T, cluster *harness.Cluster, carrier *harness.Member) {
			cluster.SetFault(carrier, harness.NewIsolation())
		},
		"frozen, with a new leader": func(t *testing.T, cluster *harness.Cluster, carrier *harness.Member) {
			freeze(t, cluster, carrier)
			cluster.WaitForLeader().Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterWithReplicas(t, 1)
			id, renewedAt := grantRenewedLease(t, cluster, cluster.Replicas[0], ttl)
			inject(t, cluster, cluster.Replicas[0])
			client := cluster.NewClient()
			harness.WaitUntil(t, "the lease has expired", func() bool {
				response, err := client.TimeToLive(harness.NewContext(t), id)
				return err == nil && response.TTL < 0
			})
			if lifetime := time.Since(renewedAt); lifetime < 2*ttl {
				t.Errorf("the lease expired %v after its renewal, expected at least %v", lifetime, 2*ttl)
			}
		})
	}
}
