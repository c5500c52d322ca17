package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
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

// unreachablePeers has a member 2 on whose port nothing listens.
var unreachablePeers = map[uint64][]string{2: {"https://127.0.0.1:1"}}

func TestClientWithServerCertificateIsNotAcceptedAsASilentPeer(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	acceptor, dialer := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 2, "agent", "127.0.0.1")
	acceptor.SetPeers(unreachablePeers)
	dialer.expectDial(t, acceptor, RejectionCertificate)
	dialer.rotateCertificate(t, "first", "127.0.0.1")
	dialer.expectDial(t, acceptor, RejectionCertificate)
	dialer.rotateCertificate(t, "first", "192.0.2.1")
	dialer.expectDial(t, acceptor, nil)
}

func TestMemberThatCannotDialAfterARestartAcceptsOnlyReportedNames(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	acceptor, peer := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 2, "second", "192.0.2.2")
	acceptor.addPeer(peer.testMember)
	<-acceptor.KeyReported()
	restart := func() *keyTestMember {
		restarted := startKeyTestMember(t, authority, 1, "first", "192.0.2.1")
		require.NoError(t, restarted.LoadKeyReports(acceptor.EncodeKeyReports()))
		restarted.SetPeers(unreachablePeers)
		return restarted
	}
	acceptor = restart()
	peer.expectDial(t, acceptor, nil)
	peer.rotateCertificate(t, "second", "127.0.0.1")
	peer.expectDial(t, acceptor, RejectionCertificate)
	peer.rotateCertificate(t, "second", "192.0.2.2")
	peer.expectDial(t, restart(), nil)

	acceptor.SetRemoved([]uint64{peer.id})
	peer.expectDial(t, restart(), RejectionCertificate)
}

func TestConfirmedKeyOfAnUnreachablePeerIsAcceptedUntilItsRemoval(t *testing.T) {
	t.Parallel()
	// The acceptor can receive the dial before it applies the dialer's addition.
	for _, isDialerListed := range []bool{true, false} {
		authority := testcert.NewAuthority(t)
		acceptor, dialer := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 2, "second", "192.0.2.2")
		third, client := startKeyTestMember(t, authority, 3, "third", "192.0.2.3"), startKeyTestMember(t, authority, 2, "agent", "127.0.0.1")
		third.addPeer(dialer.testMember)
		<-third.KeyReported()
		peerURLs := map[uint64][]string{third.id: {third.url}}
		if isDialerListed {
			peerURLs[dialer.id] = unreachablePeers[dialer.id]
		}
		acceptor.SetPeers(peerURLs)
		dialer.expectDial(t, acceptor, nil)
		client.expectDial(t, acceptor, RejectionCertificate)
		acceptor.SetPeers(unreachablePeers)
		dialer.expectDial(t, acceptor, nil)

		restarted := startKeyTestMember(t, authority, 1, "first", "192.0.2.1")
		require.NoError(t, restarted.LoadKeyReports(acceptor.EncodeKeyReports()))
		restarted.SetPeers(unreachablePeers)
		dialer.expectDial(t, restarted, nil)
		client.expectDial(t, restarted, RejectionCertificate)

		restarted.SetRemoved([]uint64{dialer.id})
		third.dialingCertificate.Store(dialer.dialingCertificate.Load())
		third.expectDial(t, restarted, RejectionCertificate)
	}
}

func TestKeyOfOnePeerIsNotSavedForAnother(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	acceptor, dialer := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 2, "second", "192.0.2.2")
	third := startKeyTestMember(t, authority, 3, "third", "192.0.2.3")
	acceptor.SetPeers(map[uint64][]string{dialer.id: unreachablePeers[dialer.id], third.id: {third.url}})
	dialer.dialingCertificate.Store(third.dialingCertificate.Load())
	dialer.expectDial(t, acceptor, nil)
	acceptor.SetRemoved([]uint64{third.id})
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

func FuzzDecodeKeyReports(f *testing.F) {
	f.Add(encodeKeyReports(map[uint64]keyList{2: {keys: []keyDigest{{1}}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reports, err := decodeKeyReports(encoded)
		if err != nil {
			return
		}
		if again, err := decodeKeyReports(encodeKeyReports(reports)); err != nil || !reflect.DeepEqual(again, reports) {
			t.Errorf("encoded=%x gave %x, and after a round trip %x and err=%v", encoded, reports, again, err)
		}
	})
}
