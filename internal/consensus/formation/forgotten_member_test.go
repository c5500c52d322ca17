package formation

import (
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// describeAfterRemovals describes the member with id after removalCount removals, each of which takes two entries.
func describeAfterRemovals(id, removalCount uint64) Identity {
	const firstRemovedID, maxRemovedIDs = 1000, 1024
	configuration := raft.NewConfiguration([]raft.Member{{ID: 1}})
	if id != 1 {
		configuration.Members = append(configuration.Members, raft.Member{ID: id, IsLearner: true})
	}
	for offset := removalCount - min(removalCount, maxRemovedIDs); offset < removalCount; offset++ {
		configuration.RemovedIDs = append(configuration.RemovedIDs, firstRemovedID+offset)
	}
	return Identity{ID: id, ClusterID: 7, IsFormed: true, Position: raft.Position{Index: 5 + 2*removalCount, Configuration: configuration}}
}

// This is a test of bug 2202.
func TestLongRemovedMemberIsNoEvidenceOfAnOldCopy(t *testing.T) {
	for name, test := range map[string]struct {
		voterRemovalCount, learnerRemovalCount uint64
		isForgotten                            bool
	}{
		"removed before all listed ones":    {1230, 0, true},
		"removed with the oldest listed":    {2024, 1002, true},
		"added after the copy":              {1230, 1230, false},
		"added long after the copy":         {1230, 5000, false},
		"added to the other history":        {1300, 1230, false},
		"the voter has forgotten no member": {1000, 0, false},
	} {
		voter, learner := describeAfterRemovals(1, test.voterRemovalCount), describeAfterRemovals(2, test.learnerRemovalCount)
		directory := Directory{Identity: voter, Latest: voter.Position.Configuration, LastIndex: voter.Position.Index}
		if isOldCopy, isForgotten := directory.LacksSender(learner), learner.IsForgottenBy(voter); isOldCopy == test.isForgotten || isForgotten != test.isForgotten {
			t.Errorf("%s: LacksSender=%t IsForgottenBy=%t, expected %t and %t", name, isOldCopy, isForgotten, !test.isForgotten, test.isForgotten)
		}
	}
}
