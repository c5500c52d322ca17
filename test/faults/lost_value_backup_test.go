package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// Bug 317.
func TestBackupWhileAValueIsLostFailsAndKeepsTheOtherKeys(t *testing.T) {
	c := startValueCluster(t, 1)
	member, lost, path := c.Members[0], c.current[2], filepath.Join(t.TempDir(), "backup")
	c.Kill()
	c.flipByte(member, lost)
	c.StartMembers(member)
	c.waitForStatusError(member, "is damaged on every member")
	output, err := exec.Command(harness.BuildSteadykv(t), "snapshot", "save", path, "--endpoints", member.ClientURL).CombinedOutput()
	if _, statErr := os.Stat(path); err == nil || statErr == nil || !strings.Contains(string(output), lost.key) || !strings.Contains(string(output), path+".incomplete") {
		t.Fatalf("snapshot save returned %v and printed %q, expected a failure that names the key and another file", err, output)
	}
	c.Kill()
	harness.RequireNoError(t, member.Erase())
	harness.RunCommand(t, exec.Command(harness.BuildSteadykv(t), "snapshot", "restore", path+".incomplete", "--data-dir", member.DataDirectory,
		"--name", member.Name, "--initial-cluster", member.InitialCluster, "--initial-advertise-peer-urls", member.PeerURL))
	c.StartMembers(member)
	response, err := c.NewClient().Get(c.ctx, storedKeyPrefix, clientv3.WithPrefix())
	harness.RequireNoError(t, err)
	if kvs := response.Kvs; len(kvs) != 2 || string(kvs[0].Value) != c.current[0].value || string(kvs[1].Value) != c.current[1].value {
		t.Errorf("the restored cluster has %d keys, expected the current values of the two intact ones", len(kvs))
	}
}
