package auth_test

import (
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// operatorPaths return keys, users or clients. Release 0.5.0 had the last one.
var operatorPaths = []string{api.TopPath, api.TopPath + "?by=user", api.TopPath + "?by=address", api.UsagePath, api.LimitsPath, "/steadykv/survivor-backup"}

// listServedPaths returns the operatorPaths that member serves to credentials, which are NAME:PASSWORD or empty.
func listServedPaths(t *testing.T, member *harness.Member, credentials string) (servedPaths []string) {
	t.Helper()
	for _, path := range operatorPaths {
		request, err := http.NewRequestWithContext(harness.NewContext(t), http.MethodGet, member.ClientURL+path, nil)
		harness.RequireNoError(t, err)
		if credentials != "" {
			request.Header.Set("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(credentials)))
		}
		response, err := http.DefaultClient.Do(request)
		harness.RequireNoError(t, err)
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
		if response.StatusCode == http.StatusOK {
			servedPaths = append(servedPaths, path)
		}
	}
	return servedPaths
}

func isolateFollower(cluster *harness.Cluster, leader *harness.Member) *harness.Member {
	isolated := cluster.ListOthers(leader)[0]
	cluster.SetFault(isolated, harness.NewIsolation())
	cluster.WaitForStatus(isolated, "has no leader", func(status harness.Status) bool { return status.Leader == 0 })
	return isolated
}

func requireNoBackup(t *testing.T, member *harness.Member, flags ...string) {
	t.Helper()
	arguments := append([]string{"snapshot", "save", filepath.Join(t.TempDir(), "copy.db"), "--without-quorum", "--command-timeout=1s", "--endpoints=" + member.ClientURL}, flags...)
	if output, err := exec.Command(harness.BuildSteadykv(t), arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), "snapshot export") {
		t.Errorf("the backup ended with %v and %q, expected an error that names snapshot export", err, output)
	}
}

func TestIsolatedMemberRevealsNothingToADeletedAdministrator(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	first := connect(t, cluster, 0)
	root := logIn(t, first, "root")
	expectError(t, nil, invoke(root, first, "Auth/UserAdd", &pb.AuthUserAddRequest{Name: "former", Password: password}))
	expectError(t, nil, invoke(root, first, "Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: "former", Role: "root"}))
	formerContexts := map[*harness.Member]context.Context{}
	for _, member := range cluster.Members {
		formerContexts[member] = logIn(t, connect(t, cluster, member.Index), "former")
		if served := listServedPaths(t, member, "former:"+password); len(served) < len(operatorPaths)-1 {
			t.Fatalf("an administrator got only %q", served)
		}
	}
	leader := findLeaderAsRoot(t, cluster)
	isolated, conn := isolateFollower(cluster, leader), connect(t, cluster, leader.Index)
	expectError(t, nil, invoke(logIn(t, conn, "root"), conn, "Auth/UserDelete", &pb.AuthUserDeleteRequest{Name: "former"}))

	if served := listServedPaths(t, isolated, "former:"+password); len(served) > 0 {
		t.Errorf("the deleted user got %q", served)
	}
	requireNoBackup(t, isolated, "--user=former:"+password)
	for _, sent := range []request{{"Maintenance/Hash", &pb.HashRequest{}}, {"Maintenance/HashKV", &pb.HashKVRequest{}}, {"Maintenance/Defragment", &pb.DefragmentRequest{}}} {
		if invoke(formerContexts[isolated], connect(t, cluster, isolated.Index), sent.method, sent.message) == nil {
			t.Errorf("the deleted user called %s", sent.method)
		}
	}
}

func TestIsolatedMemberRevealsNothingAfterAuthEnable(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--bcrypt-cost=4"}})
	leader := cluster.WaitForLeader()
	isolated := isolateFollower(cluster, leader)
	conn, ctx := connect(t, cluster, leader.Index), harness.NewContext(t)
	expectError(t, nil, invoke(ctx, conn, "Auth/UserAdd", &pb.AuthUserAddRequest{Name: "root", Password: password}))
	expectError(t, nil, invoke(ctx, conn, "Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}))
	expectError(t, nil, invoke(ctx, conn, "Auth/AuthEnable", &pb.AuthEnableRequest{}))
	if served := listServedPaths(t, isolated, ""); len(served) > 0 {
		t.Errorf("a caller without credentials got %q", served)
	}
	requireNoBackup(t, isolated)
}

// startImportingFollower empties a follower. The capped links keep it from getting the state, while it forwards calls.
func startImportingFollower(t *testing.T, cluster *harness.Cluster, leader *harness.Member) *harness.Member {
	conn := connect(t, cluster, leader.Index)
	root := logIn(t, conn, "root")
	for index := range 40 {
		expectError(t, nil, invoke(root, conn, "KV/Put", &pb.PutRequest{Key: []byte{byte(index)}, Value: []byte(harness.NewRandomValue(1 << 20))}))
	}
	emptied := cluster.ListOthers(leader)[0]
	fault := harness.Fault{Link: transport.LinkFault{BytesPerSecond: 500_000, Peers: []uint64{cluster.ReadStatus(emptied).ID}}}
	emptied.Kill()
	harness.RequireNoError(t, emptied.Erase())
	for _, peer := range cluster.ListOthers(emptied) {
		cluster.SetFault(peer, fault)
	}
	harness.RequireNoError(t, emptied.Start())
	emptiedConn := connect(t, cluster, emptied.Index)
	harness.WaitUntil(t, "the member forwards", func() bool {
		return invoke(root, emptiedConn, "KV/Put", &pb.PutRequest{Key: []byte("/private/name/key")}) == nil
	})
	return emptied
}

func TestEmptyMemberRevealsNothingAndItsRequestsAreLogged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-log-bytes=4194304"}})
	leader := findLeaderAsRoot(t, cluster)
	emptied := startImportingFollower(t, cluster, leader)
	root, emptiedConn := logIn(t, connect(t, cluster, leader.Index), "root"), connect(t, cluster, emptied.Index)
	expectError(t, nil, invoke(root, emptiedConn, "Auth/UserAdd", &pb.AuthUserAddRequest{Name: "added", Password: password}))
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); {
		expectError(t, nil, invoke(root, emptiedConn, "KV/Put", &pb.PutRequest{Key: []byte("/private/name/key")}))
		if metrics := string(cluster.GetHTTP(emptied, "/metrics")); strings.Contains(metrics, "/private/") {
			t.Fatal("the metrics name a prefix")
		}
	}
	if served := listServedPaths(t, emptied, ""); len(served) > 0 {
		t.Errorf("a caller without credentials got %q", served)
	}
	if status := cluster.ReadStatus(emptied); status.Mode == "serve" {
		t.Fatalf("the member caught up too early: %+v", status)
	}
	var logs strings.Builder
	for _, member := range cluster.Members {
		logs.WriteString(member.ReadLogTail(1 << 20))
	}
	for line := range strings.Lines(logs.String()) {
		if strings.Contains(line, `"UserAdd"`) && strings.Contains(line, `"user":"root"`) && strings.Contains(line, `"address":"127.0.0.1:`) && strings.Contains(line, "added") {
			return
		}
	}
	t.Error("no log names the user and the address of the request")
}
