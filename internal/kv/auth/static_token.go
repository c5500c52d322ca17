package auth

import (
	"time"

	"steadykv.example/steadykv/internal/kv/auth/claims"
)

// GetStaticExpiry returns the expiry of a JWT without a login proof, whose client may be unable
// to replace it. For any other token it returns the zero time. It does not verify token.
func (t *Tokens) GetStaticExpiry(token string) time.Time {
	if t.jwt == nil || token == "" {
		return time.Time{}
	}
	return claims.ReadStaticExpiry(token)
}
