package faults

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// Release 0.2.0 stores a proposal that was corrupted in transit on every member.
func TestValueThatFirstReleaseStoredCorruptedFailsOnlyItsOwnReads(t *testing.T) {
	raw, compressible := harness.NewRandomValue(500), strings.Repeat(rand.Text(), 100)
	for _, test := range []struct {
		name, value, pattern string
		migrate              func(*valueCluster)
	}{
		{"compressed, before a checkpoint", compressible, string(s2.Encode(nil, []byte(compressible))), func(c *valueCluster) {
			c.writeCheckpoints()
			c.migrateMembers()
		}},
		{"compared", raw, raw[:32], (*valueCluster).compareAndMigrate},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			binary := harness.Releases[0].Build(t)
			cluster, relay := startRelayedCluster(t, harness.Options{
				MemberCount: 3, Arguments: listValueClusterFlags(), ConfigureMember: func(member *harness.Member) { member.Binary = binary },
			})
			c := fillValueCluster(t, cluster)
			var lost storedVersion
			relay.corruptDuring([]byte(test.pattern), 1, func() { lost = c.putValue(c.NewClient(c.ListOthers(c.WaitForLeader())[0]), "lost", test.value) })
			test.migrate(c)
			c.requireLostValue(lost)
		})
	}
}

func (c *valueCluster) migrateMembers() {
	c.Kill()
	for _, member := range c.Members {
		member.Binary = harness.BuildSteadykv(c.t)
	}
	c.StartMembers(c.Members...)
}

// compareAndMigrate requires that a write that depended on the corrupted bytes survives the migration.
func (c *valueCluster) compareAndMigrate() {
	client := c.NewClient()
	served, err := client.Get(c.ctx, "lost")
	harness.RequireNoError(c.t, err)
	response, err := client.Txn(c.ctx).If(clientv3.Compare(clientv3.Value("lost"), "=", string(served.Kvs[0].Value))).Then(clientv3.OpPut("dependent", "value")).Commit()
	harness.RequireNoError(c.t, err)
	c.waitForLogs(c.Members...)
	c.migrateMembers()
	for _, member := range c.Members {
		c.requireValue(c.NewClient(member), storedVersion{"dependent", "value", response.Header.Revision})
	}
}
