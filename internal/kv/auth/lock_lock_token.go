package auth

import (
	"crypto/hmac"
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
)

// listLockTokenKeys returns the keys of lock tokens, of which the first signs. Members that
// only verify the JWTs of another issuer have no priv-key, and use ProofKeys.
func (t *Tokens) listLockTokenKeys() [][]byte {
	switch {
	case t.jwt == nil:
		return nil
	case t.NeedsProofKeys():
		return t.proofKeys.listKeys()
	default:
		return [][]byte{t.jwt.privateKeyFile}
	}
}

func signLockToken(key []byte, token string, subject []byte) []byte {
	derivedKey := computeSignature(key, []byte("steadykv lock ticket"))
	return computeSignature(derivedKey, append(wire.AppendString(nil, token), subject...))
}

// ComputeLockToken returns the HMAC that binds a JWT to the lock key that subject encodes, or nil if there is no key for it.
func (t *Tokens) ComputeLockToken(token string, subject []byte) []byte {
	keys := t.listLockTokenKeys()
	if len(keys) == 0 {
		return nil
	}
	return signLockToken(keys[0], token, subject)
}

// VerifyLockToken reports whether lock token is a member's result of ComputeLockToken.
func (t *Tokens) VerifyLockToken(token string, subject, lockToken []byte) bool {
	return slices.ContainsFunc(t.listLockTokenKeys(), func(key []byte) bool { return hmac.Equal(lockToken, signLockToken(key, token, subject)) })
}
