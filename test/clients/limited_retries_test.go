package clients

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"steadykv.example/steadykv/test/harness"
)

// A client with one attempt would get the error of a redirect.
func TestDrainOfPausedMemberFailsNoCallOfAClientWithOneAttempt(t *testing.T) {
	runInNamespaces(t, func(cluster *harness.Cluster) {
		ctx, faultTarget := harness.NewContext(t), cluster.ListOthers(cluster.WaitForLeader())[0]
		limited, err := clientv3.New(clientv3.Config{Endpoints: []string{faultTarget.ClientURL}, MaxUnaryRetries: 1, Logger: zap.NewNop()})
		harness.RequireNoError(t, err)
		defer limited.Close()
		// The peers know the address from the second client.
		clients := []*clientv3.Client{limited, cluster.NewClient()}
		callFor := func(duration time.Duration) (lastErr error) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				for _, client := range clients {
					key := fmt.Sprint(time.Now().UnixNano())
					_, putErr := client.Put(ctx, key, "")
					_, getErr := client.Get(ctx, key)
					lastErr = cmp.Or(getErr, putErr, lastErr)
				}
			}
			return lastErr
		}
		// Before its drain, a member that lags on a busy machine redirects every client.
		_ = callFor(2 * connectionCountsDelay)
		cluster.SetFault(faultTarget, harness.Fault{Process: harness.ProcessFault{PauseDuration: 300 * time.Millisecond, PausePeriod: time.Second}})
		waitForDrain(t, cluster, faultTarget, func() { _ = callFor(100 * time.Millisecond) })
		harness.RequireNoError(t, callFor(3*time.Second))
	})
}
