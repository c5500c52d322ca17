package wal

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
)

const (
	testDirectory    = "/segments"
	testSegmentBytes = 4096
	testSalt         = 7
)

// fixture is a log on a simulated disk. Each record's header is its unique ID.
type fixture struct {
	t          testing.TB
	memory     *vfs.Memory
	fileSystem vfs.FS
	log        *Log
	start      Start
	runID      uint64
	recordID   uint64
	// segmentBytes applies from the next reopen.
	segmentBytes int
}

func newFixture(t testing.TB) *fixture {
	memory := vfs.NewMemory()
	f := &fixture{t: t, memory: memory, fileSystem: memory, segmentBytes: testSegmentBytes}
	f.requireNoError(memory.MakeDirectory(testDirectory))
	f.mustReopen()
	return f
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) reopen() (records []Record, err error) {
	f.runID++
	start := time.Now()
	f.log = New(Config{
		FS: f.fileSystem, Directory: testDirectory, SegmentBytes: f.segmentBytes, Alignment: vfs.SectorBytes, Salt: testSalt,
		RunID: f.runID, Now: func() time.Duration { return time.Since(start) }, OnNewSegment: func() {},
	})
	_, err = f.log.Recover(f.start, func(record Record) error {
		records = append(records, Record{bytes.Clone(record.Header), bytes.Clone(record.Data), record.Address})
		return nil
	})
	return records, err
}

func (f *fixture) mustReopen() []Record {
	f.t.Helper()
	records, err := f.reopen()
	f.requireNoError(err)
	return records
}

// appendRecord uses the record's ID as its tag.
func (f *fixture) appendRecord(length int) (record Record, frameAddress uint64) {
	f.recordID++
	records := []Record{{Header: binary.AppendUvarint(nil, f.recordID), Data: bytes.Repeat([]byte{byte(f.recordID)}, length)}}
	frameAddress = f.log.Append(records, f.recordID)
	return records[0], frameAddress
}

func (f *fixture) flush() (tag uint64, err error) {
	for {
		if didWrite, err := f.log.WriteBatch(); !didWrite {
			return tag, err
		}
		if tag, err = f.log.SyncBatch(func(uint64) error { return nil }); err != nil {
			return 0, err
		}
	}
}

func (f *fixture) commitRecord(length int) (Record, uint64) {
	record, frameAddress := f.appendRecord(length)
	_, err := f.flush()
	f.requireNoError(err)
	return record, frameAddress
}

func (f *fixture) checkReadable(record Record) {
	f.t.Helper()
	offset := len(record.Data) / 3
	data := make([]byte, len(record.Data)-offset)
	if err := f.log.ReadValue(record.Address+uint64(offset), data); err != nil || !bytes.Equal(data, record.Data[offset:]) {
		f.t.Fatalf("wrong data at address %#x, error %v", record.Address, err)
	}
}

// freeSegmentsBefore does what a checkpoint does that starts replay at frameAddress.
func (f *fixture) freeSegmentsBefore(frameAddress uint64) {
	for _, segment := range f.log.ListSegments() {
		if segment.Number == GetSegmentNumber(frameAddress) {
			f.start = Start{FrameAddress: frameAddress, Segments: []Segment{segment}}
		} else if segment.Number < GetSegmentNumber(frameAddress) {
			f.log.FreeSegment(segment.Number)
		}
	}
}

func areRecordsEqual(a, b Record) bool {
	return a.Address == b.Address && bytes.Equal(a.Header, b.Header) && bytes.Equal(a.Data, b.Data)
}

// TestRecoveryKeepsAPrefix checks that recovery returns a prefix of what was
// appended, which includes everything synced or recovered before. As the model
// forgets each cut tail, the return of one would break the prefix.
func TestRecoveryKeepsAPrefix(t *testing.T) {
	var cutTailCount int
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { cutTailCount += runCrashScenario(t, seed) })
	}
	if cutTailCount == 0 {
		t.Fatal("no scenario lost an unsynced record")
	}
}

