package mvcc

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestBackgroundWorkYieldsInProportionToTheApplier(t *testing.T) {
	store := newTestStore(t, Config{})
	for _, test := range []struct{ putCount, minWork, maxWork int }{{100, 200, maintenanceWorkFactor * maxKeptLockWork}, {1, minBatchWork, minBatchWork}} {
		for i := range test.putCount {
			_, err := store.ApplyTxn(AppendPut(nil, &pb.PutRequest{Key: fmt.Append(nil, i)}), 0, ApplyOptions{KeepsLock: true})
			require.NoError(t, err)
		}
		store.ReleaseLock()
		for _, mode := range []sessionMode{modeInspect, modeMaintain} {
			x, err := store.beginSession(mode)
			require.NoError(t, err)
			store.isApplyWaiting.Store(true)
			for !x.addWork() {
			}
			store.isApplyWaiting.Store(false)
			x.end()
			if x.work < test.minWork || x.work > test.maxWork {
				t.Errorf("after %d puts, mode %d yields at work=%d, expected %d to %d", test.putCount, mode, x.work, test.minWork, test.maxWork)
			}
		}
	}
}
