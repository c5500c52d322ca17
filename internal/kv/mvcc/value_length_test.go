package mvcc

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/testing/require"
)

const compressibleKeyCount, compressibleValueBytes = 60, 100_000

// forEachUnloadedStore runs check on stores whose values are only on the disk. The first half of the keys
// has a revision each, and the second half shares one. reference has the same values in memory.
func forEachUnloadedStore(t *testing.T, check func(t *testing.T, store, reference testStore)) {
	fillStore := func(config Config) testStore {
		store := newTestStore(t, config)
		var puts []*pb.RequestOp
		for i := range compressibleKeyCount {
			put := makePut(fmt.Sprintf("key/%02d", i), strings.Repeat(fmt.Sprintf("%02d", i), compressibleValueBytes/2))
			puts = append(puts, put)
			if i < compressibleKeyCount/2 || i == compressibleKeyCount-1 {
				store.mustApply(t, puts...)
				puts = nil
			}
		}
		return store
	}
	reference, evicted := fillStore(Config{}), fillStore(Config{})
	for id := range evicted.versions.length {
		evicted.evictValue(evicted.versions.get(id))
	}
	t.Run("evicted", func(t *testing.T) { check(t, evicted, reference) })
	t.Run("restarted", func(t *testing.T) { check(t, reference.restart(t), reference) })
	t.Run("restarted without lengths", func(t *testing.T) { check(t, reference.restartWithoutLengths(t), reference) })
}

func TestCheckpointKeepsTheLengthsOfUnreadValues(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("key/0", strings.Repeat("v", compressibleValueBytes)))
	for restartCount := 1; restartCount <= 2; restartCount++ {
		store = store.restart(t)
		if measuredBytes := store.MeasureRange(nil, newPrefixRequest()).MemoryBytes; measuredBytes < compressibleValueBytes {
			t.Errorf("restartCount=%d: measured %d bytes, expected at least %d", restartCount, measuredBytes, compressibleValueBytes)
		}
	}
}

func newPrefixRequest() *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0")}
}

func TestRangeOfUnloadedValuesStaysWithinItsReservation(t *testing.T) {
	forEachUnloadedStore(t, func(t *testing.T, store, _ testStore) {
		const minBytes = compressibleKeyCount * compressibleValueBytes
		if measuredBytes := store.MeasureRange(nil, newPrefixRequest()).GetTotalBytes(); measuredBytes < minBytes {
			_, err := store.RangeInto(&Scratch{MaxResponseBytes: measuredBytes}, newPrefixRequest())
			if excess, isExceeded := errors.AsType[*ReservationError](err); !isExceeded || excess.MinCost.MemoryBytes < minBytes {
				t.Fatalf("a read of %d bytes with a reservation of %d ended with %v", minBytes, measuredBytes, err)
			}
		}
		measuredBytes := store.MeasureRange(nil, newPrefixRequest()).GetTotalBytes()
		if _, err := store.RangeInto(&Scratch{MaxResponseBytes: measuredBytes}, newPrefixRequest()); err != nil || measuredBytes < minBytes {
			t.Fatalf("measured %d bytes, expected at least %d; the read ended with %v", measuredBytes, minBytes, err)
		}
	})
}

func TestPreviousValuesOnDiskAreMeasuredUncompressed(t *testing.T) {
	forEachUnloadedStore(t, func(t *testing.T, store, reference testStore) {
		result, err := store.ApplyTxn(AppendDeleteRange(nil, &pb.DeleteRangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), PrevKv: true}), 0, ApplyOptions{NeedsResponse: true})
		require.NoError(t, err)
		reservedBytes := result.MeasureResponse().MemoryBytes
		if result.FetchValueLengths() {
			reservedBytes = result.MeasureResponse().MemoryBytes
		}
		if reservedBytes < compressibleKeyCount*compressibleValueBytes {
			t.Errorf("reserved %d bytes for %d values of %d", reservedBytes, compressibleKeyCount, compressibleValueBytes)
		}
		response, err := result.Response()
		require.NoError(t, err)
		expected, err := reference.Range(newPrefixRequest())
		requireSameOutcome(t, nil, &pb.RangeResponse{Kvs: response.Responses[0].GetResponseDeleteRange().PrevKvs}, &pb.RangeResponse{Kvs: expected.Kvs}, nil, err)
	})
}

func TestCompressedCopyIsMeasuredSeparately(t *testing.T) {
	forEachUnloadedStore(t, func(t *testing.T, store, reference testStore) {
		_, err := store.Range(newPrefixRequest()) // It records the lengths.
		require.NoError(t, err)
		costs := map[string]Cost{
			"range": store.MeasureRange(nil, newPrefixRequest()),
			"txn":   store.MeasureTxn(nil, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: newPrefixRequest()}}}}),
		}
		result, err := store.ApplyTxn(AppendDeleteRange(nil, &pb.DeleteRangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), PrevKv: true}), 0, ApplyOptions{NeedsResponse: true})
		require.NoError(t, err)
		costs["delete"] = result.MeasureResponse()
		expectedBytes, expectedReadBytes := reference.MeasureRange(nil, newPrefixRequest()).MemoryBytes, reference.Stats().ResidentBytes
		for name, cost := range costs {
			if cost.MemoryBytes != expectedBytes || cost.ReadBytes != expectedReadBytes {
				t.Errorf("%s: cost is %+v, expected MemoryBytes %d and ReadBytes %d", name, cost, expectedBytes, expectedReadBytes)
			}
		}
	})
}

func TestRangeStreamOfUnloadedValuesHasTheSameChunks(t *testing.T) {
	for _, limit := range []int64{0, 25} {
		forEachUnloadedStore(t, func(t *testing.T, store, reference testStore) {
			describeChunks := func(store testStore) (chunks []string) {
				request := newPrefixRequest()
				request.Limit = limit
				require.NoError(t, store.RangeStream(request, func(chunk *pb.RangeResponse) error {
					chunks = append(chunks, fmt.Sprintln(string(chunk.Kvs[0].Key), len(chunk.Kvs), chunk.Count, chunk.More, chunk.Header.GetRevision()))
					return nil
				}))
				return chunks
			}
			if actual, expected := describeChunks(store), describeChunks(reference); !slices.Equal(actual, expected) || len(expected) < 2 {
				t.Errorf("chunks %q, expected several: %q", actual, expected)
			}
		})
	}
}

func TestChangesOfUnloadedValuesHaveTheSamePages(t *testing.T) {
	for _, query := range []ChangeQuery{{}, {MaxRevisionBytes: 1 << 20}, {Sequence: new(uint32)}, {Ranges: []keyrange.Range{{Key: []byte("key/"), End: []byte("key/20")}}}} {
		forEachUnloadedStore(t, func(t *testing.T, store, reference testStore) {
			describePages := func(store testStore) (pages []string) {
				for query.FromRevision, query.MaxBytes = 1, 350_000; query.FromRevision <= store.Revision(); {
					events, nextRevision, err := store.ReadChanges(query)
					if errors.Is(err, ErrLargeRevision) {
						return append(pages, "large revision")
					}
					require.NoError(t, err)
					page := fmt.Sprint(nextRevision)
					for _, event := range events {
						page += fmt.Sprint(" ", string(event.Kv.Key), "=", len(event.Kv.Value))
					}
					pages, query.FromRevision = append(pages, page), nextRevision
				}
				return pages
			}
			if actual, expected := describePages(store), describePages(reference); !slices.Equal(actual, expected) || len(expected) < 2 {
				t.Errorf("pages %q, expected several: %q", actual, expected)
			}
		})
	}
}