func runCrashScenario(t *testing.T, seed uint64) (cutTailCount int) {
	f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
	var model []Record
	durableCount := 0
	for range 200 {
		switch action := random.IntN(20); {
		case action < 8:
			// Few distinct lengths make old and new frames line up in a recycled file.
			record, _ := f.appendRecord([]int{0, 100, 900, 900, 5000}[random.IntN(5)])
			model = append(model, record)
			f.checkReadable(model[random.IntN(len(model))])
		case action < 12:
			_, err := f.log.WriteBatch()
			f.requireNoError(err)
		case action < 15:
			_, err := f.log.SyncBatch(func(uint64) error { return nil })
			f.requireNoError(err)
		case action < 16:
			_, err := f.log.RefillPool()
			f.requireNoError(err)
			_, err = f.log.ShrinkPool(int64(random.IntN(4) * testSegmentBytes))
			f.requireNoError(err)
		case action < 17:
			f.log.StartSegment()
			record, frameAddress := f.commitRecord(10)
			model, durableCount = []Record{record}, 1
			f.freeSegmentsBefore(frameAddress)
		default:
			for durableCount < len(model) && f.log.IsSynced(model[durableCount].Address) {
				durableCount++
			}
			f.memory.CrashProcess()
			if random.IntN(3) > 0 {
				f.memory.LosePower(random)
			}
			recovered := f.mustReopen()
			if len(recovered) < durableCount || len(recovered) > len(model) || !slices.EqualFunc(recovered, model[:len(recovered)], areRecordsEqual) {
				t.Fatalf("recovered %d records, expected a prefix of %d with at least %d", len(recovered), len(model), durableCount)
			}
			cutTailCount += min(len(model)-len(recovered), 1)
			model, durableCount = recovered, len(recovered)
		}
	}
	return cutTailCount
}

// TestCorruptionIsNeverATornTail corrupts each byte in turn. Only corruption in the
// last batch, which nothing proves to be synced, may go unreported.
func TestCorruptionIsNeverATornTail(t *testing.T) {
	f := newFixture(t)
	var model []Record
	for index := range 9 {
		record, _ := f.commitRecord(450 + 250*(index%3))
		model = append(model, record)
		if index == 6 {
			f.mustReopen()
		}
	}
	names, _ := f.memory.List(testDirectory)
	reportedCount := 0
	for _, name := range names {
		path := filepath.Join(testDirectory, name)
		for offset := int64(0); f.memory.CorruptByte(path, offset) == nil; offset++ {
			recovered, err := f.reopen()
			if errors.Is(err, ErrCorrupt) {
				reportedCount++
			} else if err != nil || len(recovered) < len(model)-1 || !slices.EqualFunc(recovered, model[:len(recovered)], areRecordsEqual) {
				t.Fatalf("damage at offset %d of %s: recovered %d of %d records, error %v", offset, name, len(recovered), len(model), err)
			}
			f.requireNoError(f.memory.CorruptByte(path, offset))
		}
	}
	if reportedCount < 8*450 {
		t.Fatalf("only %d damaged bytes were reported", reportedCount)
	}
	f.requireNoError(f.memory.Remove(filepath.Join(testDirectory, names[0])))
	if _, err := f.reopen(); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("a missing segment gave %v", err)
	}
}

func TestCutTailStaysCutIfItBecomesReadable(t *testing.T) {
	f := newFixture(t)
	first, _ := f.commitRecord(10)
	torn, _ := f.commitRecord(10)
	path := f.log.getSlotPath(f.log.ListSegments()[0].Slot)
	f.requireNoError(f.memory.CorruptByte(path, getOffset(torn.Address)))
	f.mustReopen()
	second, _ := f.commitRecord(10)
	f.requireNoError(f.memory.CorruptByte(path, getOffset(torn.Address)))
	if recovered := f.mustReopen(); !slices.EqualFunc(recovered, []Record{first, second}, areRecordsEqual) {
		t.Fatalf("recovered %v", recovered)
	}
}

