package upgrade_test

import (
	"os/exec"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// Only the wiped directory has the founder's peer URL, because the other two members joined after the founder's removal.
func TestWipedMemberRejoinsAfterPreviousReleaseReplacedFounder(t *testing.T) {
	u, members := replaceFounderUnderPreviousRelease(t, 3)
	for _, member := range members {
		u.restartWithBinary(member, u.current)
	}
	wiped := members[0]
	harness.RequireNoError(t, wiped.Wipe())
	u.ReinstallMachine(wiped)
	u.StartMembers(wiped)
}

// The other voter is no serving quorum, so only the host record or the flag shows that the token is the cluster's.
func TestWipedOneOfTwoVotersRejoinsAfterPreviousReleaseReplacedFounder(t *testing.T) {
	t.Run("with its host record", func(t *testing.T) { checkWipedOneOfTwoVotersRejoins(t, false, "new") })
	t.Run("reinstalled with state existing", func(t *testing.T) { checkWipedOneOfTwoVotersRejoins(t, true, "existing") })
}

func checkWipedOneOfTwoVotersRejoins(t *testing.T, isReinstalled bool, initialClusterState string) {
	u, members := replaceFounderUnderPreviousRelease(t, 2)
	for _, member := range members {
		u.restartWithBinary(member, u.current)
	}
	u.waitForRise(members...)
	wiped := members[0]
	u.WaitForHostRecord(wiped, members[1])
	harness.RequireNoError(t, wiped.Wipe())
	if isReinstalled {
		u.ReinstallMachine(wiped)
	}
	wiped.InitialClusterState = initialClusterState
	harness.RequireNoError(t, wiped.Start())
	for _, member := range members {
		u.WaitForStatus(member, "names the operator's command", harness.NeedsOperator)
	}
	harness.RunCommand(t, exec.Command(u.current, "member", "accept-unverified-disks", "--endpoints="+strings.Join(harness.ListEndpoints(members), ",")))
	u.WaitForMembers(members...)
}

func TestReinstalledMemberRejoinsPeersOfPreviousReleaseThatReplacedFounder(t *testing.T) {
	u, members := replaceFounderUnderPreviousRelease(t, 3)
	wiped := members[0]
	u.restartWithBinary(wiped, u.current)
	harness.RequireNoError(t, wiped.Wipe())
	u.ReinstallMachine(wiped)
	u.StartMembers(wiped)
}

// replaceFounderUnderPreviousRelease returns memberCount running voters, whose flags for the next start list them as founders.
func replaceFounderUnderPreviousRelease(t *testing.T, memberCount int) (*upgrade, []*harness.Member) {
	u := startPreviousRelease(t, harness.Options{})
	founder := u.Members[0]
	members := []*harness.Member{founder}
	for range memberCount {
		added, err := u.NewMember()
		harness.RequireNoError(t, err)
		client := u.NewClient(members...)
		harness.WaitUntil(t, "the addition succeeds", func() bool {
			_, err := client.MemberAdd(harness.NewContext(t), []string{added.PeerURL})
			return err == nil
		})
		members = append(members, added)
		added.InitialCluster, added.InitialClusterState = localcluster.FormatInitialCluster(members), "existing"
		u.StartMembers(added)
		if members[0] == founder {
			client, founderID := u.NewClient(added), u.GetMemberID(founder)
			harness.WaitUntil(t, "the removal succeeds", func() bool {
				_, err := client.MemberRemove(harness.NewContext(t), founderID)
				return err == nil
			})
			members = members[1:]
		}
	}
	for _, member := range members {
		member.InitialCluster, member.InitialClusterState = localcluster.FormatInitialCluster(members), "new"
	}
	return u, members
}
