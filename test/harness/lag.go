package harness

import (
	"crypto/rand"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/peer/transport"
)

// SmallBufferFlag lets HangDiskUntilForwarding end after a few writes.
const SmallBufferFlag = "--max-unsynced-bytes=16777216"

// DelayTrafficTo makes a follower learn of each commit after delay. It replaces
// the faults of the other members, because a member delays only what it sends.
func (c *Cluster) DelayTrafficTo(follower *Member, delay time.Duration) {
	c.t.Helper()
	id := c.WaitForStatus(follower, "reports its ID", func(Status) bool { return true }).ID
	fault := Fault{Link: transport.LinkFault{Delay: delay, Peers: []uint64{id}}}
	for _, sender := range c.ListOthers(follower) {
		c.SetFault(sender, fault)
	}
}

// HangDiskUntilForwarding overwrites the key "large" until the unsynced entries nearly fill the buffer of hung.
func (c *Cluster) HangDiskUntilForwarding(hung *Member) {
	c.t.Helper()
	c.HangDiskWithWriter(hung, c.NewClient(c.ListOthers(hung)...))
}

// HangDiskWithWriter is HangDiskUntilForwarding with a given client of other members.
func (c *Cluster) HangDiskWithWriter(hung *Member, writer *clientv3.Client) {
	c.t.Helper()
	c.SetFault(hung, Fault{Disk: vfs.DiskFault{Hang: true}})
	value := make([]byte, 1<<20)
	rand.Read(value)
	for ctx := NewContext(c.t); c.ReadStatus(hung).Mode != "forward"; {
		_, err := writer.Put(ctx, "large", string(value))
		RequireNoError(c.t, err)
		// A member that has campaigned during a pause of the leader follows nobody until its new term is synced.
		// One that has fallen behind a small --max-log-bytes imports instead, and receives no entries that could fill its buffer.
		if status := c.ReadStatus(hung); status.Mode == "unavailable" && (status.Leader == 0 || status.ModeReason == "catching up") {
			c.SetFault(hung, Fault{})
			WaitUntil(c.t, "the member serves again", func() bool { return c.ReadStatus(hung).Mode == "serve" })
			c.SetFault(hung, Fault{Disk: vfs.DiskFault{Hang: true}})
		}
	}
}
