package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"steadykv.example/steadykv/internal/testing/testcert"
)

// keyTestMember has a certificate of an authority that clients share.
type keyTestMember struct {
	*testMember
	// dialingCertificate is separate from the one at its URL.
	dialingCertificate atomic.Pointer[tls.Certificate]
	authority          *testcert.Certificate
}

func startKeyTestMember(t *testing.T, authority *testcert.Certificate, id uint64, name, host string) *keyTestMember {
	m := &keyTestMember{authority: authority}
	m.rotateCertificate(t, name, host)
	clientTLS := authority.NewClientConfig(nil)
	clientTLS.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return m.dialingCertificate.Load(), nil }
	m.testMember = startMember(t, Config{
		ID: id, ServerTLS: authority.NewTLSConfig(authority.Issue(t, name, "127.0.0.1").Identity), ClientTLS: clientTLS,
		MayBeClient: func(tls.ConnectionState) bool { return true },
	})
	m.Listen(ServiceForward)
	return m
}

func (m *keyTestMember) rotateCertificate(t *testing.T, name, host string) {
	m.dialingCertificate.Store(&m.authority.NewClientConfig(m.authority.Issue(t, name, host)).Certificates[0])
}

// expectDial opens a service connection in one direction only.
func (m *keyTestMember) expectDial(t *testing.T, acceptor *keyTestMember, expected error) {
	t.Helper()
	err := m.newQueryDialer().dialURL(t.Context(), acceptor.url, func(socket *peerSocket, stream net.Conn) error {
		defer socket.Close()
		_, err := exchangeHandshake(stream, &handshakeRequest{purpose: byte(ServiceForward), clusterID: testClusterID, from: m.id, to: acceptor.id})
		return err
	})
	if !errors.Is(err, expected) {
		t.Errorf("the dial from member %d to member %d returned %v, expected %v", m.id, acceptor.id, err, expected)
	}
}

func TestOnlyKeysFromPeerURLsAreAccepted(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	acceptor, peer := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 2, "second", "192.0.2.2")
	acceptor.addPeer(peer.testMember)
	peer.expectDial(t, acceptor, nil)
	// This client has the peer's ID and host, and the acceptor's name.
	client := startKeyTestMember(t, authority, 2, "first", "127.0.0.1")
	client.expectDial(t, acceptor, RejectionCertificate)
	client.addPeer(acceptor.testMember)
	waitUntil(t, "the session is rejected", func() bool { return client.hasRejection(RejectionCertificate) })
	expectNoEvents(t, client.testMember)

	previous := peer.dialingCertificate.Load()
	peer.rotateCertificate(t, "second", "192.0.2.2")
	peer.expectDial(t, acceptor, nil)
	client.dialingCertificate.Store(previous)
	client.expectDial(t, acceptor, RejectionCertificate)

	client.rotateCertificate(t, "first", "127.0.0.1")
	peer.Close()
	client.expectDial(t, acceptor, RejectionCertificate)
}

func TestPeerVouchesForAnAdditionUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	acceptor, peer := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 2, "second", "192.0.2.2")
	added := startKeyTestMember(t, authority, 3, "third", "192.0.2.3")
	acceptor.addPeer(peer.testMember)
	added.expectDial(t, acceptor, RejectionCertificate)
	peer.addPeer(added.testMember)
	added.expectDial(t, peer, nil)
	added.expectDial(t, acceptor, nil)

	acceptor.SetRemoved([]uint64{peer.id})
	peer.expectDial(t, acceptor, RejectionRemoved)
	added.expectDial(t, acceptor, RejectionCertificate)
	added.dialingCertificate.Store(peer.dialingCertificate.Load())
	added.expectDial(t, acceptor, RejectionCertificate)
}

func TestMemberThatCannotDialAcceptsCertificatesOfItsPeersHosts(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	acceptor, dialer := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 2, "second", "127.0.0.1")
	// Nothing listens on that port.
	acceptor.SetPeers(map[uint64][]string{dialer.id: {"https://127.0.0.1:1"}})
	dialer.expectDial(t, acceptor, nil)
	dialer.rotateCertificate(t, "first", "192.0.2.2")
	dialer.expectDial(t, acceptor, nil)
	dialer.rotateCertificate(t, "agent", "192.0.2.2")
	dialer.expectDial(t, acceptor, RejectionCertificate)
}

func TestPeerThatStopsAnsweringCanRotateItsKey(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	acceptor, peer := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 2, "second", "192.0.2.2")
	acceptor.addPeer(peer.testMember)
	peer.expectDial(t, acceptor, nil)
	peer.Close()
	// This is the same member, but no dial reaches it at its URL.
	restarted := startKeyTestMember(t, authority, 2, "second", "192.0.2.2")
	restarted.expectDial(t, acceptor, nil)
	restarted.rotateCertificate(t, "agent", "192.0.2.2")
	restarted.expectDial(t, acceptor, RejectionCertificate)
	restarted.rotateCertificate(t, "second", "127.0.0.1")
	restarted.expectDial(t, acceptor, RejectionCertificate)
}

func FuzzDecodeKeyList(f *testing.F) {
	f.Add(encodeKeyList(keyList{keys: []keyDigest{{1}, {2}}}))
	f.Add(encodeKeyList(keyList{}))
	f.Fuzz(func(t *testing.T, response []byte) {
		list, err := decodeKeyList(response)
		if err == nil && (len(list.keys) == 0 || !bytes.Equal(encodeKeyList(list), response)) || errors.Is(err, errNoKeyList) == strings.HasPrefix(string(response), keyListMagic) {
			t.Errorf("answer=%x gave list=%x and err=%v", response, list, err)
		}
	})
}
