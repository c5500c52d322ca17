package mvcc

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// detectsCorruption reports whether read panics because of corruption in memory.
func detectsCorruption(read func()) (isDetected bool) {
	defer func() { isDetected = strings.Contains(fmt.Sprint(recover()), "damaged in memory") }()
	read()
	return false
}

func TestInvertedBitInIndexIsNeitherServedNorSaved(t *testing.T) {
	for name, invertBit := range map[string]func(testStore, uint32){
		"key":     func(s testStore, keyID uint32) { s.getKey(keyID)[0] ^= 2 },
		"version": func(s testStore, keyID uint32) { s.getLatest(keyID).version ^= 4 },
		"lease":   func(s testStore, keyID uint32) { s.getLatest(keyID).lease ^= 1 << 50 },
	} {
		store := newTestStore(t, Config{})
		store.mustApply(t, makePut("a", "value"))
		view := store.OpenView()
		invertBit(store, store.findKey([]byte("a")))
		if !detectsCorruption(func() { _, _ = store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}) }) {
			t.Errorf("a range returned a damaged %s", name)
		}
		if !detectsCorruption(func() {
			for writer, isLast := view.NewCheckpointWriter(nil), false; !isLast; {
				_, isLast = writer.AppendChunk(nil)
			}
		}) {
			t.Errorf("a checkpoint has a damaged %s", name)
		}
		view.Close()
	}
}

// Each response must be right, or the read must panic.
func TestLookupOfKeyWithInvertedBit(t *testing.T) {
	const keyCount = 300
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "k%03d", index) }
	store := newTestStore(t, Config{})
	for index := range keyCount {
		store.mustApply(t, makePut(string(formatKey(index)), "value"))
	}
	for index := range keyCount {
		key := formatKey(index)
		keyID := store.findKey(key)
		record, version := store.keys.get(keyID), store.getLatest(keyID)
		for name, invertBit := range map[string]func(){
			"key":          func() { store.getKey(keyID)[index%4] ^= 1 << (index / 4 % 8) },
			"hash":         func() { record.hash ^= 1 << (index % 32) },
			"version":      func() { version.version ^= 1 },
			"mod revision": func() { version.modRevision ^= 1 << 40 },
			"version link": func() { record.latestID ^= 1 },
		} {
			invertBit()
			for _, request := range []*pb.RangeRequest{
				{Key: key}, {Key: key, RangeEnd: formatKey(index + 1)}, {Key: key, RangeEnd: formatKey(index + 1), CountOnly: true},
			} {
				var response *pb.RangeResponse
				if !detectsCorruption(func() { response, _ = store.Range(request) }) && response.GetCount() != 1 {
					t.Fatalf("with a damaged %s, %v has count %d, expected 1", name, request, response.GetCount())
				}
			}
			invertBit()
		}
	}
}
