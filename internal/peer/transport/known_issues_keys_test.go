package transport

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testcert"
)

// A member stops on such a dial if it describes the cluster from which that member was erased.
func TestClientWithServerCertificateCannotPoseAsAFormerCluster(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 212, "the member receives the client's dial")
	authority := testcert.NewAuthority(t)
	acceptor, client := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 2, "agent", "192.0.2.2")
	require.NoError(t, client.RepeatDial(t.Context(), acceptor.url, MismatchedDial{ClusterID: testClusterID + 1, DialerID: client.id, ExpectedID: acceptor.id}))
	select {
	case dial := <-acceptor.MismatchedDials():
		t.Errorf("the member receives the client's dial %+v", dial)
	case <-time.After(handshakeTimeout):
	}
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

// The acceptor lost its data directory, and the only member that could confirm the dialer's key stopped before the first dial.
func TestMemberWithoutKeyReportsAcceptsAPeerThatItCannotDial(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 2280, RejectionCertificate.Error()+", expected <nil>")
	authority := testcert.NewAuthority(t)
	acceptor, dialer := startKeyTestMember(t, authority, 1, "first", "192.0.2.1"), startKeyTestMember(t, authority, 2, "second", "127.0.0.1")
	acceptor.SetPeers(unreachablePeers)
	dialer.expectDial(t, acceptor, nil)
}
