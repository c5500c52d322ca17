package raft

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

// Bugs 2611 and 2612. An entry without the last voter would raise the version past it, and outrank its log.
func TestLostJumpAppendsNothingUntilTheLastVoterReturns(t *testing.T) {
	for _, lastMaxVersion := range []version.Cluster{version.Cluster3, version.MaxCluster} {
		c := newClusterForJumps(t, 5, Config{MaxVersion: version.Cluster3})
		c.runFor(time.Second)
		lastIndex := c.getLeader().core.log.getLastIndex()
		c.cutPower(c.nodes...)
		c.template.MaxVersion, c.template.RevisionRecord = version.MaxCluster, commitRecord{Index: lastIndex + 1, HasJumped: true}
		c.start(c.nodes[:4]...)
		c.runFor(15 * time.Second)
		for _, node := range c.nodes[:4] {
			if actual := node.core.log.getLastIndex(); actual != lastIndex {
				t.Fatalf("the log of member %d ends at %d without the last voter, expected %d", node.id, actual, lastIndex)
			}
		}
		c.template.MaxVersion = lastMaxVersion
		c.start(c.nodes[4])
		c.commitCommand()
		if actual := c.getLeader().core.members.getCommitted().GetVersion(); actual != lastMaxVersion {
			t.Errorf("cluster version %d, expected %d, the highest of the last voter", actual, lastMaxVersion)
		}
	}
}
