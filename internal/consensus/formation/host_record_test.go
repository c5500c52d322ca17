package formation

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
)

func TestFormerPeersAreStartedUnlistedMembersOfTheSameCluster(t *testing.T) {
	peers := listPeers(3)
	for name, c := range map[string]struct {
		modify      func(*HostRecord, *InitialMember)
		expectsPeer bool
	}{
		"same settings":     {func(*HostRecord, *InitialMember) {}, true},
		"rotated authority": {func(_ *HostRecord, initialMember *InitialMember) { initialMember.Authorities = []string{"new", "old"} }, true},
		"no TLS any more":   {func(_ *HostRecord, initialMember *InitialMember) { initialMember.Authorities = nil }, true},
		"another authority": {func(_ *HostRecord, initialMember *InitialMember) { initialMember.Authorities = []string{"new"} }, false},
		"another token":     {func(_ *HostRecord, initialMember *InitialMember) { initialMember.Token = "new token" }, false},
		"another name":      {func(_ *HostRecord, initialMember *InitialMember) { initialMember.Name = "other" }, false},
		"all peers listed":  {func(_ *HostRecord, initialMember *InitialMember) { initialMember.Listed = peers }, false},
		"no record":         {func(record *HostRecord, _ *InitialMember) { *record = HostRecord{} }, false},
		"peer never started": {func(record *HostRecord, _ *InitialMember) {
			FindByPeerURLs(record.Position.Configuration, peers[2].PeerURLs).Name = ""
		}, false},
	} {
		record := HostRecord{Identity: createDescription(t, peers, 0, 7), Authorities: []string{"old"}}
		initialMember := InitialMember{Name: peers[0].Name, Token: "token", Authorities: []string{"old"}, Listed: peers[:2]}
		c.modify(&record, &initialMember)
		if former := record.ListFormerPeers(initialMember); c.expectsPeer && !reflect.DeepEqual(former, peers[2:]) || !c.expectsPeer && former != nil {
			t.Errorf("%s: the former peers are %v", name, former)
		}
	}
}

func TestFormerPeerHealthStatuses(t *testing.T) {
	peers := listPeers(3)
	record := HostRecord{Identity: createDescription(t, peers, 0, 7)}
	record.Position.Index = 10
	dropMember := func(response *Identity) {
		configuration := response.Position.Configuration
		configuration.Members = slices.DeleteFunc(configuration.Members, func(member raft.Member) bool { return member.ID == record.ID })
	}
	for name, c := range map[string]struct {
		modify   []func(*Identity)
		expected PeerHealthStatus
	}{
		"lists the member":   {nil, PeerExpectsMember},
		"restored with it":   {[]func(*Identity){func(response *Identity) { response.ClusterID = 9 }}, PeerExpectsMember},
		"empty":              {[]func(*Identity){func(response *Identity) { response.IsFormed = false }}, PeerWithoutData},
		"in another cluster": {[]func(*Identity){dropMember, func(response *Identity) { response.ClusterID = 9 }}, PeerWithoutData},
		"lags":               {[]func(*Identity){dropMember}, PeerUnknown},
		"has moved it":       {[]func(*Identity){dropMember, func(response *Identity) { response.CommitIndex = 11 }}, PeerReleasedMember},
		"has removed it":     {[]func(*Identity){dropMember, func(response *Identity) { response.Position.Configuration.RemovedIDs = []uint64{record.ID} }}, PeerReleasedMember},
	} {
		response := createDescription(t, peers, 1, 7)
		for _, modify := range c.modify {
			modify(&response)
		}
		if healthStatus := record.JudgeFormerPeer(response, peers[0].Name, peers[0].PeerURLs); healthStatus != c.expected {
			t.Errorf("%s: verdict %d, expected %d", name, healthStatus, c.expected)
		}
	}
}

// TestRollbackTable gives a second member every state in the directory and in the record.
func TestRollbackTable(t *testing.T) {
	const absent, unstarted, learner, voter, stateCount = 0, 1, 2, 3, 4
	own := createDescription(t, listPeers(1), 0, 7)
	newConfiguration := func(state int) *raft.Configuration {
		members := slices.Clone(own.Position.Configuration.Members)
		if state != absent {
			members = append(members, raft.Member{ID: 2, Name: map[bool]string{true: "second"}[state >= learner], IsLearner: state != voter})
		}
		return raft.NewConfiguration(members)
	}
	for code := range stateCount * stateCount {
		directoryState, recordState := code%stateCount, code/stateCount
		for _, clusterID := range []uint64{7, 9} {
			for lastIndex := uint64(9); lastIndex <= 11; lastIndex++ {
				record := HostRecord{Identity: own}
				record.ClusterID, record.CommitIndex, record.Position.Configuration = clusterID, 10, newConfiguration(recordState)
				expected := clusterID == 7 && lastIndex < 10 && recordState > max(directoryState, unstarted)
				if record.ShowsRollback(own, newConfiguration(directoryState), lastIndex) != expected {
					t.Errorf("states %d and %d, cluster %d, last index %d: expected %t", directoryState, recordState, clusterID, lastIndex, expected)
				}
			}
		}
	}
}

func TestRecordOfPreviousReleaseProvesNoRollback(t *testing.T) {
	description := createDescription(t, listPeers(3), 0, 7)
	description.CommitIndex = 10
	if record, err := DecodeHostRecord(AppendDescription(nil, description)); err != nil || record.ClusterID != 7 || record.CommitIndex != 0 {
		t.Errorf("record=%+v, err=%v; expected cluster 7 without a commit index", record, err)
	}
}

func FuzzDecodeHostRecord(f *testing.F) {
	seed := createIdentity(f, listPeers(3), 0, 1, 2)
	seed.FirstConfiguration, seed.StopsIfReplaced, seed.Succession = seed.Position.Configuration, true, Succession{Epoch: 1, Replaced: []ReplacedMember{{2, 3}}}
	f.Add(AppendHostRecord(nil, HostRecord{seed, "/data", []string{"digest"}, []string{"http://joiner:2380"}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := DecodeHostRecord(data)
		if err != nil {
			return
		}
		encoded := AppendHostRecord(nil, record)
		if again, err := DecodeHostRecord(encoded); err != nil || !bytes.Equal(AppendHostRecord(nil, again), encoded) {
			t.Fatalf("round trip of %+v: %+v, %v", record, again, err)
		}
	})
}

// TestTokenTable gives the cluster, the record and the empty member each of two tokens.
func TestTokenTable(t *testing.T) {
	peers := listPeers(3)
	for _, token := range []string{"token", "other"} {
		for _, recordedToken := range []string{"token", "other"} {
			for _, recordedID := range []uint64{7, 9} {
				record := HostRecord{Identity: Identity{ClusterID: recordedID, TokenDigest: ComputeTokenDigest(recordedToken)}}
				kept, err := DropOtherTokens(InitialMember{Token: token, Listed: peers}, record, []Identity{createDescription(t, peers, 1, 7)})
				if expected := token == "token" || token == recordedToken && recordedID == 7; (len(kept) == 1) != expected || (err == nil) != expected {
					t.Errorf("token %q, record of cluster %d with %q: %d answers remain, and the error is %v", token, recordedID, recordedToken, len(kept), err)
				}
			}
		}
	}
}
