package storage

import (
	"errors"
	"fmt"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage/snapshot"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// stepMaintenanceAndWriter tolerates a full disk.
func (f *fixture) stepMaintenanceAndWriter() {
	f.t.Helper()
	f.now += spaceInterval
	_, maintenanceErr := f.storage.Maintain()
	for _, err := range []error{maintenanceErr, f.storage.flushLog()} {
		if !vfs.IsNoSpace(err) {
			f.requireNoError(err)
		}
	}
}

// Maintenance gets no step while the log has a budget.
func TestAppendBudgetKeepsGarbageFromFillingTheDisk(t *testing.T) {
	f := newRunningFixture(t)
	f.memory.SetCapacity(64 * testSegmentBytes)
	f.mustOpen()
	for index := range 3000 {
		f.maintainUntil(func() bool { f.now += spaceInterval; return f.storage.GetAppendBudget() > 0 })
		f.commitOperations(f.newPut(fmt.Sprint("key", f.random.IntN(200)), 700))
		if index%20 == 0 {
			f.commitOperations(f.newCompaction())
		}
	}
	f.mustOpen()
}

// newFullFixture returns a member without a byte of space, whose last compaction makes most segments dead.
func newFullFixture(t *testing.T, isCompactionDurable bool) *fixture {
	f := newRunningFixture(t)
	f.writeHistory(300, 3)
	f.waitUntilQuiet()
	f.requireNoError(f.storage.maintenance.releaseAll())
	operations := []operation{f.newCompaction(), f.newPut("last", 2*testSegmentBytes)}
	if isCompactionDurable {
		f.commitOperations(operations[0])
		operations = operations[1:]
	}
	f.storage.log.StartSegment()
	f.memory.SetCapacity(f.memory.Stats().UsedBytes)
	for _, entry := range f.appendOperations(operations...) {
		f.applyEntry(entry)
	}
	if err := f.storage.flushLog(); !vfs.IsNoSpace(err) {
		t.Fatalf("the write returned %v, expected a full disk", err)
	}
	return f
}

func TestFullDiskFreesItsGarbage(t *testing.T) {
	knownbug.ExpectFailure(t, 302, "the disk is still full")
	f := newFullFixture(t, true)
	fullBytes := f.storage.Stats().TotalBytes
	for range 1000 {
		f.stepMaintenanceAndWriter()
	}
	if err := f.storage.flushLog(); err != nil {
		t.Fatalf("the disk is still full: %v", err)
	}
	f.commitOperations(f.newPut("key", 700))
	f.mustOpen()
	if f.storage.Stats().TotalBytes > fullBytes/2 {
		t.Fatalf("the directory has %+v, expected at most half of %d bytes", f.storage.Stats(), fullBytes)
	}
}

// The replay may need a compacted value, and release 0.2.0 needs every listed segment.
func TestFullDiskKeepsEverySegmentOfItsCheckpoint(t *testing.T) {
	for stepCount := range 60 {
		f := newFullFixture(t, stepCount%2 == 0)
		_, _ = f.storage.Maintain()
		for range stepCount / 2 {
			f.stepMaintenanceAndWriter()
		}
		f.memory.LosePower(f.random)
		f.memory.SetCapacity(0)
		f.expectStatus(raft.DiskVerified)
		if f.storage.log.HasCorruptedSegments() {
			t.Fatalf("a listed segment is missing after %d steps", stepCount/2)
		}
		f.waitUntilQuiet()
		if corruptedCount, _ := f.storage.CountCorruptedValues(); corruptedCount > 0 {
			t.Fatalf("%d values are damaged after %d steps", corruptedCount, stepCount/2)
		}
	}
}

const replacedKeyCount, replacedValueBytes = 150, 2000

func TestImportDiscardsEarlierKeysOnASmallDisk(t *testing.T) {
	checkImportOfReplacedKeys(t, true, func(c *catchUp) { c.memory.SetCapacity(replacedKeyCount * replacedValueBytes * 18 / 10) })
}

// Bug 2542.
func TestImportDiscardsEarlierKeysOnlyBeyondTheMemoryQuota(t *testing.T) {
	for _, quotaPercent := range []int64{110, 300} {
		checkImportOfReplacedKeys(t, quotaPercent < 200, func(c *catchUp) {
			c.config.Machine.Store.MemoryBytes = c.storage.Machine().Store().Stats().IndexBytes * quotaPercent / 100
		})
	}
}

// In checkImportOfReplacedKeys, the first new key sorts before all earlier ones, of which the source keeps every tenth.
func checkImportOfReplacedKeys(t *testing.T, expectsDiscard bool, limitMember func(*catchUp)) {
	const keyCount, valueBytes = replacedKeyCount, replacedValueBytes
	for seed := range uint64(8) {
		c := &catchUp{fixture: newFixture(t, seed), source: newRunningFixture(t)}
		t.Cleanup(c.closeStream)
		for index := range keyCount {
			c.source.commitOperations(c.newPut(fmt.Sprint("old", index), valueBytes))
		}
		c.model = c.source.model
		c.mustOpen()
		for index := range uint64(len(c.model.committed)) {
			whole := c.model.committed
			c.model.committed = whole[:index+1]
			c.commitOperations()
			c.model.committed = whole
		}
		for index := range keyCount {
			if index%10 != 0 {
				c.source.commitOperations(operation{key: fmt.Sprint("old", index)}, c.newPut(fmt.Sprint("new", index), valueBytes))
			}
		}
		c.source.commitOperations(c.source.newCompaction())
		c.source.commitOperations(c.newPut("old0", valueBytes))
		limitMember(c)
		c.requireNoError(c.open())
		if discardCount := c.importWithinSpace(); (discardCount > 0) != expectsDiscard {
			t.Fatalf("the import discarded keys %d times with expectsDiscard=%t", discardCount, expectsDiscard)
		}
		c.requireNoError(c.storage.flushLog())
		c.mustOpen()
		if c.restored.Applied.Index != uint64(len(c.model.committed)) {
			t.Fatalf("applied index = %d, expected %d", c.restored.Applied.Index, len(c.model.committed))
		}
	}
}

// importWithinSpace completes a catch-up with random power losses, and fails on a full disk.
func (c *catchUp) importWithinSpace() (discardCount int) {
	resume := func() {
		c.resume()
		isImporting := c.receiver.IsImporting()
		c.receiver = snapshot.NewReceiver(snapshot.ReceiverConfig{Machine: c.storage.Machine(), ApplyTransfer: func(record []byte) error {
			c.maintainUntil(func() bool { c.now += spaceInterval; return c.storage.GetAppendBudget() > 0 })
			return c.storage.ApplyTransferWithinSpace(c.t.Context(), record)
		}})
		if isImporting {
			c.receiver.BeginImport(0)
		}
	}
	for resume(); ; {
		if c.stream == nil {
			request := c.receiver.NextRequest()
			if request == nil {
				return discardCount
			}
			c.stream = (&snapshot.Source{Machine: c.source.storage.Machine(), ChunkBytes: 1500}).Open(request)
		}
		response, _ := c.stream.Next()
		isLast, err := c.receiver.HandleResponse(0, response)
		if errors.Is(err, ErrKeysDiscarded) {
			discardCount++
		} else {
			c.requireNoError(err)
		}
		if isLast {
			c.closeStream()
		}
		if c.random.IntN(2) == 0 {
			c.requireNoError(c.storage.flushLog())
		}
		if c.random.IntN(20) == 0 {
			c.memory.LosePower(c.random)
			c.requireNoError(c.open())
			resume()
		}
	}
}
