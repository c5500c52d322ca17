package mvcc

import (
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

// transferWithPlaceholders sends the one chunk of request to s, as a catch-up does if its sources lack values.
func (s testStore) transferWithPlaceholders(t testing.TB, source testStore, request ChunkRequest) {
	t.Helper()
	view := source.OpenView()
	defer view.Close()
	chunk, _, err := view.AppendTransferChunk(nil, &request, 1<<20)
	require.NoError(t, err)
	_, _, err = decodeChunk(chunk, 0, &entryScratch{})
	if rejection, isRejected := errors.AsType[*ChunkValueError](err); isRejected {
		chunk = rejection.InsertPlaceholders(chunk)
	}
	address, _ := s.log.write(chunk)
	if request.IsHistory {
		require.NoError(t, s.transfer.BackfillChunk(chunk, address))
		return
	}
	require.NoError(t, s.transfer.ImportChunk(chunk, address, true))
	require.NoError(t, s.transfer.FinishImport(view.Revision(), view.CompactRevision(), view.Hash(), func() {}))
}

func (s testStore) backfillWithPlaceholders(t testing.TB, source testStore) {
	t.Helper()
	request, _ := s.transfer.MakeHistoryRequest()
	s.transferWithPlaceholders(t, source, request)
}

func (s testStore) compactAllHistory(t testing.TB) {
	s.mustApply(t, makePut("other", ""))
	require.NoError(t, s.Compact(s.Revision()))
	s.trim()
}

func (s testStore) requireValueAt(t testing.TB, key string, revision int64, expected string) {
	t.Helper()
	response, err := s.Range(&pb.RangeRequest{Key: []byte(key), Revision: revision})
	if err != nil || string(response.Kvs[0].Value) != expected {
		t.Fatalf("key %q at revision %d has response %v and error %v, expected %q", key, revision, response, err, expected)
	}
}

// Bug 896.
func TestImportKeepsOwnCopyOfRepeatedValue(t *testing.T) {
	for _, test := range []struct{ overwriteCount, repeatCount int }{{0, 1}, {0, 1000}, {1, 1}, {1, maxRepeatCount}, {1, maxRepeatCount + 1}, {1, 1000}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			source, receiver := newTestStore(t, Config{}), newTestStore(t, Config{})
			for _, store := range []testStore{source, receiver} {
				for range test.overwriteCount {
					store.mustApply(t, makePut("a", "first"))
				}
				store.mustApply(t, makePut("a", "value-a"))
			}
			for range test.repeatCount {
				source.mustApply(t, makeIgnoreValuePut("a"))
			}
			source.compactAllHistory(t)
			source, receiver = source.restart(t).corruptValue("value-a"), receiver.restart(t)
			// The first importer has no copy, and passes on which versions are equal.
			empty := newTestStore(t, Config{})
			empty.transferWithPlaceholders(t, source, empty.transfer.MakeImportRequest())
			receiver.transferWithPlaceholders(t, empty, receiver.transfer.MakeImportRequest())
			receiver.restart(t).requireValue(t, "a", "value-a")
			source.SetPeers(testPeers{empty.Store, receiver.Store})
			source.requireValue(t, "a", "value-a")
		})
	}
}

func TestImportDoesNotKeepOtherValueWithEqualDigest(t *testing.T) {
	first, second := appendOwnChecksum("first"), appendOwnChecksum("other")
	for _, repeatCount := range []int{0, 1, maxRepeatCount, maxRepeatCount + 1, 1000} {
		source, receiver := newTestStore(t, Config{}), newTestStore(t, Config{})
		receiver.mustApply(t, makePut("a", first))
		source.mustApply(t, makePut("a", first))
		source.mustApply(t, makePut("a", second))
		for range repeatCount {
			source.mustApply(t, makeIgnoreValuePut("a"))
		}
		receiver.transferWithPlaceholders(t, source.restart(t).corruptValue(second), receiver.transfer.MakeImportRequest())
		_, err := receiver.getValue("a")
		requireValueError(t, err, "a", false)
	}
}

func TestBackfillKeepsOwnCopyOfRepeatedValue(t *testing.T) {
	source, receiver := newRestartedStore(t), newRestartedStore(t)
	source.mustApply(t, makeIgnoreValuePut("a"))
	repeatedRevision := source.Revision()
	source.mustApply(t, makePut("a", "new"))
	source = source.restart(t).corruptValue("value-a")
	receiver.transferWithPlaceholders(t, source, receiver.transfer.MakeImportRequest())
	receiver.backfillWithPlaceholders(t, source)
	receiver.restart(t).requireValueAt(t, "a", repeatedRevision, "value-a")
}

func TestBackfillTakesRepeatedValueFromLaterVersion(t *testing.T) {
	source, receiver := newRestartedStore(t), newTestStore(t, Config{})
	firstRevision := source.Revision()
	source.mustApply(t, makeIgnoreValuePut("a"))
	receiver.transferWithPlaceholders(t, source, receiver.transfer.MakeImportRequest())
	receiver.backfillWithPlaceholders(t, source.restart(t).corruptValue("value-a"))
	receiver.restart(t).requireValueAt(t, "a", firstRevision, "value-a")
}

func TestEncodedRepeatCountIsExactAndNeverTooHighForTheEarlierRelease(t *testing.T) {
	for _, count := range []uint32{0, maxRepeatCount, maxRepeatCount + 1, 511, 1 << 24, maxLongRepeatCount} {
		encoded := encodeRepeatCount(count)
		if lowByte := uint8(encoded); decodeRepeatCount(encoded) != count || uint32(lowByte) > min(count, maxRepeatCount) {
			t.Errorf("the count %d is encoded as %#x, and decoded as %d", count, encoded, decodeRepeatCount(encoded))
		}
	}
}

func TestCompactionFreesLongRepeatCounts(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "first"))
	store.mustApply(t, makePut("a", "second"))
	for range 2 * maxRepeatCount {
		store.mustApply(t, makeIgnoreValuePut("a"))
	}
	store.mustApply(t, makePut("a", "third"))
	store.mustApply(t, makePut("a", "fourth"))
	store.compactAllHistory(t)
	for change := range store.repeatCountTable.longCounts.Range {
		t.Fatalf("the count of the compacted change %v remains", change)
	}
}
