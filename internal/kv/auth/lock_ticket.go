package auth

import (
	"crypto/hmac"
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
)

// listTicketKeys returns the keys of lock tickets, of which the first signs. Members that
// only verify the JWTs of another issuer have no priv-key, and use ProofKeys.
func (t *Tokens) listTicketKeys() [][]byte {
	switch {
	case t.jwt == nil:
		return nil
	case t.NeedsProofKeys():
		return t.proofKeys.listKeys()
	default:
		return [][]byte{t.jwt.privateKeyFile}
	}
}

func signLockTicket(key []byte, token string, subject []byte) []byte {
	derivedKey := computeSignature(key, []byte("steadykv lock ticket"))
	return computeSignature(derivedKey, append(wire.AppendString(nil, token), subject...))
}

// ComputeLockTicket returns the HMAC that binds a JWT to the lock key that subject encodes, or nil if there is no key for it.
func (t *Tokens) ComputeLockTicket(token string, subject []byte) []byte {
	keys := t.listTicketKeys()
	if len(keys) == 0 {
		return nil
	}
	return signLockTicket(keys[0], token, subject)
}

// VerifyLockTicket reports whether ticket is a member's result of ComputeLockTicket.
func (t *Tokens) VerifyLockTicket(token string, subject, ticket []byte) bool {
	return slices.ContainsFunc(t.listTicketKeys(), func(key []byte) bool { return hmac.Equal(ticket, signLockTicket(key, token, subject)) })
}
