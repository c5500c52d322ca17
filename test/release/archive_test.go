// Package release_test checks what an operator installs: the release archive and
// the files in deploy/.
package release_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
)

const repositoryRoot = "../.."

func TestArchiveServesThroughStalledLeader(t *testing.T) {
	const version = "v0.0.0-test"
	directory := t.TempDir()
	binary := installArchive(t, directory, version)
	if output := harness.RunCommand(t, exec.Command(binary, "version")); !strings.Contains(output, "steadykv Version: "+version+"\n") {
		t.Errorf("version printed %q, expected %s", output, version)
	}
	// The client's only endpoint is the member that stalls.
	leaderURL := startDevCluster(t, binary, directory)
	ctx := harness.NewContext(t)
	client, err := load.NewClient([]string{leaderURL}, nil)
	harness.RequireNoError(t, err)
	defer client.Close()
	isLeader := func() bool {
		status, err := client.Status(ctx, leaderURL)
		harness.RequireNoError(t, err)
		return status.Leader == status.Header.MemberId
	}
	if !isLeader() {
		t.Fatalf("dev suggests a fault on %s, which does not lead", leaderURL)
	}
	const leaseTTL = 3 * time.Second
	lease, err := client.Grant(ctx, int64(leaseTTL.Seconds()))
	harness.RequireNoError(t, err)
	_, err = client.KeepAlive(ctx, lease.ID)
	harness.RequireNoError(t, err)
	first, err := client.Put(ctx, "key", "0", clientv3.WithLease(lease.ID))
	harness.RequireNoError(t, err)
	changes := client.Watch(ctx, "key", clientv3.WithRev(first.Header.Revision+1))

	_, err = localcluster.SendRequest(ctx, http.DefaultClient, http.MethodPut, leaderURL+"/debug/faults", strings.NewReader(`{"disk":{"hang":true}}`))
	harness.RequireNoError(t, err)
	stalledAt, revision := time.Now(), first.Header.Revision
	for writeCount := 1; time.Since(stalledAt) < 2*leaseTTL || isLeader(); writeCount++ {
		value := fmt.Sprint(writeCount)
		swap, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("key"), "=", revision)).
			Then(clientv3.OpPut("key", value, clientv3.WithLease(lease.ID))).Commit()
		if err != nil || !swap.Succeeded {
			t.Fatalf("swap at revision %d: response %v, error %v", revision, swap, err)
		}
		revision = swap.Header.Revision
		if change := <-changes; len(change.Events) != 1 || change.Events[0].Kv.ModRevision != revision {
			t.Fatalf("watch delivered %v (error %v), expected revision %d", change.Events, change.Err(), revision)
		}
		if stored, err := client.Get(ctx, "key"); err != nil || len(stored.Kvs) != 1 || string(stored.Kvs[0].Value) != value {
			t.Fatalf("get: response %v, error %v, expected value %s", stored, err, value)
		}
	}
	if output := harness.RunCommand(t, exec.Command(binary, "status", "--endpoints", leaderURL)); !strings.Contains(output, "disk_") {
		t.Errorf("status does not name the disk fault:\n%s", output)
	}
}

// installArchive builds a release, verifies it and unpacks it in directory. It
// returns the path of steadykv.
func installArchive(t *testing.T, directory, version string) string {
	name := fmt.Sprintf("steadykv-%s-linux-%s", version, runtime.GOARCH)
	harness.RunCommand(t, exec.Command("make", "-C", repositoryRoot, "release",
		"VERSION="+version, "ARCHITECTURES="+runtime.GOARCH, "OUTPUT_DIRECTORY="+directory))
	for _, command := range []*exec.Cmd{exec.Command("sha256sum", "-c", "SHA256SUMS"), exec.Command("tar", "-xzf", name+".tar.gz")} {
		command.Dir = directory
		harness.RunCommand(t, command)
	}
	for _, path := range []string{"LICENSE", "steadykv-bench", "docs/quick-start.md", "deploy/steadykv.service"} {
		if _, err := os.Stat(filepath.Join(directory, name, path)); err != nil {
			t.Error(err)
		}
	}
	return filepath.Join(directory, name, "steadykv")
}

// startDevCluster runs `steadykv dev` in directory until the test ends, and
// returns the URL of the member whose disk it suggests to stall.
func startDevCluster(t *testing.T, binary, directory string) string {
	ctx, cancel := context.WithCancel(context.Background())
	command := exec.CommandContext(ctx, binary, "dev")
	command.Dir, command.Env, command.Stderr = directory, []string{"TMPDIR=" + directory}, os.Stderr
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGINT) }, harness.Timeout
	output, err := command.StdoutPipe()
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		cancel()
		if err := command.Wait(); !command.ProcessState.Success() {
			t.Errorf("dev ended with %v after SIGINT", err)
		}
	})
	pattern := regexp.MustCompile(`(\S+)/debug/faults`)
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if match := pattern.FindStringSubmatch(lines.Text()); match != nil {
			return match[1]
		}
	}
	t.Fatal("dev printed no fault command")
	return ""
}
