package formation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
)

var formationTime = time.Unix(1_800_000_000, 0)

// createCluster returns the descriptions of a cluster of peers that forms at now. Its generations differ from any other cluster's.
func createCluster(t *testing.T, peers []Peer, clusterID uint64, isRestored bool, earlier []Identity, now time.Time) (members []Identity) {
	for index := range peers {
		member := createDescription(t, peers, index, clusterID)
		if isRestored {
			member.StateDigest = 1
		}
		for i := range member.Position.Configuration.Members {
			member.Position.Configuration.Members[i].Generation = 100*clusterID + uint64(i)
		}
		member.StopsIfReplaced, member.Succession, member.SuccessionAge = true, ProposeSuccession(member, earlier, now), time.Minute
		members = append(members, member)
	}
	return members
}

// This is a test of bug 2601. The host record is from before the removal, and production still dials the removed member.
func TestDrillOnTheMachineOfARemovedMemberDoesNotYield(t *testing.T) {
	peers := listPeers(4)
	source := createCluster(t, peers[:3], 1, false, nil, formationTime)[0]
	production := describeInPhase(createRestore(t, source, peers[:3], 2, formationTime.Add(time.Hour))[0], phaseEstablished)
	production.ServingDuration = time.Hour
	drill := createCluster(t, peers[3:], 3, true, []Identity{addPeer(production, peers[3])}, formationTime.Add(2*time.Hour))[0]
	// A dial can lack a description.
	if drill.YieldsTo(production) || drill.YieldsTo(Identity{}) || !drill.YieldsTo(addPeer(production, peers[3])) {
		t.Error("expected the drill to yield only while production lists its peer URL")
	}
}

// TestReplacementTable compares every combination of inputs with the table in replacement.go.
func TestReplacementTable(t *testing.T) {
	const (
		earlierServes = 1 << iota
		onlyPeerServes
		earlierHasOutlasted
		laterServes
		laterHasOneMember
		laterIsRestored
		laterHasOtherURLs
		laterIsReachable
		isInHostRecord
		displacedIsConnected
		displacedWasRemoved
		isStarting
		isReinstating
		caseCount
	)
	peers := listPeers(7)
	for bits := range caseCount {
		has := func(bit int) bool { return bits&bit != 0 }
		earlier := createCluster(t, peers[:5], 1, false, nil, formationTime)
		own, peer, laterPeers := earlier[4], earlier[3], peers[:2]
		if has(laterHasOtherURLs) {
			laterPeers = peers[5:]
		}
		if has(laterHasOneMember) {
			laterPeers = laterPeers[:1]
		}
		later := createCluster(t, laterPeers, 2, has(laterIsRestored), earlier, formationTime.Add(time.Hour))[0]
		later.IsServing, peer.IsServing, own.IsServing = has(laterServes), has(earlierServes), has(earlierServes) && !has(onlyPeerServes)
		if has(earlierHasOutlasted) {
			peer.ServingDuration = time.Hour
		}
		if has(displacedWasRemoved) {
			peer.Position.Index++
			peer.Position.Configuration.Members = slices.DeleteFunc(peer.Position.Configuration.Members, func(member raft.Member) bool {
				return member.ID == earlier[0].ID || member.ID == earlier[1].ID
			})
		}
		survey := Survey{Own: own, Responses: []Identity{peer}, IsStarting: has(isStarting)}
		if has(laterIsReachable) {
			survey.Responses = append(survey.Responses, later)
		}
		if has(isInHostRecord) {
			survey.HostRecord = later
		}
		if has(displacedIsConnected) {
			survey.ConnectedIDs = []uint64{earlier[0].ID}
		}
		if has(isReinstating) {
			survey.Reinstatement = own.PlanReinstatement(later)
		}

		isReplacement := has(laterIsRestored) && !has(laterHasOtherURLs) && !has(displacedWasRemoved)
		expectedYield := isReplacement && has(earlierServes) && has(earlierHasOutlasted) && has(laterHasOneMember)
		hasResponse := has(laterIsReachable) && !has(displacedIsConnected)
		expectedStop := hasResponse || has(isInHostRecord)
		if has(earlierServes) {
			expectedStop = hasResponse && has(laterServes) && !has(isStarting) && !expectedYield
		} else if has(isReinstating) {
			expectedStop = hasResponse && has(laterServes)
		}
		if isStopped := survey.FindReplacement() != nil; isStopped != (isReplacement && expectedStop) {
			t.Fatalf("case %013b: the earlier cluster stops: %t", bits, isStopped)
		}
		if later.YieldsTo(peer) != expectedYield {
			t.Fatalf("case %013b: the later cluster yields: %t", bits, !expectedYield)
		}
		if (Survey{Own: later, Responses: earlier, HostRecord: own}).FindReplacement() != nil {
			t.Fatalf("case %013b: the earlier cluster has stopped the later one", bits)
		}
	}
}

