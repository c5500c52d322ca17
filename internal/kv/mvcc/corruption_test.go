package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

// testPeers calls other stores directly. A nil store does not answer.
type testPeers []*Store

func (p testPeers) ListPeers() (ids []uint64, isComplete bool) {
	for id := range p {
		ids = append(ids, uint64(id))
	}
	return ids, true
}

func (p testPeers) FetchValues(peer uint64, request []byte) ([]byte, error) {
	if p[peer] == nil {
		return nil, errors.New("connection refused")
	}
	return p[peer].ServeValues(request)
}

type failingReader struct{ err error }

func (r failingReader) ReadValue(uint64, []byte) error { return r.err }

// newRestartedStore returns a store whose values, "value-a" and "value-b", are only in its log.
func newRestartedStore(t testing.TB) testStore {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "value-a"))
	store.mustApply(t, makePut("b", "value-b"))
	return store.restart(t)
}

func (s testStore) corruptValue(value string) testStore {
	s.log.data[bytes.Index(s.log.data, []byte(value))] ^= 1
	return s
}

func (s testStore) getValue(key string) (string, error) {
	response, err := s.Range(&pb.RangeRequest{Key: []byte(key)})
	if err != nil {
		return "", err
	}
	return string(response.Kvs[0].Value), nil
}

func (s testStore) requireValue(t testing.TB, key, expected string) {
	t.Helper()
	if actual, err := s.getValue(key); err != nil || actual != expected {
		t.Fatalf("key %q has value %q and error %v, expected %q", key, actual, err, expected)
	}
}

func (s testStore) loadValues(t testing.TB) {
	for s.Stats().IsLoadingValues {
		_, err := s.LoadValuesStep()
		require.NoError(t, err)
	}
}

func (s testStore) repair(t testing.TB) {
	relocator := s.NewRelocator(func(uint64) bool { return false }, s.log.write)
	for isDone := false; !isDone; {
		var err error
		isDone, err = relocator.Step()
		require.NoError(t, err)
	}
}

func requireValueError(t testing.TB, err error, key string, isLost bool) {
	t.Helper()
	if actual, ok := errors.AsType[*ValueError](err); !ok || string(actual.Key) != key || actual.IsLost != isLost || !errors.Is(err, ErrCorrupted) {
		t.Fatalf("error = %v, expected a damaged value of key %q with IsLost=%t", err, key, isLost)
	}
}

func makeIgnoreValuePut(key string) *pb.RequestOp {
	operation := makePut(key, "")
	operation.GetRequestPut().IgnoreValue = true
	return operation
}

func makeValueCompare(key string, result pb.Compare_CompareResult, operand string) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte(key), Target: pb.Compare_VALUE, Result: result, TargetUnion: &pb.Compare_Value{Value: []byte(operand)}}}}
}

func TestIgnoreValuePutAtAnyStepOfLoadingBecomesResident(t *testing.T) {
	const keyCount = 40
	for stepCount, isLoading := 0, true; isLoading; stepCount++ {
		store := newTestStore(t, Config{BatchKeys: 2})
		for i := range 2 * keyCount {
			store.mustApply(t, makePut(fmt.Sprint(i%keyCount), "value"))
		}
		store = store.restart(t)
		// New versions then reuse records that the loader may have passed.
		store.mustApply(t, makePut("other", ""))
		require.NoError(t, store.Compact(store.Revision()))
		store.trim()
		for range stepCount {
			_, err := store.LoadValuesStep()
			require.NoError(t, err)
		}
		isLoading = store.Stats().IsLoadingValues
		for i := range keyCount {
			store.mustApply(t, makeIgnoreValuePut(fmt.Sprint(i)))
		}
		store.loadValues(t)
		clear(store.log.data)
		for i := range keyCount {
			store.requireValue(t, fmt.Sprint(i), "value")
		}
	}
}

