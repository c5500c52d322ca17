// Package durability_test checks the system calls on which durability depends. The
// other suites and the simulator model a power loss above those calls.
package durability_test

import (
	"crypto/rand"
	"io/fs"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

func TestAcknowledgedWriteIsSyncedOnAMajority(t *testing.T) {
	t.Parallel()
	var traces []trace
	cluster := harness.StartCluster(t, harness.Options{
		MemberCount: 3, Arguments: []string{"--segment-bytes=262144", "--election-timeout=1000"},
		ConfigureMember: func(member *harness.Member) {
			traces = append(traces, newTrace(t))
			member.CommandPrefix = traces[member.Index].commandPrefix
		},
	})
	// The values fill several segments.
	client, value := cluster.NewClient(), make([]byte, 48<<10)
	rand.Read(value)
	for index := range 12 {
		key := rand.Text()
		_, err := client.Put(harness.NewContext(t), key, string(value))
		harness.RequireNoError(t, err)
		// The traces are read before they are parsed, because later syncs must not count.
		contents := make([]string, len(traces))
		for i, recorded := range traces {
			contents[i] = recorded.readCalls(t)
		}
		durable := slices.DeleteFunc(contents, func(calls string) bool { return !replayCalls(calls).hasDurableText(key) })
		if len(durable) < 2 {
			t.Fatalf("put %d was acknowledged when %d of 3 members had synced it and its file's name", index, len(durable))
		}
	}
}

func TestExportAndRestoreSyncTheirOutput(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	_, err := cluster.NewClient().Put(harness.NewContext(t), "key", "value")
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, cluster.Terminate(harness.Timeout))
	backupPath, restoredDirectory := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "parent", "restored")
	requireDurableOutput(t, backupPath, "snapshot", "export", cluster.Members[0].DataDirectory, backupPath)
	requireDurableOutput(t, restoredDirectory, "snapshot", "restore", backupPath, "--data-dir", restoredDirectory)
}

// requireDurableOutput runs steadykv with arguments, and checks every file at or below outputPath.
func requireDurableOutput(t *testing.T, outputPath string, arguments ...string) {
	t.Helper()
	recorded := newTrace(t)
	commandLine := slices.Concat(recorded.commandPrefix, []string{harness.BuildSteadykv(t)}, arguments)
	harness.RunCommand(t, exec.CommandContext(harness.NewContext(t), commandLine[0], commandLine[1:]...))
	disk := replayCalls(recorded.readCalls(t))
	harness.RequireNoError(t, filepath.Walk(outputPath, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() || info.Size() == 0 {
			return err
		}
		if disk.syncedData[path] == "" || disk.unsyncedData[path] != "" {
			t.Errorf("%q did not sync the content of %s", arguments[:2], path)
		}
		if !disk.hasDurableName(path) {
			t.Errorf("%q did not sync every directory above %s", arguments[:2], path)
		}
		return nil
	}))
}
