package faults

import (
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/zone"
	"steadykv.example/steadykv/test/harness"
)

// zoneNames has the zone of each member of a cluster of five, by index.
var zoneNames = []string{"a", "a", "b", "b", "c"}

// startZonedCluster returns once the member list has zoneNames.
func startZonedCluster(t *testing.T) *harness.Cluster {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: len(zoneNames), ConfigureMember: func(member *harness.Member) {
		member.Arguments = append(member.Arguments, "--zone="+zoneNames[member.Index])
	}})
	waitForZones(t, cluster, zoneNames)
	return cluster
}

func waitForZones(t *testing.T, cluster *harness.Cluster, zonesByIndex []string) {
	expected := map[string]string{}
	for _, member := range cluster.Members {
		expected[member.Name] = zonesByIndex[member.Index]
	}
	client := cluster.NewClient()
	harness.WaitUntil(t, "the member list has the zones", func() bool {
		list, err := client.MemberList(harness.NewContext(t))
		harness.RequireNoError(t, err)
		listed := map[string]string{}
		for _, member := range list.Members {
			listed[member.Name] = zone.ReadFromMember(member)
		}
		return maps.Equal(listed, expected)
	})
}

func TestZoneFollowsTheFlag(t *testing.T) {
	t.Parallel()
	cluster := startZonedCluster(t)
	moved := cluster.Members[0]
	killMembers(moved)
	moved.Arguments = append(moved.Arguments, "--zone=d")
	cluster.StartMembers(moved)
	waitForZones(t, cluster, []string{"d", "a", "b", "b", "c"})
	for _, known := range cluster.ReadStatus(cluster.WaitForLeader()).Members {
		if known.Name == moved.Name && known.Zone != "d" {
			t.Errorf("status has zone %q for %s, expected d", known.Zone, known.Name)
		}
	}
}

func runMemberCommand(cluster *harness.Cluster, arguments string) (string, error) {
	endpoints := "--endpoints=" + strings.Join(harness.ListEndpoints(cluster.Members), ",")
	output, err := exec.Command(cluster.Members[0].Binary, strings.Fields("member "+arguments+" --command-timeout=10s "+endpoints)...).CombinedOutput()
	return string(output), err
}

// waitForMemberCommand repeats the command until it has expectedText in its output, and has failed if isFailure is set.
func waitForMemberCommand(t *testing.T, cluster *harness.Cluster, arguments string, isFailure bool, expectedText string) {
	t.Helper()
	harness.WaitUntil(t, arguments+" prints "+expectedText, func() bool {
		output, err := runMemberCommand(cluster, arguments)
		t.Logf("%s: %s, err=%v", arguments, output, err)
		return (err != nil) == isFailure && strings.Contains(output, expectedText)
	})
}

// waitForLeaderAmong returns the leader once it is one of members.
func waitForLeaderAmong(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) (leader *harness.Member) {
	t.Helper()
	harness.WaitUntil(t, "the leadership has moved", func() bool {
		leader = cluster.WaitForLeader()
		return slices.Contains(members, leader)
	})
	return leader
}

func TestStoppingLeaderHandsOffByPriority(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	followers := cluster.ListOthers(cluster.WaitForLeader())
	// By its disk alone, the preferred member is the worse successor.
	cluster.SetFault(followers[0], harness.Fault{Disk: vfs.DiskFault{SyncDelay: 10 * time.Millisecond}})
	waitForMemberCommand(t, cluster, "set --leader-priority -1 "+followers[1].Name, false, "leader priority -1")
	for range 20 {
		putKey(t, cluster, "key", followers[0])
	}
	harness.RequireNoError(t, cluster.ListOthers(followers...)[0].Terminate(harness.Timeout))
	waitForLeaderAmong(t, cluster, followers[0])
}

func TestLeadershipMovesToTheHighestPriority(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	preferred := cluster.ListOthers(cluster.WaitForLeader())[0]
	priority := 0
	// A lack of CPU time lengthens the wait for a stable member, and a new priority shortens it again.
	harness.WaitUntil(t, "the preferred member leads", func() bool {
		priority++
		waitForMemberCommand(t, cluster, fmt.Sprint("set ", preferred.Name, " --leader-priority=", priority), false, "leader priority")
		time.Sleep(time.Second)
		return cluster.WaitForLeader() == preferred
	})
}

func TestMaintenanceOfAZone(t *testing.T) {
	t.Parallel()
	cluster := startZonedCluster(t)
	zoneMembers, others := cluster.Members[:2], cluster.Members[2:]
	moveLeader := func(target *harness.Member) error {
		_, err := cluster.NewClient(cluster.WaitForLeader()).MoveLeader(harness.NewContext(t), cluster.GetMemberID(target))
		return err
	}
	harness.WaitUntil(t, "zone a leads", func() bool { return moveLeader(zoneMembers[0]) == nil })

	waitForMemberCommand(t, cluster, "cordon --zone a", false, zoneMembers[1].Name+": cordoned")
	waitForLeaderAmong(t, cluster, others...)
	for _, member := range zoneMembers {
		harness.WaitUntil(t, member.Name+" is not ready", func() bool {
			_, err := member.Request(harness.NewContext(t), http.MethodGet, "/readyz", nil)
			return err != nil && strings.Contains(err.Error(), "503")
		})
		_, err := cluster.NewClient(member).Put(harness.NewContext(t), "key", "from a client without another endpoint")
		harness.RequireNoError(t, err)
	}
	harness.WaitUntil(t, "move-leader names the cordon", func() bool { return strings.Contains(fmt.Sprint(moveLeader(zoneMembers[0])), "is cordoned") })
	waitForMemberCommand(t, cluster, "cordon "+others[0].Name, true, "3 of 5 voters would be cordoned")
	waitForMemberCommand(t, cluster, "cordon --zone x", true, `no member is in zone "x"`)
	waitForMemberCommand(t, cluster, "can-stop unknown", true, `0 members have the name or ID "unknown"`)

	waitForMemberCommand(t, cluster, "can-stop --zone a", false, "3 healthy voters of 5 would remain")
	killMembers(zoneMembers...)
	if output, err := runMemberCommand(cluster, "can-stop "+others[0].Name); err == nil || !strings.Contains(output, zoneMembers[0].Name+": silent") {
		t.Errorf("can-stop of a third voter printed %q with error %v, expected a refusal", output, err)
	}
	startWithoutWaiting(t, zoneMembers...)
	waitForMemberCommand(t, cluster, "can-stop --zone b", false, "can stop")
	waitForMemberCommand(t, cluster, "uncordon --zone a", false, "uncordoned")
	cluster.WaitForMembers(zoneMembers...)
}

func TestDegradedMemberLogsItsHealthStatusAndIsRejectedAsLeader(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	slow := cluster.ListOthers(cluster.WaitForLeader())[0]
	cluster.SetFault(slow, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	putKey(t, cluster, "key", slow)
	harness.WaitUntil(t, "the log has the verdict", func() bool { return cluster.CountInLog(slow, "disk_stalled pending=") > 0 })
	harness.WaitUntil(t, "move-leader names the verdict", func() bool {
		_, err := cluster.NewClient(cluster.WaitForLeader()).MoveLeader(harness.NewContext(t), cluster.GetMemberID(slow))
		return strings.Contains(fmt.Sprint(err), "is degraded: disk_")
	})
}