func TestTransientReadErrorIsNotCorruption(t *testing.T) {
	store := newRestartedStore(t)
	store.config.OnCorruption = func(_ uint64, cause error) { t.Errorf("OnDamage was called with %v", cause) }
	store.SetPeers(NoPeers{})
	store.config.Values = failingReader{syscall.EMFILE}
	_, err := store.getValue("a")
	for _, err := range []error{err, store.PrepareTxn(AppendTxn(nil, makeValueCompare("a", pb.Compare_EQUAL, "x")), DigestAssumesEquality, CompareHints{})} {
		if !errors.Is(err, syscall.EMFILE) || errors.Is(err, ErrCorrupted) || store.Stats().CorruptedValues != 0 {
			t.Errorf("error = %v with %d damaged values, expected only %v", err, store.Stats().CorruptedValues, syscall.EMFILE)
		}
	}
	store.config.Values = store.log
	store.requireValue(t, "a", "value-a")
}

func TestStoresRepairEachOther(t *testing.T) {
	first, second := newRestartedStore(t).corruptValue("value-a"), newRestartedStore(t).corruptValue("value-b")
	first.SetPeers(testPeers{nil, second.Store})
	second.SetPeers(testPeers{first.Store})
	for _, store := range []testStore{first, second} {
		store.requireValue(t, "a", "value-a")
		store.requireValue(t, "b", "value-b")
	}
	for _, store := range []testStore{first, second} {
		store.repair(t)
		if store.Stats().CorruptedValues != 0 || store.Stats().RepairedValues != 1 {
			t.Errorf("stats = %+v, expected one repaired value", store.Stats())
		}
		restarted := store.restart(t)
		restarted.requireValue(t, "a", "value-a")
		restarted.requireValue(t, "b", "value-b")
	}
}

func TestValueIsLostOnlyIfEveryPeerHasCorruption(t *testing.T) {
	store, peer := newRestartedStore(t).corruptValue("value-a"), newRestartedStore(t).corruptValue("value-a")
	exhausted, different := newRestartedStore(t), newTestStore(t, Config{})
	exhausted.config.Values = failingReader{syscall.EMFILE}
	different.mustApply(t, makePut("a", "value-x"))
	for _, other := range []*Store{nil, newTestStore(t, Config{}).Store, exhausted.Store, different.Store, peer.Store} {
		store.SetPeers(testPeers{peer.Store, other})
		_, err := store.getValue("a")
		requireValueError(t, err, "a", other == peer.Store)
	}
	store.loadValues(t)
	store.repair(t)
	store.requireValue(t, "b", "value-b")
	requireRemedy := func(expected string) {
		t.Helper()
		if values := store.ListUnavailableValues(); len(values) != 1 || !strings.Contains(values[0].Error(), expected) {
			t.Fatalf("unavailable values = %v, expected one that names %q", values, expected)
		}
	}
	requireRemedy("`etcdctl put a VALUE` or `etcdctl del a`")
	store.mustApply(t, makePut("a", "new"))
	store.mustApply(t, makePut("a", "newer"))
	requireRemedy("etcdctl compaction 5")
	require.NoError(t, store.Compact(5))
	store.trim()
	if store.HasUnloadedValues() || store.Stats().UnavailableValues != 0 || store.ListUnavailableValues() != nil {
		t.Errorf("stats = %+v after the compaction, expected no damaged value", store.Stats())
	}
}

func TestValueThatAPeerSuppliesLaterBecomesResident(t *testing.T) {
	store, peer := newRestartedStore(t).corruptValue("value-a"), newRestartedStore(t)
	store.loadValues(t)
	store.mustApply(t, makeIgnoreValuePut("a"))
	peer.mustApply(t, makeIgnoreValuePut("a"))
	store.SetPeers(testPeers{peer.Store})
	store.repair(t)
	store.SetPeers(nil)
	clear(store.log.data)
	store.requireValue(t, "a", "value-a")
}

