package upgrade_test

import (
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// The steps are those of "Changing the membership" in docs/operations.md.
func TestLearnerAdditionInClusterVersion1KeepsSoleVoterWritable(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{holdFlag + "1"}})
	client := cluster.NewClient()
	added, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	var addedID uint64
	harness.WaitUntil(t, "the addition succeeds", func() bool {
		response, err := client.MemberAddAsLearner(harness.NewContext(t), []string{added.PeerURL})
		if err == nil {
			addedID = response.Member.ID
		}
		return err == nil
	})
	_, err = client.Put(harness.NewContext(t), "key", "before the learner starts")
	harness.RequireNoError(t, err)

	harness.RequireNoError(t, added.Start())
	harness.WaitUntil(t, "the promotion succeeds", func() bool {
		_, err := client.MemberPromote(harness.NewContext(t), addedID)
		return err == nil
	})
	cluster.WaitForMembers(added)
}
