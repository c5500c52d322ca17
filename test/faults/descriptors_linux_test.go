package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/test/harness"
)

const (
	descriptorLimit = 1024
	// versionCount values of versionBytes cause a checkpoint, and a restart loads no old version below it.
	versionCount = 100
	versionBytes = 48 << 10
)

// limitedCluster is five members with descriptorLimit descriptors each, and one key with a long history.
type limitedCluster struct {
	*harness.Cluster
	t *testing.T
	// clients has an established connection to each member.
	clients  []*clientv3.Client
	versions []string
}

func limitDescriptors(member *harness.Member) {
	member.CommandPrefix = []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit), "sh"}
}

func startLimitedCluster(t *testing.T) *limitedCluster {
	t.Parallel()
	options := harness.Options{MemberCount: 5, Arguments: []string{"--segment-bytes=262144"}, ConfigureMember: limitDescriptors}
	c := &limitedCluster{Cluster: harness.StartCluster(t, options), t: t}
	harness.RequireNoError(t, c.putVersions(harness.NewContext(t), c.NewClient()))
	for _, member := range c.Members {
		harness.WaitUntil(t, member.Name+" has a checkpoint", func() bool {
			return !strings.Contains(string(c.GetHTTP(member, "/metrics")), "\nsteadykv_checkpoints_total 0\n")
		})
	}
	c.Kill()
	c.StartMembers(c.Members...)
	for _, member := range c.Members {
		client := c.NewClient(member)
		_, err := client.Get(harness.NewContext(t), "other")
		harness.RequireNoError(t, err)
		c.clients = append(c.clients, client)
	}
	return c
}

func (c *limitedCluster) putVersions(ctx context.Context, client *clientv3.Client) error {
	for range versionCount {
		value := make([]byte, versionBytes)
		rand.Read(value)
		if _, err := client.Put(ctx, "key", string(value)); err != nil {
			return err
		}
		c.versions = append(c.versions, string(value))
	}
	return nil
}

func (c *limitedCluster) openIdleConnections() (closeAll func()) {
	var connections []net.Conn
	closeAll = func() {
		for _, connection := range connections {
			connection.Close()
		}
	}
	c.t.Cleanup(closeAll)
	for _, member := range c.Members {
		for range descriptorLimit {
			connection, err := net.Dial("tcp", strings.TrimPrefix(member.ClientURL, "http://"))
			harness.RequireNoError(c.t, err)
			connections = append(connections, connection)
		}
	}
	for _, member := range c.Members {
		harness.WaitUntil(c.t, member.Name+" accepts no more connections", func() bool {
			return c.CountInLog(member, "wait for a file descriptor")+c.CountInLog(member, unix.EMFILE.Error()) > 0
		})
	}
	return closeAll
}

func (c *limitedCluster) watchHistory() (watches []clientv3.WatchChan) {
	for _, client := range c.clients {
		watches = append(watches, client.Watch(harness.NewContext(c.t), "key", clientv3.WithRev(1)))
	}
	return watches
}

func (c *limitedCluster) requireHistory(watches []clientv3.WatchChan) {
	c.t.Helper()
	for memberIndex, watch := range watches {
		for count := 0; count < len(c.versions); {
			response, isOpen := <-watch
			if !isOpen || response.Err() != nil {
				c.t.Fatalf("the watch on member %d ended after %d of %d events: %v", memberIndex, count, len(c.versions), response.Err())
			}
			for _, event := range response.Events {
				if count >= len(c.versions) || string(event.Kv.Value) != c.versions[count] {
					c.t.Fatalf("event %d on member %d has a wrong value", count, memberIndex)
				}
				count++
			}
		}
	}
}

func (c *limitedCluster) requireAbsentFromLogs(texts ...string) {
	c.t.Helper()
	for _, member := range c.Members {
		for _, text := range texts {
			if c.CountInLog(member, text) > 0 {
				c.t.Errorf("%s logged %q", member.Name, text)
			}
		}
	}
}

func TestIdleConnectionsLeaveDescriptorsForReads(t *testing.T) {
	c := startLimitedCluster(t)
	closeAll := c.openIdleConnections()
	c.requireHistory(c.watchHistory())
	closeAll()
	c.WaitForMembers(c.Members...)
	c.requireAbsentFromLogs("quarantine", "restarting", unix.EMFILE.Error())
}

func TestIdleConnectionsLeaveDescriptorsForWritesAndPeers(t *testing.T) {
	c := startLimitedCluster(t)
	c.openIdleConnections()
	harness.RequireNoError(t, c.putVersions(harness.NewContext(t), c.clients[0]))
	// An erased member needs new sessions with its peers, and a state transfer.
	harness.RequireNoError(t, c.Members[4].Erase())
	c.StartMembers(c.Members[4])
	c.requireHistory(c.watchHistory())
	c.requireAbsentFromLogs("quarantine", "restarting", unix.EMFILE.Error())
}

// The budget cannot help if the limit is lowered, or the machine has no descriptor left.
func TestMembersWithoutDescriptorsResumeWithoutRestart(t *testing.T) {
	c := startLimitedCluster(t)
	setLimits := func(limit uint64) {
		for _, member := range c.Members {
			harness.RequireNoError(t, unix.Prlimit(member.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: descriptorLimit}, nil))
		}
	}
	setLimits(0)
	watches, putResult, ctx := c.watchHistory(), make(chan error, 1), harness.NewContext(t)
	go func() { putResult <- c.putVersions(ctx, c.clients[0]) }()
	for _, member := range c.Members {
		harness.WaitUntil(t, member.Name+" fails to open a file", func() bool { return c.CountInLog(member, unix.EMFILE.Error()) > 0 })
	}
	time.Sleep(300 * time.Millisecond)
	setLimits(descriptorLimit)
	harness.RequireNoError(t, <-putResult)
	c.requireHistory(watches)
	c.requireAbsentFromLogs("quarantine", "restarting")
}
