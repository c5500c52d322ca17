package faults

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

func newPreviousReleaseOptions(t *testing.T) harness.Options {
	binary := harness.BuildPreviousRelease(t)
	return harness.Options{MemberCount: 3, Arguments: listValueClusterFlags(), ConfigureMember: func(member *harness.Member) { member.Binary = binary }}
}

func (c *valueCluster) upgradeMembers(members ...*harness.Member) {
	for _, member := range members {
		member.Kill()
		member.Binary = harness.BuildSteadykv(c.t)
	}
	c.StartMembers(members...)
}

// Release 0.2.0 stores a proposal that was damaged in transit on every member.
func TestValueThatPreviousReleaseStoredDamagedFailsOnlyItsOwnReads(t *testing.T) {
	raw, compressible := harness.NewRandomValue(500), strings.Repeat(rand.Text(), 100)
	upgradeInTurn := func(c *valueCluster) {
		for _, member := range c.Members {
			c.upgradeMembers(member)
		}
	}
	for _, test := range []struct {
		name, value, pattern string
		upgrade              func(*valueCluster)
	}{
		{"compressed, before a checkpoint", compressible, string(s2.Encode(nil, []byte(compressible))), func(c *valueCluster) {
			c.writeCheckpoints()
			upgradeInTurn(c)
		}},
		{"imported from the previous release", raw, raw[:32], func(c *valueCluster) {
			// The log in memory must not reach back to the value.
			for client, i := c.NewClient(), 0; i < 10; i++ {
				c.putValue(client, "filler", harness.NewRandomValue(1<<20))
			}
			harness.RequireNoError(c.t, c.Members[0].Wipe())
			upgradeInTurn(c)
		}},
		{"compared, and upgraded in turn", raw, raw[:32], func(c *valueCluster) { c.compareDuringUpgrade(upgradeInTurn) }},
		{"compared, and upgraded at once", raw, raw[:32], func(c *valueCluster) {
			c.compareDuringUpgrade(func(c *valueCluster) { c.upgradeMembers(c.Members...) })
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			cluster, relay := startRelayedCluster(t, newPreviousReleaseOptions(t))
			c := fillValueCluster(t, cluster)
			var lost storedVersion
			relay.damageDuring([]byte(test.pattern), 1, func() { lost = c.putValue(c.NewClient(c.ListOthers(c.WaitForLeader())[0]), "lost", test.value) })
			test.upgrade(c)
			c.requireLostValue(lost)
		})
	}
}

// compareDuringUpgrade requires that a write that depended on the damaged bytes survives upgrade.
func (c *valueCluster) compareDuringUpgrade(upgrade func(*valueCluster)) {
	client := c.NewClient()
	served, err := client.Get(c.ctx, "lost")
	harness.RequireNoError(c.t, err)
	response, err := client.Txn(c.ctx).If(clientv3.Compare(clientv3.Value("lost"), "=", string(served.Kvs[0].Value))).Then(clientv3.OpPut("dependent", "value")).Commit()
	harness.RequireNoError(c.t, err)
	c.waitForLogs(c.Members...)
	upgrade(c)
	for _, member := range c.Members {
		c.requireValue(c.NewClient(member), storedVersion{"dependent", "value", response.Header.Revision})
	}
}

func TestPeersOfPreviousReleaseServeReadsOfDamagedValues(t *testing.T) {
	t.Parallel()
	c := fillValueCluster(t, harness.StartCluster(t, newPreviousReleaseOptions(t)))
	member, peers := c.Members[0], c.Members[1:]
	c.flipByte(member, c.old[0])
	c.flipByte(member, c.current[1])
	c.upgradeMembers(member)
	client, versions := c.NewClient(member), slices.Concat(c.old, c.current)
	c.requireEvents(c.watchHistory(client), versions...)
	for _, version := range versions {
		c.requireValue(client, version)
	}
	c.waitForStatusError(member, "start or upgrade the other members")
	for _, peer := range peers {
		if !peer.IsRunning() || c.CountInLog(peer, `"level":"ERROR"`)+c.CountInLog(peer, "rejected a peer connection") > 0 {
			t.Errorf("the requests for values disturbed %s", peer.Name)
		}
	}
	c.upgradeMembers(peers[0])
	c.waitForRepair(member, 2)
}
