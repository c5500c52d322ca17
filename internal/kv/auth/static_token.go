package auth

import (
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// GetStaticExpiry returns the expiry of a JWT without a login proof, whose client may be unable
// to replace it. For any other token it returns the zero time. It does not verify token.
func (t *Tokens) GetStaticExpiry(token string) time.Time {
	if t.jwt == nil || token == "" {
		return time.Time{}
	}
	return ReadStaticExpiry(token)
}

// ReadStaticExpiry is Tokens.GetStaticExpiry for a caller that does not know the kind of the cluster's tokens.
func ReadStaticExpiry(token string) time.Time {
	claims := readUnverifiedClaims(token)
	if _, hasProof := claims[proofClaim]; hasProof {
		return time.Time{}
	}
	return readExpiry(claims)
}

// IsExpiringJWT reports whether token is a JWT with an expiry. It does not verify token.
func IsExpiringJWT(token string) bool { return !readExpiry(readUnverifiedClaims(token)).IsZero() }

// readUnverifiedClaims returns nil unless token is a JWT.
func readUnverifiedClaims(token string) jwt.MapClaims {
	claims := jwt.MapClaims{}
	if _, _, err := jwt.NewParser().ParseUnverified(strings.TrimPrefix(token, "Bearer "), claims); err != nil {
		return nil
	}
	return claims
}
