package storage

import (
	"bytes"
	"testing"
)

func newDiskLogFixture(t *testing.T) (*fixture, *DiskLog) {
	f := newRunningFixture(t)
	f.storage.config.MinDiskLogVersions = 1
	return f, f.storage.GetDiskLog()
}

func TestDiskLogReturnsTheEntriesThatOverwroteOthers(t *testing.T) {
	f, diskLog := newDiskLogFixture(t)
	afterIndex := uint64(len(f.log))
	f.appendOperations(f.newPut("overwritten", 100), f.newPut("overwritten", 100))
	f.log, f.term = f.log[:afterIndex], f.term+1
	f.writeHistory(40, 40)
	for lastIndex := uint64(len(f.log)); afterIndex < lastIndex; {
		if diskLog.TakeEntries(2, afterIndex, lastIndex, 2000) != nil || !diskLog.ReadNext() {
			t.Fatalf("the first call for afterIndex=%d did not request a read", afterIndex)
		}
		entries := diskLog.TakeEntries(2, afterIndex, lastIndex, 2000)
		if len(entries) == 0 || len(entries) > 2 {
			t.Fatalf("%d entries after index %d, expected 1 or 2", len(entries), afterIndex)
		}
		for _, entry := range entries {
			afterIndex++
			if entry.Index != afterIndex || entry.Term != f.term || !bytes.Equal(entry.Data, f.log[afterIndex-1].encode(afterIndex)) {
				t.Fatalf("entry %d of term %d differs from the log at index %d", entry.Index, entry.Term, afterIndex)
			}
		}
	}
}

func TestDiskLogDropsEntriesOfFreedSegments(t *testing.T) {
	f, diskLog := newDiskLogFixture(t)
	f.writeHistory(100, 1)
	diskLog.TakeEntries(2, 5, 6, 1)
	f.commitOperations(f.newCompaction())
	f.waitUntilQuiet()
	if _, isFound := diskLog.FindTerm(6); !isFound {
		t.Fatal("index 6 is absent before the read")
	}
	diskLog.ReadNext()
	_, isFound := diskLog.FindTerm(6)
	if entries := diskLog.TakeEntries(2, 5, 6, 1); isFound || entries != nil || diskLog.ReadNext() {
		t.Errorf("isFound = %t and %d entries, expected false, none and no further read", isFound, len(entries))
	}
}

func TestDiskLogIsBoundedByTheNumberOfVersions(t *testing.T) {
	f, diskLog := newDiskLogFixture(t)
	for range 20 {
		f.commitOperations(f.newPut("key", 3*diskLogBytesPerVersion))
	}
	_, hasOld := diskLog.FindTerm(10)
	_, hasRecent := diskLog.FindTerm(18)
	if hasOld || !hasRecent {
		t.Errorf("hasOld = %t, hasRecent = %t, expected false and true", hasOld, hasRecent)
	}
}
