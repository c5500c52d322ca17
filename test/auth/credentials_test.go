package auth_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

var (
	readAgentKey = &pb.RangeRequest{Key: []byte("agent/key")}
	readSecret   = &pb.RangeRequest{Key: []byte("secret")}
)

func TestTokenIsValidOnEveryMemberUntilThePasswordChanges(t *testing.T) {
	t.Parallel()
	keyFile := testcert.NewAuthority(t).Issue(t, "signer").KeyFile
	for name, option := range map[string]string{"simple": "simple", "jwt": "jwt,sign-method=ES256,priv-key=" + keyFile} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--auth-token=" + option}})
			first := connect(t, cluster, 0)
			agent, root, stockClient := logIn(t, first, "agent"), logIn(t, first, "root"), newUserClient(t, cluster, "agent")
			cluster.Kill()
			cluster.StartMembers(cluster.Members...)
			expectOnAll := func(expected error) {
				t.Helper()
				for index := range cluster.Members {
					expectError(t, expected, invoke(agent, connect(t, cluster, index), "KV/Range", readAgentKey))
				}
			}
			expectOnAll(nil)
			expectError(t, nil, invoke(root, first, "Auth/UserChangePassword", &pb.AuthUserChangePasswordRequest{Name: "agent", Password: password}))
			expectOnAll(rpctypes.ErrGRPCInvalidAuthToken)
			_, err := stockClient.Put(harness.NewContext(t), "agent/key", "written after a new login")
			harness.RequireNoError(t, err)
			expectError(t, rpctypes.ErrGRPCAuthFailed, invoke(root, first, "Auth/Authenticate", &pb.AuthenticateRequest{Name: "agent", Password: "wrong"}))
		})
	}
}

// The follower applies each change 50 ms after it was acknowledged.
func TestLaggingMemberEnforcesEveryAcknowledgedChange(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--bcrypt-cost=4"}})
	leaderMember := cluster.WaitForLeader()
	enableAuth(t, cluster)
	followerMember := cluster.ListOthers(leaderMember)[0]
	leader, follower := connect(t, cluster, leaderMember.Index), connect(t, cluster, followerMember.Index)
	agent, root, anonymous := logIn(t, leader, "agent"), logIn(t, leader, "root"), harness.NewContext(t)
	cluster.DelayTrafficTo(followerMember, 50*time.Millisecond)
	for _, sent := range []request{
		{"KV/Range", readSecret}, {"KV/RangeStream", readSecret}, {"KV/Txn", nestOperation(readSecret)},
		{"KV/Put", &pb.PutRequest{Key: readSecret.Key, Lease: secretLease}}, {"Lease/LeaseTimeToLive", &pb.LeaseTimeToLiveRequest{ID: secretLease, Keys: true}},
	} {
		permission := &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: readSecret.Key}
		expectError(t, nil, invoke(root, leader, "Auth/RoleGrantPermission", &pb.AuthRoleGrantPermissionRequest{Name: "agent", Perm: permission}))
		expectError(t, nil, invoke(agent, follower, sent.method, sent.message))
		expectError(t, nil, invoke(root, leader, "Auth/RoleRevokePermission", &pb.AuthRoleRevokePermissionRequest{Role: "agent", Key: readSecret.Key}))
		expectError(t, rpctypes.ErrGRPCPermissionDenied, invoke(agent, follower, sent.method, sent.message))

		expectError(t, nil, invoke(root, leader, "Auth/AuthDisable", &pb.AuthDisableRequest{}))
		expectError(t, nil, invoke(anonymous, follower, sent.method, sent.message))
		expectError(t, nil, invoke(anonymous, leader, "Auth/AuthEnable", &pb.AuthEnableRequest{}))
		expectError(t, rpctypes.ErrGRPCUserEmpty, invoke(anonymous, follower, sent.method, sent.message))
		agent, root = logIn(t, leader, "agent"), logIn(t, leader, "root")
	}

	// The list includes a lease that the follower does not have yet when the call arrives.
	expectError(t, nil, invoke(root, follower, "Lease/LeaseRevoke", &pb.LeaseRevokeRequest{ID: secretLease}))
	expectError(t, nil, invoke(agent, follower, "Lease/LeaseLeases", &pb.LeaseLeasesRequest{}))
	expectError(t, nil, invoke(root, leader, "Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: secretLease, TTL: 600}))
	expectError(t, nil, invoke(root, leader, "KV/Put", &pb.PutRequest{Key: readSecret.Key, Lease: secretLease}))
	expectError(t, rpctypes.ErrGRPCPermissionDenied, invoke(agent, follower, "Lease/LeaseLeases", &pb.LeaseLeasesRequest{}))
}

func TestWatchEndsWhenItsPermissionIsRevoked(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	agent, root, ctx := newUserClient(t, cluster, "agent"), newUserClient(t, cluster, "root"), harness.NewContext(t)
	revoked, retained := agent.Watch(ctx, "shared/key", clientv3.WithCreatedNotify()), agent.Watch(ctx, "agent/key", clientv3.WithCreatedNotify())
	if !(<-revoked).Created || !(<-retained).Created {
		t.Fatal("the watches were not created")
	}
	_, err := root.RoleRevokePermission(ctx, "agent", "shared/", "shared0")
	harness.RequireNoError(t, err)
	_, err = root.Txn(ctx).Then(clientv3.OpPut("shared/key", "hidden"), clientv3.OpPut("agent/key", "visible")).Commit()
	harness.RequireNoError(t, err)
	if response := <-retained; len(response.Events) != 1 {
		t.Errorf("the permitted watch got %+v, expected one event", response)
	}
	for response := range revoked {
		if len(response.Events) > 0 {
			t.Errorf("the revoked watch got the events %v", response.Events)
		}
	}
	harness.RequireNoError(t, ctx.Err())
}

// postJSON returns the status code and the body of a gateway call.
func postJSON(t *testing.T, cluster *harness.Cluster, path, body string, header http.Header) (int, []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(harness.NewContext(t), http.MethodPost, cluster.Members[0].ClientURL+path, strings.NewReader(body))
	harness.RequireNoError(t, err)
	request.Header = header
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: cluster.ClientTLS.Clone(), DisableKeepAlives: true}}).Do(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	harness.RequireNoError(t, err)
	return response.StatusCode, content
}

