package quota

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"steadykv.example/steadykv/internal/api/load"
	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/test/harness"
)

func logInAt(t *testing.T, member *harness.Member, name string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, Username: name, Password: "hunter2", Logger: zap.NewNop()})
	harness.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func enableAuthWithAgent(t *testing.T, cluster *harness.Cluster) {
	for _, command := range []string{"user add root:hunter2", "user add agent:hunter2", "role add all", "role grant-permission all --prefix readwrite /", "user grant-role agent all", "auth enable"} {
		harness.RunCommand(t, cluster.NewEtcdctl(strings.Fields(command)...))
	}
}

func TestTopNamesAnOffenderBehindAProxyAndAWatcherOnAReplica(t *testing.T) {
	const floodPrefix = "/flood\x1b[2J/"
	f := startFixture(t, make([]machine, 3))
	proxy := f.StartProxy()
	harness.RequireNoError(t, f.StartReplicas(harness.NewContext(t), 1, nil))
	f.runLimitCommand("set", "--prefix=/refused/", "--reads-per-second=0")
	enableAuthWithAgent(t, f.Cluster)
	f.requireCommandError("permission denied", "top", "--user=agent:hunter2")
	f.requireCommandError("user name is empty", "top")
	f.requireCommandError(`by is "key"`, "top", "--by=key")

	agent, root := logInAt(t, proxy, "agent"), logInAt(t, f.Replicas[0], "root")
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	clients.Go(func() {
		for range root.Watch(ctx, "/quiet/", clientv3.WithPrefix()) {
		}
	})
	clients.Go(func() {
		for index, value := 0, harness.NewRandomValue(100_000); ctx.Err() == nil; index++ {
			_, _ = agent.Put(ctx, fmt.Sprint(floodPrefix, index, "/key"), value)
			_, _ = root.Put(ctx, "/quiet/key", "")
			_, _ = root.Get(ctx, "/refused/key")
			_, _ = root.Grant(ctx, 1)
			time.Sleep(10 * time.Millisecond)
		}
	})
	runTop := func(arguments ...string) string {
		return harness.RunCommand(t, f.newCommand(append(arguments, "--user=root:hunter2")...))
	}
	getReport := func(arguments ...string) (report load.Report) {
		harness.RequireNoError(t, json.Unmarshal([]byte(runTop(append([]string{"top", "--json"}, arguments...)...)), &report))
		return report
	}
	harness.WaitUntil(t, "top shows the events of the replica, the grants and the refused reads", func() bool {
		rows := getReport("--depth=1").Rows
		return slices.ContainsFunc(rows, func(row load.Row) bool { return row.Name == "/quiet/" && row.WatchEvents > 0 }) &&
			slices.ContainsFunc(rows, func(row load.Row) bool { return row.Name == "(LeaseGrant)" }) &&
			slices.ContainsFunc(rows, func(row load.Row) bool { return row.Name == "/refused/" && row.ShedCalls > 0 })
	})
	for by, expected := range map[string]keyrange.Prefix{"prefix": floodPrefix, "user": "agent", "address": "127.0.0.1 via 127.0.0.1"} {
		if report := getReport("--by=" + by); report.Rows[0].Name != expected || report.MemberCount != 4 {
			t.Errorf("the report by %s is %+v, expected %q first and 4 members", by, report, expected)
		}
	}
	if rows := getReport("--by=user", "--prefix=/quiet/").Rows; len(rows) != 1 || rows[0].Name != "root" || rows[0].WatchEvents == 0 {
		t.Errorf("the users of /quiet/ are %+v, expected root with watch events", rows)
	}
	if table := runTop("top"); !strings.Contains(table, `"/flood\x1b[2J/"`) || strings.Contains(table, "\x1b") {
		t.Errorf("the table %q lacks the escaped prefix", table)
	}
	if metrics := string(f.GetHTTP(f.Replicas[0], "/metrics")); !strings.Contains(metrics, `steadykv_top_load_ratio{by="user",rank="1"}`) || strings.Contains(metrics, "/quiet/") {
		t.Error("the metrics lack the first user's rank, or name a prefix")
	}
	if output := runTop("top", "--endpoints="+f.Replicas[0].ClientURL); !strings.Contains(output, "on 4 of 4 members") {
		t.Errorf("the replica reported %q, expected all members", output)
	}
	f.Members[2].Kill()
	f.Replicas[0].Kill()
	harness.WaitUntil(t, "top names the missing members", func() bool {
		table, err := f.newCommand("top", "--user=root:hunter2").CombinedOutput()
		return err == nil && strings.Contains(string(table), "on 2 of 4 members") && strings.Contains(string(table), f.Members[2].Name)
	})
	f.Members[1].Kill()
	f.requireCommandError("no current auth state", "top", "--user=root:hunter2")
}

