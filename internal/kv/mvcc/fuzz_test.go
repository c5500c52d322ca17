package mvcc

import (
	"bytes"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func newRandomStore(t testing.TB) (testStore, *generator) {
	store, g := newTestStore(t, Config{}), &generator{Rand: rand.New(rand.NewPCG(1, 0)), keyCount: 6}
	for range 20 {
		g.revision = store.Revision()
		_, _ = store.apply(g.makeTxn(0))
	}
	return store, g
}

func FuzzApplyTxn(f *testing.F) {
	_, g := newRandomStore(f)
	for range 20 {
		f.Add(AppendTxn(nil, g.makeTxn(0)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		store, _ := newRandomStore(t)
		revision, hash := store.Revision(), store.Hash()
		result, err := store.ApplyTxn(encoded, 0, ApplyOptions{NeedsResponse: true})
		if err == nil {
			_, _ = result.Response() // a value may be undecodable
		} else if store.Revision() != revision || store.liveHash != hash || store.pendingChanges != 0 {
			t.Fatalf("a transaction that failed with %q changed the store", err)
		}
		if salvageErr := store.SalvageTxn(encoded, 0, nil); err == nil && salvageErr != nil {
			t.Fatalf("the salvage of a valid transaction failed: %v", salvageErr)
		}
	})
}

func FuzzLoadCheckpoint(f *testing.F) {
	store, _ := newRandomStore(f)
	chunks := writeCheckpoint(store.OpenView())
	f.Add(chunks[0], chunks[1])
	store.transfer.transferState = transferState{history: newRangeMap(1), cutoverRevision: 6, appliedIntervals: []appliedInterval{{2, 3}, {4, 5}}}
	f.Add(writeCheckpoint(store.OpenView())[0], chunks[1])
	f.Fuzz(func(t *testing.T, header, versions []byte) {
		loaded := newTestStore(t, Config{})
		loader := loaded.NewCheckpointLoader()
		if _, err := loader.LoadChunk(header); err != nil {
			return
		}
		if isLast, err := loader.LoadChunk(versions); err != nil || !isLast {
			return
		}
		loaded.trim()
		_, _ = loaded.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
		loaded.restart(t)
	})
}

func FuzzStoredValue(f *testing.F) {
	f.Add(bytes.Repeat([]byte("value"), 100), uint16(7))
	f.Fuzz(func(t *testing.T, value []byte, corruptIndex uint16) {
		stored, digest := appendStoredValue(nil, value)
		decoded, err := (&item{stored: stored}).decodeValue(&byteBuffer{})
		if err != nil || !bytes.Equal(decoded, value) {
			t.Fatalf("decoded %q, %v", decoded, err)
		}
		if len(stored) > 0 {
			stored[int(corruptIndex)%len(stored)] ^= 1
			if isStoredValueValid(stored, digest) {
				t.Fatal("a flipped bit went undetected")
			}
		}
	})
}
