package state

import (
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/requestid"
)

// Each case is previewed after each number of applied entries, also with entries that the applier has passed.
func TestPreviewAuthEqualsApply(t *testing.T) {
	for name, test := range map[string]struct {
		fenceFloor, disableSequence uint64
		isEnabled                   bool
	}{
		"accepted":        {0, 100, false},
		"abandoned":       {1, 100, true},
		"duplicate batch": {0, 99, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMachine(t)
			m.expectError(nil, listAuthSetupCommands()...)
			guard, request := Guard{AuthRevision: m.Auth().Revision(), User: auth.Root}, requestid.OpenRequest{Secret: 99, SlotCount: requestid.MinSessionSlots}
			session := requestid.Session{Index: m.Applied().Index + 1, Secret: request.Secret}
			var entries []*raft.Entry
			appendEntry := func(sequence uint64, command Command) {
				header := BatchHeader{Member: 1, Incarnation: testIncarnation, Sequence: sequence, HasChecksum: true}
				entries = append(entries, &raft.Entry{
					Index: session.Index + uint64(len(entries)), Term: testTerm, Type: raft.EntryCommand, Data: AppendBatch(nil, header, []Command{command}),
				})
			}
			appendEntry(98, NewOpenSessionCommand(request).WithGuard(guard))
			appendEntry(99, append(AppendFence(nil, requestid.Fence{Session: session, Floor: test.fenceFloor, Number: 2}), newPut("a", 0).WithGuard(guard)...))
			appendEntry(test.disableSequence, append(AppendFence(nil, requestid.Fence{Session: session, Number: 1}), NewAuthCommand(auth.Change{Kind: auth.Disable}).WithGuard(guard)...))
			for index, entry := range entries {
				hash := m.computeHash()
				if m.PreviewAuth(entries[index:]).IsEnabled() != test.isEnabled || m.PreviewAuth(entries).IsEnabled() != test.isEnabled {
					t.Errorf("after %d entries, a preview lacks isEnabled=%t", index, test.isEnabled)
				}
				if m.computeHash() != hash {
					t.Fatal("PreviewAuth changed the machine")
				}
				m.applyEntry(entry.Type, entry.Data)
			}
			if m.Auth().IsEnabled() != test.isEnabled {
				t.Errorf("Apply did not result in isEnabled=%t", test.isEnabled)
			}
		})
	}
}

// The copy has no keys, so its store revision is not the one at which Apply jumps (bug 1623).
func TestPreviewAuthFollowsAnUnappliedRevisionJump(t *testing.T) {
	clockMicros := raft.RevisionClockEpoch + 1e9
	m := newTestMachine(t)
	m.expectError(nil, listAuthSetupCommands()...)
	lagging := newTestMachine(t)
	lagging.expectError(nil, listAuthSetupCommands()...)
	var entries []*raft.Entry
	applyEntry := func(entryType raft.EntryType, data []byte) {
		m.applyEntry(entryType, data)
		entries = append(entries, &raft.Entry{Index: m.Applied().Index, Term: testTerm, Type: entryType, Data: data})
	}
	applyAsRoot := func(authRevision uint64, command Command) {
		header := BatchHeader{Member: 1, Incarnation: testIncarnation, Sequence: uint64(100 + len(entries)), HasChecksum: true}
		applyEntry(raft.EntryCommand, AppendBatch(nil, header, []Command{command.WithGuard(Guard{AuthRevision: authRevision, User: auth.Root})}))
	}
	changePassword := func(authRevision uint64, hash string) {
		applyAsRoot(authRevision, NewAuthCommand(auth.Change{Kind: auth.ChangePassword, User: auth.Root, Secret: []byte(hash)}))
	}
	for range 20 {
		applyAsRoot(m.Auth().Revision(), newPut("a", 0))
	}
	applyEntry(raft.EntryConfiguration, raft.AppendConfiguration(nil, &raft.Configuration{
		Version: version.Cluster4, RevisionJump: raft.RevisionJump{Index: m.Applied().Index + 1, ClockMicros: uint64(clockMicros)},
	}))
	changePassword(m.Auth().Revision(), "first")
	changePassword(m.Auth().Revision(), "second")
	changePassword(m.Auth().Revision()-1, "stale guard")

	preview := lagging.PreviewAuth(entries)
	if hash := string(preview.GetUser(auth.Root).PasswordHash); hash != "second" || preview.Hash() != m.Auth().Hash() {
		t.Errorf("the preview has root's hash %q at auth revision %d, expected \"second\" at %d", hash, preview.Revision(), m.Auth().Revision())
	}
}
