package mvcc

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

var (
	checkpointKeyCount    = flag.Int("checkpoint-keys", 1_000_000, "number of keys in BenchmarkCheckpointOfLongHistory")
	checkpointUpdateCount = flag.Int("checkpoint-updates", 4_500_000, "number of updates in BenchmarkCheckpointOfLongHistory")
)

type absentValues struct{}

func (absentValues) ReadValue(uint64, []byte) error { return ErrCorrupted }

// BenchmarkCheckpointOfLongHistory has the key popularity of steadykv-bench.
func BenchmarkCheckpointOfLongHistory(b *testing.B) {
	store := New(Config{Values: absentValues{}})
	defer store.Close()
	builder := store.NewBuilder(func([]byte) (uint64, error) { return 1 << 36, nil })
	keyCount := uint64(*checkpointKeyCount)
	ranks := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 10, keyCount-1)
	version := Version{Value: []byte("value"), CreateRevision: 1, ModRevision: 1, Version: 1}
	for index := range keyCount + uint64(*checkpointUpdateCount) {
		if index >= keyCount {
			index = ranks.Uint64() * 2_654_435_761 % keyCount
		}
		version.Key = fmt.Appendf(version.Key[:0], "/registry/objects/%09d", index)
		version.ModRevision++
		require.NoError(b, builder.Add(version))
	}
	require.NoError(b, builder.Finish(version.ModRevision, noCompaction))
	var chunk []byte
	for b.Loop() {
		view := store.OpenView()
		writer := view.NewCheckpointWriter(nil)
		for isLast := false; !isLast; {
			chunk, isLast = writer.AppendChunk(chunk[:0])
		}
		view.Close()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(int64(b.N)*store.Stats().Versions), "ns/version")
}
