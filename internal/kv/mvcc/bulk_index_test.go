package mvcc

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestBuilderOrdersKeysOfSeveralGroups(t *testing.T) {
	const keyCount = 10 * sortPartitionKeys
	for _, ascendingCount := range []int{0, keyCount / 2, keyCount} {
		keyIndexes := make([]int, keyCount)
		for i := range keyIndexes {
			keyIndexes[i] = i
		}
		shuffled := keyIndexes[ascendingCount:]
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		store := New(Config{})
		defer store.Close()
		builder, revision := store.NewBuilder(nil), int64(1)
		expected := make([][]Version, keyCount)
		for _, keyIndex := range keyIndexes {
			key := fmt.Appendf(nil, "key/%06d", keyIndex)
			revision++
			expected[keyIndex] = []Version{{Key: key, Value: fmt.Appendf(nil, "%0200d", keyIndex), CreateRevision: revision, ModRevision: revision, Version: 1}}
			if keyIndex%4 == 0 {
				revision++
				expected[keyIndex] = append(expected[keyIndex], Version{Key: key, ModRevision: revision, IsTombstone: true})
			}
			for _, version := range expected[keyIndex] {
				require.NoError(t, builder.Add(version))
			}
		}
		require.NoError(t, builder.Finish(revision, noCompaction))
		view := store.OpenView()
		defer view.Close()
		var actual []Version
		require.NoError(t, view.ScanVersions(true, func(version Version) error {
			actual = append(actual, version)
			return nil
		}))
		if !reflect.DeepEqual(actual, slices.Concat(expected...)) {
			t.Errorf("ascendingCount = %d: the %d scanned versions differ from the added ones", ascendingCount, len(actual))
		}
		if liveCount := store.tree.countLiveBelow([]byte("l")); liveCount != keyCount*3/4 {
			t.Errorf("ascendingCount = %d: liveCount = %d, expected %d", ascendingCount, liveCount, keyCount*3/4)
		}
		for keyIndex, versions := range expected {
			if store.findKey(versions[0].Key) == 0 || store.findChange(changeID{revision: versions[0].ModRevision}) == nil {
				t.Fatalf("ascendingCount = %d: a hash index lacks key %d", ascendingCount, keyIndex)
			}
		}
	}
}

func TestBuilderRejectsRepeatedChange(t *testing.T) {
	for _, keys := range [][]string{{"a", "a"}, {"a", "b"}, {"b", "a"}} {
		store := New(Config{})
		defer store.Close()
		builder := store.NewBuilder(nil)
		for _, key := range keys {
			require.NoError(t, builder.Add(Version{Key: []byte(key), CreateRevision: 2, ModRevision: 2, Version: 1}))
		}
		if err := builder.Finish(2, noCompaction); err == nil || !strings.Contains(err.Error(), "repeats revision 2") {
			t.Errorf("keys = %q: err = %v, expected a repeated revision", keys, err)
		}
	}
}

func TestSortChangesMatchesComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, span := range []int64{1, 200, 100_000, maxRevision / 2} {
		changes := make([]changeID, 20_000)
		for i := range changes {
			changes[i] = changeID{1 + random.Int64N(2)*1e12 + random.Int64N(span), random.Uint32()}
		}
		expected := slices.SortedFunc(slices.Values(changes), changeID.compare)
		require.NoError(t, sortChanges(changes, t.Context().Err))
		if !slices.Equal(changes, expected) {
			t.Errorf("span = %d: the changes are out of order", span)
		}
	}
}