func TestPeerValueOfAnotherCompressorIsAdopted(t *testing.T) {
	value := bytes.Repeat([]byte("value"), 100)
	expected, digest := appendStoredValue(nil, value)
	raw := append([]byte{0, 0, 0, 0, codecRaw}, value...)
	littleEndian.PutUint32(raw, crc32.Update(digest, castagnoli, raw[checksumBytes:]))
	it := item{record: versionRecord{length: uint32(len(expected)), digest: digest}}
	it.adoptValue(raw)
	if !bytes.Equal(it.stored, expected) {
		t.Errorf("stored = %x, expected %x", it.stored, expected)
	}
}

func TestCheckTxnRejectsOnlyWhatNeedsTheValue(t *testing.T) {
	store := newRestartedStore(t).corruptValue("value-b")
	store.SetPeers(NoPeers{})
	store.loadValues(t)
	withPrevious, deleteWithPrevious := makePut("b", "x"), makeDelete("a", "c")
	withPrevious.GetRequestPut().PrevKv, deleteWithPrevious.GetRequestDeleteRange().PrevKv = true, true
	makeGet := func(limit int64, isKeysOnly bool) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("c"), Limit: limit, KeysOnly: isKeysOnly}}}
	}
	compare := makeNested(makeValueCompare("b", pb.Compare_EQUAL, "x"))
	for operation, isRejected := range map[*pb.RequestOp]bool{
		withPrevious: true, deleteWithPrevious: true, makeIgnoreValuePut("b"): true, makeGet(0, false): true, compare: true,
		makeNested(&pb.TxnRequest{Failure: []*pb.RequestOp{compare}}):           true,
		makeNested(&pb.TxnRequest{Failure: []*pb.RequestOp{makeGet(0, false)}}): false,
		makePut("b", "x"): false, makeDelete("a", "c"): false, makeIgnoreValuePut("a"): false, makeGet(1, false): false, makeGet(0, true): false,
	} {
		if err := store.CheckTxn(AppendTxn(nil, &pb.TxnRequest{Success: []*pb.RequestOp{operation}})); errors.Is(err, ErrCorrupted) != isRejected {
			t.Errorf("operation %v: error = %v, expected isRefused=%t", operation, err, isRejected)
		}
	}
}

func TestCommittedCompareOfLostValueUsesItsDigest(t *testing.T) {
	for _, test := range []struct {
		result           pb.Compare_CompareResult
		operand          string
		holds, isDecided bool
	}{
		{pb.Compare_EQUAL, "value-a", true, true}, {pb.Compare_EQUAL, "walue-a", false, true},
		{pb.Compare_NOT_EQUAL, "value-a", false, true}, {pb.Compare_NOT_EQUAL, "x", true, true},
		{pb.Compare_GREATER, "value-a", false, true}, {pb.Compare_GREATER, "", true, true}, {pb.Compare_LESS, "", false, true},
		{pb.Compare_GREATER, "x", false, false}, {pb.Compare_LESS, "x", false, false},
	} {
		store := newRestartedStore(t).corruptValue("value-a")
		encoded := AppendTxn(nil, makeValueCompare("a", test.result, test.operand))
		requireValueError(t, store.PrepareTxn(encoded, DigestAssumesEquality, CompareHints{}), "a", false)
		store.SetPeers(NoPeers{})
		requireValueError(t, store.PrepareTxn(encoded, DigestUnused, CompareHints{}), "a", true)
		if err := store.PrepareTxn(encoded, DigestAssumesEquality, CompareHints{}); (err == nil) != test.isDecided {
			t.Errorf("%+v: error = %v", test, err)
		} else if err == nil && store.applyCompare(t, encoded, DigestAssumesEquality) != test.holds {
			t.Errorf("%+v: the compare has the opposite result", test)
		}
		if err := store.PrepareTxn(encoded, DigestProvesInequality, CompareHints{}); (err == nil) != (test.isDecided && test.operand != "value-a") {
			t.Errorf("%+v: error = %v with DigestProvesInequality", test, err)
		}
	}
}

