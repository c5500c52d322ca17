package mvcc

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv/internal/knownbug"
)

// detectsDamage reports whether read panics because of damage in memory.
func detectsDamage(read func()) (isDetected bool) {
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
		if !detectsDamage(func() { _, _ = store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}) }) {
			t.Errorf("a range returned a damaged %s", name)
		}
		if !detectsDamage(func() {
			for writer, isLast := view.NewCheckpointWriter(nil), false; !isLast; {
				_, isLast = writer.AppendChunk(nil)
			}
		}) {
			t.Errorf("a checkpoint has a damaged %s", name)
		}
		view.Close()
	}
}

func TestLookupOfKeyWithInvertedBit(t *testing.T) {
	knownbug.ExpectFailure(t, 129, "reads as absent")
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("a", "value"))
	store.getKey(store.findKey([]byte("a")))[0] ^= 2
	detectsDamage(func() {
		if response, err := store.Range(&pb.RangeRequest{Key: []byte("a")}); err == nil && response.Count == 0 {
			t.Error("the damaged key reads as absent")
		}
	})
}
