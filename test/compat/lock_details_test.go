package compat

import (
	"bytes"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/test/harness"
)

func TestRepeatedLockAndCampaignWriteNothing(t *testing.T) {
	runOnBothServers(t, func(f *lockFixture) {
		for _, isFirst := range []bool{true, false} {
			f.requireSuccess(v3lockpb.NewLockClient(f.conn).Lock(f.ctx, &v3lockpb.LockRequest{Name: []byte("m"), Lease: 1}))
			f.requireSuccess(v3electionpb.NewElectionClient(f.conn).Campaign(f.ctx, &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: 1, Value: []byte("a")}))
			if isFirst {
				f.requireSuccess(f.client.Put(f.ctx, "m/1", "owner", clientv3.WithLease(1)))
			}
		}
		if response, err := f.client.Get(f.ctx, "m/1"); err != nil || string(response.Kvs[0].Value) != "owner" || response.Header.Revision != 4 {
			f.t.Errorf("Get returned %v, %v, expected the value \"owner\" at revision 4", response, err)
		}
	})
}

func TestProclaimWithoutALeaseLeavesTheKeyLeased(t *testing.T) {
	runOnBothServers(t, func(f *lockFixture) {
		elections := v3electionpb.NewElectionClient(f.conn)
		elected, err := elections.Campaign(f.ctx, &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: 1})
		harness.RequireNoError(f.t, err)
		elected.Leader.Lease = 0
		f.requireSuccess(elections.Proclaim(f.ctx, &v3electionpb.ProclaimRequest{Leader: elected.Leader, Value: []byte("b")}))
		if response, err := f.client.Get(f.ctx, "e/1"); err != nil || response.Kvs[0].Lease == 0 || string(response.Kvs[0].Value) != "b" {
			f.t.Errorf("Get returned %v, %v, expected the value \"b\" with a lease", response, err)
		}
	})
}

func TestLockErrorsHaveTheCodeUnknown(t *testing.T) {
	runOnBothServers(t, func(f *lockFixture) {
		locks, elections := v3lockpb.NewLockClient(f.conn), v3electionpb.NewElectionClient(f.conn)
		for name, err := range map[string]error{
			"Lock with an unknown lease":     getError(locks.Lock(f.ctx, &v3lockpb.LockRequest{Name: []byte("m"), Lease: 9})),
			"Campaign with an unknown lease": getError(elections.Campaign(f.ctx, &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: 9})),
			"Unlock without a key":           getError(locks.Unlock(f.ctx, &v3lockpb.UnlockRequest{})),
		} {
			if status.Code(err) != codes.Unknown {
				f.t.Errorf("%s returned %v, expected the code Unknown", name, err)
			}
		}
	})
}

func TestCampaignAcceptsValuesNearTheRequestLimit(t *testing.T) {
	runOnBothServers(t, func(f *lockFixture) {
		for index, letter := range []byte("aab") {
			value := bytes.Repeat([]byte{letter}, 1_400_000)
			f.requireSuccess(v3electionpb.NewElectionClient(f.conn).Campaign(f.ctx, &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: 1, Value: value}))
			response, err := f.client.Get(f.ctx, "e/1")
			harness.RequireNoError(f.t, err)
			if key, expectedVersion := response.Kvs[0], int64(1+index/2); !bytes.Equal(key.Value, value) || key.Version != expectedVersion || key.Lease != 1 {
				f.t.Fatalf("value=%.8q version=%d lease=%d, expected %.8q, %d and 1", key.Value, key.Version, key.Lease, value, expectedVersion)
			}
		}
	})
}
