package mvcc

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/testing/require"
)

func (s testStore) putWithLease(t *testing.T, key string, leaseID int64) {
	t.Helper()
	_, err := s.ApplyTxn(AppendPut(nil, &pb.PutRequest{Key: []byte(key), Lease: leaseID}), 0, ApplyOptions{})
	require.NoError(t, err)
}

// The tree has three levels, and the trimmer removes the keys of one round during the next.
func TestLargeDeletesAreOneOrderedRevisionBesideTrimming(t *testing.T) {
	const leaseCount, keySpace = 6, 100_000
	store, random, leaseIDs := newTestStore(t, Config{BatchKeys: 8}), rand.New(rand.NewPCG(1, 0)), map[string]int64{}
	formatKey := func(number int) string { return fmt.Sprintf("%06d", number) }
	for round := range 3 * leaseCount {
		for range 4000 {
			key := formatKey(random.IntN(keySpace))
			leaseIDs[key] = random.Int64N(leaseCount + 1)
			store.putWithLease(t, key, leaseIDs[key])
		}
		isRevocation, leaseID, first := round%3 != 0, 1+random.Int64N(leaseCount), random.IntN(keySpace/2)
		keys := keyrange.Range{Key: []byte(formatKey(first)), End: []byte(formatKey(first + keySpace/3))}
		expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(leaseIDs)), func(key string) bool {
			return isRevocation && leaseIDs[key] != leaseID || !isRevocation && !keys.Contains([]byte(key))
		})
		revision := store.Revision()
		require.NoError(t, store.Compact(revision))
		var group sync.WaitGroup
		group.Go(store.trim)
		if isRevocation {
			if count := store.CountLeaseKeys(leaseID); count != len(expectedKeys) {
				t.Errorf("CountLeaseKeys(%d) = %d, expected %d", leaseID, count, len(expectedKeys))
			}
			group.Go(func() {
				for count := len(expectedKeys); count > 0; count = len(store.GetLeaseKeys(leaseID)) {
					if count != len(expectedKeys) {
						t.Errorf("GetLeaseKeys(%d) has %d keys during the revocation, expected %d or 0", leaseID, count, len(expectedKeys))
						return
					}
				}
			})
			store.DeleteLeaseKeys(leaseID)
		} else {
			store.mustApply(t, makeDelete(string(keys.Key), string(keys.End)))
		}
		group.Wait()
		events, _, err := store.ReadChanges(ChangeQuery{FromRevision: revision + 1})
		require.NoError(t, err)
		var deletedKeys []string
		for _, event := range events {
			deletedKeys = append(deletedKeys, string(event.Kv.Key))
			delete(leaseIDs, string(event.Kv.Key))
		}
		remaining, err := store.Range(&pb.RangeRequest{Key: []byte("0"), RangeEnd: []byte("1"), CountOnly: true})
		require.NoError(t, err)
		if store.Revision() != revision+1 || !slices.Equal(deletedKeys, expectedKeys) || remaining.Count != int64(len(leaseIDs)) {
			t.Fatalf("round %d: %d revisions deleted %d keys and left %d; expected 1 revision, %d keys in key order and %d left",
				round, store.Revision()-revision, len(deletedKeys), remaining.Count, len(expectedKeys), len(leaseIDs))
		}
	}
}

func TestLeaseCoverageMatchesCheckOfEachKey(t *testing.T) {
	store, random := newTestStore(t, Config{}), rand.New(rand.NewPCG(2, 0))
	drawKey := func() (key []byte) {
		for range 1 + random.IntN(3) {
			key = append(key, []byte{0, 1, 0xff}[random.IntN(3)])
		}
		return key
	}
	for range 50_000 {
		store.putWithLease(t, string(drawKey()), random.Int64N(20))
		leaseID, permitted := 1+random.Int64N(19), keyrange.Range{Key: drawKey(), End: drawKey()}
		isCovered := func(keys keyrange.Range) bool {
			return permitted.Contains(keys.Key) && (keys.IsSingleKey() || permitted.IsUnbounded() || !keys.IsUnbounded() && string(keys.End) <= string(permitted.End))
		}
		keys := store.GetLeaseKeys(leaseID)
		expected := !slices.ContainsFunc(keys, func(key []byte) bool { return !permitted.Contains(key) })
		if actual := store.AreLeaseKeysCovered(leaseID, Coverage{Contains: isCovered, ID: random.Uint64(), Cost: 1}); actual != expected {
			t.Fatalf("coverage of keys %q by %q = %t, expected %t", keys, permitted, actual, expected)
		}
	}
}

func TestLeaseWithCommonPrefixNeedsOneCoverageCheck(t *testing.T) {
	store := newTestStore(t, Config{})
	for number := range 1000 {
		store.putWithLease(t, fmt.Sprint("/events/", number), 1)
	}
	var checked []string
	store.AreLeaseKeysCovered(1, Coverage{Cost: 1, Contains: func(keys keyrange.Range) bool {
		checked = append(checked, string(keys.Key), string(keys.End))
		return true
	}})
	if expected := []string{"/events/", "/events0"}; !slices.Equal(checked, expected) {
		t.Fatalf("checked %d ranges, expected only %q", len(checked)/2, expected)
	}
}
