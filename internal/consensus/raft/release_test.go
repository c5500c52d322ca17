package raft

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"steadykv.example/steadykv/internal/base/pool"
)

func newEntryData(term uint64) []byte { return fmt.Append(nil, "entry of term ", term) }

// newTrimmingFollower returns a core that keeps no entry that it may trim.
func newTrimmingFollower() *Core {
	return New(Config{
		ID: 1, Incarnation: 1, IsInitialMember: true, MaxLogBytes: 1, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
		InitialConfiguration: NewConfiguration([]Member{{ID: 1}, {ID: 2}, {ID: 3}}),
	}, Restored{}, 0)
}

// receiveFirstEntry gives c an entry at index 1, and then overwrites the message's bytes.
func receiveFirstEntry(c *Core, term, commitIndex uint64) (entry *Entry, writeID uint64) {
	data := newEntryData(term)
	c.Step(0, Message{
		Type: MessageAppend, From: 2, To: 1, Term: term, CommitIndex: commitIndex,
		Extension: supportedExtension, Entries: []*Entry{{Index: 1, Term: term, Data: data}},
	})
	clear(data)
	output := c.TakeOutput()
	return output.Entries[0], output.WriteID
}

func checkRelease(t *testing.T, c *Core, entry *Entry, appliedIndex uint64, expectsRelease bool) {
	t.Helper()
	c.TakeOutput()
	c.ReleaseEntries(appliedIndex)
	expected := newEntryData(entry.Term)
	if expectsRelease {
		pool.Poison(expected)
	}
	if !bytes.Equal(entry.Data, expected) {
		t.Fatalf("data=%q at appliedIndex=%d, expected %q", entry.Data, appliedIndex, expected)
	}
}

func TestEntryIsReleasedOnlyOnceSyncedAndApplied(t *testing.T) {
	c := newTrimmingFollower()
	entry, writeID := receiveFirstEntry(c, 1, 1)
	checkRelease(t, c, entry, 1, false)
	c.ReportSynced(writeID)
	checkRelease(t, c, entry, 0, false)
	checkRelease(t, c, entry, 1, true)
}

func TestOverwrittenEntryOutlivesItsPendingWrite(t *testing.T) {
	c := newTrimmingFollower()
	overwritten, _ := receiveFirstEntry(c, 1, 0)
	receiveFirstEntry(c, 2, 1)
	checkRelease(t, c, overwritten, 1, false)
}

func TestEntryBelowAnImportOutlivesItsPendingWrite(t *testing.T) {
	for _, importedIndex := range []uint64{1, 5} {
		c := newTrimmingFollower()
		entry, _ := receiveFirstEntry(c, 1, 0)
		c.BeginImport()
		c.FinishImport(Position{Index: importedIndex, Term: 1, Configuration: c.config.InitialConfiguration})
		checkRelease(t, c, entry, importedIndex, false)
	}
}
