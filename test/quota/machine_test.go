package quota

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// machine is a mount namespace that outlives the restarts of its member.
type machine struct {
	// diskBytes, unless 0, is the size of a tmpfs on the data directory.
	diskBytes int64
	// memoryBytes, unless 0, is the limit that the member reads from its cgroup files.
	// The kernel does not enforce it, so requirePeakMemoryBelow compares it with the peak resident set.
	memoryBytes int64
}

// attachMember makes member run in a new namespace, and returns the path of its data directory for the test.
func (m machine) attachMember(t testing.TB, member *harness.Member) (dataDirectory string) {
	harness.RequireNoError(t, os.MkdirAll(member.DataDirectory, 0o700))
	var steps []string
	if m.diskBytes > 0 {
		steps = append(steps, fmt.Sprintf(`mount -t tmpfs -o size=%d tmpfs "$0"`, m.diskBytes))
	}
	if m.memoryBytes > 0 {
		steps = append(steps, "mount -t tmpfs tmpfs /sys/fs/cgroup", "cd /sys/fs/cgroup", "mkdir memory",
			fmt.Sprintf("echo %d | tee memory.max > memory/memory.limit_in_bytes", m.memoryBytes))
	}
	holder := exec.Command("unshare", "-rm", "sh", "-c", strings.Join(append(steps, "echo ready", "exec cat"), " && "), member.DataDirectory)
	input, err := holder.StdinPipe()
	harness.RequireNoError(t, err)
	output, err := holder.StdoutPipe()
	harness.RequireNoError(t, err)
	holder.Stderr = holder.Stdout
	if err := holder.Start(); err != nil {
		t.Skipf("cannot create a mount namespace: %v", err)
	}
	t.Cleanup(func() {
		input.Close()
		_ = holder.Wait()
	})
	if line, _ := bufio.NewReader(output).ReadString('\n'); line != "ready\n" {
		t.Skipf("cannot create a mount namespace: %s", line)
	}
	member.CommandPrefix = []string{"nsenter", fmt.Sprint("--target=", holder.Process.Pid), "--user", "--mount", "--preserve-credentials"}
	return fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, member.DataDirectory)
}
