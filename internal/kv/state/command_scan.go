package state

import (
	"iter"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// LeaseMemoryBytes estimates a lease's memory in the table, the leader's timers, the key store and a checkpoint.
const LeaseMemoryBytes = 640

// iterateCommands yields the commands of entry. It leaves a malformed entry to Apply.
func iterateCommands(entry *raft.Entry) iter.Seq[Command] {
	return func(yield func(Command) bool) {
		if entry.Type != raft.EntryCommand {
			return
		}
		reader := wire.NewReader(entry.Data)
		readBatchHeader(reader)
		for range reader.Count() {
			if !yield(reader.Bytes()) {
				return
			}
		}
	}
}

// splitKind returns the kind and the payload of c, without its identity and its guard.
func (c Command) splitKind() (kind byte, payload []byte) {
	kind, _, payload = c.splitUser()
	return kind, payload
}

// splitUser is splitKind with the user of the guard, if there is one.
func (c Command) splitUser() (kind byte, user, payload []byte) {
	reader := wire.NewReader(c)
	_, _, kind = readIdentity(reader)
	if kind == kindGuarded {
		_, user, _ = readGuard(reader)
		kind = reader.Byte()
	}
	return kind, user, reader.Raw(reader.Remaining())
}

// VisitLeaseRequests calls visit with the lease ID of each grant and revocation that
// clients request in entry. It does not include expiries.
func VisitLeaseRequests(entry *raft.Entry, visit func(id int64)) {
	for command := range iterateCommands(entry) {
		if kind, payload := command.splitKind(); kind == kindLeaseGrant || kind == kindLeaseRevoke {
			visit(int64(wire.NewReader(payload).Uint64()))
		}
	}
}

// MayChangeAuth reports whether the application of entry can change the auth state. A recovery's configuration does.
func MayChangeAuth(entry *raft.Entry) bool {
	for command := range iterateCommands(entry) {
		if kind, _ := command.splitKind(); kind == kindAuth || kind == kindTokenKey {
			return true
		}
	}
	return entry.Type == raft.EntryConfiguration
}
