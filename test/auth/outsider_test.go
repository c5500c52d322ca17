package auth_test

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

var rejectedPacketsPattern = regexp.MustCompile(`\nsteadykv_network_peer_rejected_packets_total [1-9]`)

// ignoredEvents is the handler of a transport that only dials services.
type ignoredEvents struct{}

func (ignoredEvents) FinishDelivery()                             {}
func (ignoredEvents) HandleMessage(uint64, *pool.Buffer)          {}
func (ignoredEvents) HandleReset(uint64)                          {}
func (ignoredEvents) HandleRejection(uint64, transport.Rejection) {}

// getURL returns url with the scheme that matches identity, which is nil for no TLS.
func getURL(url string, identity *tls.Config) string {
	if identity == nil {
		return strings.Replace(url, "https:", "http:", 1)
	}
	return url
}

// tryClientPort returns the result of a write over gRPC and of each HTTP endpoint.
func tryClientPort(t *testing.T, member *harness.Member, identity *tls.Config) map[string]error {
	security := insecure.NewCredentials()
	if identity != nil {
		security = credentials.NewTLS(identity)
	}
	conn, err := grpc.NewClient(strings.TrimPrefix(member.ClientURL, "https://"), grpc.WithTransportCredentials(security))
	harness.RequireNoError(t, err)
	defer conn.Close()
	ctx, results := harness.NewContext(t), map[string]error{}
	_, results["Put"] = pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("secret")})
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: identity.Clone(), DisableKeepAlives: true}}
	for path, method := range map[string]string{
		"/v3/kv/put": http.MethodPost, "/v3/kv/range": http.MethodPost, api.AcceptUnverifiedDisksPath: http.MethodPost,
		"/metrics": http.MethodGet, api.StatusPath: http.MethodGet,
	} {
		_, results[path] = localcluster.SendRequest(ctx, client, method, getURL(member.ClientURL, identity)+path, strings.NewReader(`{"key":"c2VjcmV0"}`))
	}
	return results
}

// tryPeerPort returns the result of a discovery query, and of dialing each service as a member of clusterID.
func tryPeerPort(t *testing.T, member *harness.Member, memberID, clusterID uint64, identity *tls.Config) (dialErrors []error, queryErr error) {
	peer, err := transport.New(transport.Config{ID: 2, ClusterID: clusterID, ClientTLS: identity, Handler: ignoredEvents{}})
	harness.RequireNoError(t, err)
	defer peer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	peerURL := getURL(member.PeerURL, identity)
	peer.SetPeers(map[uint64][]string{memberID: {peerURL}})
	for _, service := range []transport.Service{transport.ServiceCatchUp, transport.ServiceForward, transport.ServiceHistory} {
		_, err := peer.Dial(ctx, memberID, service)
		dialErrors = append(dialErrors, err)
	}
	_, queryErr = peer.Query(ctx, peerURL)
	return dialErrors, queryErr
}

func TestOutsidersGetNothingAndChangeNothing(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	revoked := authority.Issue(t, "root")
	revocationFile := authority.WriteRevocationList(t, revoked)
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Authority: authority, Arguments: []string{
		"--client-crl-file=" + revocationFile, "--peer-crl-file=" + revocationFile, "--election-timeout=2000",
		"--client-cert-allowed-cn=root", "--peer-cert-allowed-cn=member0,member1,member2",
	}})
	leader, client := cluster.WaitForLeader(), cluster.NewClient()
	_, err := client.Put(harness.NewContext(t), "secret", "value")
	harness.RequireNoError(t, err)
	before := cluster.WaitForStatus(leader, "has the write", func(status harness.Status) bool { return status.Revision == 2 })
	memberIdentity := authority.NewClientConfig(authority.Issue(t, "member1", "127.0.0.1"))
	// GetClientCertificate presents a certificate that the server's list of authorities excludes.
	mismatchedIdentity := authority.NewClientConfig(testcert.NewAuthority(t).Issue(t, "root"))
	mismatchedIdentity.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &mismatchedIdentity.Certificates[0], nil
	}

	for name, identity := range map[string]*tls.Config{
		"no TLS":          nil,
		"no certificate":  authority.NewClientConfig(nil),
		"other authority": mismatchedIdentity,
		"revoked":         authority.NewClientConfig(revoked),
		"other name":      authority.NewClientConfig(authority.Issue(t, "agent")),
	} {
		for call, err := range tryClientPort(t, leader, identity) {
			if err == nil {
				t.Errorf("%s: %s succeeded", name, call)
			}
		}
		dialErrors, queryErr := tryPeerPort(t, leader, before.ID, before.ClusterID, identity)
		if queryErr == nil || slices.Contains(dialErrors, nil) {
			t.Errorf("%s: the peer port returned %v and %v, expected only errors", name, dialErrors, queryErr)
		}
	}
	if dialErrors, queryErr := tryPeerPort(t, leader, before.ID, before.ClusterID, cluster.ClientTLS); queryErr == nil || slices.Contains(dialErrors, nil) {
		t.Errorf("a client's certificate on the peer port returned %v and %v, expected only errors", dialErrors, queryErr)
	}
	if dialErrors, _ := tryPeerPort(t, leader, before.ID, before.ClusterID+1, memberIdentity); slices.Contains(dialErrors, nil) {
		t.Errorf("a member of another cluster got %v, expected only errors", dialErrors)
	}

	datagrams, err := net.Dial("udp", strings.TrimPrefix(leader.PeerURL, "https://"))
	harness.RequireNoError(t, err)
	defer datagrams.Close()
	random := rand.NewChaCha8([32]byte{})
	for length := 1; length < 200; length++ {
		datagram := make([]byte, length)
		_, _ = random.Read(datagram) // It never fails.
		datagram[0] = 1              // the protocol version
		_, err := datagrams.Write(datagram)
		harness.RequireNoError(t, err)
	}
	harness.WaitUntil(t, "the datagrams are rejected", func() bool { return rejectedPacketsPattern.Match(cluster.GetHTTP(leader, "/metrics")) })
	harness.RequireNoError(t, datagrams.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if length, err := datagrams.Read(make([]byte, 1<<16)); err == nil {
		t.Errorf("a datagram got a reply of %d bytes", length)
	}
	if after := cluster.ReadStatus(leader); after.Revision != before.Revision || after.Term != before.Term || len(after.Members) != len(before.Members) {
		t.Errorf("status changed from %+v to %+v", before, after)
	}

	// The same calls succeed with the right certificates.
	for _, err := range tryClientPort(t, leader, cluster.ClientTLS) {
		harness.RequireNoError(t, err)
	}
	dialErrors, queryErr := tryPeerPort(t, leader, before.ID, before.ClusterID, memberIdentity)
	harness.RequireNoError(t, errors.Join(append(dialErrors, queryErr)...))
}
