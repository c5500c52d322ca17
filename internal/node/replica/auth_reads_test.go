package replica

import (
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/state"
)

func TestAuthReadWaitsOnlyForAuthChanges(t *testing.T) {
	r := newFollower(t, discardNetwork{})
	r.serving.mode, r.status.Leader = routing.ModeServe, 2
	commit := func(index uint64, command state.Command) {
		r.applier.Enqueue([]*raft.Entry{{Index: index, Term: 1, Data: state.AppendBatch(nil, state.BatchHeader{}, []state.Command{command})}})
	}
	isFinished := false
	startRead := func(readIndex uint64) {
		isFinished = false
		r.ReadAuth(func(_ Response, err error) { isFinished = err == nil })
		r.drainRequests()
		r.queries.handleResponse(queryResponse{id: r.queries.pending[0].id, index: readIndex})
	}
	expectFinished := func(description string, expected bool) {
		t.Helper()
		r.queries.send(r.importState.isActive)
		if isFinished != expected {
			t.Fatalf("%s: isFinished=%t, expected %t", description, isFinished, expected)
		}
	}
	applyNext := func() {
		t.Helper()
		if _, _, err := r.applier.ApplyNext(nil); err != nil {
			t.Fatal(err)
		}
	}
	first := r.applied.Index + 1
	startRead(first)
	expectFinished("before the entry at the read index is known", false)
	commit(first, state.NewCompactCommand(1))
	expectFinished("with an unapplied entry that changes no auth state", true)

	commit(first+1, state.NewAuthCommand(auth.Change{}).WithGuard(state.Guard{}))
	commit(first+2, state.NewCompactCommand(2))
	startRead(first + 2)
	applyNext()
	expectFinished("with an unapplied auth change", false)
	applyNext()
	expectFinished("after the auth change", true)
}
