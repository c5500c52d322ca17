package compat

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// requireEtcdctlOutput runs etcdctl and returns the submatches of pattern in its output.
func (f *fixture) requireEtcdctlOutput(pattern string, arguments ...string) []string {
	f.t.Helper()
	return requireMatch(f.t, pattern, harness.RunCommand(f.t, f.NewEtcdctl(arguments...)))
}

func requireMatch(t *testing.T, pattern, output string) []string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("output %q does not match %q", output, pattern)
	}
	return match
}

// etcdctlProcess is a command that runs until it is interrupted.
type etcdctlProcess struct {
	t       *testing.T
	command *exec.Cmd
	output  *bufio.Scanner
}

func (f *fixture) startEtcdctl(arguments ...string) *etcdctlProcess {
	command := f.NewEtcdctl(arguments...)
	output, err := command.StdoutPipe()
	harness.RequireNoError(f.t, err)
	harness.RequireNoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	return &etcdctlProcess{t: f.t, command: command, output: bufio.NewScanner(output)}
}

func (p *etcdctlProcess) requireLines(patterns ...string) {
	p.t.Helper()
	for _, pattern := range patterns {
		if !p.output.Scan() {
			p.t.Fatalf("%s ended before it printed %q", p.command, pattern)
		}
		requireMatch(p.t, "^"+pattern+"$", p.output.Text())
	}
}

func TestEtcdctlKeys(t *testing.T) {
	f := startFixture(t)
	f.requireEtcdctlOutput("^OK\n$", "put", "key/a", "1")
	f.requireEtcdctlOutput("^OK\nkey/a\n1\n$", "put", "key/a", "2", "--prev-kv")
	txn := f.NewEtcdctl("txn")
	txn.Stdin = strings.NewReader("value(\"key/a\") = \"2\"\n\nput key/b 3\nget key/b\n\ndel key/a\n\n")
	requireMatch(t, "^SUCCESS\n\nOK\n\nkey/b\n3\n$", harness.RunCommand(t, txn))
	f.requireEtcdctlOutput("^key/b\n3\nkey/a\n2\n$", "get", "key/", "--prefix", "--order=DESCEND")
	f.requireEtcdctlOutput("^key/a\n1\n$", "get", "key/", "--prefix", "--rev=2")

	watch := f.startEtcdctl("watch", "key/", "--prefix", "--rev=4")
	watch.requireLines("PUT", "key/b", "3")
	f.requireEtcdctlOutput("^2\n$", "del", "key/", "--prefix")
	watch.requireLines("DELETE", "key/a", "", "DELETE", "key/b", "")

	f.requireEtcdctlOutput("^compacted revision 5\n$", "compaction", "5")
	output, _ := f.NewEtcdctl("get", "key/a", "--rev=2").CombinedOutput()
	requireMatch(t, "Error: etcdserver: mvcc: required revision has been compacted", string(output))
}

func TestEtcdctlLease(t *testing.T) {
	f := startFixture(t)
	id := f.requireEtcdctlOutput(`^lease (\w+) granted with TTL\(600s\)`, "lease", "grant", "600")[1]
	f.requireEtcdctlOutput("^OK\n$", "put", "key", "value", "--lease="+id)
	f.requireEtcdctlOutput("^found 1 leases\n"+id, "lease", "list")
	f.requireEtcdctlOutput(`remaining\(\d+s\), attached keys\(\[key\]\)`, "lease", "timetolive", id, "--keys")
	f.requireEtcdctlOutput(`keepalived with TTL\(600\)`, "lease", "keep-alive", id, "--once")
	f.requireEtcdctlOutput("revoked", "lease", "revoke", id)
	f.requireEtcdctlOutput("already expired", "lease", "timetolive", id)
	f.requireEtcdctlOutput(`\A\z`, "get", "key")
}

// waitForKeyCount waits until prefix has count keys.
func (f *fixture) waitForKeyCount(prefix string, count int64) {
	f.t.Helper()
	harness.WaitUntil(f.t, fmt.Sprintf("%s has %d keys", prefix, count), func() bool {
		return f.run(clientv3.OpGet(prefix, clientv3.WithPrefix())).Get().Count == count
	})
}

