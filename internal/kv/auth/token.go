package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/wire"
)

const (
	// DefaultTokenTTL is etcd's default for both kinds of token.
	DefaultTokenTTL = 5 * time.Minute
	// maxCachedTokens bounds each of the two generations of verified tokens.
	maxCachedTokens    = 1 << 19
	simpleTokenVersion = 1
)

// Identity is an authenticated caller.
type Identity struct {
	Name string
	// Revision is the auth revision at which the credentials were checked.
	Revision uint64
	// credentialID is the user's computeCredentialID at the issue of a JWT, or 0 if the token has none.
	credentialID uint64
}

// NewCertificateIdentity returns the identity of a client certificate, which no
// password change invalidates.
func NewCertificateIdentity(commonName string) Identity {
	return Identity{Name: commonName, Revision: math.MaxUint64}
}

// FindUser returns the user of identity. It returns ErrGRPCInvalidAuthToken if
// the user was deleted or got a new password after identity.Revision, or has another password than the token names.
func (s *State) FindUser(identity Identity) (*User, error) {
	user := s.GetUser(identity.Name)
	if user == nil || user.credentialRevision > identity.Revision || identity.credentialID != 0 && identity.credentialID != user.computeCredentialID() {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return user, nil
}

// GenerateKey returns a random HMAC key.
func GenerateKey() []byte { return []byte(rand.Text()) }

// Tokens issues and verifies tokens. It is safe for concurrent use.
//
// A simple token is signed with the replicated token key, so it is valid on
// every member without a log entry. As in etcd, each use extends it by its TTL,
// and members share those extensions (token_sharing.go). It is the URL-safe base64 of:
//
//	version byte | user | auth revision uvarint | Unix expiry seconds varint | HMAC-SHA-256 of all that
//
// proofSeparator and a login proof may follow that text.
type Tokens struct {
	ttl time.Duration
	jwt *jwtSigner // nil for simple tokens

	// Verified tokens move from previous to current when they are used, and
	// previous is dropped after ttl, or when current is full.
	mutex             sync.Mutex
	current, previous map[string]*verifiedToken
	rotationTime      time.Time
	extensions        extensionList
	// unsaved has the tokens with isUnsaved, at most maxCachedTokens. useSignal is notified when it gets one.
	unsaved   []*verifiedToken
	useSignal chan struct{}

	proofs    digestTable
	proofKeys ProofKeys
}

type verifiedToken struct {
	identity Identity
	expiry   time.Time
	// tokenKey signed a simple token. It is nil for one that only peers have seen.
	tokenKey []byte
	// token is the key in the cache.
	token, proof string
	// sharedExpiry is the expiry that the peers know. isDeferred is set while a later one awaits PublishExtensions.
	sharedExpiry time.Time
	isDeferred   bool
	// isUnsaved is set from a use to the next TakeUnsavedExtensions.
	isUnsaved bool
}

// NewTokens parses options, the value of --auth-token: "simple", or "jwt" with
// the options sign-method, priv-key, pub-key and ttl. simpleTTL is the value of
// --auth-token-ttl. Zero values select the defaults.
func NewTokens(options string, simpleTTL time.Duration) (*Tokens, error) {
	switch kind, rest, _ := strings.Cut(options, ","); {
	case kind == "jwt":
		signer, err := newJWTSigner(rest)
		if err != nil {
			return nil, fmt.Errorf("--auth-token=%q: %w", options, err)
		}
		return &Tokens{ttl: signer.ttl, jwt: signer}, nil
	case options != "simple" && options != "":
		return nil, fmt.Errorf(`--auth-token=%q: expected "simple", or "jwt" with options`, options)
	case simpleTTL <= 0:
		return &Tokens{ttl: DefaultTokenTTL, useSignal: make(chan struct{}, 1)}, nil
	default:
		return &Tokens{ttl: simpleTTL, useSignal: make(chan struct{}, 1)}, nil
	}
}

// NeedsTokenKey reports whether SetTokenKey must be applied before Issue.
func (t *Tokens) NeedsTokenKey(state *State) bool { return t.jwt == nil && len(state.tokenKey) == 0 }

// HasFixedExpiry reports whether a token expires even while it is in use.
func (t *Tokens) HasFixedExpiry() bool { return t.jwt != nil }

// Issue returns a token for identity. proof is "" or a result of ComputeProof.
func (t *Tokens) Issue(state *State, identity Identity, proof string, now time.Time) (string, error) {
	if t.jwt != nil {
		if user := state.GetUser(identity.Name); user != nil {
			identity.credentialID = user.computeCredentialID()
		}
		return t.jwt.sign(identity, proof, now)
	}
	if t.NeedsTokenKey(state) {
		return "", rpctypes.ErrGRPCAuthNotEnabled
	}
	body := binary.AppendUvarint(wire.AppendString([]byte{simpleTokenVersion}, identity.Name), identity.Revision)
	body = binary.AppendVarint(body, now.Add(t.ttl).Unix()+1)
	token := base64.RawURLEncoding.EncodeToString(append(body, computeSignature(state.tokenKey, body)...))
	if proof != "" {
		token += proofSeparator + proof
	}
	return token, nil
}

// Verify checks the signature and the expiry of token. The caller then passes
// the result to State.FindUser. The error is ErrGRPCInvalidAuthToken.
func (t *Tokens) Verify(state *State, token string, now time.Time) (Identity, error) {
	// The proof of a simple token is not signed, so all variants share one entry and one expiry.
	cacheKey := token
	if signed, proof, _ := strings.Cut(token, proofSeparator); t.jwt == nil && len(proof) == digestLength {
		cacheKey = signed
	}
	if identity, isValid := t.useCached(state, cacheKey, now); isValid {
		return identity, nil
	}
	verified := t.verifySignature(state, token, now)
	if verified == nil {
		return Identity{}, rpctypes.ErrGRPCInvalidAuthToken
	}
	t.keepProof(state, verified)
	// No part of token is retained, because it aliases all metadata of its call.
	verified.token, verified.proof, verified.sharedExpiry = strings.Clone(cacheKey), "", verified.expiry
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known, _ := t.findCached(cacheKey, now); known != nil {
		verified.takeSharedExpiry(known.sharedExpiry)
	}
	if !t.use(state, verified, now) {
		return Identity{}, rpctypes.ErrGRPCInvalidAuthToken
	}
	t.current[verified.token] = verified
	return verified.identity, nil
}

// VerifyIgnoringExpiry is Verify for the token of an open call that has passed Verify before. It does not extend token.
func (t *Tokens) VerifyIgnoringExpiry(state *State, token string, now time.Time) (Identity, error) {
	verified := t.verifySignature(state, token, now)
	if verified == nil {
		return Identity{}, rpctypes.ErrGRPCInvalidAuthToken
	}
	return verified.identity, nil
}

// verifySignature returns nil unless the cluster issued token, which may have expired.
func (t *Tokens) verifySignature(state *State, token string, now time.Time) *verifiedToken {
	if t.jwt != nil {
		return t.jwt.verify(token, now)
	}
	return verifySimpleToken(state.tokenKey, token)
}

// findCached returns nil for an unknown token. It requires mutex.
func (t *Tokens) findCached(token string, now time.Time) (verified *verifiedToken, isCurrent bool) {
	if t.current == nil || len(t.current) >= maxCachedTokens || now.Sub(t.rotationTime) > t.ttl {
		t.current, t.previous, t.rotationTime = map[string]*verifiedToken{}, t.current, now
	}
	verified, isCurrent = t.current[token]
	if !isCurrent {
		verified = t.previous[token]
	}
	return verified, isCurrent
}

func (t *Tokens) useCached(state *State, token string, now time.Time) (Identity, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	verified, isCurrent := t.findCached(token, now)
	if verified == nil || !t.use(state, verified, now) {
		return Identity{}, false
	}
	if !isCurrent {
		t.current[verified.token] = verified
	}
	return verified.identity, true
}

// use reports whether verified is still valid, and extends a simple token. It requires mutex.
func (t *Tokens) use(state *State, verified *verifiedToken, now time.Time) bool {
	if !now.Before(verified.expiry) {
		return false
	}
	if t.jwt != nil {
		return true
	}
	if verified.tokenKey == nil || !hmac.Equal(verified.tokenKey, state.tokenKey) {
		return false
	}
	verified.expiry = now.Add(t.ttl)
	t.recordExtension(verified, now)
	t.markUnsaved(verified)
	return true
}

func computeSignature(key, body []byte) []byte {
	signer := hmac.New(sha256.New, key)
	signer.Write(body)
	return signer.Sum(nil)
}

// verifySimpleToken returns nil unless key signed token.
func verifySimpleToken(key []byte, token string) *verifiedToken {
	signed, proof, hasProof := strings.Cut(token, proofSeparator)
	if hasProof && len(proof) != digestLength {
		return nil
	}
	decoded, err := base64.RawURLEncoding.Strict().DecodeString(signed)
	bodyLength := len(decoded) - sha256.Size
	if err != nil || len(key) == 0 || bodyLength < 1 || decoded[0] != simpleTokenVersion ||
		!hmac.Equal(decoded[bodyLength:], computeSignature(key, decoded[:bodyLength])) {
		return nil
	}
	reader := wire.NewReader(decoded[1:bodyLength])
	verified := &verifiedToken{
		identity: Identity{Name: reader.Text(), Revision: reader.Uvarint()},
		expiry:   time.Unix(reader.Varint(), 0), tokenKey: key, proof: proof,
	}
	if reader.Finish() != nil {
		return nil
	}
	return verified
}
