package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

func applyChangeAsRoot(t *testing.T, machine *state.Machine, change auth.Change) {
	t.Helper()
	applyCommands(t, machine, state.NewAuthCommand(change).WithGuard(state.Guard{User: auth.Root, AuthRevision: machine.Auth().Revision()}))
}

func TestPasswordChangeAfterRestoreWithoutBumpInvalidatesJWT(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyPath, auth.GenerateKey(), 0o600))
	tokens, err := auth.NewTokens("jwt,sign-method=HS256,priv-key="+keyPath, 0)
	require.NoError(t, err)
	source, now := newSourceMachine(t, 10), time.Now()
	backupSource := writeSource(t, encodeBackup(t, source))
	// The backup lacks these auth revisions.
	for _, role := range []string{"first", "second"} {
		applyChangeAsRoot(t, source, auth.Change{Kind: auth.AddRole, Role: role})
	}
	token, err := tokens.Issue(source.Auth(), auth.Identity{Name: auth.Root, Revision: source.Auth().Revision()}, "", now)
	require.NoError(t, err)

	restored := restoreAndOpen(t, RestoreOptions{Source: backupSource, BumpRevision: 0})
	identity, err := tokens.Verify(restored.Auth(), token, now)
	require.NoError(t, err)
	_, err = restored.Auth().FindUser(identity)
	require.NoError(t, err)
	applyChangeAsRoot(t, restored, auth.Change{Kind: auth.ChangePassword, User: auth.Root, Secret: []byte("new hash")})
	identity, err = tokens.Verify(restored.Auth(), token, now)
	if err == nil {
		_, err = restored.Auth().FindUser(identity)
	}
	if err == nil {
		t.Errorf("a JWT of auth revision %d survived a password change at auth revision %d", identity.Revision, restored.Auth().Revision())
	}
}
