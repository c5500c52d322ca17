package state

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

func TestRecoveryEntrySkipsRevisionsOnce(t *testing.T) {
	for clusterVersion, expectedBump := range map[version.Cluster]int64{version.Cluster2: 0, version.Cluster3: minRecoveryBump} {
		m := newTestMachine(t)
		m.applyFrom(1, newPut("key", 0))
		revision, authRevision := m.Store().Revision(), m.Auth().Revision()
		configuration := &raft.Configuration{Version: clusterVersion, RecoveryEntry: raft.RecoveryEntry{Index: 2, Term: 1 << 20, PreviousTerm: 1}}
		for range 2 {
			m.applyEntry(raft.EntryConfiguration, raft.AppendConfiguration(nil, configuration))
		}
		if bump, authBump := m.Store().Revision()-revision, int64(m.Auth().Revision()-authRevision); bump != expectedBump || authBump != expectedBump {
			t.Errorf("cluster version %d skipped %d revisions and %d auth revisions, expected %d", clusterVersion, bump, authBump, expectedBump)
		}
		_, _, err := m.Store().ReadChanges(mvcc.ChangeQuery{FromRevision: revision + 1, IncludesCompacted: true})
		if errors.Is(err, rpctypes.ErrGRPCCompacted) != (expectedBump > 0) {
			t.Errorf("cluster version %d: the query of a live watch returned %v", clusterVersion, err)
		}
	}
}

func TestPreviewAuthIncludesUnappliedChanges(t *testing.T) {
	m := newTestMachine(t)
	entry := &raft.Entry{Type: raft.EntryCommand, Data: encodeCheckedBatch(listAuthSetupCommands()...)}
	preview := m.PreviewAuth([]*raft.Entry{entry})
	if m.Auth().GetUser(auth.Root) != nil {
		t.Fatal("PreviewAuth changed the machine")
	}
	m.applyFrom(1, listAuthSetupCommands()...)
	if preview.Revision() != m.Auth().Revision() || preview.IsEnabled() != m.Auth().IsEnabled() {
		t.Errorf("the preview has auth revision %d, expected %d", preview.Revision(), m.Auth().Revision())
	}
}
