package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestPasswordChangeAfterRestoreWithoutBumpInvalidatesJWTOfAnotherIssuer(t *testing.T) {
	knownbug.ExpectFailure(t, 211, "is valid after a password change")
	keyPath, key := filepath.Join(t.TempDir(), "key"), auth.GenerateKey()
	require.NoError(t, os.WriteFile(keyPath, key, 0o600))
	tokens := require.Value(auth.NewTokens("jwt,sign-method=HS256,priv-key="+keyPath, 0))
	source, now := newSourceMachine(t, 10), time.Now()
	backupSource := writeSource(t, encodeBackup(t, source))
	// The backup lacks these auth revisions.
	for _, role := range []string{"first", "second"} {
		applyChangeAsRoot(t, source, auth.Change{Kind: auth.AddRole, Role: role})
	}
	etcdClaims := jwt.MapClaims{"username": auth.Root, "revision": source.Auth().Revision(), "exp": now.Add(time.Hour).Unix()}
	token := require.Value(jwt.NewWithClaims(jwt.SigningMethodHS256, etcdClaims).SignedString(key))

	restored := restoreAndOpen(t, RestoreOptions{Source: backupSource, BumpRevision: 0})
	checkToken := func() error {
		identity, err := tokens.Verify(restored.Auth(), token, now)
		if err == nil {
			_, err = restored.Auth().FindUser(identity)
		}
		return err
	}
	require.NoError(t, checkToken())
	applyChangeAsRoot(t, restored, auth.Change{Kind: auth.ChangePassword, User: auth.Root, Secret: []byte("new hash")})
	if checkToken() == nil {
		t.Errorf("a JWT of auth revision %d is valid after a password change at auth revision %d", source.Auth().Revision(), restored.Auth().Revision())
	}
}