func TestRequestsAreLoggedAtALimitedRateWithoutSecrets(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, Arguments: []string{"--warning-apply-duration=1h", "--warning-unary-request-duration=1h"}})
	member, proxy := cluster.Members[0], cluster.StartProxy()
	enableAuthWithAgent(t, cluster)
	agent, root, ctx := logInAt(t, proxy, "agent"), logInAt(t, member, "root"), harness.NewContext(t)
	requireLine := func(parts ...string) {
		t.Helper()
		pattern := regexp.MustCompile(strings.Join(parts, ".*"))
		harness.WaitUntil(t, "the log matches "+pattern.String(), func() bool { return pattern.MatchString(member.ReadLogTail(1 << 20)) })
	}
	requireSuccess := func(_ any, err error) {
		t.Helper()
		harness.RequireNoError(t, err)
	}
	requireSuccess(agent.Put(ctx, "/large", strings.Repeat("hunter2", 160_000)))
	requireLine(`"large request"`, `"Put"`, `"user":"agent"`, `"address":"127.0.0.1:\d+ via 127.0.0.1:\d+"`, `/large`)
	for batch := range 10 {
		var puts []clientv3.Op
		for index := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("/many/", batch, "/", index), "hunter2"))
		}
		requireSuccess(agent.Txn(ctx).Then(puts...).Commit())
	}
	requireSuccess(agent.Txn(ctx).Then(clientv3.OpDelete("/many/", clientv3.WithPrefix())).Commit())
	requireLine(`"large delete"`, `"user":"agent"`, `/many/`, `/many0`, `"deleted_keys":1000`)
	requireSuccess(root.Compact(ctx, 5))
	requireLine(`"administrative request"`, `"Compact"`, `"user":"root"`, `revision=5`)
	_, _ = agent.UserDelete(ctx, "root")
	requireLine(`"administrative request failed"`, `"UserDelete"`, `"user":"agent"`, `PermissionDenied`)
	requireSuccess(root.UserChangePassword(ctx, "root", "hunter2"))
	requireLine(`"UserChangePassword"`, `"user":"root"`)
	requireLine(`"RoleGrantPermission"`, `READWRITE`)
	(&fixture{t: t, Cluster: cluster}).runLimitCommand("set", "--prefix=/limited/", "--max-keys=1", "--user=root:hunter2")
	requireLine(`changed a limit`, `"user":"root"`)
	harness.RunCommand(t, cluster.NewEtcdctl("--user=root:hunter2", "snapshot", "save", t.TempDir()+"/backup.db"))
	requireLine(`"Snapshot"`, `"user":"root"`)
	if count := cluster.CountInLog(member, "slow request"); count > 0 {
		t.Errorf("%d requests were logged as slower than an hour", count)
	}

	for _, flag := range []string{"--experimental-warning-apply-duration=1ns", "--warning-unary-request-duration=1ns"} {
		harness.RequireNoError(t, member.Terminate(time.Minute))
		member.Arguments = append(slices.Clone(member.Arguments), "--warning-apply-duration=1h", flag)
		startTime, initialCount := time.Now(), cluster.CountInLog(member, "slow request")
		cluster.StartMembers(member)
		client := logInAt(t, member, "agent")
		harness.WaitUntil(t, "a line counts the omitted ones", func() bool {
			for range 100 {
				requireSuccess(client.Get(harness.NewContext(t), "/"+flag))
			}
			return regexp.MustCompile(`"slow request".*` + flag + `.*"omitted_lines"`).MatchString(member.ReadLogTail(1 << 20))
		})
		if count, maxCount := cluster.CountInLog(member, "slow request")-initialCount, 11+int(time.Since(startTime).Seconds()); count > maxCount {
			t.Errorf("%d slow requests were logged, expected at most %d", count, maxCount)
		}
	}
	if count := cluster.CountInLog(member, "hunter2"); count > 0 {
		t.Errorf("the log has a value or a password %d times", count)
	}
}