func TestEtcdctlLock(t *testing.T) {
	f := startFixture(t)
	holder := f.startEtcdctl("lock", "mutex", "--ttl=600")
	holder.requireLines(`mutex/\w+`)
	// With the lock, the waiter lists the keys of all contenders.
	listing := f.NewEtcdctl("get", "mutex/", "--prefix", "--count-only", "--write-out=fields")
	waiter := f.startEtcdctl(append([]string{"--endpoints=" + f.Members[0].ClientURL, "lock", "mutex", "--ttl=600", "--"}, listing.Args...)...)
	f.waitForKeyCount("mutex/", 2)
	harness.RequireNoError(t, holder.command.Process.Signal(os.Interrupt))
	waiter.requireLines(`"ClusterID".*`, `"MemberID".*`, `"Revision".*`, `"RaftTerm".*`, `"More".*`, `"Count" : 1`)
	f.waitForKeyCount("mutex/", 0)
}

func TestEtcdctlElect(t *testing.T) {
	f := startFixture(t)
	first := f.startEtcdctl("elect", "election", "first")
	first.requireLines(`election/\w+`, "first")
	second := f.startEtcdctl("elect", "election", "second")
	f.waitForKeyCount("election/", 2)
	observer := f.startEtcdctl("elect", "--listen", "election")
	observer.requireLines(`election/\w+`, "first")
	harness.RequireNoError(t, first.command.Process.Signal(os.Interrupt))
	second.requireLines(`election/\w+`, "second")
	observer.requireLines(`election/\w+`, "second")
}

func TestEtcdctlEndpoints(t *testing.T) {
	f := startFixture(t)
	revision := f.putKey("key", "value")
	f.requireEtcdctlOutput(`^(.* is healthy: .*\n){3}$`, "endpoint", "health", "--cluster")
	f.requireEtcdctlOutput(`^(http://\S+, \w+, 3\.7\.\d+, .*\n){3}$`, "endpoint", "status", "--cluster")
	hashes := f.requireEtcdctlOutput(`^\S+, (\d+).*\n\S+, (\d+).*\n\S+, (\d+).*\n$`, "endpoint", "hashkv", fmt.Sprint("--rev=", revision))
	if hashes[1] != hashes[2] || hashes[1] != hashes[3] {
		t.Errorf("the members' hashes differ: %s", hashes[0])
	}
	f.requireEtcdctlOutput(`^(Finished defragmenting .*\n){3}$`, "defrag", "--cluster")

	// On a busy machine, an automatic handoff can precede or follow the command.
	harness.WaitUntil(t, "move-leader changes the leader", func() bool {
		successor := f.ListOthers(f.WaitForLeader())[0]
		err := f.NewEtcdctl("move-leader", fmt.Sprintf("%x", f.GetMemberID(successor))).Run()
		return err == nil && f.WaitForLeader() == successor
	})
}

// TestEtcdctlMember replaces a member in the way that kubeadm does.
func TestEtcdctlMember(t *testing.T) {
	f := startFixture(t)
	f.putKey("key", "value")
	f.requireEtcdctlOutput(`^(\w+, started, member\d, \S+, \S+, false\n){3}$`, "member", "list")
	endpoints := "--endpoints=" + strings.Join(f.Endpoints(), ",")
	joiner, err := f.NewMember()
	harness.RequireNoError(t, err)
	added := f.requireEtcdctlOutput(`(?s)^Member +(\w+) added as learner .*ETCD_INITIAL_CLUSTER="(\S+)"`,
		endpoints, "member", "add", joiner.Name, "--learner", "--peer-urls="+joiner.PeerURL)
	id := added[1]
	f.requireEtcdctlOutput(id+", unstarted, , "+joiner.PeerURL+", , true", endpoints, "member", "list")

	joiner.InitialCluster = added[2]
	harness.RequireNoError(t, joiner.Start())
	harness.WaitUntil(t, "the learner is promoted", func() bool { return f.NewEtcdctl(endpoints, "member", "promote", id).Run() == nil })
	f.WaitForMembers(joiner)
	f.requireEtcdctlOutput(id+", started, "+joiner.Name+", "+joiner.PeerURL+", "+joiner.ClientURL+", false", "member", "list")
	f.requireEtcdctlOutput("updated", "member", "update", id, "--peer-urls="+joiner.PeerURL)

	removed, endpoints := f.Members[0], "--endpoints="+joiner.ClientURL
	f.requireEtcdctlOutput("removed", endpoints, "member", "remove", fmt.Sprintf("%x", f.GetMemberID(removed)))
	harness.WaitUntil(t, "the removed member exits", func() bool { return !removed.IsRunning() })
	f.requireEtcdctlOutput(`^(\w+, started, member[1-3], .*\n){3}$`, endpoints, "member", "list")
	f.requireEtcdctlOutput("^key\nvalue\n$", endpoints, "get", "key")
}
