package proxy_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

// secretRequests concern the key "secret", and agentRequests the key "agent/".
var (
	secretRequests = newJSONRequests("c2VjcmV0")
	agentRequests  = newJSONRequests("YWdlbnQv")
)

func newJSONRequests(encodedKey string) map[string]string {
	return map[string]string{
		"/v3/kv/range": `{"key":"` + encodedKey + `"}`, "/v3/kv/put": `{"key":"` + encodedKey + `"}`,
		"/v3/lock/lock": `{"name":"` + encodedKey + `YQ=="}`, "/v3/election/campaign": `{"name":"` + encodedKey + `Yg=="}`,
	}
}

func assertJSONCodes(t *testing.T, client *http.Client, url string, requests map[string]string, expectedCode int, headers ...string) {
	t.Helper()
	// A lock that is wrongly permitted would wait for its holder, so the shorter paths of KV go first.
	for _, path := range slices.SortedFunc(maps.Keys(requests), func(a, b string) int { return len(a) - len(b) }) {
		if code, response := sendHTTP(t, client, url+path, requests[path], headers...); code != expectedCode {
			t.Fatalf("%s with headers %q got %d %s, expected %d", path, headers, code, response, expectedCode)
		}
	}
}

// assertSecretAccess uses "secret" through gRPC and JSON. It also names root in the field that members accept from their peers.
func assertSecretAccess(t *testing.T, proxy *harness.Member, clientTLS *tls.Config, expectedCode codes.Code, expectedHTTPCode int) {
	t.Helper()
	conn := require.Value(grpc.NewClient(strings.TrimPrefix(proxy.ClientURL, "https://"), grpc.WithTransportCredentials(credentials.NewTLS(clientTLS)), grpc.WithNoProxy()))
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), gateway.CommonNameKey, "root")
	if _, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("secret")}); status.Code(err) != expectedCode {
		t.Errorf("Range got %v, expected %v", err, expectedCode)
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS}}
	assertJSONCodes(t, client, proxy.ClientURL, secretRequests, expectedHTTPCode, "Grpc-Metadata-"+gateway.CommonNameKey, "cm9vdA==")
}

func TestEachCallerHasOnlyItsOwnToken(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 1)
	ctx, conn, client := harness.NewContext(t), dialWithoutRetries(t, proxy), cluster.NewClient(proxy)
	harness.EnableAuth(ctx, client)
	rootToken, agentToken := require.Value(client.Authenticate(ctx, "root", "root")).Token, require.Value(client.Authenticate(ctx, "agent", "agent")).Token
	// Root goes first, and so opens the session that all writes share.
	assertJSONCodes(t, http.DefaultClient, proxy.ClientURL, secretRequests, http.StatusOK, "Authorization", rootToken)
	assertJSONCodes(t, http.DefaultClient, proxy.ClientURL, secretRequests, http.StatusForbidden, "Authorization", agentToken)
	assertJSONCodes(t, http.DefaultClient, proxy.ClientURL, agentRequests, http.StatusOK, "Authorization", agentToken)
	assertJSONCodes(t, http.DefaultClient, proxy.ClientURL, agentRequests, http.StatusBadRequest)
	for _, request := range []map[string]string{{"/v3/lease/grant": `{"ID":1,"TTL":600}`}, {"/v3/kv/put": `{"key":"c2VjcmV0","lease":1}`}} {
		assertJSONCodes(t, http.DefaultClient, proxy.ClientURL, request, http.StatusOK, "Authorization", rootToken)
	}
	for caller, expected := range map[context.Context]error{ctx: rpctypes.ErrGRPCUserEmpty, attachAgentToken(ctx, conn): rpctypes.ErrGRPCPermissionDenied} {
		_, putErr := pb.NewKVClient(conn).Put(caller, &pb.PutRequest{Key: []byte("secret")})
		_, listErr := require.Value(pb.NewKVClient(conn).RangeStream(caller, &pb.RangeRequest{Key: []byte("agent/"), RangeEnd: []byte("z")})).Recv()
		_, backupErr := require.Value(pb.NewMaintenanceClient(conn).Snapshot(caller, &pb.SnapshotRequest{})).Recv()
		_, authErr := pb.NewAuthClient(conn).AuthDisable(caller, &pb.AuthDisableRequest{})
		renewals := require.Value(pb.NewLeaseClient(conn).LeaseKeepAlive(caller))
		_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv reports a failure.
		_, renewalErr := renewals.Recv()
		for name, err := range map[string]error{"Put": putErr, "LeaseKeepAlive": renewalErr, "RangeStream": listErr, "Snapshot": backupErr, "AuthDisable": authErr} {
			if !errors.Is(err, expected) {
				t.Errorf("%s got %v, expected %v", name, err, expected)
			}
		}
		if _, response := openWatch(caller, conn, &pb.WatchCreateRequest{Key: []byte("secret")}); response.CancelReason != expected.Error() {
			t.Errorf("a watch got %v, expected %v", response, expected)
		}
		if err := conn.Invoke(caller, requestid.OpenMethod, &pb.StatusRequest{}, &pb.StatusResponse{}); status.Code(err) != codes.Unimplemented {
			t.Errorf("%s got %v, expected the proxy not to offer it", requestid.OpenMethod, err)
		}
	}
}