// TestClustersNeverReplaceEachOther runs every history of four new clusters, restores and
// reinstatements at the same peer URLs, with right and wrong clocks, and with and without host records.
func TestClustersNeverReplaceEachOther(t *testing.T) {
	const historyLength = 4
	var extend func(clusters []Identity, history string, hasRightClocks bool)
	extend = func(clusters []Identity, history string, hasRightClocks bool) {
		for _, a := range clusters {
			for _, b := range clusters {
				if a.Replaces(b) && b.Replaces(a) {
					t.Fatalf("%s: clusters %d and %d replace each other", history, a.ClusterID, b.ClusterID)
				}
			}
		}
		stepCount := len(history) / len("abc ")
		if stepCount == historyLength {
			return
		}
		last := clusters[len(clusters)-1]
		for clock, now := range []time.Time{formationTime.Add(time.Duration(stepCount+1) * time.Hour), time.Unix(0, 0), time.Unix(4_102_444_800, 0)} {
			for _, kind := range "NRI" {
				for recordCount := range 2 {
					known := []Identity{last}[:recordCount]
					earlier, next := slices.Clone(clusters), createCluster(t, listPeers(3), uint64(stepCount+2), kind == 'R', known, now)[0]
					if kind == 'I' {
						if !last.Replaces(clusters[0]) || recordCount == 0 {
							continue
						}
						earlier, next = earlier[1:], clusters[0]
						next.Succession = next.PlanReinstatement(last).Merge(NewSuccession(now))
					}
					nextHistory, isRight := fmt.Sprintf("%s%c%d%d ", history, kind, clock, recordCount), hasRightClocks && clock == 0
					for _, other := range earlier {
						isOrdered := isRight || recordCount == 1 && other.ClusterID == last.ClusterID
						if isOrdered && (other.Replaces(next) || next.Replaces(other) != (kind != 'N')) {
							t.Fatalf("%s: the last cluster and cluster %d are in the wrong order", nextHistory, other.ClusterID)
						}
					}
					extend(append(earlier, next), nextHistory, isRight)
				}
			}
		}
	}
	extend(createCluster(t, listPeers(3), 1, false, nil, formationTime)[:1], "", true)
}

func TestBackupOrdersClustersWithoutClocksOrHostRecords(t *testing.T) {
	earlier := createCluster(t, listPeers(3), 1, false, nil, formationTime)[0]
	// The member at the reused peer URL was added, so no initial member has its ID.
	FindByPeerURLs(earlier.Position.Configuration, earlier.getPeerURLs()).ID = 2
	backup := Identity{Position: earlier.Position}
	if later := createCluster(t, listPeers(1), 2, true, []Identity{backup}, time.Unix(0, 0))[0]; !later.Replaces(earlier) {
		t.Errorf("succession %+v does not replace the backup's cluster", later.Succession)
	}
}

func TestHostRecordOfUnrelatedRestoreStopsNothing(t *testing.T) {
	own := createCluster(t, listPeers(1), 1, false, nil, formationTime)[0]
	unrelated := createCluster(t, listPeers(1), 2, true, nil, formationTime.Add(time.Hour))[0]
	if (Survey{Own: own, HostRecord: unrelated}).FindReplacement() != nil {
		t.Error("the restore of another cluster's backup at the same peer URL stops this one")
	}
}

// TestPredecessorTable restores two of five members, and gives each of the others every state.
func TestPredecessorTable(t *testing.T) {
	const down, empty, loading, idle, serving, stateCount = 0, 1, 2, 3, 4, 5
	peers := listPeers(7)
	for _, isDrill := range []bool{false, true} {
		for code := range stateCount * stateCount * stateCount {
			earlier := createCluster(t, peers[:5], 1, false, nil, formationTime)
			found := Predecessors{Own: createIdentity(t, peers[:2], 0, 1, 1), Recorded: earlier[:1]}
			if isDrill {
				found.Own = createIdentity(t, peers[5:], 0, 1, 1)
			}
			// This dial preceded the restore of its member.
			earlier[1].IsServing = true
			found.Running = append(found.Running, earlier[1])
			states, runningCount := []int{code % stateCount, code / stateCount % stateCount, code / stateCount / stateCount}, 0
			for index, state := range states {
				response := earlier[2+index]
				response.IsFormed, response.IsServing = state != empty, state == serving
				if state == loading {
					found.Loading = append(found.Loading, peers[2+index])
				} else if state != down {
					found.Running = append(found.Running, response)
				}
				if state >= loading {
					runningCount++
				}
			}
			expectedStop := !isDrill && slices.Contains(states, serving)
			expectedWait := !isDrill && !expectedStop && runningCount == 3
			if server, majority := CheckPredecessors(found); (server != nil) != expectedStop || (majority != nil) != expectedWait {
				t.Errorf("isDrill=%t, states %v: stops: %t, waits for %v", isDrill, states, server != nil, majority)
			}
		}
	}
}

func FuzzDecodeLineage(f *testing.F) {
	succession := Succession{Epoch: 1, Replaced: []ReplacedMember{{2, 3}}}
	f.Add(AppendLineage(nil, Lineage{succession, formationTime, succession, createIdentity(f, listPeers(3), 0, 1, 2).Position.Configuration, ForcedState{1, raft.LogEnd{Index: 2, Term: 3}, raft.LogEnd{Index: 1, Term: 2}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		lineage, err := DecodeLineage(data)
		if err != nil {
			return
		}
		encoded := AppendLineage(nil, lineage)
		if again, err := DecodeLineage(encoded); err != nil || !bytes.Equal(AppendLineage(nil, again), encoded) {
			t.Fatalf("round trip of %+v: %+v, %v", lineage, again, err)
		}
	})
}
