package raft

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/testgolden"
)

func TestReleasedFormats(t *testing.T) {
	configuration := NewConfiguration([]Member{
		{ID: 3, PeerURLs: []string{"p"}},
		{ID: 9, Name: "b", PeerURLs: []string{"p1", "p2"}, ClientURLs: []string{"c"}, IsLearner: true, Incarnation: 1 << 63},
	})
	configuration.RemovedIDs, configuration.IsResizing = []uint64{5, 4}, true
	testgolden.Compare(t, "0.2.0/hard_state", AppendHardState(nil, HardState{Term: 300, Vote: 1 << 63, DiskStatus: DiskStale}))
	testgolden.Compare(t, "0.2.0/position", AppendPosition(nil, Position{Index: 300, Term: 2, Configuration: configuration}))
	testgolden.Compare(t, "0.2.0/change", AppendChange(nil, Change{Type: ChangeRemove, Member: configuration.Members[1]}))
	testgolden.Compare(t, "0.2.0/message", AppendMessage(nil, &Message{
		Type: MessageAcceptDisk, DiskStatus: DiskUnverified, Reason: ReasonLeaderRemoved, Flags: FlagLogStart | FlagPromoted,
		From: 1, To: 2, Incarnation: 1 << 63, ToIncarnation: 4, Term: 5, Index: 6, LogTerm: 4, CommitIndex: 3,
		ReceivedIndex: 7, DurableIndex: 8, ReplicatedIndex: 9, Round: 10, Epoch: 11, WindowBytes: 1 << 40,
		Entries: []*Entry{{Term: 4, Data: []byte("command")}, {Term: 5, Type: EntryConfiguration, Data: AppendConfiguration(nil, configuration)}},
	}))
}
