package faults

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

// requireNoLeader fails if one of members reports a leader within five election timeouts.
func requireNoLeader(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) {
	t.Helper()
	for _, member := range members {
		cluster.WaitForStatus(member, "has opened its data directory", func(harness.Status) bool { return true })
	}
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		for _, member := range members {
			if status := cluster.ReadStatus(member); status.Leader != 0 {
				t.Fatalf("%s has leader %x in term %d", member.Name, status.Leader, status.Term)
			}
		}
	}
}

// corruptText corrupts each occurrence of text in the member's files whose path contains pathPart.
func corruptText(t *testing.T, cluster *harness.Cluster, member *harness.Member, pathPart, text string) {
	t.Helper()
	count := 0
	for path := range harness.ListDataFiles(member) {
		content, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		for offset := 0; strings.Contains(strings.TrimPrefix(path, member.DataDirectory), pathPart); count++ {
			index := bytes.Index(content[offset:], []byte(text))
			if index < 0 {
				break
			}
			cluster.CorruptByte(path, int64(offset+index))
			offset += index + 1
		}
	}
	if count == 0 {
		t.Fatalf("no file of %s that matches %q contains %q", member.Name, pathPart, text)
	}
}

// A bare majority acknowledges writes. One of those holders then loses them and
// returns with the members that never had them, which is a majority again.
func TestOldDiskCannotLoseAcknowledgedWrites(t *testing.T) {
	rollBack := func(_ *testing.T, cluster *harness.Cluster, member *harness.Member) { cluster.RollBackData(member) }
	erase := func(t *testing.T, _ *harness.Cluster, member *harness.Member) {
		harness.RequireNoError(t, member.Erase())
	}
	corrupt := func(t *testing.T, cluster *harness.Cluster, member *harness.Member) {
		corruptText(t, cluster, member, "segments", "fill/00000")
	}
	for _, test := range []struct {
		name           string
		memberCount    int
		corruption     func(*testing.T, *harness.Cluster, *harness.Member)
		deletesMarkers bool
		expectedStatus string
	}{
		{"rollback", 3, rollBack, false, "stale"},
		{"rollback and reboot", 3, rollBack, true, "unverified"},
		{"rollback and reboot", 5, rollBack, true, "unverified"},
		{"wipe and reboot", 3, erase, true, "stale"},
		{"wipe", 5, erase, false, "stale"},
		// Without a marker, only the log itself shows that this is not a torn tail.
		{"corrupt log and reboot", 3, corrupt, true, "stale"},
	} {
		t.Run(fmt.Sprintf("%s of 1 in %d", test.name, test.memberCount), func(t *testing.T) {
			// No checkpoint covers the corrupt entry, because the segments are large.
			cluster, load := startLoadedCluster(t, test.memberCount, workload.Options{}, "--segment-bytes=16777216")
			corrupted, absent := cluster.Members[0], cluster.Members[1:1+test.memberCount/2]
			corrupted.Kill()
			cluster.CopyData(corrupted)
			cluster.StartMembers(corrupted)
			killMembers(absent...)
			load.Fill(progressWrites, 100)
			cluster.Kill()
			test.corruption(t, cluster, corrupted)
			if test.deletesMarkers {
				cluster.DeleteMarkers(corrupted)
			}
			startWithoutWaiting(t, absent...)
			// The second start has a marker, which must not make the disk verified.
			for range 2 {
				harness.RequireNoError(t, corrupted.Restart())
				requireNoLeader(t, cluster, append([]*harness.Member{corrupted}, absent...)...)
				if actual := cluster.ReadStatus(corrupted).DiskStatus; actual != test.expectedStatus && actual != "" {
					t.Fatalf("disk status is %q, expected %q", actual, test.expectedStatus)
				}
			}
			cluster.StartMembers(cluster.Members[1+len(absent):]...)
			load.WaitForWrites(progressWrites)
			load.Finish()
		})
	}
}

