package auth

import "steadykv.example/steadykv/internal/base/wire"

// ComputeLockTicket returns the HMAC that binds a JWT to the lock key that subject encodes.
// It returns nil unless the members have the key that signs JWTs.
func (t *Tokens) ComputeLockTicket(token string, subject []byte) []byte {
	if t.jwt == nil || len(t.jwt.privateKeyFile) == 0 {
		return nil
	}
	derivedKey := computeSignature(t.jwt.privateKeyFile, []byte("steadykv lock ticket"))
	return computeSignature(derivedKey, append(wire.AppendString(nil, token), subject...))
}
