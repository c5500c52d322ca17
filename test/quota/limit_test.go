package quota

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/test/harness"
)

func (f *fixture) newCommand(arguments ...string) *exec.Cmd {
	return exec.Command(harness.BuildSteadykv(f.t), append(arguments, "--command-timeout=30s", "--endpoints="+strings.Join(f.Endpoints(), ","))...)
}

func (f *fixture) runLimitCommand(arguments ...string) string {
	f.t.Helper()
	return harness.RunCommand(f.t, f.newCommand(append([]string{"limit"}, arguments...)...))
}

func (f *fixture) requireCommandError(expected string, arguments ...string) {
	f.t.Helper()
	if output, err := f.newCommand(arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
		f.t.Errorf("%q printed %q with error %v, expected a failure with %q", arguments, output, err, expected)
	}
}

func TestKeyAndByteLimitsSurviveRestartCatchUpAndRestore(t *testing.T) {
	const maxKeys, valueBytes = 100, 100_000
	f := startFixture(t, make([]machine, 3))
	harness.RequireNoError(t, f.putValue("/large/earlier", 5*valueBytes))
	f.runLimitCommand("set", "--prefix="+fillPrefix, fmt.Sprint("--max-keys=", maxKeys))
	f.runLimitCommand("set", "--prefix=/large/", "--max-bytes=1MiB")
	successCount, err := f.runWrites(newPuts(1, 0, 0, 1), 2*maxKeys)
	if successCount != maxKeys || status.Code(err) != codes.ResourceExhausted {
		t.Fatalf("%d puts succeeded before error %v, expected %d and ResourceExhausted", successCount, err, maxKeys)
	}
	for index := range 5 {
		harness.RequireNoError(t, f.putValue(fmt.Sprint("/large/", index), valueBytes))
	}
	requireLimits := func(members ...*harness.Member) {
		t.Helper()
		for _, member := range members {
			f.client = f.NewClient(member)
			requireErrorText(t, f.putValue(fillPrefix+"new", 1), `max-keys=100 of prefix "fill/"`)
			harness.WaitUntil(t, "the prefix is measured", func() bool { return strings.Contains(f.runLimitCommand("list"), "977 KiB") })
			requireErrorText(t, f.putValue("/large/new", valueBytes), `max-bytes=1048576 of prefix "/large/"`)
			harness.RequireNoError(t, f.putValue("/large/0", valueBytes))
		}
	}
	requireLimits(append(f.Members[:3:3], f.StartProxy())...)
	f.restartMembers()
	requireLimits(f.Members...)

	path := filepath.Join(t.TempDir(), "backup.db")
	harness.RunCommand(t, f.NewEtcdctl("--endpoints="+f.Members[0].ClientURL, "snapshot", "save", path))
	f.Kill()
	f.Cluster = harness.NewCluster(t, harness.Options{MemberCount: 3})
	for _, member := range f.Members {
		harness.RunCommand(t, exec.Command(harness.BuildSteadykv(t), "snapshot", "restore", path, "--data-dir", member.DataDirectory, "--name", member.Name,
			"--initial-cluster", member.InitialCluster, "--initial-advertise-peer-urls", member.PeerURL))
	}
	f.StartMembers(f.Members...)
	// The log of a restored cluster lacks the limits, so only a state transfer has them.
	harness.RequireNoError(t, f.StartReplicas(harness.NewContext(t), 1, nil))
	requireLimits(f.Members[0], f.Replicas[0])

	_, err = f.client.Delete(harness.NewContext(t), "/large/earlier")
	harness.RequireNoError(t, err)
	f.client = f.NewClient(f.Members[1])
	harness.RequireNoError(t, f.putValue("/large/new", valueBytes))
	f.runLimitCommand("remove", "--prefix="+fillPrefix)
	harness.RequireNoError(t, f.putValue(fillPrefix+"new", 1))
}

func TestRatesBoundAllMembersTogetherAndNoDelete(t *testing.T) {
	const rate = 50
	f := startFixture(t, make([]machine, 3))
	f.runLimitCommand("set", "--prefix="+fillPrefix, fmt.Sprint("--writes-per-second=", rate), "--reads-per-second=0")
	startTime, successCount := time.Now(), 0
	for index := 0; successCount < 3*rate; index++ {
		if err := f.putValue(fmt.Sprint(fillPrefix, index), 1); err == nil {
			successCount++
		} else {
			requireErrorText(t, err, "writes-per-second=50")
		}
	}
	// The burst has one second's writes. With a bucket for each member, all would pass at once.
	if elapsed := time.Since(startTime); elapsed < 1500*time.Millisecond {
		t.Errorf("%d puts passed in %v, expected %d per second", successCount, elapsed, rate)
	}
	_, err := f.client.Get(harness.NewContext(t), fillPrefix, clientv3.WithPrefix())
	requireErrorText(t, err, "reads-per-second=0")
	f.readKeptKey(f.client)

	f.runLimitCommand("set", "--prefix="+fillPrefix, "--writes-per-second=0", "--reads-per-second=unlimited")
	f.client = f.NewClient(f.Members[0])
	requireErrorText(t, f.putValue(fillPrefix+"new", 1), "writes-per-second=0")
	deleted, err := f.client.Delete(harness.NewContext(t), fillPrefix, clientv3.WithPrefix())
	if err != nil || deleted.Deleted != 3*rate {
		t.Errorf("Delete returned %v, %v, expected %d keys", deleted, err, 3*rate)
	}
	if output := f.runLimitCommand("list", "-w", "json"); !strings.Contains(output, `[{"prefix":"fill/","writes_per_second":0,"refused":{`) {
		t.Errorf("the list is %s, expected one rate and its refusals", output)
	}
}

