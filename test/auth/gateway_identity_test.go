package auth_test

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

// identityCaller claims to be root in its headers. Each of its calls must fail with expectedErr.
type identityCaller struct {
	name, url   string
	clientTLS   *tls.Config
	token       string
	expectedErr error
}

func (c identityCaller) expectGRPCRejections(t *testing.T) {
	transports := []credentials.TransportCredentials{insecure.NewCredentials()}
	if c.clientTLS != nil {
		// A client that offers HTTP/1.1 too reaches another server.
		mixed := c.clientTLS.Clone()
		mixed.NextProtos = []string{"h2", "http/1.1"}
		transports = []credentials.TransportCredentials{credentials.NewTLS(c.clientTLS), credentials.NewTLS(mixed)}
	}
	ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), gateway.CommonNameKey, "root", "steadykv-verified-token", "1", "grpcgateway-accept", "*/*")
	if c.token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, c.token)
	}
	for _, transport := range transports {
		_, address, _ := strings.Cut(c.url, "://")
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(transport), grpc.WithNoProxy())
		harness.RequireNoError(t, err)
		for _, sent := range []request{
			{"KV/Range", readSecret}, {"KV/RangeStream", readSecret}, {"KV/Put", &pb.PutRequest{Key: readSecret.Key}}, {"Watch/Watch", newWatchRequest("secret", "")},
			{"Lease/LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: secretLease}}, {"Auth/UserList", &pb.AuthUserListRequest{}}, {"Maintenance/Hash", &pb.HashRequest{}},
		} {
			c.expectRejection(t, sent.method, fmt.Sprint(invoke(ctx, conn, sent.method, sent.message)))
		}
		c.expectRejection(t, "Lock", fmt.Sprint(acquireLock(ctx, conn, 0)))
		conn.Close()
	}
}

func (c identityCaller) expectJSONRejections(t *testing.T) {
	for _, usesHTTP2 := range []bool{false, true} {
		transport := &http.Transport{TLSClientConfig: c.clientTLS.Clone(), ForceAttemptHTTP2: usesHTTP2}
		for path, body := range map[string]string{
			"/v3/kv/range": `{"key":"c2VjcmV0"}`, "/v3beta/kv/put": `{"key":"c2VjcmV0"}`, "/v3/kv/deleterange": `{"key":"c2VjcmV0","range_end":""}`,
			"/v3/watch": `{"create_request":{"key":"c2VjcmV0"}}`, "/v3/lease/keepalive": `{"ID":2}`, "/v3/lock/lock": `{"name":"c2VjcmV0"}`,
			"/v3/election/leader": `{"name":"c2VjcmV0"}`, "/v3/auth/user/list": `{}`, "/v3/maintenance/snapshot": `{}`,
		} {
			c.expectRejection(t, path, c.readFirstJSONResponse(t, transport, path, body))
		}
		transport.CloseIdleConnections()
	}
}

func (c identityCaller) readFirstJSONResponse(t *testing.T, transport *http.Transport, path, body string) string {
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+path, strings.NewReader(body))
	harness.RequireNoError(t, err)
	for _, prefix := range []string{"", "Grpc-Metadata-", "Grpcgateway-"} {
		request.Header.Set(prefix+gateway.CommonNameKey, base64.StdEncoding.EncodeToString([]byte("root")))
		request.Header.Set(prefix+"Steadykv-Verified-Token", "1")
	}
	request.Header.Set("X-Forwarded-User", "root")
	if c.token != "" {
		request.Header.Set("Authorization", c.token)
	}
	response, err := transport.RoundTrip(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	content := make([]byte, 4096)
	length, err := io.ReadAtLeast(response.Body, content, 1)
	harness.RequireNoError(t, err)
	return string(content[:length])
}

func (c identityCaller) expectRejection(t *testing.T, method, result string) {
	t.Helper()
	if !strings.Contains(result, rpctypes.ErrorDesc(c.expectedErr)) {
		t.Errorf("%s of the caller with %s returned %s, expected %v", method, c.name, result, c.expectedErr)
	}
}

// Every server has a certificate of the user root, and no caller has one.
func TestNoCallerActsAsTheServerOrAsAHeaderSays(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	own := authority.Issue(t, "root", "127.0.0.1", "localhost")
	plainURLs := map[*harness.Member]string{}
	cluster := startCluster(t, harness.Options{MemberCount: 3, Authority: authority, Arguments: []string{harness.SmallBufferFlag}, ConfigureMember: func(member *harness.Member) {
		port, reservation, err := localcluster.ReservePort()
		harness.RequireNoError(t, err)
		t.Cleanup(func() { reservation.Close() })
		plainURLs[member] = "http://" + net.JoinHostPort("127.0.0.1", fmt.Sprint(port))
		member.Arguments = append(member.Arguments, "--listen-client-urls="+member.ClientURL+","+plainURLs[member],
			"--cert-file="+own.CertFile, "--key-file="+own.KeyFile, "--peer-cert-file="+own.CertFile, "--peer-key-file="+own.KeyFile)
	}})
	leader := cluster.WaitForLeader()
	outgoing, _ := metadata.FromOutgoingContext(logIn(t, connect(t, cluster, leader.Index), "agent"))
	agentToken, agentTLS := outgoing.Get(rpctypes.TokenFieldNameGRPC)[0], authority.NewClientConfig(authority.Issue(t, "agent"))
	// The caller of a proxy with --cert holds that certificate, so only a token can lower its access.
	proxy := cluster.StartProxy()
	callers := []identityCaller{
		{"agent's token, on the proxy", proxy.ClientURL, cluster.ClientTLS, agentToken, rpctypes.ErrGRPCPermissionDenied},
		{"an invalid token, on the proxy", proxy.ClientURL, cluster.ClientTLS, "invalid", rpctypes.ErrGRPCInvalidAuthToken},
	}
	forwarding := cluster.ListOthers(leader)[0]
	cluster.HangDiskUntilForwarding(forwarding)
	for _, member := range []*harness.Member{leader, forwarding} {
		callers = append(callers,
			identityCaller{"agent's certificate, on " + member.Name, member.ClientURL, agentTLS, "", rpctypes.ErrGRPCPermissionDenied},
			identityCaller{"a nameless certificate, on " + member.Name, member.ClientURL, authority.NewClientConfig(authority.Issue(t, "")), "", rpctypes.ErrGRPCUserEmpty},
			identityCaller{"no certificate, on " + member.Name, plainURLs[member], nil, "", rpctypes.ErrGRPCUserEmpty},
			identityCaller{"an invalid token, on " + member.Name, plainURLs[member], nil, "invalid", rpctypes.ErrGRPCInvalidAuthToken})
	}
	for _, caller := range callers {
		caller.expectGRPCRejections(t)
		caller.expectJSONRejections(t)
	}
}
