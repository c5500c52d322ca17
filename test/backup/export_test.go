package backup_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// describeTree returns the modification time and the content's hash of everything in directory, by path.
func describeTree(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	harness.RequireNoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		var content []byte
		if err == nil && !info.IsDir() {
			content, err = os.ReadFile(path)
		}
		if err == nil {
			descriptions[path] = fmt.Sprint(info.ModTime(), sha256.Sum256(content))
		}
		return err
	}))
	return descriptions
}

// runExport requires that the command changes nothing in directory, and creates its file exactly if it succeeds.
func runExport(t *testing.T, directory string, flags ...string) (path, output string, err error) {
	t.Helper()
	path, before := filepath.Join(t.TempDir(), "exported"), describeTree(t, directory)
	outputBytes, err := exec.Command(harness.BuildSteadykv(t), append([]string{"snapshot", "export", directory, path}, flags...)...).CombinedOutput()
	if !maps.Equal(before, describeTree(t, directory)) {
		t.Errorf("the export changed %q", directory)
	}
	if _, statErr := os.Stat(path); (statErr == nil) != (err == nil) {
		t.Errorf("the export ended with %v, and its file with %v", err, statErr)
	}
	t.Logf("export %s: %s", flags, outputBytes)
	return path, string(outputBytes), err
}

func requireExportedKeys(t *testing.T, directory string, expected []string, flags ...string) (output string) {
	t.Helper()
	path, output, err := runExport(t, directory, flags...)
	harness.RequireNoError(t, err)
	cluster := harness.NewCluster(t, harness.Options{})
	restoreMembers(t, path, cluster.Members)
	cluster.StartMembers(cluster.Members...)
	defer cluster.Kill()
	var actual []string
	for _, keyValue := range readKeys(t, cluster.NewClient(), 0).Kvs {
		actual = append(actual, string(keyValue.Key))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the export has keys %q, expected %q", actual, expected)
	}
	return output
}

func TestExportHasLastAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		cluster := harness.StartCluster(t, harness.NewFaultOptions(memberCount))
		// Each member of a bare majority has every acknowledged write.
		majority := cluster.Members[:memberCount/2+1]
		for _, member := range cluster.ListOthers(majority...) {
			member.Kill()
		}
		cluster.WaitForLeader()
		putKey(t, cluster.NewClient(majority...), "acknowledged")
		cluster.Kill()
		for _, member := range majority {
			requireExportedKeys(t, member.DataDirectory, []string{"acknowledged"})
		}
	}
}

// Both exports have the same revision, so only the term shows which has every acknowledged write.
func TestExportOfUncommittedEntriesIsIdentified(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--election-timeout=2000"}})
	oldLeader := cluster.WaitForLeader()
	client, others := cluster.NewClient(oldLeader), cluster.ListOthers(oldLeader)
	putKey(t, client, "common")
	cluster.SetFault(oldLeader, harness.NewIsolation())
	go func() { _, _ = client.Put(t.Context(), "uncommitted", "value") }()
	harness.WaitUntil(t, "the isolated leader has stored the write", func() bool { path, _ := findInSegments(t, oldLeader, "uncommitted"); return path != "" })
	oldLeader.Kill()
	cluster.WaitForLeader()
	putKey(t, cluster.NewClient(others...), "later")
	cluster.Kill()

	readTerm := func(output string) (term int) {
		_, rest, _ := strings.Cut(output, "has term ")
		_, err := fmt.Sscan(rest, &term)
		harness.RequireNoError(t, err)
		return term
	}
	oldOutput := requireExportedKeys(t, oldLeader.DataDirectory, []string{"common", "uncommitted"})
	newOutput := requireExportedKeys(t, others[0].DataDirectory, []string{"common", "later"})
	if !strings.Contains(oldOutput, "had not recorded their commit") || readTerm(oldOutput) >= readTerm(newOutput) {
		t.Error("expected a note on the old leader's last entry, and a lower term")
	}
	requireExportedKeys(t, oldLeader.DataDirectory, []string{"common"}, "--committed-only")
}

