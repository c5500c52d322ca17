package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

func TestLeaseCheckpointOutlastsHandoffsAndRestarts(t *testing.T) {
	const ttlSeconds, checkpointSeconds = 20, 10
	t.Parallel()
	for name, test := range map[string]struct {
		arguments       []string
		keepsCheckpoint bool
	}{
		"gate":          {[]string{"--feature-gates=LeaseCheckpoint=true,LeaseCheckpointPersist=true"}, true},
		"etcd 3.5 flag": {[]string{"--experimental-enable-lease-checkpoint"}, true},
		"no gate":       {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: test.arguments})
			client, ctx := cluster.NewClient(), harness.NewContext(t)
			abandoned, err := client.Grant(ctx, ttlSeconds)
			harness.RequireNoError(t, err)
			renewed, err := client.Grant(ctx, ttlSeconds)
			harness.RequireNoError(t, err)
			harness.WaitUntil(t, "a checkpoint is due", func() bool {
				response, err := client.TimeToLive(ctx, renewed.ID)
				return err == nil && response.TTL < checkpointSeconds-1
			})
			_, err = client.KeepAliveOnce(ctx, renewed.ID)
			harness.RequireNoError(t, err)
			renewTime := time.Now()
			for _, member := range cluster.Members {
				harness.RequireNoError(t, member.Terminate(harness.Timeout))
				cluster.StartMembers(member)
			}

			response, err := client.TimeToLive(ctx, abandoned.ID)
			harness.RequireNoError(t, err)
			fullSeconds := ttlSeconds - 1 - int64(time.Since(renewTime)/time.Second)
			if test.keepsCheckpoint && response.TTL > checkpointSeconds || !test.keepsCheckpoint && response.TTL < fullSeconds-1 {
				t.Errorf("the abandoned lease has a TTL of %d s; keepsCheckpoint=%t", response.TTL, test.keepsCheckpoint)
			}
			response, err = client.TimeToLive(ctx, renewed.ID)
			harness.RequireNoError(t, err)
			if minSeconds := ttlSeconds - 2 - int64(time.Since(renewTime)/time.Second); response.TTL < minSeconds {
				t.Errorf("the renewed lease has a TTL of %d s, expected at least %d s", response.TTL, minSeconds)
			}
		})
	}
}
