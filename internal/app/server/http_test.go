package server

import (
	"bufio"
	"crypto/tls"
	"encoding/base64"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testcert"
)

func TestEndpointsAnswerWhileTheClusterForms(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 2, nil)
	m := members[0]
	m.start()
	waitUntil(t, "the member is forming", func() bool { return m.getStatus().Phase == "forming" })
	m.assertResponse(http.MethodGet, "/livez", "", 200, "ok")
	m.assertResponse(http.MethodGet, "/health?serializable=true", "", 200, `"true"`)
	m.assertResponse(http.MethodGet, "/health", "", 503, "RAFT NO LEADER")
	m.assertResponse(http.MethodGet, "/readyz", "", 503, "forming")
	m.assertResponse(http.MethodGet, "/metrics", "", 200, "grpc_server_started_total")
	if _, err := pb.NewMaintenanceClient(m.dial()).Status(newContext(t), &pb.StatusRequest{}); err == nil || !strings.Contains(err.Error(), "no current auth state") {
		t.Errorf("Status returned the error %v, expected a refusal by the member without data", err)
	}
	if leaderID := m.getStatus().Leader; leaderID != 0 {
		t.Errorf("the status names leader %d, expected none", leaderID)
	}
	startMembers(members[1:])
	m.waitReady()
	m.assertResponse(http.MethodGet, "/readyz?verbose", "", 200, "[+]data_corruption ok\n[+]serializable_read ok\n[+]linearizable_read ok\n[+]non_learner ok\n[+]not_drained ok\n[+]history ok\n[+]clients ok\nok")
	waitUntil(t, "the cluster version has risen", func() bool { return m.getStatus().ClusterVersion == version.MaxCluster })
	m.assertResponse(http.MethodGet, "/version", "", 200,
		`{"etcdserver":"3.7.4","etcdcluster":"3.7.0","storage":"3.7.0","steadykv":"`+version.Release+`","steadykv_cluster":"5"}`)
}

// Only a member without auth state rejects Status.
func TestStatusAnswersWithoutALeader(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 2)
	require.Value(newClient(members[0]).Put(newContext(t), "a", "1"))
	_ = members[1].stop()
	maintenance := pb.NewMaintenanceClient(members[0].dial())
	waitUntil(t, "Status reports an error and no leader", func() bool {
		reported := require.Value(maintenance.Status(newContext(t), &pb.StatusRequest{}))
		return reported.Leader == 0 && len(reported.Errors) > 0
	})
}

