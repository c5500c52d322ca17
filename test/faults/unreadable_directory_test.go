package faults

import (
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// failFileReads makes every read of the member's present file fileName fail with EIO from its next start on.
func failFileReads(t *testing.T, member *harness.Member, fileName string) {
	member.CommandPrefix = []string{
		harness.FindProgram(t, "strace", "install the package strace"), "--daemonize", "--follow-forks", "--seccomp-bpf",
		"--output=" + filepath.Join(t.TempDir(), "trace"), "--trace-path=" + filepath.Join(harness.FindStateDirectory(member), fileName),
		"--trace=pread64", "--inject=pread64:error=EIO",
	}
}

func TestUnreadableCheckpointIsQuarantinedOnlyWhileTheOthersServe(t *testing.T) {
	requireQuarantineOnlyWhileOthersServe(t, "checkpoint")
}

// Bug 311.
func TestUnreadableIdentityIsQuarantinedOnlyWhileTheOthersServe(t *testing.T) {
	requireQuarantineOnlyWhileOthersServe(t, "identity")
}

func requireQuarantineOnlyWhileOthersServe(t *testing.T, fileName string) {
	c := startValueCluster(t, 3)
	member, other := c.Members[0], c.Members[1]
	member.Kill()
	other.Kill()
	c.DeleteMarkers(member)
	failFileReads(t, member, fileName)
	harness.RequireNoError(t, member.Start())
	harness.WaitUntil(t, "the member has asked its peers", func() bool { return c.CountInLog(member, "too few other members serve") > 0 })
	if _, err := os.Stat(filepath.Join(harness.FindStateDirectory(member), "quarantine")); !os.IsNotExist(err) {
		t.Fatalf("the quarantine exists or is unreadable (%v), expected none without a quorum", err)
	}
	c.StartMembers(other)
	c.WaitForMembers(member)
	c.ctx = harness.NewContext(t)
	c.requireAllValues(member)
}