func TestCommitsDoOneWriteAndOneSyncAcrossSegments(t *testing.T) {
	f := newFixture(t)
	for range 50 {
		f.memory.SetHook(nil)
		_, err := f.log.RefillPool()
		f.requireNoError(err)
		var operations []vfs.Operation
		f.memory.SetHook(func(operation vfs.Operation, _ string) error {
			operations = append(operations, operation)
			return nil
		})
		f.appendRecord(800)
		f.commitRecord(800)
		if !slices.Equal(operations, []vfs.Operation{vfs.OperationWrite, vfs.OperationSync}) {
			t.Fatalf("a commit did %q", operations)
		}
	}
}

func TestOneSyncCoversABacklogOfSeveralWrites(t *testing.T) {
	for seed := range uint64(8) {
		f := newFixture(t)
		f.segmentBytes = 4 * maxWriteBytes
		f.mustReopen()
		var model []Record
		appendBacklog := func() {
			for range 12 {
				record, _ := f.appendRecord(maxWriteBytes / 8)
				model = append(model, record)
			}
		}
		appendBacklog()
		if _, err := f.flush(); err != nil || f.log.GetActivity().SyncCount != 1 {
			t.Fatalf("flush gave %v, with %+v, expected one sync", err, f.log.GetActivity())
		}
		durableCount := len(model)
		appendBacklog()
		_, err := f.log.WriteBatch()
		f.requireNoError(err)
		f.memory.LosePower(rand.New(rand.NewPCG(seed, 0)))
		if recovered := f.mustReopen(); len(recovered) < durableCount || !slices.EqualFunc(recovered, model[:len(recovered)], areRecordsEqual) {
			t.Fatalf("seed %d: recovered %d records, expected a prefix with at least %d", seed, len(recovered), durableCount)
		}
	}
}

func TestSegmentsShareADirectorySync(t *testing.T) {
	f := newFixture(t)
	syncCount := 0
	f.memory.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSyncDirectory {
			syncCount++
		}
		return nil
	})
	for range 3 * newFileCount {
		_, err := f.log.RefillPool()
		f.requireNoError(err)
		f.commitRecord(3000)
	}
	if syncCount > 4 {
		t.Fatalf("%d segments took %d directory syncs, expected at most 4", 3*newFileCount, syncCount)
	}
}

func TestFullDiskIsRetriedAndFailedSyncIsFinal(t *testing.T) {
	f := newFixture(t)
	f.memory.SetCapacity(2000)
	first, _ := f.appendRecord(3000)
	if _, err := f.flush(); !vfs.IsNoSpace(err) {
		t.Fatalf("a full disk gave %v", err)
	}
	second, _ := f.appendRecord(100)
	f.checkReadable(first)
	f.memory.SetCapacity(0)
	if tag, err := f.flush(); tag != f.recordID || f.log.GetActivity().UnsyncedBytes != 0 {
		t.Fatalf("the retry gave tag %d and error %v", tag, err)
	}
	f.memory.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			return syscall.ENOSPC
		}
		return nil
	})
	third, _ := f.appendRecord(100)
	_, err := f.flush()
	f.memory.SetHook(nil)
	if _, retryErr := f.flush(); err == nil || vfs.IsNoSpace(err) || retryErr == nil || f.log.WaitSynced(t.Context(), third.Address) == nil {
		t.Fatalf("a failed sync gave %v, and then %v", err, retryErr)
	}
	f.memory.LosePower(nil)
	if recovered := f.mustReopen(); !slices.EqualFunc(recovered, []Record{first, second}, areRecordsEqual) {
		t.Fatalf("recovered %d records", len(recovered))
	}
}

func TestHungDiskBlocksOnlyTheWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		faulty := vfs.NewFaulty(f.memory)
		f.fileSystem = faulty
		f.mustReopen()
		faulty.Set(vfs.DiskFault{Hang: true})
		first, _ := f.appendRecord(100)
		go f.flush()
		synctest.Wait()
		second, _ := f.appendRecord(100)
		f.checkReadable(first)
		f.checkReadable(second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := f.log.WaitSynced(ctx, first.Address); err == nil || f.log.GetActivity().InFlightAge != time.Minute {
			t.Fatalf("WaitSynced gave %v, with %+v", err, f.log.GetActivity())
		}
		faulty.Set(vfs.DiskFault{})
		f.requireNoError(f.log.WaitSynced(t.Context(), second.Address))
		if activity := f.log.GetActivity(); activity.InFlightAge != 0 || activity.SyncCount != 2 {
			t.Fatalf("after the hang: %+v", activity)
		}
	})
}

func TestDescriptorsAndPoolAreBounded(t *testing.T) {
	f := newFixture(t)
	var records []Record
	var frameAddress uint64
	for range 3 * maxCachedFiles {
		var record Record
		record, frameAddress = f.commitRecord(3000)
		records = append(records, record)
	}
	for _, record := range records {
		f.checkReadable(record)
	}
	if count := f.memory.Stats().OpenFileCount; count > maxCachedFiles+1 {
		t.Fatalf("%d files are open", count)
	}
	f.freeSegmentsBefore(frameAddress)
	for didWork := true; didWork; {
		didWork, _ = f.log.ShrinkPool(0)
	}
	if err := f.log.ReadValue(records[0].Address, make([]byte, 1)); !errors.Is(err, ErrSegmentFreed) {
		t.Fatalf("reading a freed segment gave %v", err)
	}
	f.commitRecord(3000)
	f.log.Close()
	if stats := f.memory.Stats(); stats.UsedBytes > 2*testSegmentBytes || stats.OpenFileCount != 0 {
		t.Fatalf("after freeing and closing: %+v", stats)
	}
}

func TestColdValuesAreReadableAndSurviveIfListed(t *testing.T) {
	f := newFixture(t)
	var records []Record
	for index := range 40 {
		data := bytes.Repeat([]byte{byte(index)}, 1+index*150)
		address, err := f.log.AppendCold(data)
		f.requireNoError(err)
		records = append(records, Record{Data: data, Address: address})
		f.checkReadable(records[index])
		f.checkReadable(records[index/2])
	}
	f.requireNoError(f.log.SyncCold())
	f.start.Segments = f.log.ListSegments()
	f.memory.LosePower(nil)
	if recovered := f.mustReopen(); len(recovered) != 0 {
		t.Fatalf("replayed %d cold records", len(recovered))
	}
	for _, record := range records {
		f.checkReadable(record)
	}
}

// FuzzRecover uses contents both as a segment file and, to get past the
// checksums, as the payload of a valid frame.
func FuzzRecover(fuzzer *testing.F) {
	seed := newFixture(fuzzer)
	seed.commitRecord(10)
	seed.commitRecord(600)
	segment, _ := vfs.ReadFile(seed.memory, seed.log.getSlotPath(1))
	fuzzer.Add(segment)
	fuzzer.Add([]byte{1, 'h', 2, 'd', 'd'})
	fuzzer.Fuzz(func(t *testing.T, contents []byte) {
		framed := make([]byte, vfs.AlignUp(frameHeaderBytes+len(contents), vfs.SectorBytes))
		copy(framed[frameHeaderBytes:], contents)
		finishFrame(framed, len(contents), frameHeader{address: getSegmentStart(1)}, testSalt)
		for _, file := range [][]byte{contents, framed} {
			f := newFixture(t)
			f.requireNoError(vfs.ReplaceFile(f.memory, f.log.getSlotPath(1), file))
			records, err := f.reopen()
			if err != nil && !errors.Is(err, ErrCorrupt) {
				t.Fatal(err)
			}
			for _, record := range records {
				f.checkReadable(record)
			}
		}
	})
}
