package auth

import (
	"bytes"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

func mergeProofKeys(t *testing.T, destination, source *Tokens) {
	t.Helper()
	if err := destination.ProofKeys().Merge(source.ProofKeys().Encode()); err != nil {
		t.Fatal(err)
	}
}

func newTokensWithProofKey() *Tokens {
	tokens := require.Value(NewTokens("simple", 0))
	tokens.ProofKeys().EnsureKey()
	return tokens
}

func TestTokenAndSigningKeyDoNotConfirmAPassword(t *testing.T) {
	store := newEnabledStore(t)
	applyChanges(t, store, Change{Kind: ChangePassword, User: "agent", Secret: []byte("hash")})
	state, issuer, reader := store.Load(), newTokensWithProofKey(), newTokensWithProofKey()
	user := state.GetUser("agent")
	isConfirmed := func(proof string) bool {
		token := require.Value(issuer.Issue(state, Identity{Name: "agent", Revision: state.Revision()}, proof, startTime))
		return reader.RecognizeUser(state, token, "agent", startTime) && reader.IsProven(state, user, "right")
	}
	if !isConfirmed(issuer.ComputeVersion3Proof(state, user, "right")) {
		t.Error("a proof from before the upgrade is refused")
	}
	proof := issuer.ComputeProof(state, user, "right")
	if isConfirmed(proof) {
		t.Error("a token and the auth state confirm a password without bcrypt")
	}
	mergeProofKeys(t, reader, issuer)
	if !isConfirmed(proof) {
		t.Error("a peer with the issuer's keys refuses the proof")
	}
}

func TestProofKeysConvergeInAnyOrder(t *testing.T) {
	var members []*Tokens
	forward, backward := require.Value(NewTokens("simple", 0)), require.Value(NewTokens("simple", 0))
	for range 3 * maxProofKeys {
		members = append(members, newTokensWithProofKey())
	}
	for index := range members {
		mergeProofKeys(t, forward, members[index])
		mergeProofKeys(t, backward, members[len(members)-1-index])
	}
	if keyCount := len(forward.ProofKeys().listKeys()); keyCount != maxProofKeys || !bytes.Equal(forward.ProofKeys().Encode(), backward.ProofKeys().Encode()) {
		t.Errorf("keyCount=%d, expected the same %d keys on both members", keyCount, maxProofKeys)
	}
}

func FuzzMergeProofKeys(f *testing.F) {
	f.Add(newTokensWithProofKey().ProofKeys().Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var keys, copied ProofKeys
		if err := keys.Merge(encoded); err != nil && len(keys.listKeys()) > 0 {
			t.Errorf("encoded=%x added keys despite %v", encoded, err)
		}
		if err := copied.Merge(keys.Encode()); err != nil || !bytes.Equal(copied.Encode(), keys.Encode()) {
			t.Errorf("encoded=%x does not survive a copy: %v", encoded, err)
		}
	})
}
