// Package claims reads a JWT without verifying it, as a client of the cluster must.
package claims

import (
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// LoginProof is the claim of a token whose client has the password, and can so replace it.
const LoginProof = "login_proof"

// ReadStaticExpiry returns the expiry of a JWT without a LoginProof. For any other token it returns the zero time.
func ReadStaticExpiry(token string) time.Time {
	claims := parseUnverified(token)
	if _, hasProof := claims[LoginProof]; hasProof {
		return time.Time{}
	}
	return ReadExpiry(claims)
}

// IsExpiringJWT reports whether token is a JWT with an expiry.
func IsExpiringJWT(token string) bool { return !ReadExpiry(parseUnverified(token)).IsZero() }

// ReadExpiry returns the zero time unless claims have a valid expiry.
func ReadExpiry(claims jwt.MapClaims) time.Time {
	expiry, err := claims.GetExpirationTime()
	if err != nil || expiry == nil {
		return time.Time{}
	}
	return expiry.Time
}

// parseUnverified returns nil unless token is a JWT.
func parseUnverified(token string) jwt.MapClaims {
	claims := jwt.MapClaims{}
	if _, _, err := jwt.NewParser().ParseUnverified(strings.TrimPrefix(token, "Bearer "), claims); err != nil {
		return nil
	}
	return claims
}
