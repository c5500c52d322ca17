package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/wire"
)

const groupedKeyCount = 80_000

func formatGroupedKey(number int) string { return fmt.Sprintf("key/%06d", number) }

// newGroupedStore returns a store whose checkpoint has several groups of chunks, and whose hash indexes take several tasks to link.
func newGroupedStore(t *testing.T) (testStore, [][]byte) {
	store, random := newTestStore(t, Config{}), rand.New(rand.NewPCG(1, 0))
	for number := range groupedKeyCount {
		store.mustApply(t, makePut(formatGroupedKey(number), "value"), makePut(formatGroupedKey(random.IntN(1+random.IntN(1+number))), "update"))
	}
	chunks := writeCheckpoint(store.OpenView())
	if size := len(bytes.Join(chunks, nil)); size < 3*loadGroupBytes {
		t.Fatalf("the checkpoint has %d bytes, expected at least %d", size, 3*loadGroupBytes)
	}
	return store, chunks
}

func TestLoadOfSeveralChunkGroups(t *testing.T) {
	store, chunks := newGroupedStore(t)
	t.Run("finds every key and change", func(t *testing.T) {
		loaded := store.loadCheckpoint(t, chunks)
		if loaded.Hash() != store.Hash() || !slices.EqualFunc(writeCheckpoint(loaded.OpenView()), chunks, bytes.Equal) {
			t.Fatal("the loaded store has another hash or another checkpoint")
		}
		for number := range groupedKeyCount {
			keyID := loaded.findKey([]byte(formatGroupedKey(number)))
			put, update := loaded.findChange(changeID{int64(number + 2), 0}), loaded.findChange(changeID{int64(number + 2), 1})
			if keyID == 0 || put == nil || put.keyID != keyID || update == nil {
				t.Fatalf("key %d has ID %d, and its revision has the changes %+v and %+v", number, keyID, put, update)
			}
		}
	})
	for name, corruptionChunk := range map[string]func(index int) []byte{
		"truncated": func(index int) []byte { return chunks[index][:len(chunks[index])-1] },
		"reordered": func(index int) []byte { return append([]byte{chunks[index][0]}, chunks[1][1:]...) },
	} {
		t.Run("rejects a "+name+" chunk", func(t *testing.T) {
			for _, corruptedIndex := range []int{2, len(chunks) / 2, len(chunks) - 2, len(chunks) - 1} {
				corrupted := slices.Clone(chunks)
				corrupted[corruptedIndex] = corruptionChunk(corruptedIndex)
				loader := newTestStore(t, Config{}).NewCheckpointLoader()
				var err error
				for i := 0; i < len(corrupted) && err == nil; i++ {
					_, err = loader.LoadChunk(corrupted[i])
				}
				if !errors.Is(err, wire.ErrMalformed) {
					t.Errorf("chunk %d of %d: error %v, expected ErrMalformed", corruptedIndex, len(chunks), err)
				}
			}
		})
	}
}
