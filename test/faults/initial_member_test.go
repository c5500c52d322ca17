package faults

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

// An empty cluster of one would elect its member, which then deletes the quarantine.
func TestCorruptOnlyMemberRejectsToStartAndKeepsItsFiles(t *testing.T) {
	const value = "acknowledged"
	t.Parallel()
	for _, fileName := range []string{"identity", "format"} {
		t.Run(fileName, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{})
			member := cluster.Members[0]
			_, err := cluster.NewClient().Put(harness.NewContext(t), "a", value)
			harness.RequireNoError(t, err)
			member.Kill()
			corruptText(t, cluster, member, fileName, "steadykv")
			for attempt := 1; attempt <= 2; attempt++ {
				startWithoutWaiting(t, member)
				if err := member.WaitReady(harness.NewContext(t)); !errors.Is(err, localcluster.ErrNotRunning) || cluster.CountInLog(member, "snapshot restore") != attempt {
					t.Fatalf("start %d on a corrupt directory was not refused: %v", attempt, err)
				}
			}
			hasValue := func(path string) bool {
				content, _ := os.ReadFile(path)
				return bytes.Contains(content, []byte(value))
			}
			if !slices.ContainsFunc(slices.Collect(maps.Keys(harness.ListDataFiles(member))), hasValue) {
				t.Error("no file has the acknowledged value")
			}
		})
	}
}

// kubeadm's first member keeps an --initial-cluster that names only itself.
func TestCorruptInitialMemberOfGrownClusterIsRepairedFromPeers(t *testing.T) {
	cluster, load := startLoadedCluster(t, 1, workload.Options{})
	initialMember := cluster.Members[0]
	for range 2 {
		joinAsKubeadm(t, cluster, cluster.Members)
	}
	load.Check()
	initialMember.Kill()
	corruptText(t, cluster, initialMember, "format", "steadykv")
	load.Resume(cluster.Members...)
	load.WaitForWrites(progressWrites)
	cluster.StartMembers(initialMember)
	load.Finish()
}
