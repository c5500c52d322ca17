package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"steadykv.example/steadykv/internal/testing/require"
)

var startTime = time.Unix(1_800_000_000, 0)

func writeKeyFile(t *testing.T, blockType string, encoded []byte) string {
	path := filepath.Join(t.TempDir(), "key.pem")
	if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: encoded}), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func writeKeyOptions(t *testing.T, key crypto.Signer) (privateOption, publicOption string) {
	return ",priv-key=" + writeKeyFile(t, "PRIVATE KEY", require.Value(x509.MarshalPKCS8PrivateKey(key))),
		",pub-key=" + writeKeyFile(t, "PUBLIC KEY", require.Value(x509.MarshalPKIXPublicKey(key.Public())))
}

func issueToken(tokens *Tokens, state *State) string {
	return require.Value(tokens.Issue(state, Identity{Name: "agent", Revision: state.Revision()}, "", startTime))
}

func isAccepted(tokens *Tokens, state *State, token string, elapsed time.Duration) bool {
	identity, err := tokens.Verify(state, token, startTime.Add(elapsed))
	if err == nil {
		_, err = state.FindUser(identity)
	}
	return err == nil && identity.Name == "agent"
}

func TestTokensAreValidOnOtherMembersUntilInvalidated(t *testing.T) {
	rsaPrivate, rsaPublic := writeKeyOptions(t, require.Value(rsa.GenerateKey(rand.Reader, 2048)))
	ecPrivate, _ := writeKeyOptions(t, require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))
	edPrivate, edPublic := writeKeyOptions(t, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	for _, options := range []string{
		"simple", "jwt,sign-method=RS256" + rsaPrivate + rsaPublic, "jwt,sign-method=PS256" + rsaPrivate,
		"jwt,sign-method=ES256" + ecPrivate, "jwt,sign-method=EdDSA" + edPrivate + edPublic, "jwt,sign-method=HS256" + ecPrivate,
	} {
		store := newEnabledStore(t)
		token := issueToken(require.Value(NewTokens(options, 0)), store.Load())
		verifier := require.Value(NewTokens(options, 0))
		applyChanges(t, store, Change{Kind: AddUser, User: "other"})
		if isAccepted(verifier, store.Load(), token, DefaultTokenTTL+time.Second) {
			t.Errorf("%s: accepted an expired token", options)
		}
		if !isAccepted(verifier, store.Load(), token, time.Minute) || isAccepted(verifier, store.Load(), token[:len(token)-4]+"AAAA", time.Minute) {
			t.Errorf("%s: rejected a valid token or accepted a wrong signature", options)
		}
		valid := store.Load()
		for _, changes := range [][]Change{
			{{Kind: ChangePassword, User: "agent"}},
			{{Kind: DeleteUser, User: "agent"}},
			{{Kind: DeleteUser, User: "agent"}, {Kind: AddUser, User: "agent"}},
		} {
			store.Replace(valid)
			applyChanges(t, store, changes...)
			if isAccepted(verifier, store.Load(), token, time.Minute) {
				t.Errorf("%s: accepted a token after %+v", options, changes)
			}
		}
		if isAccepted(verifier, valid, token, time.Minute+DefaultTokenTTL) {
			t.Errorf("%s: accepted a cached token after it expired", options)
		}
	}

	state := newEnabledStore(t).Load()
	verifier := require.Value(NewTokens("jwt,sign-method=RS256"+rsaPublic, 0))
	if !isAccepted(verifier, state, issueToken(require.Value(NewTokens("jwt,sign-method=RS256"+rsaPrivate, 0)), state), 0) {
		t.Error("a member with only pub-key rejected a valid token")
	}
	if _, err := verifier.Issue(state, Identity{}, "", startTime); !errors.Is(err, rpctypes.ErrGRPCNotCapable) {
		t.Errorf("Issue with only pub-key: %v", err)
	}
	_, otherPublic := writeKeyOptions(t, require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))
	for _, options := range []string{
		"other", "simple,ttl=1m", "jwt", "jwt,sign-method=none", "jwt,sign-method=RS256", "jwt,sign-method=HS256",
		"jwt,sign-method=RS256" + ecPrivate, "jwt,sign-method=ES256" + ecPrivate + otherPublic, "jwt,sign-method=ES256,ttl=0s" + ecPrivate,
	} {
		if _, err := NewTokens(options, 0); err == nil {
			t.Errorf("NewTokens(%q) succeeded", options)
		}
	}
}

func TestSimpleTokenIsExtendedByUseAndEndsWithItsKey(t *testing.T) {
	store, tokens := newEnabledStore(t), require.Value(NewTokens("simple", time.Minute))
	token := issueToken(tokens, store.Load())
	var elapsed time.Duration
	for range 10 {
		elapsed += 50 * time.Second
		if !isAccepted(tokens, store.Load(), token, elapsed) {
			t.Fatalf("a token that is used every 50 s was rejected after %v", elapsed)
		}
	}
	applyChanges(t, store, Change{Kind: Disable}, Change{Kind: Enable}, Change{Kind: SetTokenKey, Secret: GenerateKey()})
	if isAccepted(tokens, store.Load(), token, elapsed) {
		t.Fatal("a token was accepted after auth was disabled and enabled")
	}
}

func FuzzVerifyToken(f *testing.F) {
	tokens := require.Value(NewTokens("simple", 0))
	f.Add(issueToken(tokens, newEnabledStore(f).Load()))
	otherCluster := newEnabledStore(f).Load()
	f.Fuzz(func(t *testing.T, token string) {
		if isAccepted(tokens, otherCluster, token, 0) {
			t.Fatalf("accepted token %q, which the cluster did not issue", token)
		}
	})
}

func TestVerifiedPasswordIsNotAcceptedAfterAChange(t *testing.T) {
	passwords := NewPasswords(bcrypt.MinCost)
	user := &User{Name: "agent", PasswordHash: require.Value(passwords.Hash(t.Context(), "first"))}
	for range 2 {
		if passwords.Verify(t.Context(), Login{User: user, Password: "first"}) != nil || passwords.Verify(t.Context(), Login{User: user, Password: "second"}) == nil {
			t.Fatal("rejected the right password or accepted a wrong one")
		}
	}
	changed := &User{Name: "agent", PasswordHash: require.Value(passwords.Hash(t.Context(), "second"))}
	for _, other := range []*User{changed, {Name: "agent"}, nil} {
		if err := passwords.Verify(t.Context(), Login{User: other, Password: "first"}); !errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
			t.Errorf("Verify(%+v) = %v", other, err)
		}
	}
}
