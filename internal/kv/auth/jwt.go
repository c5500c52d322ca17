package auth

import (
	"crypto"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/golang-jwt/jwt/v5"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	jwtclaims "steadykv.example/steadykv/internal/kv/auth/claims"
)

// jwtSigner issues and verifies JSON Web Tokens with etcd's claims.
type jwtSigner struct {
	method jwt.SigningMethod
	ttl    time.Duration
	// privateKey is nil if the member only verifies tokens that are issued elsewhere.
	privateKey crypto.PrivateKey
	publicKey  crypto.PublicKey
	// privateKeyFile is the content of priv-key, and the key of login proofs.
	privateKeyFile []byte
}

// The claims of a JWT. As in etcd, only the first two are required, and a claim that is not used may have any type.
const (
	usernameClaim = "username"
	revisionClaim = "revision"
	expiryClaim   = "exp"
	proofClaim    = jwtclaims.LoginProof
	// credentialIDClaim is a decimal string, because many JSON parsers round large numbers.
	credentialIDClaim = "credential_id"
)

// maxClaimedRevision exceeds every auth revision, and is exact as a float64.
const maxClaimedRevision = 1 << 63

// unlimitedExpiry is the expiry of a JWT without one.
var unlimitedExpiry = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// computeCredentialID identifies one setting of the password of u. A JWT outlives a restore, after which auth
// revisions can repeat. The result does not help to guess the password, because it depends on the secret salt.
func (u *User) computeCredentialID() uint64 {
	return xxhash.Sum64(u.PasswordHash) + u.credentialRevision
}

// newJWTSigner parses a comma-separated list of name=value options.
func newJWTSigner(options string) (*jwtSigner, error) {
	signer := &jwtSigner{ttl: DefaultTokenTTL}
	var privateKeyFile, publicKeyFile []byte
	for option := range strings.SplitSeq(options, ",") {
		var err error
		switch name, value, _ := strings.Cut(option, "="); name {
		case "sign-method":
			signer.method = jwt.GetSigningMethod(value)
		case "priv-key":
			privateKeyFile, err = os.ReadFile(value)
		case "pub-key":
			publicKeyFile, err = os.ReadFile(value)
		case "ttl":
			signer.ttl, err = time.ParseDuration(value)
			if err == nil && signer.ttl <= 0 {
				err = errors.New("expected a positive duration")
			}
		default:
			err = errors.New("expected sign-method, priv-key, pub-key or ttl")
		}
		if err != nil {
			return nil, fmt.Errorf("option %q: %w", option, err)
		}
	}
	signer.privateKeyFile = privateKeyFile
	switch signer.method.(type) {
	case *jwt.SigningMethodHMAC:
		if len(privateKeyFile) == 0 {
			return nil, errors.New("priv-key is missing or empty")
		}
		signer.privateKey, signer.publicKey = privateKeyFile, privateKeyFile
		return signer, nil
	case *jwt.SigningMethodRSA, *jwt.SigningMethodRSAPSS:
		return signer, loadKeys(signer, privateKeyFile, publicKeyFile, jwt.ParseRSAPrivateKeyFromPEM, jwt.ParseRSAPublicKeyFromPEM)
	case *jwt.SigningMethodECDSA:
		return signer, loadKeys(signer, privateKeyFile, publicKeyFile, jwt.ParseECPrivateKeyFromPEM, jwt.ParseECPublicKeyFromPEM)
	case *jwt.SigningMethodEd25519:
		return signer, loadKeys(signer, privateKeyFile, publicKeyFile, jwt.ParseEdPrivateKeyFromPEM, jwt.ParseEdPublicKeyFromPEM)
	default:
		return nil, errors.New("sign-method is missing or is not one of HS*, RS*, PS*, ES* and EdDSA")
	}
}

// loadKeys sets the keys of signer from the PEM files, of which one may be empty.
func loadKeys[Private, Public any](signer *jwtSigner, privateKeyFile, publicKeyFile []byte,
	parsePrivate func([]byte) (Private, error), parsePublic func([]byte) (Public, error),
) (err error) {
	if len(publicKeyFile) > 0 {
		if signer.publicKey, err = parsePublic(publicKeyFile); err != nil {
			return fmt.Errorf("pub-key: %w", err)
		}
	}
	if len(privateKeyFile) > 0 {
		if signer.privateKey, err = parsePrivate(privateKeyFile); err != nil {
			return fmt.Errorf("priv-key: %w", err)
		}
		if signer.publicKey == nil {
			signer.publicKey = signer.privateKey.(crypto.Signer).Public()
		}
		if token, err := signer.sign(Identity{}, "", time.Time{}); err != nil || signer.verify(token, time.Time{}) == nil {
			return errors.New("priv-key does not match pub-key or sign-method")
		}
	}
	if signer.publicKey == nil {
		return errors.New("expected priv-key, pub-key or both")
	}
	return nil
}

func (s *jwtSigner) sign(identity Identity, proof string, now time.Time) (string, error) {
	if s.privateKey == nil {
		return "", rpctypes.ErrGRPCNotCapable
	}
	claims := jwt.MapClaims{usernameClaim: identity.Name, revisionClaim: identity.Revision, expiryClaim: jwt.NewNumericDate(now.Add(s.ttl))}
	if proof != "" {
		claims[proofClaim] = proof
	}
	if identity.credentialID != 0 {
		claims[credentialIDClaim] = strconv.FormatUint(identity.credentialID, 10)
	}
	return jwt.NewWithClaims(s.method, claims).SignedString(s.privateKey)
}

// verify returns nil unless token is valid at now, or has only expired.
func (s *jwtSigner) verify(token string, now time.Time) *verifiedToken {
	claims := jwt.MapClaims{}
	_, err := jwt.ParseWithClaims(token, claims, func(*jwt.Token) (any, error) { return s.publicKey, nil },
		jwt.WithValidMethods([]string{s.method.Alg()}), jwt.WithTimeFunc(func() time.Time { return now }))
	// The library checks the claims only after the signature.
	if err != nil && !errors.Is(err, jwt.ErrTokenExpired) {
		return nil
	}
	name, hasName := claims[usernameClaim].(string)
	revision, hasRevision := claims[revisionClaim].(float64)
	if !hasName || !hasRevision || revision < 0 {
		return nil
	}
	verified := &verifiedToken{identity: Identity{Name: name, Revision: uint64(min(revision, maxClaimedRevision))}, expiry: unlimitedExpiry}
	if expiry := jwtclaims.ReadExpiry(claims); !expiry.IsZero() {
		verified.expiry = expiry
	} else if _, hasExpiry := claims[expiryClaim]; hasExpiry {
		// A zero expiry is 1970, and must not mean that the token lasts forever.
		verified.expiry = time.Time{}
	}
	verified.proof, _ = claims[proofClaim].(string)
	if claim, hasID := claims[credentialIDClaim]; hasID {
		text, _ := claim.(string)
		if verified.identity.credentialID, err = strconv.ParseUint(text, 10, 64); err != nil {
			return nil
		}
	}
	return verified
}
