package state

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

var (
	scaleKeyCount      = flag.Int("scale.keys", 100_000, "keys in BenchmarkIndexStages")
	scaleUpdatesPerKey = flag.Float64("scale.updates-per-key", 4.5, "superseded versions per key in BenchmarkIndexStages")
	scalePutsPerEntry  = flag.Int("scale.puts-per-entry", 30, "puts per log entry in BenchmarkIndexStages")
	isScaleSkewed      = flag.Bool("scale.zipf", false, "update Zipf-distributed keys in BenchmarkIndexStages, not uniform ones")
)

const scaleValueBytes = 256

// absentLog lets a store evict values. BenchmarkIndexStages reads none.
type absentLog struct{}

func (absentLog) ReadValue(uint64, []byte) error { return errors.New("the benchmark has no log") }

// scaleMachine applies puts as a member that did not propose them.
type scaleMachine struct {
	*Machine
	b         *testing.B
	lastIndex uint64
	// startCommand, unless nil, returns the request ID and the fence of the next put.
	startCommand func() []byte
}

func newScaleMachine(b *testing.B) *scaleMachine {
	machine := NewMachine(Config{Store: mvcc.Config{Values: absentLog{}}})
	b.Cleanup(machine.Close)
	return &scaleMachine{Machine: machine, b: b}
}

// makeEntries encodes putCount puts of an incompressible value.
func (m *scaleMachine) makeEntries(putCount int, chooseKey func() uint64) (entries []*raft.Entry) {
	value := make([]byte, scaleValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // never fails
	for ; putCount > 0; putCount -= *scalePutsPerEntry {
		commands := make([]Command, min(putCount, *scalePutsPerEntry))
		for i := range commands {
			hashed := chooseKey() * 0x9E3779B97F4A7C15
			key := fmt.Appendf(nil, "/registry/pods/namespace-%04d/pod-%016x", hashed>>40%1000, hashed)
			commands[i] = NewPutCommand(&pb.PutRequest{Key: key, Value: value})
			if m.startCommand != nil {
				commands[i] = append(m.startCommand(), commands[i]...)
			}
		}
		m.lastIndex++
		data := AppendBatch(nil, BatchHeader{Member: 1, Incarnation: 1, Sequence: m.lastIndex, Floor: m.lastIndex}, commands)
		entries = append(entries, &raft.Entry{Index: m.lastIndex, Term: 1, Type: raft.EntryCommand, Data: data, Address: m.lastIndex << 14})
	}
	return entries
}

func (m *scaleMachine) mustApply(entry *raft.Entry) {
	if _, err := m.Apply(entry, 0); err != nil {
		m.b.Fatal(err)
	}
}

// applyPuts returns the time per put, without the encoding, which another goroutine does.
func (m *scaleMachine) applyPuts(putCount int, chooseKey func() uint64) (nanoseconds float64) {
	const groupPuts = 3000
	groups := make(chan []*raft.Entry, 4)
	go func() {
		defer close(groups)
		for remainingCount := putCount; remainingCount > 0; remainingCount -= groupPuts {
			groups <- m.makeEntries(min(remainingCount, groupPuts), chooseKey)
		}
	}()
	for entries := range groups {
		startedAt := time.Now()
		for _, entry := range entries {
			m.mustApply(entry)
		}
		nanoseconds += float64(time.Since(startedAt))
	}
	return nanoseconds / float64(putCount)
}

// writeChunks passes each chunk of a checkpoint with value lengths to visit.
func (m *scaleMachine) writeChunks(visit func(chunk []byte)) {
	m.clusterVersion.Store(uint32(version.Cluster4))
	writer := m.NewCheckpointWriter(nil)
	defer writer.Close()
	var chunk []byte
	for isLast := false; !isLast; visit(chunk) {
		chunk, isLast = writer.AppendChunk(chunk[:0])
	}
}

// measureApplyBesideCheckpoint applies entries at full speed until one checkpoint is complete.
func (m *scaleMachine) measureApplyBesideCheckpoint(chooseKey func() uint64) {
	entries := m.makeEntries(*scaleKeyCount/2, chooseKey)
	var isDone atomic.Bool
	var writer sync.WaitGroup
	var checkpointTime time.Duration
	startedAt := time.Now()
	writer.Go(func() {
		m.writeChunks(func([]byte) {})
		checkpointTime = time.Since(startedAt)
		isDone.Store(true)
	})
	entryCount := 0
	for ; entryCount < len(entries) && !isDone.Load(); entryCount++ {
		m.mustApply(entries[entryCount])
	}
	m.b.ReportMetric(float64(time.Since(startedAt))/float64(entryCount**scalePutsPerEntry), "contended-update-ns")
	writer.Wait()
	m.b.ReportMetric(checkpointTime.Seconds(), "contended-checkpoint-s")
}

func (m *scaleMachine) measureCheckpointAndLoad() {
	startedAt := time.Now()
	m.writeChunks(func([]byte) {})
	m.b.ReportMetric(time.Since(startedAt).Seconds(), "checkpoint-s")
	var chunks [][]byte
	m.writeChunks(func(chunk []byte) { chunks = append(chunks, append([]byte(nil), chunk...)) })

	loaded := newScaleMachine(m.b)
	defer loaded.Close()
	startedAt = time.Now()
	loader := loaded.NewCheckpointLoader()
	for _, chunk := range chunks {
		if _, err := loader.LoadChunk(chunk); err != nil {
			m.b.Fatal(err)
		}
	}
	m.b.ReportMetric(time.Since(startedAt).Seconds(), "load-s")
	if actual, expected := loaded.Store().Hash(), m.Store().Hash(); actual != expected {
		m.b.Fatalf("hash %x after the load, expected %x", actual, expected)
	}
}

// BenchmarkIndexStages measures each stage that walks the index: apply, checkpoint, load and trim.
// Run it with -benchtime=1x. It needs about 1.7 GB of memory per million keys.
func BenchmarkIndexStages(b *testing.B) {
	m, keyCount := newScaleMachine(b), uint64(*scaleKeyCount)
	random, createdCount := rand.New(rand.NewPCG(1, 0)), uint64(0)
	chooseKey := func() uint64 { return random.Uint64N(keyCount) }
	if *isScaleSkewed {
		chooseKey = rand.NewZipf(random, 1.01, 100, keyCount-1).Uint64
	}
	b.ReportMetric(m.applyPuts(*scaleKeyCount, func() uint64 { createdCount++; return createdCount - 1 }), "create-ns")
	b.ReportMetric(m.applyPuts(int(*scaleUpdatesPerKey*float64(keyCount)), chooseKey), "update-ns")
	m.measureCheckpointAndLoad()
	m.measureApplyBesideCheckpoint(chooseKey)

	store := m.Store()
	if err := store.Compact(store.Revision() / 2); err != nil {
		b.Fatal(err)
	}
	versionCount, startedAt := store.Stats().Versions, time.Now()
	for store.TrimStep() {
	}
	b.ReportMetric(float64(time.Since(startedAt))/float64(versionCount-store.Stats().Versions), "trim-ns")
}