func TestRestrictedEndpoints(t *testing.T) {
	t.Parallel()
	metricsURL := reserveURL(t, "http")
	m := startCluster(t, 1, "--unsafe-fault-injection=false", "--listen-metrics-urls", metricsURL,
		"--cors=https://console.invalid", "--host-whitelist=store.invalid")[0]
	m.assertResponse(http.MethodPut, api.FaultsPath, "{}", 404, "")
	m.assertResponse(http.MethodGet, "/debug/pprof/", "", 404, "")
	m.assertResponse(http.MethodGet, api.AcceptUnverifiedDisksPath, "", 405, "")
	m.assertResponse(http.MethodGet, "/version", "", 200, "", "Origin", "https://console.invalid", "Host", "store.invalid:2379")
	m.assertResponse(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`, 403, "--cors", "Origin", "https://other.invalid")
	m.assertResponse(http.MethodGet, "/version", "", 421, "--host-whitelist", "Host", "other.invalid")
	monitoring := &testMember{t: t, clientURL: metricsURL}
	monitoring.assertResponse(http.MethodGet, "/metrics", "", 200, "etcd_server_has_leader 1")
	monitoring.assertResponse(http.MethodGet, "/readyz", "", 200, "ok")
	monitoring.assertResponse(http.MethodPost, "/v3/kv/range", `{"key":"YQ=="}`, 404, "")
}

func TestUnixSocketAndSeparateHTTPPort(t *testing.T) {
	t.Parallel()
	socketURL, httpURL := "unix://"+filepath.Join(t.TempDir(), "s"), reserveURL(t, "http")
	startCluster(t, 1, "--listen-client-urls", socketURL, "--listen-client-http-urls", httpURL)
	require.Value(newClient(&testMember{t: t, clientURL: socketURL}).Put(newContext(t), "a", "1"))
	(&testMember{t: t, clientURL: httpURL}).assertResponse(http.MethodPost, "/v3/kv/range", `{"key":"YQ=="}`, 200, `"count":"1"`)
}

func TestGateway(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1)[0]
	request := require.Value(http.NewRequestWithContext(newContext(t), http.MethodPost, m.clientURL+"/v3/watch", strings.NewReader(`{"create_request":{"key":"YQ=="}}`)))
	watch := require.Value(http.DefaultClient.Do(request))
	defer watch.Body.Close()
	lines := bufio.NewReader(watch.Body)
	if line := require.Value(lines.ReadString('\n')); !strings.Contains(line, `"created":true`) {
		t.Fatalf("first watch response is %s", line)
	}
	m.assertResponse(http.MethodPost, "/v3/lease/grant", `{"ID":7,"TTL":600}`, 200, `"ID":"7"`)
	m.assertResponse(http.MethodPost, "/v3/lease/keepalive", `{"ID":7}`, 200, `"TTL":"600"`)
	m.assertResponse(http.MethodPost, "/v3/kv/put", `{"key":"YQ==","value":"Yg==","lease":"7"}`, 200, `"revision":"2"`)
	m.assertResponse(http.MethodPost, "/v3beta/kv/range", `{"key":"YQ=="}`, 200, `"value":"Yg=="`)
	m.assertResponse(http.MethodPost, "/v3/kv/put", `{}`, 400, "etcdserver: key is not provided")
	m.assertResponse(http.MethodPost, "/v3/kv/put", `{"key":`, 400, "")
	m.assertResponse(http.MethodPost, "/v3/cluster/member/list", `{}`, 200, m.peerURL)
	if line := require.Value(lines.ReadString('\n')); !strings.Contains(line, `"mod_revision":"2"`) {
		t.Errorf("second watch response is %s", line)
	}
}

// startSecureCluster starts members with mutual TLS and auth. The user agent may use only the key a.
func startSecureCluster(t *testing.T, count int, arguments ...string) (members []*testMember, newIdentity func(name string) *tls.Config) {
	authority := testcert.NewAuthority(t)
	newIdentity = func(name string) *tls.Config { return authority.NewClientConfig(authority.Issue(t, name)) }
	arguments = append(arguments, formatTLSFlags(authority.Issue(t, "root", "127.0.0.1"), authority.CertFile)...)
	members = startMembers(newMembers(t, count, newIdentity("root"), arguments...))
	ctx, client := newContext(t), newClient(members...)
	for _, name := range []string{"root", "agent"} {
		require.Value(client.RoleAdd(ctx, name))
		require.Value(client.UserAdd(ctx, name, "password"))
		require.Value(client.UserGrantRole(ctx, name, name))
	}
	require.Value(client.RoleGrantPermission(ctx, "agent", "a", "", clientv3.PermissionType(clientv3.PermReadWrite)))
	require.Value(client.AuthEnable(ctx))
	return members, newIdentity
}

func (m *testMember) withIdentity(identity *tls.Config) *testMember {
	return &testMember{t: m.t, name: m.name, clientURL: m.clientURL, clientTLS: identity}
}

func TestIdentityOverHTTP(t *testing.T) {
	t.Parallel()
	members, newIdentity := startSecureCluster(t, 1)
	root, agent := members[0], members[0].withIdentity(newIdentity("agent"))
	agent.assertResponse(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`, 200, "revision")
	agent.assertResponse(http.MethodPost, "/v3/kv/put", `{"key":"Yg=="}`, 403, "permission denied")
	agent.assertResponse(http.MethodPost, "/v3/kv/put", `{"key":"Yg=="}`, 403, "permission denied", "Grpc-Metadata-Steadykv-Common-Name-Bin", "cm9vdA==")
	token := require.Value(newClient(root).Authenticate(newContext(t), "root", "password")).Token
	agent.assertResponse(http.MethodPost, "/v3/kv/put", `{"key":"Yg=="}`, 200, "revision", "Authorization", token)

	encodeBasic := func(text string) string { return "Basic " + base64.StdEncoding.EncodeToString([]byte(text)) }
	root.assertResponse(http.MethodPost, api.AcceptUnverifiedDisksPath, "", 200, "")
	agent.assertResponse(http.MethodPost, api.AcceptUnverifiedDisksPath, "", 403, "")
	agent.assertResponse(http.MethodPost, api.AcceptUnverifiedDisksPath, "", 403, "", "Authorization", encodeBasic("agent:password"))
	agent.assertResponse(http.MethodPost, api.AcceptUnverifiedDisksPath, "", 400, "authentication failed", "Authorization", encodeBasic("root:wrong"))
	agent.assertResponse(http.MethodPost, api.AcceptUnverifiedDisksPath, "", 200, "", "Authorization", encodeBasic("root:password"))

	anonymous := newIdentity("root")
	anonymous.Certificates = nil
	root.withIdentity(anonymous).assertResponse(http.MethodGet, "/version", "", 0, "")
}

// Proxies and general HTTP clients offer both protocols, whether they send gRPC or not.
func TestClientThatAlsoOffersHTTP1CanUseGRPC(t *testing.T) {
	t.Parallel()
	members, newIdentity := startSecureCluster(t, 1)
	identity := newIdentity("agent")
	identity.NextProtos = []string{"h2", "http/1.1"}
	ctx, agent := newContext(t), members[0].withIdentity(identity)
	client := newClient(agent)
	revision := require.Value(client.Put(ctx, "a", strings.Repeat("v", 1<<20))).Header.Revision
	assertError(t, "put without permission", getError(client.Put(ctx, "b", "1")), rpctypes.ErrPermissionDenied)
	claimingCtx := metadata.AppendToOutgoingContext(ctx, "steadykv-common-name-bin", "root")
	assertError(t, "put that claims a name", getError(client.Put(claimingCtx, "b", "1")), rpctypes.ErrPermissionDenied)
	agent.assertResponse(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`, 200, "revision")

	watch := client.Watch(ctx, "a", clientv3.WithRev(revision))
	receiveRevisions(t, watch, revision, revision+1)
	assertError(t, "result of Run", members[0].stop(), nil)
	startMembers(members)
	require.Value(client.Put(ctx, "a", "3"))
	receiveRevisions(t, watch, revision+2, revision+2)
}
