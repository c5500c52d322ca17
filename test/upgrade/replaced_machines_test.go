package upgrade_test

import (
	"os/exec"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// Only the erased directory has the initial member's peer URL, because the other two members joined after the initial member's removal.
func TestErasedMemberRejoinsAfterPreviousReleaseReplacedInitialMember(t *testing.T) {
	u, members := replaceInitialMemberUnderPreviousRelease(t, 3)
	for _, member := range members {
		u.restartWithBinary(member, u.current)
	}
	erased := members[0]
	harness.RequireNoError(t, erased.Erase())
	u.ReinstallMachine(erased)
	u.StartMembers(erased)
}

// The other voter is no serving quorum, so only the host record or the flag shows that the token is the cluster's.
func TestErasedOneOfTwoVotersRejoinsAfterPreviousReleaseReplacedInitialMember(t *testing.T) {
	t.Run("with its host record", func(t *testing.T) { checkErasedOneOfTwoVotersRejoins(t, false, "new") })
	t.Run("reinstalled with state existing", func(t *testing.T) { checkErasedOneOfTwoVotersRejoins(t, true, "existing") })
}

func checkErasedOneOfTwoVotersRejoins(t *testing.T, isReinstalled bool, initialClusterState string) {
	u, members := replaceInitialMemberUnderPreviousRelease(t, 2)
	for _, member := range members {
		u.restartWithBinary(member, u.current)
	}
	u.waitForRise(members...)
	erased := members[0]
	u.WaitForHostRecord(erased, members[1])
	harness.RequireNoError(t, erased.Erase())
	if isReinstalled {
		u.ReinstallMachine(erased)
	}
	erased.InitialClusterState = initialClusterState
	harness.RequireNoError(t, erased.Start())
	for _, member := range members {
		u.WaitForStatus(member, "names the operator's command", harness.NeedsOperator)
	}
	harness.RunCommand(t, exec.Command(u.current, "member", "accept-unverified-disks", "--endpoints="+strings.Join(harness.ListEndpoints(members), ",")))
	u.WaitForMembers(members...)
}

func TestReinstalledMemberRejoinsPeersOfPreviousReleaseThatReplacedInitialMember(t *testing.T) {
	u, members := replaceInitialMemberUnderPreviousRelease(t, 3)
	erased := members[0]
	u.restartWithBinary(erased, u.current)
	harness.RequireNoError(t, erased.Erase())
	u.ReinstallMachine(erased)
	u.StartMembers(erased)
}

// replaceInitialMemberUnderPreviousRelease returns memberCount running voters, whose flags for the next start list them as initial members.
func replaceInitialMemberUnderPreviousRelease(t *testing.T, memberCount int) (*upgrade, []*harness.Member) {
	u := startPreviousRelease(t, harness.Options{})
	initialMember := u.Members[0]
	members := []*harness.Member{initialMember}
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
		if members[0] == initialMember {
			client, initialMemberID := u.NewClient(added), u.GetMemberID(initialMember)
			harness.WaitUntil(t, "the removal succeeds", func() bool {
				_, err := client.MemberRemove(harness.NewContext(t), initialMemberID)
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