func expectGatewayAccess(t *testing.T, cluster *harness.Cluster, header http.Header, agentKeyCode, secretCode int) {
	t.Helper()
	for body, expected := range map[string]int{`{"key":"YWdlbnQva2V5"}`: agentKeyCode, `{"key":"c2VjcmV0"}`: secretCode} {
		if code, content := postJSON(t, cluster, "/v3/kv/range", body, header); code != expected {
			t.Errorf("range %s: status %d with %s, expected %d", body, code, content, expected)
		}
	}
}

func TestHTTPEndpointsRequireCredentials(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	expectGatewayAccess(t, cluster, http.Header{}, http.StatusBadRequest, http.StatusBadRequest)
	for user, secretCode := range map[string]int{"agent": http.StatusForbidden, "root": http.StatusOK} {
		var login struct{ Token string }
		_, content := postJSON(t, cluster, "/v3/auth/authenticate", `{"name":"`+user+`","password":"`+password+`"}`, http.Header{})
		harness.RequireNoError(t, json.Unmarshal(content, &login))
		expectGatewayAccess(t, cluster, http.Header{"Authorization": {login.Token}}, http.StatusOK, secretCode)
		header := http.Header{"Authorization": {"Bearer " + login.Token}}
		expectGatewayAccess(t, cluster, header, http.StatusOK, secretCode)
		if code, content := postJSON(t, cluster, "/steadykv/accept-unverified-disks", "", header); (code == http.StatusForbidden) != (user == "agent") {
			t.Errorf("accept-unverified-disks as %s: status %d with %s", user, code, content)
		}
	}
}

func TestRecoveryCommandAcceptsUserNameWithColon(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	for _, command := range []string{"user add a:b --new-user-password=c", "user grant-role a:b root"} {
		harness.RunCommand(t, cluster.NewEtcdctl(strings.Fields(command+" --user=root:"+password)...))
	}
	member := cluster.Members[0]
	for value, isValid := range map[string]bool{"c": true, "wrong": false} {
		output, err := exec.Command(member.Binary, "member", "accept-unverified-disks", "--command-timeout=1m", "--endpoints="+member.ClientURL, "--user=a:b", "--password="+value).CombinedOutput()
		if (err == nil) != isValid {
			t.Errorf("--password=%s returned %v, expected success=%t: %s", value, err, isValid, output)
		}
	}
}

func TestCertificateNameSelectsTheUser(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	cluster := startCluster(t, harness.Options{Authority: authority})
	// The name that forwarding peers send has no effect on the client port.
	ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), "steadykv-common-name-bin", "root")
	connectAs := func(name string) *grpc.ClientConn {
		cluster.ClientTLS = authority.NewClientConfig(authority.Issue(t, name))
		return connect(t, cluster, 0)
	}
	expectError(t, nil, invoke(ctx, connectAs("root"), "KV/Range", readSecret))
	expectError(t, rpctypes.ErrGRPCPermissionDenied, invoke(ctx, connectAs("unknown"), "KV/Range", readAgentKey))
	agent := connectAs("agent")
	expectError(t, nil, invoke(ctx, agent, "KV/Put", &pb.PutRequest{Key: readAgentKey.Key}))
	expectError(t, rpctypes.ErrGRPCPermissionDenied, invoke(ctx, agent, "KV/Range", readSecret))
	expectGatewayAccess(t, cluster, http.Header{"Grpc-Metadata-Steadykv-Common-Name-Bin": {"cm9vdA=="}}, http.StatusOK, http.StatusForbidden)
}

// A member that is cut off from the leader forwards RangeStream to the third
// member, and cannot confirm a denial itself.
func TestForwardedCallHasTheCallersCredentials(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	cluster := startCluster(t, harness.Options{MemberCount: 3, Authority: authority, Arguments: []string{harness.SmallBufferFlag}})
	hung := cluster.ListOthers(cluster.WaitForLeader())[0]
	rootConn := connect(t, cluster, hung.Index)
	agentToken, ctx := logIn(t, rootConn, "agent"), harness.NewContext(t)
	cluster.HangDiskUntilForwarding(hung)

	expectError(t, nil, invoke(ctx, rootConn, "KV/RangeStream", readSecret))
	expectError(t, nil, invoke(agentToken, rootConn, "KV/RangeStream", readAgentKey))
	expectError(t, rpctypes.ErrGRPCPermissionDenied, invoke(agentToken, rootConn, "KV/RangeStream", readSecret))
	cluster.ClientTLS = authority.NewClientConfig(authority.Issue(t, "agent"))
	agentConn := connect(t, cluster, hung.Index)
	expectError(t, nil, invoke(ctx, agentConn, "KV/RangeStream", readAgentKey))
	expectError(t, rpctypes.ErrGRPCPermissionDenied, invoke(ctx, agentConn, "KV/RangeStream", readSecret))
}
