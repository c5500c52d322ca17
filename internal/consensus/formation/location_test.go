package formation

import (
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/testing/require"
)

func describeLocation(clusterID, term, index uint64, peerURLs ...string) Identity {
	configuration := raft.NewConfiguration([]raft.Member{{ID: 1, PeerURLs: peerURLs}})
	return Identity{
		ID: 1, ClusterID: clusterID, IsFormed: true, WriteEnd: raft.LogEnd{Term: term, Index: index},
		Position: raft.Position{Index: index, Configuration: configuration},
	}
}

func TestLocationFollowsLatestLogOfItsCluster(t *testing.T) {
	for name, test := range map[string]struct {
		description Identity
		expectedURL string
	}{
		"longer log":                {describeLocation(7, 2, 11, "other"), "other"},
		"shorter log":               {describeLocation(7, 2, 9, "other"), "own"},
		"shorter log of later term": {describeLocation(7, 3, 9, "other"), "other"},
		"longer log of an old term": {describeLocation(7, 1, 11, "other"), "own"},
		"longer log without a term": {describeLocation(7, 0, 11, "other"), "other"},
		"another cluster":           {describeLocation(8, 3, 11, "other"), "own"},
		"no description":            {Identity{}, "own"},
	} {
		location := NewLocation(describeLocation(7, 2, 10, "own"))
		location.Update(test.description)
		if !slices.Equal(location.PeerURLs, []string{test.expectedURL}) {
			t.Errorf("%s: PeerURLs is %q, expected %q", name, location.PeerURLs, test.expectedURL)
		}
	}
}

func TestOnlyDialOfListedURLsConfirmsLocation(t *testing.T) {
	location := NewLocation(describeLocation(7, 2, 10, "first", "second"))
	for name, test := range map[string]struct {
		dialer      Identity
		expectedID  uint64
		isConfirmed bool
	}{
		"listed URL":      {describeLocation(7, 2, 9, "second"), 1, true},
		"also former URL": {describeLocation(7, 2, 9, "second", "former"), 1, false},
		"another member":  {describeLocation(7, 2, 9, "second"), 2, false},
		"another cluster": {describeLocation(8, 2, 9, "second"), 1, false},
	} {
		if isConfirmed := location.IsConfirmedBy(location.ListDialedURLs(test.dialer, test.expectedID)); isConfirmed != test.isConfirmed {
			t.Errorf("%s: IsConfirmedBy is %t, expected %t", name, isConfirmed, test.isConfirmed)
		}
	}
}

// This is a test of bug 2603. The last peer dies after it has served, and so withdraws nothing.
func TestVoterOnNewHostNeedsDialOnlyWhileItsClusterServes(t *testing.T) {
	members := createCluster(t, listPeers(3), 1, false, nil, formationTime)
	location := NewLocation(members[0])
	location.IsOnNewHost = true
	for _, outageReportCount := range []int{finalSessionReportCount - 1, finalSessionReportCount - 1, finalSessionReportCount} {
		for range 2 * finalSessionReportCount {
			location.RecordSessionReport(describeInPhase(members[1], phaseEstablished))
			location.RecordSessionReport(describeInPhase(members[2], phaseEstablished))
		}
		for range outageReportCount {
			location.RecordSessionReport(members[1])
		}
		if expected := outageReportCount < finalSessionReportCount; location.NeedsDial() != expected {
			t.Errorf("outageReportCount=%d: NeedsDial is %t, expected %t", outageReportCount, location.NeedsDial(), expected)
		}
	}
}

func TestPeerWithdrawsOnlyAShortReportOfASession(t *testing.T) {
	members := createCluster(t, listPeers(3), 1, false, nil, formationTime)
	own, reporting, stranger := members[0], members[1], createCluster(t, listPeers(3), 2, false, nil, formationTime)[2]
	reporting.ConnectedPeers = []ReplacedMember{{ID: own.ID}}
	stranger.ConnectedPeers = reporting.ConnectedPeers
	for reportCount, expectedCount := range map[int]int{finalSessionReportCount - 1: 0, finalSessionReportCount: 1} {
		location := NewLocation(own)
		for range reportCount {
			location.RecordSessionReport(require.Value(DecodeDescription(AppendDescription(nil, reporting))))
		}
		location.RecordSessionReport(stranger)
		location.RecordSessionReport(members[2])
		if ids := location.ListReportingIDs(); len(ids) != 1 || ids[0] != reporting.ID {
			t.Errorf("%d reports: the reporting peers are %x, expected only %x", reportCount, ids, reporting.ID)
		}
		location.RecordSessionReport(members[1])
		if ids := location.ListReportingIDs(); len(ids) != expectedCount {
			t.Errorf("%d reports and a withdrawal: the reporting peers are %x, expected %d", reportCount, ids, expectedCount)
		}
	}
}
