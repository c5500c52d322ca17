package raft

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/wire"
)

func newSampleConfiguration() *Configuration {
	configuration := NewConfiguration([]Member{
		{ID: 9, Name: "b", PeerURLs: []string{"p1", "p2"}, ClientURLs: []string{"c"}, IsLearner: true, Incarnation: 1 << 63},
		newTestMember(3),
	})
	configuration.RemovedIDs, configuration.IsResizing = []uint64{5, 4}, true
	return configuration
}

func newSampleMessage() Message {
	return Message{
		Type: MessageAppend, DiskStatus: DiskUnverified, Reason: ReasonHandoff, Flags: FlagLogStart | FlagPromoted,
		From: 1, To: 2, Incarnation: 1 << 63, ToIncarnation: 4, Term: 5, Index: 6, LogTerm: 4, CommitIndex: 3,
		ReceivedIndex: 7, DurableIndex: 8, ReplicatedIndex: 9, Round: 10, Epoch: 11, WindowBytes: 1 << 40,
		Entries: []*Entry{
			{Index: 7, Term: 4, Data: []byte("command")},
			{Index: 8, Term: 5, Type: EntryConfiguration, Data: AppendConfiguration(nil, newSampleConfiguration())},
		},
	}
}

// fuzzCodec checks that sample survives a round trip, that its truncations are
// rejected, and that any accepted input survives a round trip too.
func fuzzCodec[T any](f *testing.F, sample T, encode func([]byte, T) []byte, decode func([]byte) (T, error), check func(*testing.T, T)) {
	encoded := encode(nil, sample)
	if decoded, err := decode(encoded); err != nil || !reflect.DeepEqual(decoded, sample) {
		f.Fatalf("decoded=%+v error=%v, expected %+v", decoded, err, sample)
	}
	for length := range encoded {
		if _, err := decode(encoded[:length]); !errors.Is(err, wire.ErrMalformed) {
			f.Fatalf("truncation to %d bytes: error=%v, expected ErrMalformed", length, err)
		}
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		value, err := decode(data)
		if err != nil {
			return
		}
		if again, err := decode(encode(nil, value)); err != nil || !reflect.DeepEqual(again, value) {
			t.Fatalf("decoded=%+v error=%v, expected %+v", again, err, value)
		}
		if check != nil {
			check(t, value)
		}
	})
}

func FuzzDecodeHardState(f *testing.F) {
	state := HardState{Term: 300, Vote: 1 << 63, DiskStatus: DiskStale}
	f.Add(AppendHardState(nil, state))
	state.Generations, state.StopToken, state.HeldTokens = []uint64{1, 1 << 63}, Token{2, 3}, []Token{{4, 5}, {6, 7}}
	fuzzCodec(f, state, AppendHardState, DecodeHardState, nil)
}

func FuzzDecodeConfiguration(f *testing.F) {
	fuzzCodec(f, newSampleConfiguration(), AppendConfiguration, DecodeConfiguration, nil)
}

func FuzzDecodePosition(f *testing.F) {
	fuzzCodec(f, Position{Index: 300, Term: 2, Configuration: newSampleConfiguration()}, AppendPosition, DecodePosition, nil)
}

func FuzzDecodeRecoveries(f *testing.F) {
	encode := func(destination []byte, recoveries []RecoveryEntry) []byte {
		return append(destination, EncodeRecoveries(recoveries)...)
	}
	fuzzCodec(f, []RecoveryEntry{{20, 1 << 50, 3}, {300, 1 << 51, 1 << 50}}, encode, DecodeRecoveries, nil)
}

func FuzzDecodeChange(f *testing.F) {
	fuzzCodec(f, Change{Type: ChangePublish, Member: newSampleConfiguration().Members[1]}, AppendChange, DecodeChange, nil)
}

// FuzzDecodeMessage also checks that no decodable message makes a leader or a follower panic.
func FuzzDecodeMessage(f *testing.F) {
	encode := func(destination []byte, message Message) []byte { return AppendMessage(destination, &message) }
	fuzzCodec(f, newSampleMessage(), encode, DecodeMessage, func(t *testing.T, message Message) {
		if length := len(encode(nil, message)); length > message.GetSizeBound() {
			t.Errorf("encoded length=%d exceeds the bound %d", length, message.GetSizeBound())
		}
		c, _ := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 200})
		for _, node := range c.nodes {
			message.To, message.From, message.Extension.MaxVersion = node.id, node.id%3+1, supportedExtension.MaxVersion
			node.core.Step(c.now, message)
			node.core.ReportSynced(node.core.TakeOutput().WriteID)
			node.core.Tick(c.now + node.core.config.HeartbeatInterval)
			node.core.TakeOutput()
		}
	})
}

func TestAppendMessagePartsMatchesAppendMessage(t *testing.T) {
	message := Message{Type: MessageAppend, From: 1, To: 2, Term: 3}
	for _, dataBytes := range []int{0, minSharedEntryBytes, minSharedEntryBytes, minSharedEntryBytes - 1, 1, 5000} {
		actual := slices.Concat(AppendMessageParts(nil, []byte("prefix"), &message)...)
		if expected := AppendMessage([]byte("prefix"), &message); !slices.Equal(actual, expected) {
			t.Fatalf("%d entries: parts are %x, expected %x", len(message.Entries), actual, expected)
		}
		message.Entries = append(message.Entries, &Entry{Term: 3, Type: EntryCommand, Data: slices.Repeat([]byte{byte(len(message.Entries))}, dataBytes)})
	}
}