// enableAuth adds the users "root" and "agent", of which the latter has no role.
func (f *fixture) enableAuth() {
	for _, command := range []string{"user add root:secret", "user add agent:secret", "auth enable"} {
		harness.RunCommand(f.t, f.NewEtcdctl(strings.Fields(command)...))
	}
}

func (f *fixture) logIn(name string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: f.Endpoints(), Username: name, Password: "secret", Logger: zap.NewNop()})
	harness.RequireNoError(f.t, err)
	f.t.Cleanup(func() { client.Close() })
	return client
}

func TestDeniedReadsDoNotCountAgainstPrefixRate(t *testing.T) {
	f := startFixture(t, make([]machine, 1))
	f.runLimitCommand("set", "--prefix="+fillPrefix, "--reads-per-second=0")
	f.enableAuth()
	_, err := f.logIn("agent").Get(harness.NewContext(t), fillPrefix, clientv3.WithPrefix())
	requireErrorText(t, err, "permission denied")
	_, err = f.logIn("root").Get(harness.NewContext(t), fillPrefix, clientv3.WithPrefix())
	requireErrorText(t, err, "reads-per-second=0")
}

func TestUserLimitsNeedRoot(t *testing.T) {
	f := startFixture(t, make([]machine, 1))
	f.enableAuth()
	for _, command := range []string{"limit set --for-user=agent --max-leases=9", "limit remove --for-user=agent", "limit list", "usage"} {
		f.requireCommandError("permission denied", append(strings.Fields(command), "--user=agent:secret")...)
		f.requireCommandError("user name is empty", strings.Fields(command)...)
	}
	f.runLimitCommand("set", "--for-user=agent", "--max-leases=3", "--user=root:secret")
	agent, root := f.logIn("agent"), f.logIn("root")
	for id := range int64(3) {
		harness.RequireNoError(t, grantLease(harness.NewContext(t), agent, id+1))
	}
	requireErrorText(t, grantLease(harness.NewContext(t), agent, 4), `max-leases=3 of user "agent"`)
	harness.RequireNoError(t, grantLease(harness.NewContext(t), root, 4))
	harness.RequireNoError(t, revokeLease(harness.NewContext(t), root, 1))
	harness.RequireNoError(t, grantLease(harness.NewContext(t), agent, 5))

	harness.WaitUntil(t, "the metrics have a survey", func() bool {
		return strings.Contains(string(f.GetHTTP(f.Members[0], "/metrics")), `steadykv_prefix_keys{rank="1"} 1`)
	})
}

func TestInvalidLimitsAreRejected(t *testing.T) {
	f := startFixture(t, make([]machine, 1), "--max-cluster-version=3")
	for arguments, expected := range map[string]string{
		"set --prefix=a --max-keys=1":        "limits need cluster version 4",
		"set --prefix=a":                     "no limit or priority is given",
		"set --prefix=a --max-bytes=-1":      "expected a size of at least 0",
		"set --prefix=a --priority=high":     "expected normal or critical",
		"set --for-user=agent --max-keys=1":  "keys belong to no user",
		"set --for-user= --max-leases=1":     "--for-user is empty",
		"set --max-keys=1":                   "[prefix for-user] is required",
		"set --prefix=/a/ --max-leases=1000": "leases belong to no prefix",
	} {
		f.requireCommandError(expected, strings.Fields("limit "+arguments)...)
	}
}

func TestUsageNamesTheLargestPrefixesSafely(t *testing.T) {
	const unsafePrefix = "/tenant/\x1b[2J\xff\t/"
	f := startFixture(t, make([]machine, 1))
	f.requireWrites(func(ctx context.Context, client *clientv3.Client, index int64) error {
		_, err := client.Put(ctx, fmt.Sprint(unsafePrefix, index%10), harness.NewRandomValue(1000))
		return err
	}, 30)
	harness.RequireNoError(t, f.putValue("/tenant/other/key", 1))
	var usage struct {
		Prefixes []struct {
			Prefix       string
			Keys         int64
			CurrentBytes int64 `json:"current_bytes"`
			HistoryBytes int64 `json:"history_bytes"`
		}
	}
	harness.RequireNoError(t, json.Unmarshal([]byte(harness.RunCommand(t, f.newCommand("usage", "--prefix=/tenant/", "--depth=1", "--json"))), &usage))
	const escapedPrefix = `/tenant/\x1b[2J\xff\t/`
	if largest := usage.Prefixes[0]; len(usage.Prefixes) != 2 || largest.Prefix != escapedPrefix || largest.Keys != 10 || largest.CurrentBytes < 10_000 || largest.HistoryBytes != 2*largest.CurrentBytes {
		t.Errorf("usage is %+v, expected 2 prefixes, the first with 10 keys of 3 versions", usage)
	}
	if table := harness.RunCommand(t, f.newCommand("usage")); !strings.Contains(table, escapedPrefix) || strings.ContainsAny(table, "\x1b\t") {
		t.Errorf("the table is %q, expected it to have %s and no control character", table, escapedPrefix)
	}
	harness.WaitUntil(t, "the metrics have a survey", func() bool {
		return strings.Contains(string(f.GetHTTP(f.Members[0], "/metrics")), `steadykv_prefix_keys{rank="2"} 1`+"\n")
	})
	if strings.Contains(string(f.GetHTTP(f.Members[0], "/metrics")), "/tenant/") {
		t.Error("the metrics, which need no credentials, name a prefix")
	}
}
