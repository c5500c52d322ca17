package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

// makeSeededValue returns incompressible bytes that depend only on the arguments.
func makeSeededValue(seed, length int) string {
	value := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(value)
	return string(value)
}

func (s testStore) requireStoredValue(t *testing.T, key, expected string) {
	t.Helper()
	response, err := s.apply(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}}})
	require.NoError(t, err)
	if keyValues := response.Responses[0].GetResponseRange().Kvs; len(keyValues) != 1 || string(keyValues[0].Value) != expected {
		t.Fatalf("key %.20q has %d values or a wrong one", key, len(keyValues))
	}
}

// freeHistory frees every superseded version and tombstone.
func (s testStore) freeHistory(t *testing.T) {
	s.mustApply(t, makePut("marker", ""))
	require.NoError(t, s.Compact(s.Revision()))
	s.trim()
}

func TestFreedMemoryServesOtherSizes(t *testing.T) {
	const jobCount, jobBytes, remainingMemberStride = 6, 24 << 20, 200
	for name, makeKeyValue := range map[string]func(job, index, length int) (key, value string){
		"values": func(job, index, length int) (string, string) {
			return fmt.Sprint(job, "/", index), makeSeededValue(index, length)
		},
		"keys": func(job, index, length int) (string, string) {
			return fmt.Sprint(job, "/", index, "/", strings.Repeat("k", length)), "value"
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, remainingMembers := newTestStore(t, Config{}), map[string]string{}
			for job := range jobCount {
				length := 2100 + 300*job
				var deletes []*pb.RequestOp
				for index := range jobBytes / length {
					key, value := makeKeyValue(job, index, length)
					store.mustApply(t, makePut(key, value))
					if index%remainingMemberStride == 0 {
						remainingMembers[key] = value
					} else {
						deletes = append(deletes, makeDelete(key, ""))
					}
					store.DefragmentStep()
				}
				for _, operation := range deletes {
					store.mustApply(t, operation)
					store.DefragmentStep()
				}
				store.freeHistory(t)
			}
			for store.DefragmentStep() {
			}
			const maxBytes = (jobCount + maxSpareSlabs + minEvacuatedSlabs + 6) * slabBytes
			if stats := store.Stats(); stats.UsedMemoryBytes+stats.FreeMemoryBytes > maxBytes {
				t.Errorf("stats = %+v, expected at most %d bytes of memory", stats, maxBytes)
			}
			for key, value := range remainingMembers {
				store.requireStoredValue(t, key, value)
			}
		})
	}
}

func TestDeletedSmallKeysFreeTheQuotaAndTheTables(t *testing.T) {
	store := newTestStore(t, Config{})
	for range 2 {
		for index := range 50_000 {
			store.mustApply(t, makePut(fmt.Sprint("key/", index), "v"))
		}
		store.requireStoredValue(t, "key/777", "v")
		full := store.Stats()
		store.mustApply(t, makeDelete("key/", "key0"))
		if usage := store.Stats().GetQuotaUsage(); usage.MemoryBytes > full.GetQuotaUsage().MemoryBytes {
			t.Errorf("the delete raised the usage from %+v to %+v", full.GetQuotaUsage(), usage)
		}
		require.NoError(t, store.Compact(store.Revision()))
		store.trim()
		if usage := store.Stats().GetQuotaUsage(); max(usage.RetainedBytes, usage.MemoryBytes, usage.DiskBytes) > 1000 {
			t.Errorf("usage = %+v after a compaction at the delete, expected at most 1000 bytes", usage)
		}
		store.freeHistory(t)
		if usedBytes := store.Stats().UsedMemoryBytes; usedBytes > full.UsedMemoryBytes/8 {
			t.Errorf("the empty store uses %d bytes, and the full one used %d", usedBytes, full.UsedMemoryBytes)
		}
	}
}

func TestValuesBeyondMemoryLimitAreReadOnDemand(t *testing.T) {
	const memoryBytes, valueBytes, keyCount = 2 << 20, 8 << 10, 1000
	store := newTestStore(t, Config{MemoryBytes: memoryBytes, StepBytes: 64 << 10})
	formatKey := func(index int) string { return fmt.Sprintf("key/%04d", index) }
	loadValues := func() {
		for didWork := true; didWork; {
			var err error
			didWork, err = store.LoadValuesStep()
			require.NoError(t, err)
		}
	}
	requireMemoryBelow := func(maxBytes int64) {
		t.Helper()
		if usedBytes := store.Stats().UsedMemoryBytes; usedBytes > maxBytes || usedBytes < memoryBytes/2 || !store.HasUnloadedValues() {
			t.Fatalf("usedBytes = %d, expected at most %d; HasUnloadedValues = %v", usedBytes, maxBytes, store.HasUnloadedValues())
		}
		for index := range keyCount {
			store.requireStoredValue(t, formatKey(index), makeSeededValue(index, valueBytes))
		}
	}
	for index := range keyCount {
		store.mustApply(t, makePut(formatKey(index), makeSeededValue(index, valueBytes)))
		store.EvictExcessValues()
	}
	requireMemoryBelow(memoryBytes)
	store = store.restart(t)
	loadValues()
	requireMemoryBelow(memoryBytes + 128<<10)

	compareAll := &pb.TxnRequest{Compare: []*pb.Compare{{
		Key: []byte("key/"), RangeEnd: []byte("key0"), Target: pb.Compare_VALUE, Result: pb.Compare_NOT_EQUAL,
		TargetUnion: &pb.Compare_Value{Value: []byte(makeSeededValue(keyCount-1, valueBytes))},
	}}}
	require.NoError(t, store.PrepareTxn(AppendTxn(nil, compareAll), DigestAssumesEquality, CompareHints{}))
	if response, err := store.apply(compareAll); err != nil || response.Succeeded {
		t.Fatalf("the compare returned %v, %v, expected that it finds the last value", response, err)
	}
	requireMemoryBelow(memoryBytes + memoryBytes/comparedValuesDivisor + 2*valueBytes)

	store.mustApply(t, makeDelete(formatKey(0), formatKey(keyCount-100)))
	loadValues()
	if store.HasUnloadedValues() || store.getLatest(store.findKey([]byte(formatKey(keyCount-1)))).needsLoad() {
		t.Errorf("the remaining values fit, but are not resident: %+v", store.Stats())
	}
}

func TestRevokedViewFailsAndFreesHistory(t *testing.T) {
	store := newTestStore(t, Config{BatchKeys: 4})
	for index := range 100 {
		store.mustApply(t, makePut(fmt.Sprint("key/", index%20), "value"))
	}
	view, checkpointView := store.OpenView(), store.OpenView()
	defer view.Close()
	checkpointView.NewCheckpointWriter(nil)
	if revokedCount := store.RevokeViews(); revokedCount != 0 {
		t.Fatalf("revoked %d views that pin no compacted history", revokedCount)
	}
	store.freeHistory(t)
	revokedCount := 0
	err := view.ScanVersions(true, func(Version) error {
		revokedCount += store.RevokeViews()
		checkpointView.Close()
		store.trim()
		return nil
	})
	if versionCount := store.Stats().Versions; !errors.Is(err, ErrViewRevoked) || revokedCount != 1 || versionCount != 21 {
		t.Errorf("err = %v, revokedCount = %d, versionCount = %d, expected ErrViewRevoked, 1 and 21", err, revokedCount, versionCount)
	}
}
