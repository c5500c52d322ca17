package faults

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

var exportCommandPattern = regexp.MustCompile("`steadykv (snapshot export [^`]*) FILE`")

// restoreAsAdvised runs the export that advice names, and restores every member from it.
func restoreAsAdvised(t *testing.T, cluster *harness.Cluster, advice string) {
	match := exportCommandPattern.FindStringSubmatch(advice)
	if match == nil {
		t.Fatalf("no export command is in %q", advice)
	}
	cluster.Kill()
	exported := filepath.Join(t.TempDir(), "exported.db")
	harness.RunCommand(t, exec.Command(cluster.Members[0].Binary, append(strings.Fields(match[1]), exported)...))
	for _, member := range cluster.Members {
		harness.RequireNoError(t, member.Erase())
		harness.RunCommand(t, exec.Command(member.Binary, "snapshot", "restore", exported, "--data-dir="+member.DataDirectory))
	}
	cluster.StartMembers(cluster.Members...)
}

func TestStatusNamesTheExportWhenNoDirectoryOpens(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithKeys(t, 3)
	// The second put proves to recovery that the first was synced.
	for _, key := range []string{"damaged", "last"} {
		_, err := cluster.NewClient(cluster.Members[0]).Put(harness.NewContext(t), key, "")
		harness.RequireNoError(t, err)
		index := cluster.ReadStatus(cluster.Members[0]).AppliedIndex
		for _, member := range cluster.Members {
			cluster.WaitForStatus(member, "has synced the put", func(status harness.Status) bool { return status.DurableIndex >= index })
		}
	}
	cluster.Kill()
	for _, member := range cluster.Members {
		corruptText(t, cluster, member, "segments", "damaged")
	}
	startWithoutWaiting(t, cluster.Members...)
	status := cluster.WaitForStatus(cluster.Members[0], "is stale", func(status harness.Status) bool { return status.DiskStatus == "stale" })
	requireNoLeader(t, cluster, cluster.Members...)
	restoreAsAdvised(t, cluster, strings.Join(status.Errors, "\n"))
	requireAcknowledgedKeys(t, cluster)
}
