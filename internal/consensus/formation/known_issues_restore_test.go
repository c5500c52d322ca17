package formation

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

// The first restore is from a file of etcd, which lists no disk generation. The second runs on a machine without a host record, whose clock is an hour behind.
func TestRestoreFromAnotherSourceWithALateClockStopsOneCluster(t *testing.T) {
	knownbug.ExpectFailure(t, 1505, "both clusters keep serving")
	peers := listPeers(3)
	original := createCluster(t, peers, 1, false, nil, formationTime)[0]
	first := describeInPhase(createRestore(t, original, peers, 2, formationTime.Add(2*time.Hour))[1], phaseEstablished)
	second := describeInPhase(createRestore(t, original, peers[:1], 3, formationTime.Add(time.Hour))[0], phaseEstablished)
	second.StateDigest++
	first.SourceVoters, first.HasTakenSourceURL = nil, false
	if !second.IsOverriddenBy(first) && (Survey{Own: first, Responses: []Identity{second}}).FindReplacement() == nil {
		t.Error("both clusters keep serving")
	}
}

// The backup of the second restore has no generation of the original cluster.
func TestForcedMemberStopsForARestoreOfARestore(t *testing.T) {
	knownbug.ExpectFailure(t, 2600, "both clusters keep serving")
	peers := listPeers(3)
	original := createCluster(t, peers, 1, false, nil, formationTime)[0]
	forced := describeInPhase(createRestore(t, original, peers[:1], 2, formationTime.Add(time.Hour))[0], phaseResumed)
	first := createRestore(t, original, peers[1:], 3, formationTime.Add(2*time.Hour))[0]
	second := describeInPhase(createRestore(t, first, peers[1:], 4, formationTime.Add(3*time.Hour))[0], phaseEstablished)
	forced.IsForced, second.StateDigest = true, 2
	if !forced.YieldsToRival(second) && !second.IsOverriddenBy(describeInPhase(forced, phaseEstablished)) {
		t.Error("both clusters keep serving")
	}
}

// The abandoned member has started during an outage of production that lasts longer than maxStartSkew.
func TestRestoredClusterResumesBesideAnAbandonedForcedMember(t *testing.T) {
	knownbug.ExpectFailure(t, 2602, "production stops")
	abandoned, production := createRival(1, 2*time.Hour, 2*maxStartSkew), createRival(2, time.Hour, 0)
	production.IsForced = false
	if production.YieldsToRival(abandoned) {
		t.Error("production stops")
	}
}

// Production has replaced every member at a peer URL of its backup, and a majority of the lost machines starts.
func TestMovedRestoredClusterServesAfterLostMachinesStart(t *testing.T) {
	knownbug.ExpectFailure(t, 2602, "production stops")
	peers := listPeers(6)
	lost := createCluster(t, peers[:3], 1, false, nil, formationTime)[0]
	production := describeInPhase(createRestore(t, lost, peers[:3], 2, formationTime.Add(time.Hour))[0], phaseEstablished)
	moved := createCluster(t, peers[3:], 2, false, nil, formationTime)[0]
	production.ID, production.Position, production.ServingDuration = moved.ID, moved.Position, time.Hour
	if production.IsOverriddenBy(describeInPhase(lost, phaseEstablished)) {
		t.Error("production stops")
	}
}

// One log ends with an interrupted recovery, and the other has writes of a later term than the first one's.
func TestForceProceedsOnOneOfTwoMembersWithDivergedLogs(t *testing.T) {
	knownbug.ExpectFailure(t, 1015, "each member waits for the other")
	const clusterID = 7
	checkOther := func(forced, other raft.Position) error {
		_, err := NewForcedState(clusterID, forced).CheckRemainingMember(Identity{
			ClusterID: clusterID, IsFormed: true, StopsIfReplaced: true, Position: other, WriteEnd: raft.LogEnd{Index: other.Index, Term: other.Term},
		})
		return err
	}
	recovering, later := createLog(2, 10, 1), createLog(3, 9, 0)
	if firstErr, secondErr := checkOther(recovering, later), checkOther(later, recovering); firstErr != nil && secondErr != nil {
		t.Errorf("each member waits for the other:\n%v\n%v", firstErr, secondErr)
	}
}

// The third member starts and dies in the round in which the others agree without it.
func TestRestoredMajorityFormsAfterALateMemberDiesDuringFormation(t *testing.T) {
	knownbug.ExpectFailure(t, 1510, "has formed no cluster")
	peers := listPeers(3)
	first, second, dying := createIdentity(t, peers, 0, 1, 7), createIdentity(t, peers, 1, 3, 7), createIdentity(t, peers, 2, 5, 7)
	advance := func(own Identity, responses ...Identity) Identity {
		return require.Value(AdvanceWithMinCount(own, responses, false, 2))
	}
	first = advance(advance(first, second), second, dying)
	for range 10 {
		if first, second = advance(first, second), advance(second, first); first.IsFormed || second.IsFormed {
			return
		}
	}
	t.Error("the remaining majority has formed no cluster")
}

func TestMemberWithoutALineageRefusesAReplacedCluster(t *testing.T) {
	knownbug.ExpectFailure(t, 2760, "would join the replaced cluster")
	replaced := createCluster(t, listPeers(3), 1, false, nil, formationTime)
	if !(Lineage{}).Succession.FollowsCluster(replaced[0].ClusterID, replaced) {
		t.Error("the member would join the replaced cluster")
	}
}
