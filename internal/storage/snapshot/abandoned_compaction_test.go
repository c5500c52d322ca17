package snapshot

import (
	"errors"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestAbandonedCompactionStopsMember(t *testing.T) {
	knownbug.ExpectFailure(t, 789, "is behind the receiver's")
	abandoned, recovered := newDivergentLogs(t, version.Cluster1, 9)
	abandoned.commitPuts(9, 10, 20)
	abandoned.commit(state.NewCompactCommand(abandoned.machine.Store().Revision()))
	member := newTestMember(t)
	member.follow(abandoned, abandoned.getLastIndex())
	if err := member.runImport(recovered, 0); !errors.Is(err, raft.ErrCommittedConflict) && !errors.Is(err, mvcc.ErrImportMismatch) {
		t.Fatalf("error = %v, expected %v or %v", err, raft.ErrCommittedConflict, mvcc.ErrImportMismatch)
	}
}
