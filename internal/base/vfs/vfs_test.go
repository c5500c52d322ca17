package vfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
)

func openFile(t *testing.T, fileSystem FS, path string, flags OpenFlags) File {
	t.Helper()
	file, err := fileSystem.Open(path, flags)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func writeFilled(t *testing.T, file File, value byte, length int, offset int64) {
	t.Helper()
	buffer := NewAlignedBuffer(length)
	copy(buffer, bytes.Repeat([]byte{value}, length))
	_, err := file.WriteAt(buffer, offset)
	require.NoError(t, err)
}

func runOnEveryFS(t *testing.T, test func(t *testing.T, fileSystem FS, directory string)) {
	for name, fileSystem := range map[string]FS{"os": OS{}, "memory": NewMemory(), "faulty": NewFaulty(OS{}), "volatile": Volatile{OS{}}} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "a", "b")
			require.NoError(t, fileSystem.MakeDirectory(directory))
			test(t, fileSystem, directory)
		})
	}
}

func TestDirectFileMatchesModel(t *testing.T) {
	runOnEveryFS(t, func(t *testing.T, fileSystem FS, directory string) {
		random := rand.New(rand.NewPCG(1, 1))
		file := openFile(t, fileSystem, filepath.Join(directory, "file"), Create|Direct)
		var model []byte
		for step := range 200 {
			length, offset := (1+random.IntN(3))*file.Alignment(), int64(random.IntN(step/4+1)*file.Alignment())
			writeFilled(t, file, byte(step), length, offset)
			model = writeBytes(model, bytes.Repeat([]byte{byte(step)}, length), offset)
			if random.IntN(10) == 0 {
				require.NoError(t, file.Sync())
			}
			start, destination := random.IntN(len(model)+10), make([]byte, 1+random.IntN(5000))
			expected := model[min(start, len(model)):min(start+len(destination), len(model))]
			count, err := file.ReadAt(destination, int64(start))
			if !bytes.Equal(destination[:count], expected) || errors.Is(err, io.EOF) != (count < len(destination)) {
				t.Fatalf("step %d: read %d bytes at %d with error %v, expected %d matching bytes", step, count, start, err, len(expected))
			}
			if size, _ := file.Size(); size != int64(len(model)) {
				t.Fatalf("step %d: size %d, expected %d", step, size, len(model))
			}
		}
	})
}

func TestNamesAndLocks(t *testing.T) {
	runOnEveryFS(t, func(t *testing.T, fileSystem FS, directory string) {
		path := filepath.Join(directory, "file")
		if _, err := ReadFile(fileSystem, path); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("reading a missing file gave %v", err)
		}
		require.NoError(t, ReplaceFile(fileSystem, path, []byte("a longer value")))
		require.NoError(t, ReplaceFile(fileSystem, path, []byte("short")))
		data, _ := ReadFile(fileSystem, path)
		if names, _ := fileSystem.List(directory); string(data) != "short" || !slices.Equal(names, []string{"file"}) {
			t.Fatalf("contents %q and names %q", data, names)
		}
		lock, err := fileSystem.Lock(directory)
		require.NoError(t, err)
		if _, err := fileSystem.Lock(directory); !errors.Is(err, ErrLocked) {
			t.Fatalf("second Lock gave %v", err)
		}
		require.NoError(t, lock.Close())
		lock, err = fileSystem.Lock(directory)
		require.NoError(t, err)
		require.NoError(t, lock.Close())
	})
}

func TestWindowReadsUnalignedFile(t *testing.T) {
	runOnEveryFS(t, func(t *testing.T, fileSystem FS, directory string) {
		path, contents := filepath.Join(directory, "file"), make([]byte, 5*readaheadBytes+123)
		_, err := rand.NewChaCha8([32]byte{}).Read(contents)
		require.NoError(t, err)
		require.NoError(t, ReplaceFile(fileSystem, path, contents))
		var window Window
		window.Reset(openFile(t, fileSystem, path, Direct), int64(len(contents)))
		defer window.Reset(nil, 0)
		random := rand.New(rand.NewPCG(1, 1))
		for step, start := 0, 0; step < 100; step++ {
			end := min(start+random.IntN([]int{100, 1 << 20, 1 << 20, 6 << 20}[random.IntN(4)]), len(contents))
			if data, err := window.Read(int64(start), end-start); !bytes.Equal(data, contents[start:end]) {
				t.Fatalf("wrong bytes from %d to %d, error %v", start, end, err)
			}
			start = end + random.IntN(1000) - 500
			if start < 0 || end == len(contents) || start > len(contents) {
				start = random.IntN(len(contents))
			}
		}
		if data, err := window.Read(int64(len(contents)-1), 2); data != nil || err != nil {
			t.Fatalf("read past the end gave %v, %v", data, err)
		}
	})
}