func TestAcceptUnverifiedDisksRecoversBareMajority(t *testing.T) {
	cluster, load := startLoadedCluster(t, 5, workload.Options{})
	cluster.Kill()
	for _, member := range cluster.Members {
		cluster.DeleteMarkers(member)
	}
	majority := cluster.Members[:3]
	startWithoutWaiting(t, majority...)
	cluster.WaitForStatus(majority[0], "names the operator's command", harness.NeedsOperator)
	requireNoLeader(t, cluster, majority...)
	harness.RunCommand(t, exec.Command(majority[0].Binary, "member", "accept-unverified-disks", "--endpoints="+strings.Join(harness.ListEndpoints(majority), ",")))
	load.WaitForWrites(progressWrites)
	cluster.StartMembers(cluster.Members[3:]...)
	load.Finish()
}

func TestCorruptMemberIsRepairedFromPeers(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	load.Fill(100, 16<<10)
	for _, file := range []struct{ name, text string }{{"checkpoint", "fill/"}, {"format", "steadykv"}, {"identity", "steadykv"}} {
		member := cluster.WaitForLeader()
		harness.WaitUntil(t, "the leader has a checkpoint", func() bool {
			content, _ := os.ReadFile(filepath.Join(harness.FindStateDirectory(member), "checkpoint"))
			return bytes.Contains(content, []byte("fill/"))
		})
		member.Kill()
		previousCount := cluster.CountInLog(member, "corrupt data is in quarantine")
		corruptText(t, cluster, member, file.name, file.text)
		cluster.StartMembers(member)
		if cluster.CountInLog(member, "corrupt data is in quarantine") == previousCount {
			t.Fatalf("%s did not detect its corrupt %s file", member.Name, file.name)
		}
		if bytes.Contains(cluster.GetHTTP(member, "/metrics"), []byte("\nsteadykv_last_repair_timestamp_seconds 0\n")) {
			t.Errorf("the metrics of %s do not report the repair of its %s file", member.Name, file.name)
		}
		if file.name == "identity" {
			// Bug 2562: the data may be of a replaced cluster.
			harness.WaitUntil(t, "the quarantine is archived", func() bool {
				_, err := os.Stat(filepath.Join(harness.FindStateDirectory(member), "before-repair-1", "identity"))
				return err == nil
			})
		}
		harness.WaitUntil(t, "the quarantine is deleted", func() bool {
			_, err := os.Stat(filepath.Join(harness.FindStateDirectory(member), "quarantine"))
			return os.IsNotExist(err)
		})
	}
	load.Finish()
}

// Recovery does not read the values below the checkpoint, so the member finds
// this corruption only while it runs.
func TestCorruptValueIsNeverServed(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	member := cluster.Members[0]
	countCheckpoints := func() float64 { return cluster.ReadMetric(member, "steadykv_checkpoints_total") }
	load.Fill(200, 16<<10)
	// The next checkpoint may have begun before those values. The load must still run, so that a second one follows.
	filledCount := countCheckpoints()
	harness.WaitUntil(t, "a checkpoint covers the first values", func() bool { return countCheckpoints() >= filledCount+2 })
	load.Check()
	response, err := cluster.NewClient().Get(harness.NewContext(t), "fill/00000")
	harness.RequireNoError(t, err)
	member.Kill()
	corruptText(t, cluster, member, "segments", string(response.Kvs[0].Value[1000:1032]))
	startWithoutWaiting(t, member)
	load.Resume(cluster.Members...)
	harness.WaitUntil(t, "the member detects the damage", func() bool { return cluster.CountInLog(member, corruptionMessage) > 0 })
	harness.WaitUntil(t, "the member repairs the value", func() bool { return cluster.ReadMetric(member, repairedValuesName) > 0 })
	load.Finish()
}

func TestRolledBackOnlyVoterExplainsWhyItDoesNotServe(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	member := cluster.Members[0]
	member.Kill()
	cluster.CopyData(member)
	cluster.StartMembers(member)
	member.Kill()
	cluster.RollBackData(member)
	startWithoutWaiting(t, member)
	cluster.WaitForStatus(member, "reports its stale disk", func(status harness.Status) bool {
		return len(status.Errors) > 0 && strings.Contains(status.Errors[0], "disk is stale")
	})
}
