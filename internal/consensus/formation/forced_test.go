package formation

import (
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/testing/require"
)

// createLog returns the position of a log with writes up to index in term, and then recoveryCount recovery entries.
func createLog(term, index uint64, recoveryCount int) raft.Position {
	const skippedTerms = 1 << 21
	position := raft.Position{Index: index, Term: term, Configuration: &raft.Configuration{}}
	for range recoveryCount {
		entry, latest := raft.RecoveryEntry{Index: position.Index + 1, Term: position.Term + skippedTerms, PreviousTerm: position.Term}, position.Configuration
		if latest.RecoveryEntry.Index != 0 {
			latest.EarlierRecoveries = append(latest.EarlierRecoveries, latest.RecoveryEntry)
		}
		position.Index, position.Term, latest.RecoveryEntry = entry.Index, entry.Term, entry
	}
	return position
}

func TestRecoveryEntriesHideNoWritesFromForcedMember(t *testing.T) {
	const clusterID = 7
	writeAfterRecovery := createLog(2, 10, 1)
	writeAfterRecovery.Index++
	for name, test := range map[string]struct {
		forced, remainingMember raft.Position
		expectsWait             bool
	}{
		"survivor has more writes":                {createLog(2, 10, 1), createLog(2, 11, 0), true},
		"survivor has writes of a later term":     {createLog(2, 10, 1), createLog(3, 9, 0), true},
		"two interrupted recoveries":              {createLog(2, 10, 2), createLog(2, 11, 0), true},
		"survivor has only more recovery entries": {createLog(2, 11, 0), createLog(2, 10, 1), false},
		"equal logs":                               {createLog(2, 10, 1), createLog(2, 10, 1), false},
		"survivor's recovery may be committed":     {createLog(3, 9, 0), createLog(2, 10, 1), true},
		"survivor has a write after the recovery":  {createLog(2, 10, 1), writeAfterRecovery, true},
		"survivor has only abandoned later writes": {writeAfterRecovery, createLog(3, 20, 0), false},
	} {
		t.Run(name, func(t *testing.T) {
			lineage, err := DecodeLineage(AppendLineage(nil, Lineage{Forced: NewForcedState(clusterID, test.forced)}))
			require.NoError(t, err)
			isFinal, err := lineage.Forced.CheckRemainingMember(Identity{
				ClusterID: clusterID, IsFormed: true, StopsIfReplaced: true,
				Position: test.remainingMember, WriteEnd: raft.LogEnd{Index: test.remainingMember.Index, Term: test.remainingMember.Term},
			})
			if isFinal || (err != nil) != test.expectsWait {
				t.Errorf("CheckSurvivor returned isFinal=%t and error %v, expected a wait: %t", isFinal, err, test.expectsWait)
			}
		})
	}
}
