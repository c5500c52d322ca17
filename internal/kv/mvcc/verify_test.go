package mvcc

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestValueCorruptedInMemoryIsReadFromDisk(t *testing.T) {
	readers := map[string]func(t *testing.T, store testStore, expected string) (isCorrect bool){
		"range": func(t *testing.T, store testStore, expected string) bool {
			store.requireValue(t, "b", expected)
			return true
		},
		"large range": func(t *testing.T, store testStore, expected string) bool {
			response, err := store.Range(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("c")})
			require.NoError(t, err)
			return string(response.Kvs[1].Value) == expected
		},
		"changes": func(t *testing.T, store testStore, expected string) bool {
			events, _, err := store.ReadChanges(ChangeQuery{FromRevision: 2, Select: func([]byte) (bool, bool) { return true, true }})
			require.NoError(t, err)
			return string(events[1].Kv.Value) == expected
		},
		"compare": func(t *testing.T, store testStore, expected string) bool {
			response, err := store.apply(makeValueCompare("b", pb.Compare_EQUAL, expected))
			require.NoError(t, err)
			return response.Succeeded
		},
		"backup": func(t *testing.T, store testStore, expected string) (isCorrect bool) {
			view := store.OpenView()
			defer view.Close()
			require.NoError(t, view.ScanVersions(true, func(version Version) error {
				isCorrect = string(version.Value) == expected
				return nil
			}))
			return isCorrect
		},
	}
	for codec, value := range map[string]string{"raw": "value", "compressed": strings.Repeat("value", 100)} {
		for name, readValue := range readers {
			t.Run(codec+" "+name, func(t *testing.T) {
				store := newTestStore(t, Config{})
				store.mustApply(t, makePut("a", makeRandomValue(maxReadCopyBytes)), makePut("b", value))
				residentBytes := store.Stats().ResidentBytes
				store.getResidentValue(store.getLatest(store.findKey([]byte("b"))))[storedHeaderBytes+4] ^= 1
				if !readValue(t, store, value) {
					t.Fatal("the result is not that of the written value")
				}
				store.repair(t)
				if stats := store.Stats(); stats.RepairedValues != 1 || stats.ResidentBytes < residentBytes {
					t.Fatalf("stats %+v, expected 1 repaired value and at least %d resident bytes", stats, residentBytes)
				}
			})
		}
	}
}

func makeRandomValue(byteCount int) string {
	value := make([]byte, byteCount)
	_, _ = rand.Read(value) // It never fails.
	return string(value)
}

func BenchmarkRangeOfResidentValues(b *testing.B) {
	const keyCount = 100000
	store, value := newTestStore(b, Config{}), makeRandomValue(4000)
	for index := range keyCount {
		store.mustApply(b, makePut(fmt.Sprint(index), value))
	}
	for _, limit := range []int64{1, 500} {
		b.Run(fmt.Sprint(limit), func(b *testing.B) {
			for index := 0; b.Loop(); index = (index + 7919) % keyCount {
				request := &pb.RangeRequest{Key: fmt.Append(nil, index), Limit: limit}
				if limit > 1 {
					request.RangeEnd = []byte{0}
				}
				_, err := store.Range(request)
				require.NoError(b, err)
			}
		})
	}
}
