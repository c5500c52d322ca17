package lockservice

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestOnlyTheCreationOfAKeyWaitsForAllOfItsDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pending PendingDeletions
		self, startTime := contender{key: formatKey(1)}, time.Now()
		time.AfterFunc(time.Minute, pending.addDeletion(self.key))
		time.AfterFunc(time.Second, pending.addDeletion(self.key))
		assertWait := func(name string, request *pb.TxnRequest, timeout, expected time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if err := pending.WaitForDeletions(ctx, request, func(context.Context) error { return nil }); time.Since(startTime) != expected || (err != nil) != (timeout == expected) {
				t.Errorf("%s: the wait ended with %v after %v, expected %v", name, err, time.Since(startTime), expected)
			}
		}
		assertWait("deletion", self.newClaimDeletion(5), time.Hour, 0)
		assertWait("other key", contender{key: formatKey(2)}.newTxnIfPresent(), time.Hour, 0)
		assertWait("timeout", self.newTxnIfPresent(), 2*time.Second, 2*time.Second)
		assertWait("creation", self.newTxnIfPresent(), time.Hour, time.Minute)
		if _, isPending := pending.channels.Load(string(self.key)); isPending {
			t.Error("the key is still pending")
		}
	})
}
