package auth

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestTokenAndSigningKeyDoNotConfirmAPassword(t *testing.T) {
	knownbug.ExpectFailure(t, 217, "without bcrypt")
	store := newEnabledStore(t)
	applyChanges(t, store, Change{Kind: ChangePassword, User: "agent", Secret: []byte("hash")})
	state, issuer, reader := store.Load(), requireValue(NewTokens("simple", 0)), requireValue(NewTokens("simple", 0))
	user := state.GetUser("agent")
	token := requireValue(issuer.Issue(state, Identity{Name: "agent", Revision: state.Revision()}, issuer.ComputeProof(state, user, "right"), startTime))
	if reader.RecognizeUser(state, token, "agent", startTime); reader.IsProven(state, user, "right") {
		t.Error("a token and the auth state confirm a password without bcrypt")
	}
}
