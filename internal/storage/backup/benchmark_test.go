package backup

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/bench/payload"
	"steadykv.example/steadykv/internal/testing/require"
)

var (
	benchmarkKeyCount   = flag.Int("keys", 1_000_000, "number of keys in BenchmarkBackup")
	benchmarkValueBytes = flag.Int("value-bytes", 256, "mean size of a value in BenchmarkBackup")
)

// newLargeMachine has keys that were created in random order and compacted, and then a fifth as many updates.
func newLargeMachine(b *testing.B) *state.Machine {
	values, err := payload.NewSource(payload.Config{MeanBytes: *benchmarkValueBytes, RewriteInterval: 4}, *benchmarkKeyCount)
	require.NoError(b, err)
	machine := state.NewMachine(state.Config{})
	b.Cleanup(machine.Close)
	builder, random := machine.Store().NewBuilder(nil), rand.New(rand.NewPCG(1, 1))
	keyIndexes := random.Perm(*benchmarkKeyCount)
	version := mvcc.Version{ModRevision: 1}
	addVersion := func(creationIndex int, versionNumber int64) {
		keyIndex := keyIndexes[creationIndex]
		version.Key = fmt.Appendf(version.Key[:0], "/registry/pods/namespace-%03d/pod-%09d", keyIndex%1000, keyIndex)
		version.Value = values.AppendValue(version.Value[:0], payload.Header{KeyIndex: uint32(keyIndex), Sequence: uint32(versionNumber)})
		version.ModRevision++
		version.CreateRevision, version.Version = int64(creationIndex)+2, versionNumber
		require.NoError(b, builder.Add(version))
	}
	for index := range keyIndexes {
		addVersion(index, 1)
	}
	compactRevision := version.ModRevision
	for _, index := range random.Perm(len(keyIndexes))[:len(keyIndexes)/5] {
		addVersion(index, 2)
	}
	require.NoError(b, builder.Finish(version.ModRevision, compactRevision))
	return machine
}

func BenchmarkBackup(b *testing.B) {
	machine := newLargeMachine(b)
	for _, format := range []struct {
		name  string
		write func(io.Writer) error
	}{
		{"compact", func(file io.Writer) error { return WriteCompact(file, machine) }},
		{"etcd", func(file io.Writer) error { return WriteEtcd(file, machine, Progress{Pace: b.Context().Err}) }},
	} {
		directory := b.TempDir()
		path := filepath.Join(directory, format.name)
		b.Run(format.name+"/save", func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, os.RemoveAll(path))
				require.NoError(b, CreateFile(b.Context(), path, format.write))
			}
		})
		b.Run(format.name+"/restore", func(b *testing.B) {
			if _, err := os.Stat(path); err != nil {
				require.NoError(b, CreateFile(b.Context(), path, format.write))
			}
			for b.Loop() {
				_, err := Restore(b.Context(), RestoreOptions{Source: Source{Path: path}, Directory: filepath.Join(directory, "data")})
				require.NoError(b, err)
				require.NoError(b, os.RemoveAll(filepath.Join(directory, "data")))
			}
		})
		require.NoError(b, os.RemoveAll(path))
	}
}
