package links

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

const (
	smallLogFlag  = "--max-log-bytes=262144"
	importLogText = "imported the current state"
	// putTimeout is etcdctl's default.
	putTimeout = 5 * time.Second
)

// writeFor requires that every member commits puts of many packets throughout duration.
func (c *routedCluster) writeFor(duration time.Duration, members ...*harness.Member) {
	c.t.Helper()
	client, value := c.NewClient(members...), make([]byte, 100<<10)
	var latencies []time.Duration
	for end := time.Now().Add(duration); time.Now().Before(end) || len(latencies) < 30; time.Sleep(10 * time.Millisecond) {
		rand.Read(value)
		ctx, cancel := context.WithTimeout(c.t.Context(), putTimeout)
		start := time.Now()
		_, err := client.Put(ctx, fmt.Sprint("key", len(latencies)%30), string(value))
		cancel()
		harness.RequireNoError(c.t, err)
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	c.t.Logf("%d puts, median %v, maximum %v", len(latencies), latencies[len(latencies)/2], slices.Max(latencies))
}

func (c *routedCluster) waitForLinks(reporter *harness.Member, description string, condition func(*transport.LinkStats) bool) {
	c.t.Helper()
	c.WaitForStatus(reporter, description, func(status harness.Status) bool {
		return !slices.ContainsFunc(status.Members, func(peer member.MemberStatus) bool { return peer.Link != nil && !condition(peer.Link) })
	})
}

// requireCatchUp restarts lagging after the log has been trimmed past it.
func (c *routedCluster) requireCatchUp(lagging *harness.Member) {
	c.t.Helper()
	lagging.Kill()
	c.WaitForLeader()
	c.writeFor(0, c.ListOthers(lagging)...)
	importCount, start := c.CountInLog(lagging, importLogText), time.Now()
	c.StartMembers(lagging)
	harness.WaitUntil(c.t, "the import ends", func() bool { return c.CountInLog(lagging, importLogText) > importCount })
	c.t.Logf("caught up %v after the start", time.Since(start))
	c.writeFor(0, lagging)
}

func TestCommitsFollowThePathMTU(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hostMTU, routerMTU                int
		dropsFragments, dropsICMP, isLate bool
	}{
		"fragments dropped":          {1500, 1420, true, false, false},
		"fragments and ICMP dropped": {1500, 1420, true, true, false},
		"later change":               {1500, 1000, true, true, true},
		"jumbo frames":               {9000, 1500, false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRoutedCluster(t, test.hostMTU, smallLogFlag)
			if test.isLate {
				c.StartMembers(c.Members...)
				c.writeFor(0)
			}
			if test.dropsICMP {
				c.dropICMP()
			}
			if test.dropsFragments {
				c.dropFragments(test.routerMTU)
			}
			c.setRouterMTU(test.routerMTU)
			if !test.isLate {
				c.StartMembers(c.Members...)
			}
			c.setRule("numgen random mod 100 < 5 drop")
			c.writeFor(3 * time.Second)
			c.setRule("accept")
			const headerBytes, toleranceBytes = 28, 100
			c.waitForLinks(c.Members[0], "reports the path MTU", func(link *transport.LinkStats) bool {
				return link.PacketBytes+headerBytes <= test.routerMTU && link.PacketBytes+toleranceBytes > test.routerMTU
			})
			c.requireCatchUp(c.ListOthers(c.WaitForLeader())[0])
		})
	}
}

func TestFaultsOfUDPAloneCauseNoElection(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]string{
		"rate limit": "limit rate over 100/second",
		"heavy loss": "numgen random mod 100 < 90",
		"blocked":    "",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRoutedCluster(t, 1500)
			c.StartMembers(c.Members...)
			leader := c.WaitForLeader()
			waitForMasking := func(expected int) {
				t.Helper()
				c.waitForLinks(leader, fmt.Sprint("reports masking ", expected), func(link *transport.LinkStats) bool { return link.MasksLoss == (expected == 1) })
				sample := fmt.Sprintf("steadykv_network_peer_loss_masking{To=\"%x\"} %d\n", c.GetMemberID(c.ListOthers(leader)[0]), expected)
				harness.WaitUntil(t, sample, func() bool { return strings.Contains(string(c.GetHTTP(leader, "/metrics")), sample) })
			}
			waitForMasking(1)
			term := c.ReadStatus(leader).Term
			c.setRule("ip protocol udp " + rule + " drop")
			c.writeFor(3 * time.Second)
			waitForMasking(0)
			if status := c.ReadStatus(leader); status.Term != term {
				t.Fatalf("the term rose from %d to %d: %s, handoff %+v", term, status.Term, status.LeaderChangeReason, status.LastHandoff)
			}
			// Votes pass too.
			leader.Kill()
			c.WaitForLeader()
			c.StartMembers(leader)
			c.setRule("accept")
			leader = c.ListOthers(leader)[0]
			waitForMasking(1)
		})
	}
}

func TestMemberThatCannotOpenConnectionsCatchesUp(t *testing.T) {
	t.Parallel()
	c := newRoutedCluster(t, 1500, smallLogFlag, harness.SmallBufferFlag)
	c.StartMembers(c.Members...)
	passive := c.ListOthers(c.WaitForLeader())[0]
	c.setRule(fmt.Sprintf("ip saddr 10.1.%d.2 tcp flags & (syn|ack) == syn drop", passive.Index))
	c.requireCatchUp(passive)
	c.HangDiskUntilForwarding(passive)
	c.writeFor(0, passive)
}

func TestMemberWithSlowNameLookupsCatchesUp(t *testing.T) {
	t.Parallel()
	c := newRoutedCluster(t, 1500, smallLogFlag)
	c.useSlowNames(5 * time.Second)
	c.StartMembers(c.Members...)
	c.requireCatchUp(c.ListOthers(c.WaitForLeader())[0])
}
