package faults

import (
	"maps"
	"testing"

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
