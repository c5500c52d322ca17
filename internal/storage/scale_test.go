package storage

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

var (
	scaleKeyCount   = flag.Int("scale.keys", 50_000, "keys in BenchmarkScale")
	scaleValueBytes = flag.Int("scale.value-bytes", 4096, "size of an incompressible value in BenchmarkScale")
	scaleCycleCount = flag.Int("scale.cycles", 3, "compaction intervals in BenchmarkScale")
)

const (
	// updatesPerKey is 15,000 writes/s for 5 minutes over 2 million keys.
	updatesPerKey = 2.25
	// putsPerEntry is 15,000 writes/s with a sync every 2 ms.
	putsPerEntry = 30
)

// scaleLoad commits one entry at a time and waits for its sync.
type scaleLoad struct {
	b         *testing.B
	storage   *Storage
	values    *rand.ChaCha8
	userBytes int64
	peakBytes int64
	latencies []time.Duration
}

func (l *scaleLoad) commit(commands ...state.Command) {
	index := l.storage.Machine().Applied().Index + 1
	data := state.AppendBatch(nil, state.BatchHeader{Member: 1, Incarnation: 1, Sequence: index, Floor: index}, commands)
	entry, start := &raft.Entry{Index: index, Term: 1, Type: raft.EntryCommand, Data: data}, time.Now()
	l.storage.Append(nil, []*raft.Entry{entry}, index)
	if err := l.storage.log.WaitSynced(l.b.Context(), entry.Address); err != nil {
		l.b.Fatal(err)
	}
	l.latencies = append(l.latencies, time.Since(start))
	if _, err := l.storage.Machine().Apply(entry, 0); err != nil {
		l.b.Fatal(err)
	}
	if index%100 == 0 {
		l.peakBytes = max(l.peakBytes, l.storage.Stats().TotalBytes)
	}
}

func (l *scaleLoad) commitPuts(count int, chooseKey func(index int) int) {
	value := make([]byte, *scaleValueBytes)
	var commands []state.Command
	for index := range count {
		key := fmt.Appendf(nil, "/registry/pods/namespace-0000/workload-%020d", chooseKey(index))
		_, _ = l.values.Read(value) // never fails
		l.userBytes += int64(len(key) + len(value))
		commands = append(commands, state.NewPutCommand(&pb.PutRequest{Key: key, Value: value}))
		if len(commands) == putsPerEntry || index == count-1 {
			l.commit(commands...)
			commands = commands[:0]
		}
	}
}

// BenchmarkScale runs the reference load's write pattern as fast as one member
// takes it, and measures write amplification, disk use and the slowest restart.
// Run it with -benchtime=1x.
func BenchmarkScale(b *testing.B) {
	config := Config{Directory: b.TempDir()}
	open := func() *Storage {
		storage, err := Open(config)
		if err != nil {
			b.Fatal(err)
		}
		return storage
	}
	load := &scaleLoad{b: b, storage: open(), values: rand.NewChaCha8([32]byte{})}
	stop, store := startWorkers(b, load.storage), load.storage.Machine().Store()
	load.commitPuts(*scaleKeyCount, func(index int) int { return index })
	random := rand.New(rand.NewPCG(1, 1))
	chooseSkewedKey := func(int) int { return random.IntN(1 + random.IntN(*scaleKeyCount)) }
	for cycle := range *scaleCycleCount {
		start, revision, before := time.Now(), store.Revision(), load.storage.Stats()
		load.userBytes, load.peakBytes, load.latencies = 0, 0, nil
		load.commitPuts(int(updatesPerKey*float64(*scaleKeyCount)), chooseSkewedKey)
		after := load.storage.Stats()
		slices.Sort(load.latencies)
		b.Logf("cycle %d: %.0f MB/s, %.2f disk bytes per user byte, peak %d MB for %d MB retained, %d checkpoints of %d MB, %d MB relocated, sync p99 %v, max %v",
			cycle, float64(load.userBytes)/1e6/time.Since(start).Seconds(), float64(after.WrittenBytes-before.WrittenBytes)/float64(load.userBytes),
			load.peakBytes/1e6, after.InUseBytes/1e6, after.CheckpointCount-before.CheckpointCount, after.CheckpointBytes/1e6,
			(after.RelocatedBytes-before.RelocatedBytes)/1e6, load.latencies[len(load.latencies)*99/100], slices.Max(load.latencies))
		if cycle < *scaleCycleCount-1 {
			load.commit(state.NewCompactCommand(revision))
		}
	}
	// The slowest restart is the one just before a checkpoint is due.
	stop()
	for !load.storage.maintenance.isLogTooLong() {
		stop = startWriter(b, load.storage)
		load.commitPuts(100*putsPerEntry, chooseSkewedKey)
		stop()
	}
	expectedHash, versionCount := store.Hash(), store.Stats().Versions
	replayBytes := load.storage.log.CountBytesAfter(load.storage.maintenance.replaySegment)
	if err := load.storage.Close(); err != nil {
		b.Fatal(err)
	}

	start := time.Now()
	storage := open()
	defer storage.Close()
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	for storage.Machine().Store().Stats().IsLoadingValues {
		if _, err := storage.Machine().Store().LoadValuesStep(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(time.Since(start).Seconds(), "values-loaded-s")
	b.Logf("restart: %d versions, %d MB replayed", versionCount, replayBytes/1e6)
	if hash := storage.Machine().Store().Hash(); hash != expectedHash {
		b.Fatalf("hash %x after the restart, expected %x", hash, expectedHash)
	}
}
