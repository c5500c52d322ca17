package auth

import (
	"crypto/hmac"
	"encoding/base64"
	"strings"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
)

// clientv3 logs in again for each stream that it opens, and presents its previous token
// as it does. A login proof in that token lets any member verify the password without
// bcrypt, also after a restart of all members. It is an HMAC of the user's name, bcrypt
// hash and password, so it is useless without the password and ends with a change of it.
// With its key it allows fast guessing, so that key is outside the data directory: it is the
// priv-key of JWTs, or derived from ProofKeys and the key of simple tokens. See journal/login-waves.md.

const (
	// proofSeparator precedes the proof in a simple token.
	proofSeparator = "~"
	// maxDigests bounds a digestTable, which is emptied when it is full.
	maxDigests = 1 << 19
	// digestLength is the length of a result of computePasswordDigest, which has 132 bits.
	digestLength = 22
)

// digestTable holds a result of computePasswordDigest for each user name, in memory only.
type digestTable struct {
	mutex   sync.Mutex
	digests map[string]string
}

func (t *digestTable) setDigest(name, digest string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.digests == nil || len(t.digests) >= maxDigests {
		t.digests = map[string]string{}
	}
	t.digests[name] = digest
}

func (t *digestTable) hasDigest(name, digest string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return digest != "" && hmac.Equal([]byte(t.digests[name]), []byte(digest))
}

func computePasswordDigest(key []byte, user *User, password string) string {
	// The derived key keeps a digest from being a signature of a token.
	derivedKey := computeSignature(key, []byte("steadykv password digest"))
	message := wire.AppendString(wire.AppendBytes(wire.AppendString(nil, user.Name), user.PasswordHash), password)
	return base64.RawURLEncoding.EncodeToString(computeSignature(derivedKey, message))[:digestLength]
}

// NeedsProofKeys is false if the members share a secret outside their data directories already.
func (t *Tokens) NeedsProofKeys() bool { return t.jwt == nil || len(t.jwt.privateKeyFile) == 0 }

// ProofKeys returns the keys that the members share if NeedsProofKeys.
func (t *Tokens) ProofKeys() *ProofKeys { return &t.proofKeys }

// getSigningKey returns the key that signs tokens, which may be empty.
func (t *Tokens) getSigningKey(state *State) []byte {
	if t.jwt != nil {
		return t.jwt.privateKeyFile
	}
	return state.tokenKey
}

// computeProof uses the signing key alone if proofKey is nil.
func (t *Tokens) computeProof(state *State, user *User, password string, proofKey []byte) string {
	key := t.getSigningKey(state)
	if len(key) == 0 || !user.hasPassword() {
		return ""
	}
	if proofKey != nil {
		key = computeSignature(proofKey, key)
	}
	return computePasswordDigest(key, user, password)
}

// ComputeProof returns the login proof of password, or "" if a key for it is missing.
func (t *Tokens) ComputeProof(state *State, user *User, password string) string {
	if t.jwt != nil {
		return t.computeProof(state, user, password, nil)
	}
	if keys := t.proofKeys.listKeys(); len(keys) > 0 {
		return t.computeProof(state, user, password, keys[0])
	}
	return ""
}

// ComputeVersion3Proof is ComputeProof below cluster version 4, where a member may have no ProofKeys.
func (t *Tokens) ComputeVersion3Proof(state *State, user *User, password string) string {
	return t.computeProof(state, user, password, nil)
}

// IsProven reports whether a token had the proof that password is the current one of user, which may be nil.
// It accepts a proof from version 3, so that the first restart after an upgrade needs no bcrypt either.
func (t *Tokens) IsProven(state *State, user *User, password string) bool {
	if user == nil {
		return false
	}
	// Every key is tried, so that the duration does not depend on password.
	isProven := t.proofs.hasDigest(user.Name, t.ComputeVersion3Proof(state, user, password))
	for _, proofKey := range t.proofKeys.listKeys() {
		isProven = t.proofs.hasDigest(user.Name, t.computeProof(state, user, password, proofKey)) || isProven
	}
	return isProven
}

// RecognizeUser reports whether token was issued for the current password of the user
// with name, however long ago. Like Verify, it remembers the token's proof.
func (t *Tokens) RecognizeUser(state *State, token, name string, now time.Time) bool {
	verified := t.verifySignature(state, token, now)
	return verified != nil && t.keepProof(state, verified) && verified.identity.Name == name
}

// HasProof reports whether token, which may have expired, has a login proof.
func (t *Tokens) HasProof(state *State, token string, now time.Time) bool {
	verified := t.verifySignature(state, token, now)
	return verified != nil && len(verified.proof) == digestLength
}

// keepProof remembers the proof of token, if any. It returns false if the user's password has changed since.
func (t *Tokens) keepProof(state *State, token *verifiedToken) bool {
	user, err := state.FindUser(token.identity)
	if err == nil && len(token.proof) == digestLength {
		t.proofs.setDigest(user.Name, strings.Clone(token.proof))
	}
	return err == nil
}

// RemoveProof returns a simple token without its proof, and any other unchanged. A peer
// link carries the key of those proofs, so it must not carry them too.
func RemoveProof(token string) string {
	signed, _, _ := strings.Cut(token, proofSeparator)
	return signed
}
