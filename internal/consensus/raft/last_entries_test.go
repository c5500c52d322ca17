package raft

import (
	"testing"
	"time"
)

// Bug 2546: the log is trimmed between the commit of a removal and the output.
func TestLastEntriesOfARemovedMemberOutlastATrim(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 64 << 10, MaxInflightBytes: 2 << 10})
	lagging := c.getOtherNodes(leader)[0]
	c.commitCommand()
	c.block(func(m *Message) bool { return m.To == lagging.id && m.Type == MessageAppend })
	for range 40 {
		if err := c.propose(leader, 1000); err != nil {
			c.failf("propose: %v", err)
		}
		c.runFor(2 * time.Millisecond)
	}
	core := leader.core
	core.leader.replication.sendLastEntries(core.findPeer(lagging.id))
	core.config.MaxLogBytes = 0
	entryCount := 0
	for _, message := range core.TakeOutput().Messages {
		for offset, entry := range message.Entries {
			if entryCount++; entry == nil || entry.Index != message.Index+1+uint64(offset) {
				t.Fatalf("the message after index %d has the entry %v at offset %d", message.Index, entry, offset)
			}
		}
	}
	if entryCount == 0 {
		t.Error("no entry was sent")
	}
}
