package formation

import (
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
)

func TestSingleVoterWaitsOnlyForPeersThatMayBeLaterMembers(t *testing.T) {
	peers := listPeers(5)
	initialMember, moved, later := peers[1], Peer{peers[1].Name, peers[2].PeerURLs}, peers[3]
	identity := createIdentity(t, peers[:2], 0, 1, 0)
	own, initialMemberID := *identity.Position.Configuration.FindMember(identity.ID), computeInitialMemberID("token", initialMember.PeerURLs)
	for name, test := range map[string]struct {
		others          []Peer
		recordedURLs    []string
		addedRemovedIDs []uint64
		responses       []Identity
		expected        bool
	}{
		"recorded URL":                 {others: []Peer{moved}, recordedURLs: moved.PeerURLs},
		"later member":                 {others: []Peer{later}, recordedURLs: moved.PeerURLs, addedRemovedIDs: []uint64{2}, expected: true},
		"later member at a former URL": {others: []Peer{initialMember}, recordedURLs: own.PeerURLs, expected: true},
		"empty later member":           {others: []Peer{later}, recordedURLs: own.PeerURLs, responses: []Identity{createIdentity(t, peers, 3, 1, 0)}},
		"empty former member":          {others: []Peer{initialMember, later}, recordedURLs: initialMember.PeerURLs, responses: []Identity{createIdentity(t, peers, 1, 1, 0)}, expected: true},
		"no record, founder":           {others: []Peer{initialMember}},
		"no record, updated founder":   {others: []Peer{moved}},
		"no record, later member":      {others: []Peer{later}, expected: true},
		"no record, removed member":    {others: []Peer{later}, addedRemovedIDs: []uint64{2}},
		"no record, more than removed": {others: peers[3:], addedRemovedIDs: []uint64{2}, expected: true},
	} {
		latest := &raft.Configuration{Members: []raft.Member{own}, RemovedIDs: append(test.addedRemovedIDs, initialMemberID)}
		directory := Directory{Identity: identity, Latest: latest, OwnURLs: own.PeerURLs, Others: test.others}
		if actual := directory.MayBeOutdated(test.responses, test.recordedURLs); actual != test.expected {
			t.Errorf("%s: MayBeOutdated is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestOnlyCommittedPromotionOutdatesSingleVoter(t *testing.T) {
	createConfiguration := func(voterCount uint64) *raft.Configuration {
		return &raft.Configuration{Members: []raft.Member{{ID: 1}, {ID: 2, IsLearner: voterCount < 2}, {ID: 3, IsLearner: voterCount < 3}}}
	}
	const lastIndex = 100
	directory := Directory{Identity: Identity{ID: 1, ClusterID: 9}, Latest: createConfiguration(1)}
	for name, test := range map[string]struct {
		voterCount, commitIndex, index uint64
		expected                       bool
	}{
		"unsynced writes":            {voterCount: 1, commitIndex: lastIndex, index: 105},
		"unsynced promotion":         {voterCount: 2, commitIndex: lastIndex, index: 105},
		"later commit":               {voterCount: 2, commitIndex: 101, index: 105, expected: true},
		"promotion in a shorter log": {voterCount: 2, commitIndex: 50, index: 50, expected: true},
		"two promotions":             {voterCount: 3, index: 50, expected: true},
	} {
		response := Identity{ID: 2, ClusterID: 9, CommitIndex: test.commitIndex, Position: raft.Position{Index: test.index, Configuration: createConfiguration(test.voterCount)}}
		if actual := directory.IsOutdatedBy(response, lastIndex); actual != test.expected {
			t.Errorf("%s: IsOutdatedBy is %t, expected %t", name, actual, test.expected)
		}
	}
	grown := createConfiguration(2)
	grown.Members = append(grown.Members, raft.Member{ID: 4})
	if !directory.IsOutdatedBy(Identity{ID: 2, ClusterID: 9, Position: raft.Position{Index: 50, Configuration: grown}}, lastIndex) {
		t.Error("a promotion and a voter that the directory lacks do not outdate it")
	}
}

func TestOnlyCommittedAdditionOutdatesSingleVoter(t *testing.T) {
	single := &raft.Configuration{Members: []raft.Member{{ID: 1}}}
	directory := Directory{Identity: Identity{ID: 1, ClusterID: 9}, Latest: single}
	joined := &raft.Configuration{Members: []raft.Member{{ID: 1}, {ID: 2}, {ID: 3, IsLearner: true}}}
	grown := &raft.Configuration{Members: []raft.Member{{ID: 1}, {ID: 2}, {ID: 3}}}
	for name, test := range map[string]struct {
		joined, committed *raft.Configuration
		expected          bool
	}{
		"no commit":                  {joined: joined, committed: joined},
		"commit before the addition": {joined: joined, committed: single},
		"committed addition":         {joined: joined, committed: &raft.Configuration{Members: joined.Members}, expected: true},
		"another unknown voter":      {joined: grown, committed: grown, expected: true},
	} {
		sender := Identity{ID: 2, ClusterID: 9, Position: raft.Position{Index: 101, Configuration: test.joined}, FirstConfiguration: single}
		sender.HasUnconfirmedAddition = !sender.IsAddedBy(test.committed)
		response, err := DecodeDescription(AppendDescription(nil, sender))
		if err != nil || directory.IsOutdatedBy(response, 100) != test.expected {
			t.Errorf("%s: err=%v, expected IsOutdatedBy to be %t", name, err, test.expected)
		}
	}
}

func TestOnlyLiveClusterContradictsRestoredDirectory(t *testing.T) {
	peers := listPeers(8)
	for name, test := range map[string]struct {
		members                          []Peer
		stateDigest                      uint64
		isServing, isUnstarted, expected bool
	}{
		"remains of the former cluster": {members: peers[:2], stateDigest: 1},
		"serving cluster":               {members: peers[:2], stateDigest: 1, isServing: true, expected: true},
		"added to that cluster":         {members: peers[:2], stateDigest: 1, isUnstarted: true, expected: true},
		"sole voter":                    {members: peers[:1], stateDigest: 1, expected: true},
		"volume of another machine":     {members: peers[5:], stateDigest: 1, expected: true},
		"not restored":                  {members: peers[:2], expected: true},
	} {
		identity, response := createIdentity(t, test.members, 0, 1, test.stateDigest), createIdentity(t, peers[:5], 3, 2, 0)
		identity.ClusterID, response.ClusterID, response.IsFormed, response.IsServing = 7, 9, true, test.isServing
		if test.isUnstarted {
			FindByPeerURLs(response.Position.Configuration, peers[0].PeerURLs).Name = ""
		}
		directory := Directory{Identity: identity, Latest: identity.Position.Configuration, OwnURLs: peers[0].PeerURLs, Others: peers[1:5]}
		if err := directory.CheckCluster([]Identity{response}); (err != nil) != test.expected {
			t.Errorf("%s: CheckCluster returned %v, expected an error: %t", name, err, test.expected)
		}
	}
}
