package state

import (
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
)

// PreviewAuth returns the auth state that results from entries, which follow the applied index. It changes nothing.
// If they have an auth command, it waits for the entry that is being applied, and applies them to a copy without keys.
func (m *Machine) PreviewAuth(entries []*raft.Entry) *auth.State {
	for len(entries) > 0 && !hasAuthCommand(entries[len(entries)-1]) {
		entries = entries[:len(entries)-1]
	}
	if len(entries) == 0 {
		return m.Auth()
	}
	capture, preview := m.Capture(), NewMachine(Config{MaxSessions: m.maxSessions, MaxSessionSlots: m.maxSessionSlots})
	defer preview.Close()
	capture.RevisionGaps = nil
	preview.Install(capture)
	for _, entry := range entries {
		// The applier may have advanced since the caller selected entries.
		if entry.Index != 0 && entry.Index <= capture.Position.Index {
			continue
		}
		if entry.Type == raft.EntryConfiguration {
			// A jump depends on the store revision, which the copy does not track. The result is exact unless that is below the auth revision.
			preview.store.BumpRevision(max(0, max(capture.Revision, int64(preview.Auth().Revision()))-preview.store.Revision()))
		}
		reduced := &raft.Entry{Index: preview.applied.Index + 1, Term: entry.Term, Type: entry.Type, Data: reduceToAuth(entry)}
		if _, err := preview.Apply(reduced, 0); err != nil {
			break // The applier stops at the same entry.
		}
	}
	return preview.Auth()
}

func hasAuthCommand(entry *raft.Entry) bool {
	for command := range iterateCommands(entry) {
		if kind, _ := command.splitKind(); kind == kindAuth {
			return true
		}
	}
	return false
}

// reduceToAuth returns the data of entry, in which only the commands of auth and of sessions have
// an effect. The others keep their fence, identity and guard, because those decide later commands.
func reduceToAuth(entry *raft.Entry) []byte {
	if entry.Type != raft.EntryCommand || VerifyBatch(entry.Data) != nil {
		return entry.Data
	}
	var commands []Command
	for command := range iterateCommands(entry) {
		kind, payload := command.splitKind()
		if len(command) > 0 && kind != kindAuth && kind != kindTokenKey && kind != kindOpenSession && kind != kindSkipped {
			command = append(slices.Clip(command[:len(command)-len(payload)-1]), kindRetirement)
		}
		commands = append(commands, command)
	}
	return AppendBatch(nil, readBatchHeader(wire.NewReader(entry.Data)), commands)
}
