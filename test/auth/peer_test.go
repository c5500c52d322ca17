package auth_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

// rejectionEvents passes on the first event of a session: nil if it was established.
type rejectionEvents struct {
	ignoredEvents
	results chan error
}

func (e rejectionEvents) HandleReset(uint64) { e.report(nil) }

func (e rejectionEvents) HandleRejection(_ uint64, reason transport.Rejection) { e.report(reason) }

func (e rejectionEvents) report(err error) {
	select {
	case e.results <- err:
	default:
	}
}

// expectPeerRejection requests a session and each service from member as claimedID. UDP packets need a session's keys.
func expectPeerRejection(t *testing.T, cluster *harness.Cluster, member *harness.Member, claimedID uint64, authority, certificate *testcert.Certificate) {
	t.Helper()
	status, events := cluster.ReadStatus(member), rejectionEvents{results: make(chan error, 1)}
	client, err := transport.New(transport.Config{ID: claimedID, ClusterID: status.ClusterID, ClientTLS: authority.NewClientConfig(certificate), Handler: events})
	harness.RequireNoError(t, err)
	defer client.Close()
	client.SetPeers(map[uint64][]string{status.ID: {member.PeerURL}})
	ctx := harness.NewContext(t)
	select {
	case err = <-events.results:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if !errors.Is(err, transport.RejectionCertificate) {
		t.Fatalf("a session with %s as member %x gave %v, expected %v", member.Name, claimedID, err, transport.RejectionCertificate)
	}
	for service := transport.ServiceCatchUp; service <= transport.ServiceProofKeys; service++ {
		if _, err := client.Dial(ctx, status.ID, service); !errors.Is(err, transport.RejectionCertificate) {
			t.Errorf("service %d of %s as member %x gave %v, expected %v", service, member.Name, claimedID, err, transport.RejectionCertificate)
		}
	}
}

// expectWritesOnAll requires a linearizable read and a write on each of members.
func expectWritesOnAll(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) {
	t.Helper()
	for _, member := range members {
		client := cluster.NewClient(member)
		harness.WaitUntil(t, member.Name+" applies a write", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			response, err := client.Put(ctx, "key", member.Name)
			return err == nil && cluster.ReadStatus(member).Revision >= response.Header.Revision
		})
	}
}

func TestPeerPortRejectsServerCertificateOfANonMember(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Authority: authority})
	leader := cluster.WaitForLeader()
	follower := cluster.ListOthers(leader)[0]
	followerID := cluster.GetMemberID(follower)
	// The certificates are valid for the members' host, and one has the leader's name.
	certificates := []*testcert.Certificate{authority.Issue(t, "agent", "127.0.0.1"), authority.Issue(t, leader.Name, "127.0.0.1")}
	restartWithoutFollower := func() { restartMembers(t, cluster, []*harness.Member{leader}, false) }
	for _, applyFault := range []func(){func() {}, follower.Kill, restartWithoutFollower} {
		applyFault()
		for _, certificate := range certificates {
			for _, claimedID := range []uint64{followerID, 2} {
				expectPeerRejection(t, cluster, leader, claimedID, authority, certificate)
			}
		}
	}
	expectWritesOnAll(t, cluster, cluster.ListOthers(follower)...)
}

// replacePeerCertificate overwrites the files of the member's peer certificate with certificate.
func replacePeerCertificate(t *testing.T, member *harness.Member, certificate *testcert.Certificate) {
	for _, argument := range member.Arguments {
		name, path, _ := strings.Cut(argument, "=")
		if source := map[string]string{"--peer-cert-file": certificate.CertFile, "--peer-key-file": certificate.KeyFile}[name]; source != "" {
			content, err := os.ReadFile(source)
			harness.RequireNoError(t, err)
			harness.RequireNoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}

func TestMembersWithOneAuthorityUpgradeRotateAndChange(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	cluster := harness.NewCluster(t, harness.Options{MemberCount: 3, Authority: authority})
	initialMembers := cluster.Members[:3:3]
	for _, member := range initialMembers {
		member.Binary = harness.PreviousRelease.Build(t)
	}
	cluster.StartMembers(initialMembers...)
	for _, member := range initialMembers {
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		member.Binary = harness.BuildSteadykv(t)
		cluster.StartMembers(member)
		expectWritesOnAll(t, cluster, initialMembers...)
	}

	// The erased member catches up from peers whose keys have changed while they ran.
	for _, member := range initialMembers {
		replacePeerCertificate(t, member, authority.Issue(t, member.Name, "127.0.0.1", "localhost"))
	}
	absent := initialMembers[0]
	absent.Kill()
	harness.RequireNoError(t, absent.Erase())
	cluster.StartMembers(absent)
	expectWritesOnAll(t, cluster, initialMembers...)

	// One member misses the addition of its next leader.
	absent.Kill()
	client := cluster.NewClient(initialMembers[1:]...)
	joined, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	added, err := client.MemberAddAsLearner(harness.NewContext(t), []string{joined.PeerURL})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, joined.Start())
	harness.WaitUntil(t, "the learner is promoted", func() bool {
		_, err := client.MemberPromote(harness.NewContext(t), added.Member.ID)
		return err == nil
	})
	harness.WaitUntil(t, "the added member leads", func() bool {
		_, err := cluster.NewClient(cluster.WaitForLeader(cluster.ListOthers(absent)...)).MoveLeader(harness.NewContext(t), added.Member.ID)
		return err == nil
	})
	cluster.StartMembers(absent)
	expectWritesOnAll(t, cluster, cluster.Members...)
	expectPeerRejection(t, cluster, absent, 2, authority, authority.Issue(t, "agent", "127.0.0.1"))
}

func TestMemberWithOneAuthorityServesAlthoughNoPeerCanDialIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Authority: testcert.NewAuthority(t)})
	unreachable := cluster.ListOthers(cluster.WaitForLeader())[0]
	others := cluster.ListOthers(unreachable)
	// Nothing listens on that port.
	_, err := cluster.NewClient(others...).MemberUpdate(harness.NewContext(t), cluster.GetMemberID(unreachable), []string{"https://127.0.0.1:1"})
	harness.RequireNoError(t, err)
	for _, member := range others {
		restartMembers(t, cluster, []*harness.Member{member}, false)
	}
	others[0].Kill()
	expectWritesOnAll(t, cluster, unreachable, others[1])
}