func TestPowerLossKeepsSyncedDataAndTearsTheRest(t *testing.T) {
	var sawTornWrite, sawLostName bool
	for seed := range uint64(50) {
		memory := NewMemory()
		require.NoError(t, memory.MakeDirectory("/d"))
		file := openFile(t, memory, "/d/file", Create)
		writeFilled(t, file, 1, 8*SectorBytes, 0)
		require.NoError(t, errors.Join(file.Sync(), memory.SyncDirectory("/d")))
		writeFilled(t, file, 2, 4*SectorBytes, 4*SectorBytes)
		require.NoError(t, openFile(t, memory, "/d/unsynced-name", Create).Sync())
		memory.CrashProcess()
		memory.LosePower(rand.New(rand.NewPCG(seed, 0)))

		data, err := ReadFile(memory, "/d/file")
		require.NoError(t, err)
		newBytes := bytes.Count(data, []byte{2})
		if bytes.Count(data[:4*SectorBytes], []byte{1}) != 4*SectorBytes || newBytes%SectorBytes != 0 {
			t.Fatalf("seed %d: synced data changed, or a sector is torn", seed)
		}
		if err := file.Sync(); !errors.Is(err, fs.ErrClosed) {
			t.Fatalf("a handle from before the crash gave %v", err)
		}
		names, _ := memory.List("/d")
		sawTornWrite = sawTornWrite || newBytes > 0 && newBytes < 4*SectorBytes
		sawLostName = sawLostName || len(names) == 1
	}
	if !sawTornWrite || !sawLostName {
		t.Fatalf("sawTornWrite=%v sawLostName=%v", sawTornWrite, sawLostName)
	}
}

func TestMemoryTruncatesWithinWritesThatAFailedSyncDropped(t *testing.T) {
	memory := NewMemory()
	require.NoError(t, memory.MakeDirectory("/d"))
	file := openFile(t, memory, "/d/file", Create)
	writeFilled(t, file, 1, 2*SectorBytes, 0)
	memory.SetHook(func(Operation, string) error { return syscall.EIO })
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync returned %v, expected EIO", err)
	}
	memory.SetHook(nil)
	require.NoError(t, file.Truncate(SectorBytes))
	if size, err := file.Size(); size != SectorBytes || err != nil {
		t.Fatalf("Size returned %d, %v, expected %d", size, err, SectorBytes)
	}
}

func TestVolatileDropsUnsyncedWrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file := openFile(t, Volatile{OS{}}, path, Create)
	writeFilled(t, file, 1, 3, 0)
	require.NoError(t, file.Sync())
	writeFilled(t, file, 2, 3, 2)
	if data, _ := ReadFile(OS{}, path); !bytes.Equal(data, []byte{1, 1, 1}) {
		t.Fatalf("the underlying file holds %v", data)
	}
}

func TestFaultyDelaysAndErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := NewMemory()
		require.NoError(t, memory.MakeDirectory("/d"))
		faulty := NewFaulty(memory)
		file := openFile(t, faulty, "/d/file", Create)
		expectSyncDuration := func(expected time.Duration) {
			t.Helper()
			start := time.Now()
			require.NoError(t, file.Sync())
			if elapsed := time.Since(start); elapsed != expected {
				t.Fatalf("sync took %v, expected %v", elapsed, expected)
			}
		}
		faulty.Set(DiskFault{SyncMedian: 2 * time.Millisecond, SyncDelay: time.Second, TailProbability: 1, TailDelay: time.Minute})
		expectSyncDuration(time.Minute + 1002*time.Millisecond)

		faulty.Set(DiskFault{StallDuration: time.Second, StallPeriod: 3 * time.Second})
		expectSyncDuration(time.Second)
		expectSyncDuration(0)
		time.Sleep(2250 * time.Millisecond)
		expectSyncDuration(750 * time.Millisecond)

		faulty.Set(DiskFault{Hang: true})
		time.AfterFunc(time.Hour, func() { faulty.Set(DiskFault{}) })
		expectSyncDuration(time.Hour)

		faulty.Set(DiskFault{NoSpace: true, SyncError: true})
		if _, err := file.WriteAt([]byte{1}, 0); !IsNoSpace(err) || !errors.Is(file.Sync(), syscall.EIO) {
			t.Fatalf("write gave %v and sync gave %v", err, file.Sync())
		}
	})
}

func TestSyncDelayHasConfiguredPercentiles(t *testing.T) {
	fault, random := DiskFault{SyncMedian: 2 * time.Millisecond, SyncP99: 8 * time.Millisecond}, rand.New(rand.NewPCG(1, 1))
	delays := make([]time.Duration, 100_000)
	for index := range delays {
		delays[index] = fault.sampleSyncDelay(random)
	}
	slices.Sort(delays)
	median, p99 := delays[50_000], delays[99_000]
	if (median-fault.SyncMedian).Abs() > fault.SyncMedian/20 || (p99-fault.SyncP99).Abs() > fault.SyncP99/20 {
		t.Fatalf("median %v and p99 %v", median, p99)
	}
}

func TestReplaceFileInStepsIsDurable(t *testing.T) {
	for _, data := range []string{"", "abc", "abcd", "abcdefgh", "abcdefghi"} {
		disk, syncCount := NewMemory(), 0
		disk.SetHook(func(operation Operation, _ string) error {
			if operation == OperationSync {
				syncCount++
			}
			return nil
		})
		err := errors.Join(disk.MakeDirectory("/data"), ReplaceFileInSteps(disk, "/data/file", []byte(data), 4))
		disk.LosePower(rand.New(rand.NewPCG(1, 1)))
		content, readErr := ReadFile(disk, "/data/file")
		if expectedCount := max((len(data)+3)/4, 1); err != nil || readErr != nil || string(content) != data || syncCount != expectedCount {
			t.Errorf("content=%q after %d syncs with errors %v and %v, expected %q after %d", content, syncCount, err, readErr, data, expectedCount)
		}
	}
}
