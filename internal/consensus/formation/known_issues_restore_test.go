package formation

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

// The second restore runs on machines without a host record, whose clocks are an hour behind.
func TestSecondRestoreOfABackupReplacesTheFirstWithALateClock(t *testing.T) {
	knownbug.ExpectFailure(t, 1505, "does not stop the first")
	peers := listPeers(3)
	original := createCluster(t, peers, 1, false, nil, formationTime)[:1]
	first := createCluster(t, peers, 2, true, original, formationTime.Add(2*time.Hour))[0]
	if !createCluster(t, peers, 3, true, original, formationTime.Add(3*time.Hour))[0].Replaces(first) {
		t.Fatal("a second restore with a correct clock replaces nothing")
	}
	if !createCluster(t, peers, 3, true, original, formationTime.Add(time.Hour))[0].Replaces(first) {
		t.Error("the second restore does not stop the first")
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

func TestRestoredMajorityFormsAfterAnInitialMemberDiesDuringFormation(t *testing.T) {
	knownbug.ExpectFailure(t, 1510, "has formed no cluster")
	const minInitialMemberCount, roundCount = 2, 100
	peers := listPeers(3)
	first, second, dying := createIdentity(t, peers, 0, 1, 7), createIdentity(t, peers, 1, 3, 7), createIdentity(t, peers, 2, 5, 7)
	advance := func(own Identity, responses ...Identity) Identity {
		if own.IsFormed {
			return own
		}
		return require.Value(AdvanceWithMinCount(own, responses, false, minInitialMemberCount))
	}
	first, second = advance(first, second, dying), advance(second, first, dying)
	for range roundCount {
		first, second = advance(first, second), advance(second, first)
	}
	if !first.IsFormed || !second.IsFormed {
		t.Errorf("the remaining majority has formed no cluster in %d rounds", roundCount)
	}
}

// The restore forms a minute after the listing of its peer URL, on machines whose clocks are two minutes behind.
func TestRestoreWithALateClockReplacesClusterThatListedItsURL(t *testing.T) {
	knownbug.ExpectFailure(t, 1990, "does not stop the earlier cluster")
	listingTime := formationTime.Add(time.Hour)
	own := createCluster(t, listPeers(3), 1, false, nil, formationTime)[1]
	// The restore does not know this ID.
	FindByPeerURLs(own.Position.Configuration, listPeers(1)[0].PeerURLs).ID++
	own.URLListings = own.URLListings.Update(own.Position.Configuration, listingTime)
	stopsOwn := func(clockOffset time.Duration) bool {
		restored := createCluster(t, listPeers(1), 2, true, nil, listingTime.Add(time.Minute+clockOffset))
		return Survey{Own: own, Responses: restored, IsStarting: true}.FindReplacement() != nil
	}
	if !stopsOwn(0) {
		t.Fatal("a restore with a correct clock replaces nothing")
	}
	if !stopsOwn(-2 * time.Minute) {
		t.Error("the restore does not stop the earlier cluster")
	}
}
