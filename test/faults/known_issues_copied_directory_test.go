package faults

import (
	"net"
	"net/url"
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The copy has the original's address on its loopback interface, as a host name in its own /etc/hosts would give it.
func TestCopyThatReachesItselfAtTheListedURLGetsNoSession(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1200, "the copy has a session")
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 5, UseNamespaces: true})
		putKey(t, cluster, "kept", cluster.Members...)
		followers := cluster.ListOthers(cluster.WaitForLeader())
		original, spare := followers[0], followers[1]
		killMembers(original, spare)
		// Only the initial members have a network namespace.
		copied := copyMember(t, cluster, original)
		copied.CommandPrefix, copied.ClientURL = spare.CommandPrefix, spare.ClientURL
		cluster.StartMembers(original)
		listed, err := url.Parse(original.PeerURL)
		harness.RequireNoError(t, err)
		runInMemberNetwork(t, copied, "ip address add "+listed.Hostname()+"/32 dev lo")
		copied.Arguments = append(copied.Arguments, "--listen-peer-urls=http://"+net.JoinHostPort("0.0.0.0", listed.Port()))
		requireNoSession(t, cluster, copied, "kept")
	})
}
