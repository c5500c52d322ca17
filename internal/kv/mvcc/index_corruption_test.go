package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	corruptionKeyCount = 200
	// corruptionBitCount selects the low bits of a field, whose inversion is likely to give another valid value.
	corruptionBitCount = 7
)

func formatCorruptionKey(index int) string { return fmt.Sprintf("k%03d", index) }

// newCorruptionStore returns a store with inner nodes, version chains, tombstones, and the leases 1 and 2.
func newCorruptionStore(t *testing.T) testStore {
	// A panic can leave the store locked, so no cleanup may close it.
	log := &memoryLog{}
	store := testStore{New(Config{Values: log, BatchKeys: 16, MemoryBytes: 16 << 20}), log}
	for index := range corruptionKeyCount {
		put := makePut(formatCorruptionKey(index), "value")
		put.GetRequestPut().Lease = int64(index % 3)
		for range 1 + index%4 {
			store.mustApply(t, put)
		}
		if index%7 == 0 {
			store.mustApply(t, makeDelete(formatCorruptionKey(index), ""))
		}
	}
	return store
}

// collectResponses runs reads and writes in an order that depends on seed, until the first panic.
func collectResponses(t *testing.T, store testStore, seed uint64) (responses []string, panicValue any) {
	defer func() {
		panicValue = recover()
		for _, blocks := range []*arena{&store.memory, &store.keyBytes, &store.values} {
			blocks.release()
		}
	}()
	recordResponse := func(values ...any) { responses = append(responses, fmt.Sprintln(values...)) }
	addResponse := func(response proto.Message, err error) {
		encoded, _ := proto.Marshal(response)
		recordResponse(string(encoded), err)
	}
	allKeys := makeOpenRange([]byte{0})
	readEvents := func(ranges ...keyrange.Range) {
		events, _, err := store.ReadChanges(ChangeQuery{
			FromRevision: store.CompactRevision(), Ranges: ranges, Select: func(key []byte) (bool, bool) { return key[0] == 'k', true },
		})
		addResponse(&pb.WatchResponse{Events: events}, err)
	}
	steps := []func(){
		func() { addResponse(store.Range(&pb.RangeRequest{Key: allKeys.Key, RangeEnd: allKeys.End})) },
		func() {
			for index := range corruptionKeyCount {
				addResponse(store.Range(&pb.RangeRequest{Key: []byte(formatCorruptionKey(index))}))
			}
		},
		func() {
			for index := 0; index < corruptionKeyCount; index += 9 {
				addResponse(store.Range(&pb.RangeRequest{Key: []byte(formatCorruptionKey(index)), RangeEnd: allKeys.End, CountOnly: true, Revision: int64(2 * index)}))
			}
		},
		func() { readEvents() },
		func() { readEvents(allKeys) },
		func() { recordResponse(fmt.Sprintf("%s", writeCheckpoint(store.OpenView()))) },
		func() { recordResponse(store.GetLeaseKeys(1)) },
		func() {
			recordResponse(store.AreLeaseKeysCovered(1, Coverage{Cost: 1, Contains: func(keys keyrange.Range) bool { return len(keys.Key) > 1 && keys.Key[1] == '0' }}))
		},
		func() { recordResponse(store.DeleteLeaseKeys(1)) },
		func() { addResponse(store.apply(&pb.TxnRequest{Success: []*pb.RequestOp{makeDelete("k040", "k120")}})) },
		func() {
			for index := range corruptionKeyCount {
				store.mustApply(t, makePut(formatCorruptionKey(index)+"/new", "value"))
			}
		},
		func() { recordResponse(store.Compact(store.Revision())); store.trim() },
	}
	for _, index := range append(rand.New(rand.NewPCG(seed, 1)).Perm(len(steps)), 0) {
		steps[index]()
	}
	return responses, nil
}

func selectRandom[T any](random *rand.Rand, elements []T) *T {
	return &elements[random.IntN(len(elements))]
}

