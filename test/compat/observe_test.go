package compat

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"steadykv.example/steadykv/test/harness"
)

func TestObserversReadOnlyWhenTheLeaderChanges(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	f := &lockFixture{t, harness.NewContext(t), cluster.Members[0], cluster.NewClient(), dialMember(t, cluster.Members[0])}
	f.requireSuccess(f.client.Put(f.ctx, "e/leader", "first"))
	observers := make([]v3electionpb.Election_ObserveClient, 20)
	for i := range observers {
		var err error
		observers[i], err = v3electionpb.NewElectionClient(f.conn).Observe(f.ctx, &v3electionpb.LeaderRequest{Name: []byte("e")})
		harness.RequireNoError(t, err)
	}
	expectValues := func(expectedReadsPerObserver int, expectedValues ...string) {
		t.Helper()
		for _, observer := range observers {
			for _, expected := range expectedValues {
				if observed, err := observer.Recv(); string(observed.GetKv().GetValue()) != expected || observed.Header.Revision < observed.Kv.ModRevision {
					t.Fatalf("Observe returned %v, %v, expected the value %q", observed, err, expected)
				}
			}
		}
		readCount := cluster.ReadMetric(f.member, `grpc_server_started_total{grpc_method="Range",grpc_service="etcdserverpb.KV",grpc_type="unary"}`)
		if int(readCount)/len(observers) != expectedReadsPerObserver {
			t.Fatalf("%d observers made %v reads, expected %d each", len(observers), readCount, expectedReadsPerObserver)
		}
	}
	expectValues(1, "first")
	for i := range 20 {
		f.requireSuccess(f.client.Put(f.ctx, fmt.Sprint("e/", 99-i), fmt.Sprint("contender ", i)))
	}
	f.requireSuccess(f.client.Delete(f.ctx, "e/99"))
	f.requireSuccess(f.client.Put(f.ctx, "e/leader", "proclaimed"))
	expectValues(1, "proclaimed")
	// No leader is skipped, however short its term.
	f.requireSuccess(f.client.Delete(f.ctx, "e/leader"))
	f.requireSuccess(f.client.Put(f.ctx, "e/98", "changed"))
	f.requireSuccess(f.client.Delete(f.ctx, "e/98"))
	expectValues(3, "contender 1", "changed", "contender 2")
}

func TestObserveReportsLeadersWithEqualModRevisions(t *testing.T) {
	runOnBothServers(t, func(f *lockFixture) {
		f.requireSuccess(f.client.Put(f.ctx, "e/first", ""))
		f.requireSuccess(f.client.Txn(f.ctx).Then(clientv3.OpPut("e/first", ""), clientv3.OpPut("e/second", "")).Commit())
		observer, err := v3electionpb.NewElectionClient(f.conn).Observe(f.ctx, &v3electionpb.LeaderRequest{Name: []byte("e")})
		harness.RequireNoError(f.t, err)
		for _, expected := range []string{"e/first", "e/second"} {
			if observed, err := observer.Recv(); string(observed.GetKv().GetKey()) != expected {
				f.t.Fatalf("Observe returned %v, %v, expected the key %q", observed, err, expected)
			}
			f.requireSuccess(f.client.Delete(f.ctx, expected))
		}
	})
}