func findInSegments(t *testing.T, member *harness.Member, text string) (path string, offset int64) {
	for path := range harness.ListDataFiles(member) {
		if strings.HasSuffix(path, ".segment") {
			content, err := os.ReadFile(path)
			harness.RequireNoError(t, err)
			if bytes.Contains(content, []byte(text)) {
				return path, int64(bytes.Index(content, []byte(text)))
			}
		}
	}
	return "", 0
}

func TestExportOfCorruptedAndQuarantinedData(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	member, client := cluster.Members[0], cluster.NewClient()
	for _, key := range []string{"before", "damaged", "following"} {
		putKey(t, client, key)
	}
	lockedExport := exec.Command(harness.BuildSteadykv(t), "snapshot", "export", member.DataDirectory, filepath.Join(t.TempDir(), "exported"))
	if output, err := lockedExport.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("locked")) {
		t.Fatalf("the export of a running member printed %q with error %v, expected a refusal", output, err)
	}
	member.Kill()
	cluster.CorruptByte(findInSegments(t, member, "damaged"))
	checkExport := func(directory string) {
		t.Helper()
		if _, output, err := runExport(t, directory); err == nil || !strings.Contains(output, "--allow-incomplete") {
			t.Fatalf("the export ended with %v, expected a refusal that names --allow-incomplete", err)
		}
		if output := requireExportedKeys(t, directory, []string{"before"}, "--allow-incomplete"); !strings.Contains(output, "Missing: all later writes") {
			t.Fatal("the export did not report the missing writes")
		}
	}
	checkExport(member.DataDirectory)

	// These are the steps of a quarantine, in release 0.2.0 too.
	quarantine := filepath.Join(harness.FindStateDirectory(member), "quarantine")
	harness.RequireNoError(t, os.WriteFile(filepath.Join(harness.FindStateDirectory(member), "corrupt"), nil, 0o600))
	harness.RequireNoError(t, os.Mkdir(quarantine, 0o700))
	for _, pattern := range []string{"format", "segments/*", "corrupt"} {
		paths, err := filepath.Glob(filepath.Join(harness.FindStateDirectory(member), pattern))
		harness.RequireNoError(t, err)
		for _, path := range paths {
			harness.RequireNoError(t, os.Rename(path, filepath.Join(quarantine, filepath.Base(path))))
		}
		checkExport(member.DataDirectory)
	}
	checkExport(quarantine)
}

func TestOfflineCommandsWorkOnReadOnlyFileSystem(t *testing.T) {
	t.Parallel()
	runWithReadOnlyMount := func(directory string, arguments ...string) *exec.Cmd {
		return exec.Command("unshare", append([]string{"-rm", "sh", "-c", `mount -o bind,ro "$0" "$0" && exec "$@"`, directory}, arguments...)...)
	}
	if output, err := runWithReadOnlyMount(t.TempDir(), "true").CombinedOutput(); err != nil {
		t.Skipf("cannot create a mount namespace: %v: %s", err, output)
	}
	cluster := harness.StartCluster(t, harness.Options{})
	putKey(t, cluster.NewClient(), "saved")
	cluster.Kill()
	binary, directory, path := harness.BuildSteadykv(t), cluster.Members[0].DataDirectory, filepath.Join(t.TempDir(), "exported")
	harness.RunCommand(t, runWithReadOnlyMount(directory, binary, "snapshot", "export", directory, path))
	harness.RunCommand(t, runWithReadOnlyMount(filepath.Dir(path), binary, "snapshot", "restore", path, "--data-dir", t.TempDir()))
	if status := harness.RunCommand(t, runWithReadOnlyMount(filepath.Dir(path), binary, "snapshot", "status", path, "-w", "json")); !strings.Contains(status, `"totalKey":1,`) {
		t.Fatalf("status is %s, expected one key", status)
	}
}