// listBitInversions returns, for each field of the index, a function that inverts a bit in one instance of it.
func listBitInversions(s testStore, random *rand.Rand) map[string]func() {
	root, bit := &s.tree.root, random.IntN(corruptionBitCount)
	leaf := *selectRandom(random, root.children)
	keyID := 1 + random.Uint32N(corruptionKeyCount)
	key, version := s.keys.get(keyID), s.versions.get(1+random.Uint32N(s.versions.length-1))
	change, list := s.existenceLog.getChange(random.IntN(s.existenceLog.length)), s.leases.lists[1]
	return map[string]func(){
		"inner count":        func() { selectRandom(random, root.entries).liveCount ^= 1 << bit },
		"inner key ID":       func() { selectRandom(random, root.entries).keyID ^= 1 << bit },
		"child pointer":      func() { root.children[1-min(leaf.indexInParent, 1)] = leaf },
		"leaf count":         func() { selectRandom(random, leaf.entries).liveCount ^= 1 << bit },
		"leaf key ID":        func() { selectRandom(random, leaf.entries).keyID ^= 1 << bit },
		"leaf length":        func() { leaf.entries = leaf.entries[:len(leaf.entries)^1<<(bit%6)] },
		"leaf index":         func() { leaf.indexInParent ^= 1 << bit },
		"leaf ID":            func() { leaf.leafID ^= 1 << bit },
		"leaf deletion":      func() { leaf.deleteRevision ^= 4 << bit },
		"leaf marks":         func() { leaf.marks ^= 1 << bit },
		"key bytes":          func() { *selectRandom(random, s.getKey(keyID)) ^= 1 << bit },
		"key hash":           func() { key.hash ^= 4 << bit },
		"key bucket":         func() { *s.keyIndex.getBucket(key.hash) ^= 1 << bit },
		"key hash link":      func() { key.hashNext ^= 1 << bit },
		"key leaf ID":        func() { key.leafID ^= 1 << bit },
		"latest version":     func() { key.latestID ^= 1 << bit },
		"previous version":   func() { version.previousID ^= 1 << bit },
		"skip link":          func() { version.skipID ^= 1 << bit },
		"mod revision":       func() { version.modRevision ^= 1 << bit },
		"timeline link":      func() { version.timelineNext ^= 1 << bit },
		"timeline bucket":    func() { *s.timeline.getBucket(version.getChangeID().getHash()) ^= 1 << bit },
		"existence delta":    func() { change.delta ^= 1 << bit },
		"existence key ID":   func() { change.keyID ^= 1 << bit },
		"existence revision": func() { change.revision ^= 1 << bit },
		"lease key ID":       func() { *selectRandom(random, list.keyIDs) ^= 1 << bit },
		"lease offset":       func() { s.keys.get(*selectRandom(random, list.keyIDs)).leaseOffset ^= 1 << bit },
		"lease list length":  func() { list.keyIDs = list.keyIDs[:len(list.keyIDs)^1<<(bit%6)]; s.leases.lists[1] = list },
		"lease prefix":       func() { list.prefixLength ^= 1 << (bit % 2); s.leases.lists[1] = list },
		"lease ID":           func() { delete(s.leases.lists, 1); s.leases.lists[1^1<<bit] = list },
	}
}

// A panic ends the process, so only the responses before it must equal those of an intact store.
func TestInvertedBitInIndexChangesNoResponse(t *testing.T) {
	failedFields := map[string]bool{}
	for seed := range uint64(40) {
		intact := newCorruptionStore(t)
		fields := listBitInversions(intact, rand.New(rand.NewPCG(seed, 0)))
		expected, panicValue := collectResponses(t, intact, seed)
		if panicValue != nil {
			t.Fatalf("seed %d: the intact store panicked: %v", seed, panicValue)
		}
		for field := range fields {
			store := newCorruptionStore(t)
			listBitInversions(store, rand.New(rand.NewPCG(seed, 0)))[field]()
			actual, _ := collectResponses(t, store, seed)
			for index := range actual {
				if actual[index] != expected[index] && !failedFields[field] {
					failedFields[field] = true
					t.Errorf("seed %d: a damaged %s changes answer %d to %.80q, expected %.80q", seed, field, index, actual[index], expected[index])
				}
			}
		}
	}
}

func TestInvertedBitInTreeCountIsNotServed(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "value"))
	store.tree.root.entries[0].liveCount ^= 4
	var response *pb.RangeResponse
	request := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), CountOnly: true}
	if !detectsCorruption(func() { response, _ = store.Range(request) }) && response.GetCount() != 1 {
		t.Errorf("with a damaged liveCount, the range has count %d, expected 1", response.GetCount())
	}
}

// An import can free a key while a scan of a lease's list has yielded the lock.
func TestFreedKeyIsNotReportedAsCorruption(t *testing.T) {
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "value"))
	keyID := store.findKey([]byte("a"))
	store.removeKey(keyID)
	if version := store.findLiveVersion(keyID, store.Revision()); version != nil {
		t.Fatalf("the freed key has version %+v, expected nil", version)
	}
}
