package storage

import (
	"fmt"
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage/snapshot"
)

// catchUp is a member that lags behind a source with the same model.
type catchUp struct {
	*fixture
	source   *fixture
	receiver *snapshot.Receiver
	stream   *snapshot.Stream
}

// newCatchUp gives the member the source's first entries, and unapplied ones
// that the source then commits, or replaces if isDivergent.
func newCatchUp(t *testing.T, seed uint64, isDivergent bool, missedCount int) *catchUp {
	c := &catchUp{fixture: newFixture(t, seed), source: newRunningFixture(t)}
	c.source.writeHistory(60, 60)
	c.model = c.source.model
	c.mustOpen()
	c.requireNoError(c.storage.WriteIdentity([]byte(testIdentity)))
	c.commitOperations()
	unapplied := []operation{c.newPut("a", 700), c.newPut("b", 700), c.newPut("c", 700)}
	c.appendOperations(unapplied...)
	c.requireNoError(c.storage.flushLog())
	if isDivergent {
		c.source.term++
	}
	c.source.commitOperations(unapplied[0])
	c.source.writeHistory(missedCount, 60)
	t.Cleanup(c.closeStream)
	return c
}

func (c *catchUp) closeStream() {
	if c.stream != nil {
		c.stream.Close()
		c.stream = nil
	}
}

// resume makes a receiver, as a member does after each start.
func (c *catchUp) resume() {
	c.closeStream()
	c.receiver = snapshot.NewReceiver(snapshot.ReceiverConfig{Machine: c.storage.Machine(), ApplyTransfer: c.storage.ApplyTransfer})
	if index := c.source.storage.Machine().Applied().Index; c.storage.Machine().Applied().Index < index {
		c.receiver.BeginImport(index)
	}
}

// receiveChunk reports whether the catch-up has more to transfer.
func (c *catchUp) receiveChunk() bool {
	if c.stream == nil {
		request := c.receiver.NextRequest()
		if request == nil {
			return false
		}
		c.stream = (&snapshot.Source{Machine: c.source.storage.Machine(), ChunkBytes: 1500}).Open(request)
	}
	response, _ := c.stream.Next()
	isLast, err := c.receiver.HandleResponse(0, response)
	c.requireNoError(err)
	if isLast {
		c.closeStream()
	}
	return true
}

func TestInterruptedCatchUpResumesInBoundedSpace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newCatchUp(t, seed, true, 200)
			c.source.commitOperations(c.source.newCompaction())
			c.source.writeHistory(100, 60)
			var peakBytes, checkpointCount int64
			for c.resume(); c.receiveChunk(); {
				for range c.random.IntN(40) {
					_, err := c.storage.Maintain()
					c.requireNoError(err)
				}
				if c.random.IntN(2) == 0 {
					c.requireNoError(c.storage.flushLog())
				}
				peakBytes = max(peakBytes, c.storage.Stats().TotalBytes)
				if c.random.IntN(25) == 0 {
					checkpointCount += c.storage.Stats().CheckpointCount
					_, err := c.storage.WriteBatch()
					c.requireNoError(err)
					c.memory.LosePower(c.random)
					c.requireNoError(c.open())
					c.resume()
				}
			}
			c.maintainUntilIdle()
			checkpointCount += c.storage.Stats().CheckpointCount
			if !c.storage.IsTransferDurable() {
				t.Fatal("the transfer is not durable after a flush")
			}
			c.memory.LosePower(nil)
			c.expectStatus(raft.DiskVerified)
			if c.restored.Applied.Index != uint64(len(c.model.committed)) || len(c.restored.Entries) != 0 {
				t.Fatalf("restored index %d with %d entries", c.restored.Applied.Index, len(c.restored.Entries))
			}
			if sourceBytes := c.source.storage.Stats().TotalBytes; peakBytes > sourceBytes*5/4 || checkpointCount == 0 {
				t.Fatalf("%d checkpoints and a peak of %d bytes, against the source's %d", checkpointCount, peakBytes, sourceBytes)
			}
		})
	}
}

func TestCutoverKeepsOnlyAMatchingLogSuffix(t *testing.T) {
	for _, isDivergent := range []bool{false, true} {
		for _, hasCheckpoint := range []bool{false, true} {
			c := newCatchUp(t, 1, isDivergent, 0)
			for c.resume(); c.receiveChunk(); {
				if hasCheckpoint {
					c.requireNoError(c.storage.maintenance.writeCheckpointNow())
				}
			}
			c.requireNoError(c.storage.flushLog())
			c.mustOpen()
			if expected := map[bool]int{false: 2, true: 0}[isDivergent]; len(c.restored.Entries) != expected {
				t.Fatalf("isDivergent=%v hasCheckpoint=%v: %d entries, expected %d", isDivergent, hasCheckpoint, len(c.restored.Entries), expected)
			}
		}
	}
}

func TestUnappliedEntriesDoNotPinTheReplayStart(t *testing.T) {
	c := newCatchUp(t, 1, true, 200)
	for c.resume(); c.receiver.GetPhase() == snapshot.PhaseState; {
		c.receiveChunk()
		c.maintainUntilIdle()
	}
	if c.storage.Stats().CheckpointCount == 0 {
		t.Fatal("the import caused no checkpoint")
	}
	c.requireNoError(c.open())
	if !c.restored.IsImporting || len(c.restored.Entries) != 3 || c.storage.maintenance.isLogTooLong() {
		t.Fatalf("IsImporting=%v with %d entries; isLogTooLong=%v", c.restored.IsImporting, len(c.restored.Entries), c.storage.maintenance.isLogTooLong())
	}
}

func TestRejectedTransferRecordDoesNotPreventRecovery(t *testing.T) {
	f := newRunningFixture(t)
	if f.storage.ApplyTransfer([]byte("malformed")) == nil {
		t.Fatal("a malformed record was accepted")
	}
	f.commitOperations(f.newPut("key", 10))
	f.expectStatus(raft.DiskVerified)
	if f.restored.Applied.Index != 2 {
		t.Fatalf("applied index %d, expected 2", f.restored.Applied.Index)
	}
}
