package auth

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"

	"steadykv.example/steadykv/internal/base/wire"
)

const (
	proofKeysVersion = 1
	proofKeyBytes    = 32
	// maxProofKeys exceeds the number of members, each of which can contribute a key.
	maxProofKeys = 16
)

// ProofKeys are the secrets of login proofs and lock tokens in a cluster without a priv-key. They must never be stored in the data directory.
//
// They need no agreement: a member that has none generates one, and each keeps the lowest maxProofKeys that it has
// seen. New proofs use the lowest, and any verifies a proof. The encoding, between members and in a file, is:
//
//	version byte | key [32]byte*
//
// It is safe for concurrent use. The zero value has no key.
type ProofKeys struct {
	mutex sync.Mutex
	// keys is sorted. A change replaces the slice.
	keys [][]byte
}

func (p *ProofKeys) listKeys() [][]byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.keys
}

// EnsureKey generates a key if there is none.
func (p *ProofKeys) EnsureKey() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.keys) == 0 {
		key := make([]byte, proofKeyBytes)
		rand.Read(key)
		p.keys = [][]byte{key}
	}
}

// Encode returns an argument for Merge.
func (p *ProofKeys) Encode() []byte {
	return append([]byte{proofKeysVersion}, slices.Concat(p.listKeys()...)...)
}

// Merge adds the keys in a result of Encode. After an error it has added none.
func (p *ProofKeys) Merge(encoded []byte) error {
	reader := wire.NewReader(encoded)
	reader.Version("login proof keys", proofKeysVersion)
	var merged [][]byte
	for reader.Err() == nil && reader.Remaining() > 0 && len(merged) < maxProofKeys {
		merged = append(merged, bytes.Clone(reader.Raw(proofKeyBytes)))
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	merged = append(merged, p.keys...)
	slices.SortFunc(merged, bytes.Compare)
	merged = slices.CompactFunc(merged, bytes.Equal)
	p.keys = merged[:min(len(merged), maxProofKeys)]
	return nil
}