func (s testStore) applyCompare(t testing.TB, encoded []byte, policy DigestPolicy) (holds bool) {
	t.Helper()
	result, err := s.ApplyTxn(encoded, 0, ApplyOptions{NeedsResponse: true, DigestPolicy: policy})
	require.NoError(t, err)
	response, err := result.Response()
	require.NoError(t, err)
	return response.Succeeded
}

// Release 0.2.0 logs a value that was corrupted in transit, serves it and compares it.
func TestValueCorruptedInItsEntryIsComparedButNotServed(t *testing.T) {
	store, intact := newTestStore(t, Config{}), newTestStore(t, Config{})
	store.SetPeers(NoPeers{})
	intact.mustApply(t, makePut("a", "count=1"))
	encoded := bytes.Replace(intact.log.data, []byte("count=1"), []byte("count=3"), 1)
	address, _ := store.log.write(encoded)
	_, err := store.ApplyTxn(encoded, address, ApplyOptions{})
	require.NoError(t, err)
	if store.Hash() != intact.Hash() {
		t.Errorf("hash = %x, expected %x", store.Hash(), intact.Hash())
	}
	store.mustApply(t, makeIgnoreValuePut("a"))
	_, err = store.getValue("a")
	requireValueError(t, err, "a", true)
	compare := AppendTxn(nil, makeValueCompare("a", pb.Compare_EQUAL, "count=3"))
	require.NoError(t, store.PrepareTxn(compare, DigestUnused, CompareHints{}))
	if !store.applyCompare(t, compare, DigestUnused) {
		t.Error("the compare fails, but it holds in release 0.2.0")
	}
}

func TestCatchUpTransfersPlaceholderForUnavailableValue(t *testing.T) {
	source, receiver := newRestartedStore(t).corruptValue("value-a"), newTestStore(t, Config{})
	view, request := source.OpenView(), receiver.transfer.MakeImportRequest()
	defer view.Close()
	chunk, _, err := view.AppendTransferChunk(nil, &request, 1<<20)
	require.NoError(t, err)
	rejection, isRejected := errors.AsType[*ChunkValueError](receiver.transfer.ImportChunk(chunk, 0, true))
	if !isRejected {
		t.Fatal("a chunk without a value was not rejected")
	}
	chunk = rejection.InsertPlaceholders(chunk)
	address, _ := receiver.log.write(chunk)
	require.NoError(t, receiver.transfer.ImportChunk(chunk, address, true))
	require.NoError(t, receiver.transfer.FinishImport(view.Revision(), view.CompactRevision(), view.Hash(), func() {}))
	for _, store := range []testStore{receiver.restart(t), receiver} {
		_, err = store.getValue("a")
		requireValueError(t, err, "a", false)
		store.requireValue(t, "b", "value-b")
	}
	receiver.SetPeers(testPeers{newRestartedStore(t).Store})
	receiver.repair(t)
	receiver.restart(t).requireValue(t, "a", "value-a")
}

// fuzzedPeer records a request and gives a fixed response.
type fuzzedPeer struct {
	testPeers
	request, response []byte
}

func (p *fuzzedPeer) FetchValues(_ uint64, request []byte) ([]byte, error) {
	p.request = request
	return p.response, nil
}

func FuzzValueFetch(f *testing.F) {
	fetchValue := func(t testing.TB, response []byte) (request []byte) {
		store, peer := newRestartedStore(t).corruptValue("value-a"), &fuzzedPeer{testPeers: testPeers{nil}, response: response}
		store.SetPeers(peer)
		if value, err := store.getValue("a"); err == nil && value != "value-a" {
			t.Fatalf("value = %q after the response %x", value, response)
		}
		return peer.request
	}
	request := fetchValue(f, nil)
	response, err := newRestartedStore(f).ServeValues(request)
	require.NoError(f, err)
	f.Add(request, response)
	f.Fuzz(func(t *testing.T, request, response []byte) {
		fetchValue(t, response)
		if response, err := newRestartedStore(t).corruptValue("value-b").ServeValues(request); err == nil {
			fetchValue(t, response)
		}
	})
}