func TestWebPagesAreRejected(t *testing.T) {
	_, proxy := startProxiedCluster(t, 1, "--cors=*")
	assertJSONCodes(t, http.DefaultClient, proxy.ClientURL, secretRequests, http.StatusForbidden, "Origin", "https://page.example")
	assertJSONCodes(t, http.DefaultClient, proxy.ClientURL, secretRequests, http.StatusMisdirectedRequest, "Host", "page.example")
	assertJSONCodes(t, http.DefaultClient, proxy.ClientURL, secretRequests, http.StatusOK, "Host", "localhost")
}

func TestCertificateServesOnlyItsHoldersAndNamedClients(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	cluster := harness.StartCluster(t, harness.Options{Authority: authority, Arguments: []string{"--bcrypt-cost=4"}})
	harness.EnableAuth(harness.NewContext(t), cluster.NewClient())
	proxy, agent := cluster.StartProxy(), authority.Issue(t, "agent")
	assertSecretAccess(t, proxy, cluster.ClientTLS, codes.OK, http.StatusOK)
	// The members may have revoked the other certificate with root's name.
	for _, rejected := range []*testcert.Certificate{nil, agent, authority.Issue(t, "root"), testcert.NewAuthority(t).Issue(t, "root")} {
		assertSecretAccess(t, proxy, authority.NewClientConfig(rejected), codes.Unavailable, 0)
	}
	harness.WaitUntil(t, "the log names the flag", func() bool { return cluster.CountInLog(proxy, "--client-cert-allowed-cn") > 0 })

	delegating := cluster.StartProxy("--cert="+agent.CertFile, "--key="+agent.KeyFile, "--client-cert-allowed-cn=root,application")
	applicationTLS := authority.NewClientConfig(authority.Issue(t, "application"))
	assertSecretAccess(t, delegating, applicationTLS, codes.PermissionDenied, http.StatusForbidden)
	assertJSONCodes(t, &http.Client{Transport: &http.Transport{TLSClientConfig: applicationTLS}}, delegating.ClientURL, agentRequests, http.StatusOK)
	assertSecretAccess(t, delegating, authority.NewClientConfig(authority.Issue(t, "other")), codes.Unavailable, 0)
}

func TestRevokedCertificateAndMetricsURLGiveNoAccess(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	cluster, identity := harness.StartCluster(t, harness.Options{Authority: authority}), authority.Issue(t, "root")
	port, reservation, err := localcluster.ReservePort()
	harness.RequireNoError(t, err)
	defer reservation.Close()
	metrics := &harness.Member{ClientURL: fmt.Sprint("http://127.0.0.1:", port)}
	proxy := cluster.NewProxy("--cert="+identity.CertFile, "--key="+identity.KeyFile,
		"--client-crl-file="+authority.WriteRevocationList(t, identity), "--listen-metrics-urls="+metrics.ClientURL)
	harness.RequireNoError(t, proxy.Start())
	harness.WaitUntil(t, "the proxy is ready", func() bool {
		code, _ := sendHTTP(t, http.DefaultClient, metrics.ClientURL+"/readyz", "")
		return code == http.StatusOK
	})
	assertSecretAccess(t, proxy, authority.NewClientConfig(identity), codes.Unavailable, 0)
	assertJSONCodes(t, http.DefaultClient, metrics.ClientURL, secretRequests, http.StatusNotFound)
	if response, err := pb.NewKVClient(dialWithoutRetries(t, metrics)).Range(harness.NewContext(t), &pb.RangeRequest{Key: []byte("secret")}); err == nil {
		t.Errorf("Range on the metrics URL got %v, expected an error", response)
	}
}

