package backup_test

import (
	"testing"

	"steadykv.example/steadykv/test/harness"
)

func TestIncrementsRestoreLeasesThatHaveCheckpoints(t *testing.T) {
	const ttlSeconds, checkpointSeconds = 24, 12
	t.Parallel()
	arguments := []string{"--feature-gates=LeaseCheckpoint=true"}
	source, backups := harness.StartCluster(t, harness.Options{Arguments: arguments}), newDirectoryLocation(t)
	client, ctx := source.NewClient(), harness.NewContext(t)
	granted, err := client.Grant(ctx, ttlSeconds)
	harness.RequireNoError(t, err)
	waitForCheckpoint := func() {
		harness.WaitUntil(t, "the lease has a checkpoint", func() bool {
			response, err := client.TimeToLive(ctx, granted.ID)
			return err == nil && response.TTL < checkpointSeconds-1
		})
	}
	// The full backup has one checkpoint, and the increments span its clearing and another.
	waitForCheckpoint()
	backups.startWriter(source).waitForOutput("wrote and verified a full backup")
	_, err = client.KeepAliveOnce(ctx, granted.ID)
	harness.RequireNoError(t, err)
	waitForCheckpoint()
	if timelines := backups.waitForRevision(putKey(t, client, "key")); len(timelines) != 1 || timelines[0].FullCount != 1 {
		t.Fatalf("timelines are %+v, expected one with one full backup", timelines)
	}
	response, err := backups.startRestored().NewClient().TimeToLive(harness.NewContext(t), granted.ID)
	harness.RequireNoError(t, err)
	if response.GrantedTTL != ttlSeconds || response.TTL <= checkpointSeconds {
		t.Errorf("the restored lease has %d of %d s, expected nearly all of %d s", response.TTL, response.GrantedTTL, ttlSeconds)
	}
}
