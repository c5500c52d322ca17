package faults

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// hangDiskAfterRestart returns a member whose old values are only on its disk, which hangs.
func (c *valueCluster) hangDiskAfterRestart() *harness.Member {
	member := c.Members[0]
	member.Kill()
	c.StartMembers(member)
	c.SetFault(member, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	return member
}

func TestHungDiskStopsNoReadOrWatch(t *testing.T) {
	c := startValueCluster(t, 3)
	member := c.hangDiskAfterRestart()
	client := c.NewClient(member)
	live := client.Watch(c.ctx, c.current[0].key, clientv3.WithPrevKV())
	c.requireAllValues(member)
	swapped, err := c.swapValue(client, c.current[0])
	harness.RequireNoError(t, err)
	c.requireEvents(live, swapped)
	if c.CountInLog(member, corruptionMessage) > 0 {
		t.Error("the member took the hang for damage")
	}
}

func TestHungReadDoesNotPreventShutdown(t *testing.T) {
	c := startValueCluster(t, 1)
	member := c.hangDiskAfterRestart()
	client := c.NewClient(member)
	c.watchHistory(client)
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if _, err := client.Get(ctx, c.old[0].key, clientv3.WithRev(c.old[0].revision)); err == nil {
		t.Fatal("the read did not need the disk")
	}
	harness.RequireNoError(t, member.Terminate(time.Minute))
}

func TestCorruptedValueIsRepairedOverSlowLink(t *testing.T) {
	c := startValueCluster(t, 3)
	large := c.putValue(c.NewClient(), "large", harness.NewRandomValue(1<<20))
	c.writeCheckpoints()
	member := c.ListOthers(c.WaitForLeader())[0]
	c.putValue(c.NewClient(), large.key, "")
	c.waitForLogs(member)
	member.Kill()
	c.flipByte(member, large)
	c.StartMembers(member)
	// One fetch of the value takes 4 s.
	c.SetFault(member, harness.Fault{Link: transport.LinkFault{BytesPerSecond: 256 << 10}})
	c.NewClient(member).Watch(c.ctx, large.key, clientv3.WithRev(large.revision))
	c.waitForRepair(member, 1)
}

func TestCorruptedValueThatAPeerSuppliedDuringAHangIsRepaired(t *testing.T) {
	c := startValueCluster(t, 3)
	member := c.Members[0]
	member.Kill()
	c.flipByte(member, c.old[0])
	c.flipByte(member, c.old[2])
	c.StartMembers(member)
	c.SetFault(member, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	// The first read times out. The others go to the peers without a read of the disk.
	client := c.NewClient(member)
	for _, version := range c.old {
		c.requireValue(client, version)
	}
	c.SetFault(member, harness.Fault{})
	c.waitForRepair(member, 2)
}
