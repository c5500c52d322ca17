package mvcc

import (
	"runtime"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestScanOfVersionsHoldsLittleMemory(t *testing.T) {
	const maxBytes = 12 << 20
	readHeapBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	key := strings.Repeat("k", 200)
	for versionCount, value := range map[int64]string{100_000: "v", 100: strings.Repeat("v", 1<<20)} {
		store := newTestStore(t, Config{})
		for range versionCount {
			store.mustApply(t, makePut(key, value), makePut(key+"2", value))
		}
		store.mustApply(t, makePut("a", value), makePut("z", value))
		view := store.OpenView()
		initialBytes, counts, previousKey := readHeapBytes(), map[string]int64{}, ""
		require.NoError(t, view.ScanVersions(true, func(version Version) error {
			current := string(version.Key)
			counts[current]++
			if version.Version != counts[current] || current < previousKey || string(version.Value) != value {
				t.Fatalf("version %d is visit %d of its key, or has a wrong key or value", version.Version, counts[current])
			}
			previousKey = current
			if version.Version == 1 && readHeapBytes()-initialBytes > maxBytes {
				t.Errorf("a scan of %d versions holds over %d bytes", versionCount, maxBytes)
			}
			return nil
		}))
		view.Close()
		if len(counts) != 4 || counts[key] != versionCount || counts[key+"2"] != versionCount {
			t.Errorf("the scan visited %d keys and %d versions of one, expected 4 and %d", len(counts), counts[key], versionCount)
		}
	}
}
