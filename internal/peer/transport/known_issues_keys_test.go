package transport

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/testcert"
)

// unreachablePeers has a member 2 on whose port nothing listens.
var unreachablePeers = map[uint64][]string{2: {"https://127.0.0.1:1"}}

func TestClientWithServerCertificateIsNotAcceptedAsASilentPeer(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 212, "returned <nil>, expected")
	authority := testcert.NewAuthority(t)
	acceptor, client := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 2, "agent", "127.0.0.1")
	acceptor.SetPeers(unreachablePeers)
	client.expectDial(t, acceptor, RejectionCertificate)
}

// The acceptor was down while the dialer replaced its only peer.
func TestMemberThatMissedTheReplacementOfAllPeersAcceptsItsLeader(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1509, RejectionCertificate.Error()+", expected <nil>")
	authority := testcert.NewAuthority(t)
	acceptor, leader := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 3, "third", "192.0.2.3")
	acceptor.SetPeers(unreachablePeers)
	leader.expectDial(t, acceptor, nil)
}
