package raft

import (
	"math/rand/v2"
	"testing"
)

// A restored state has no configuration until its member has applied the first leader's entry.
func TestImportOfRestoredStateKeepsInitialConfiguration(t *testing.T) {
	initial := NewConfiguration([]Member{{ID: 1}, {ID: 2}, {ID: 3}})
	core := New(Config{ID: 1, Incarnation: 1, InitialConfiguration: initial, Random: rand.New(rand.NewPCG(1, 1))}, Restored{DiskStatus: DiskStale}, 0)
	core.BeginImport()
	core.FinishImport(Position{Index: 1, Term: 1})
	if status := core.Status(); status.Configuration != initial || status.CommitIndex != 1 {
		t.Errorf("the configuration is %+v at commit index %d, expected the initial one at 1", status.Configuration, status.CommitIndex)
	}
}
