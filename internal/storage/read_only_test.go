package storage

import (
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/wal"
)

// FuzzSalvage reads data as a checkpoint, as two intact blocks of one, and as a segment.
func FuzzSalvage(fuzzer *testing.F) {
	seed := newRunningFixture(fuzzer)
	seed.requireNoError(seed.storage.maintenance.writeCheckpointNow())
	for _, name := range []string{checkpointName, filepath.Join(segmentsName, "00000001.segment")} {
		content, err := vfs.ReadFile(seed.memory, filepath.Join(testStateDirectory, name))
		seed.requireNoError(err)
		fuzzer.Add(content)
		for payload, _ := splitBlock(content); payload != nil; payload, _ = splitBlock(content) {
			fuzzer.Add(payload)
			content = content[blockHeaderBytes+len(payload):]
		}
	}
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		f, blocks := newFixture(t, 1), blockWriter{checksum: baseFormatVersion}
		for range 2 {
			blocks.addBlock(func(destination []byte) []byte { return append(destination, data...) })
		}
		for _, content := range [][]byte{data, blocks.unwritten} {
			machine := state.NewMachine(state.Config{Store: mvcc.Config{Values: seed.storage.log}})
			if losses := salvageCheckpoint(content, machine); len(losses) == 0 {
				t.Fatal("a salvage reported no loss")
			}
			_, err := machine.Store().HashKV(0)
			machine.Close()
			f.requireNoError(err)
		}
		config := wal.Config{FS: vfs.NewMemory(), Directory: testDirectory, Salt: seed.storage.format.salt}
		f.requireNoError(config.FS.MakeDirectory(testDirectory))
		f.requireNoError(vfs.ReplaceFile(config.FS, filepath.Join(testDirectory, "00000001.segment"), data))
		start, err := wal.FindStart(config)
		f.requireNoError(err)
		if hasFrames, _ := wal.ScanUnreachable(config, 1, func(wal.Record) error { return nil }); start.FrameAddress != 0 && !hasFrames {
			t.Fatalf("the scan missed the frame at address %#x", start.FrameAddress)
		}
	})
}