func TestCertificateNeedsAPrivateListener(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	cluster, identity := harness.StartCluster(t, harness.Options{Authority: authority}), authority.Issue(t, "root")
	flags := []string{"--cacert", authority.CertFile, "--cert", identity.CertFile, "--key", identity.KeyFile}
	proxy := require.Value(cluster.Cluster.NewProxy(cluster.Endpoints(), flags...))
	harness.RequireNoError(t, proxy.Start())
	if err := proxy.Wait(); err == nil || cluster.CountInLog(proxy, "set --listen-client-urls to unix:///PATH") == 0 {
		t.Fatalf("a proxy on plain loopback exited with %v, expected advice", err)
	}

	// The path of t.TempDir can exceed the limit of a socket address.
	directory := require.Value(os.MkdirTemp("", "proxy"))
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "socket")
	client := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", path) }}}
	proxy.ClientURL, proxy.CommandPrefix = "unix://"+path, []string{"sh", "-c", `umask 0; exec "$@"`, "sh"}
	// The second start replaces the socket of a killed process.
	for _, expectedMode := range []os.FileMode{0o600, 0o660} {
		harness.RequireNoError(t, proxy.Restart())
		harness.WaitUntil(t, "the proxy is ready", func() bool {
			code, _ := sendHTTP(t, client, "http://any/readyz", "")
			return code == http.StatusOK
		})
		if mode := require.Value(os.Stat(path)).Mode().Perm(); mode != expectedMode {
			t.Errorf("the socket has mode %v, expected %v", mode, expectedMode)
		}
		require.Value(pb.NewKVClient(dialWithoutRetries(t, proxy)).Put(harness.NewContext(t), &pb.PutRequest{Key: []byte("key")}))
		proxy.Arguments = append(proxy.Arguments, "--socket-mode=660")
	}
}

func TestMembersAreVerifiedWithTheCurrentAuthorities(t *testing.T) {
	t.Parallel()
	authority, other := testcert.NewAuthority(t), testcert.NewAuthority(t)
	cluster := harness.StartCluster(t, harness.Options{Authority: authority})
	proxy := cluster.NewProxy("--cacert=" + other.CertFile)
	harness.RequireNoError(t, proxy.Start())
	harness.WaitUntil(t, "/readyz names the failed verification", func() bool {
		_, err := proxy.Request(harness.NewContext(t), http.MethodGet, "/readyz", nil)
		return err != nil && strings.Contains(err.Error(), "unknown authority")
	})
	harness.RequireNoError(t, os.WriteFile(other.CertFile, require.Value(os.ReadFile(authority.CertFile)), 0o600))
	cluster.WaitForMembers(proxy)
}

// Only a member may mark a call as the continuation of one whose token it has verified.
func TestClientCannotMarkItsExpiredTokenAsVerified(t *testing.T) {
	const markKey = "steadykv-verified-token"
	cluster, proxy := startProxiedCluster(t, 1, "--auth-token-ttl=1")
	ctx := harness.NewContext(t)
	harness.EnableAuth(ctx, cluster.NewClient())
	ctx = attachAgentToken(ctx, dialWithoutRetries(t, proxy))
	fields, _ := metadata.FromOutgoingContext(ctx)
	time.Sleep(4 * time.Second)
	for _, server := range []*harness.Member{cluster.Members[0], proxy} {
		_, err := pb.NewKVClient(dialWithoutRetries(t, server)).Range(metadata.AppendToOutgoingContext(ctx, markKey, "1"), &pb.RangeRequest{Key: []byte("agent/key")})
		if !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Errorf("%s: error = %v, expected an invalid token", server.Name, err)
		}
		for path, body := range map[string]string{"/v3/kv/range": `{"key":"YWdlbnQva2V5"}`, "/v3/lock/lock": `{"name":"YWdlbnQva2V5"}`} {
			_, response := sendHTTP(t, http.DefaultClient, server.ClientURL+path, body, "Authorization", fields.Get("token")[0], markKey, "1", "Grpc-Metadata-"+markKey, "1")
			if !strings.Contains(response, "invalid auth token") {
				t.Errorf("%s%s: response = %q, expected an invalid token", server.Name, path, response)
			}
		}
	}
}
