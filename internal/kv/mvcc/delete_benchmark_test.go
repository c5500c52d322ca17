package mvcc

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const benchmarkKeyCount = 1_000_000

// newLeasedStore returns a store whose keys, versions and leases are in unrelated orders in memory.
func newLeasedStore(b *testing.B, leaseCount int) *Store {
	noise := make(noiseValues, 500)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	store := New(Config{Values: noise})
	var encoded []byte
	for pass := range uint64(2) {
		for i, number := range rand.New(rand.NewPCG(pass, 0)).Perm(benchmarkKeyCount) {
			request := &pb.PutRequest{Key: makeScaleKey(uint64(number)), Value: noise}
			if pass == 1 && leaseCount > 0 {
				request.Lease = int64(1 + i*leaseCount/benchmarkKeyCount)
			}
			encoded = AppendPut(encoded[:0], request)
			if _, err := store.ApplyTxn(encoded, 0, ApplyOptions{}); err != nil {
				b.Fatal(err)
			}
		}
	}
	return store
}

// BenchmarkDeleteMillionKeys gives the figures in journal/mass-expiry.md. Run it with -benchtime 1x.
func BenchmarkDeleteMillionKeys(b *testing.B) {
	deleteRange := func(store *Store, _ int) {
		_, _ = store.ApplyTxn(AppendDeleteRange(nil, &pb.DeleteRangeRequest{Key: []byte("/registry/"), RangeEnd: []byte("/registry0")}), 0, ApplyOptions{})
	}
	revokeLeases := func(store *Store, leaseCount int) {
		for id := range int64(leaseCount) {
			store.DeleteLeaseKeys(id + 1)
		}
	}
	compact := func(store *Store, _ int) {
		deleteRange(store, 0)
		_, _ = store.ApplyTxn(AppendPut(nil, &pb.PutRequest{Key: []byte("k"), Lease: 1}), 0, ApplyOptions{})
		store.DeleteLeaseKeys(1)
		_ = store.Compact(store.Revision())
	}
	for _, operation := range []struct {
		name         string
		leaseCount   int
		prepare, run func(store *Store, leaseCount int)
	}{
		{"Prefix", 0, nil, deleteRange},
		{"LeasedPrefix", 1000, nil, deleteRange},
		{"OneLease", 1, nil, revokeLeases},
		{"ThousandLeases", 1000, nil, revokeLeases},
		{"Dispatch", 0, deleteRange, func(store *Store, _ int) {
			_, _, _ = store.ReadChanges(ChangeQuery{FromRevision: store.Revision(), Select: func(key []byte) (bool, bool) { return key[0] == 0, false }})
		}},
		{"Trim", 0, compact, func(store *Store, _ int) { testStore{Store: store}.trim() }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			b.ReportAllocs()
			b.StopTimer()
			for range b.N {
				store := newLeasedStore(b, operation.leaseCount)
				if operation.prepare != nil {
					operation.prepare(store, operation.leaseCount)
				}
				b.StartTimer()
				operation.run(store, operation.leaseCount)
				b.StopTimer()
				if keyCount := store.Stats().Keys; keyCount != 0 {
					b.Fatalf("%d keys remain", keyCount)
				}
				store.Close()
			}
		})
	}
}