// appendOwnChecksum gives all its results the same digest, as does any common prefix for those of one length.
func appendOwnChecksum(value string) string {
	return string(littleEndian.AppendUint32([]byte(value), crc32.Checksum([]byte(value), castagnoli)))
}

func TestCompareOfValueEvictedAfterPrepareTxnReadsTheDisk(t *testing.T) {
	store := newTestStore(t, Config{})
	value, colliding := "header"+appendOwnChecksum("first"), "header"+appendOwnChecksum("other")
	store.mustApply(t, makePut("a", value))
	encoded := AppendTxn(nil, makeValueCompare("a", pb.Compare_EQUAL, colliding))
	require.NoError(t, store.PrepareTxn(encoded, DigestAssumesEquality, CompareHints{}))
	store.getResidentValue(store.getLatest(store.findKey([]byte("a"))))[storedHeaderBytes] ^= 1
	store.requireValue(t, "a", value)
	if store.applyCompare(t, encoded, DigestAssumesEquality) {
		t.Error("the value equals a different operand with the same digest")
	}
}

func TestDigestDoesNotDecideCompareOfValuesThatEndInTheirChecksum(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", appendOwnChecksum("first")))
	store = store.restart(t).corruptValue("first")
	store.SetPeers(NoPeers{})
	requireValueError(t, store.PrepareTxn(AppendTxn(nil, makeValueCompare("a", pb.Compare_EQUAL, appendOwnChecksum("second"))), DigestAssumesEquality, CompareHints{}), "a", true)
}

func TestReadableHistoryStartsAfterUnavailableValue(t *testing.T) {
	store := newRestartedStore(t).corruptValue("value-a")
	store.loadValues(t)
	store.mustApply(t, makePut("a", "new"))
	store.mustApply(t, makePut("b", "new"))
	view := store.OpenView()
	defer view.Close()
	for expected, peers := range map[int64]Peers{view.Revision(): NoPeers{}, view.CompactRevision(): testPeers{newRestartedStore(t).Store}} {
		store.SetPeers(peers)
		start, _, err := view.FindReadableHistoryStart()
		if err != nil || start != expected {
			t.Fatalf("start = %d with error %v, expected %d", start, err, expected)
		}
		require.NoError(t, view.ScanVersionsFrom(start, func(Version) error { return nil }))
	}
}

// A failed fetch by another goroutine must not interrupt an entry that PrepareTxn has admitted.
func TestCompareOfLostValueIsDecidedAfterPeerBecomesUnreachable(t *testing.T) {
	store := newRestartedStore(t).corruptValue("value-a")
	encoded := AppendTxn(nil, makeValueCompare("a", pb.Compare_EQUAL, "value-a"))
	store.SetPeers(NoPeers{})
	require.NoError(t, store.PrepareTxn(encoded, DigestAssumesEquality, CompareHints{}))
	store.SetPeers(testPeers{nil})
	store.repair(t)
	if !store.applyCompare(t, encoded, DigestAssumesEquality) {
		t.Error("the compare fails")
	}
}

func TestRemedyHasTheKeyAsOneLiteralArgument(t *testing.T) {
	for key, expected := range map[string]string{
		"/a/$(id)": "`etcdctl del '/a/$(id)'`", "/a/`id`'": "`etcdctl del $'/a/\\140id\\140\\047'`", "--prefix": "`etcdctl del -- --prefix`", "a\x00b": "with a client library",
	} {
		if text := (&ValueError{Key: []byte(key), IsLost: true}).Error(); !strings.Contains(text, expected) {
			t.Errorf("the error for key=%q is %q, expected it to have %q", key, text, expected)
		}
	}
}
