package auth

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/bcrypt"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestProofVerifiesOnlyTheCurrentPasswordOfItsUser(t *testing.T) {
	for _, options := range []string{"simple", "jwt,sign-method=HS256,priv-key=" + writeKeyFile(t, "KEY", []byte("secret"))} {
		store := newEnabledStore(t)
		applyChanges(t, store, Change{Kind: ChangePassword, User: "agent", Secret: []byte("hash")}, Change{Kind: AddUser, User: "other", Secret: []byte("hash")})
		state, issuer := store.Load(), require.Value(NewTokens(options, 0))
		issuer.ProofKeys().EnsureKey()
		issue := func(name, proof string) string {
			return require.Value(issuer.Issue(state, Identity{Name: name, Revision: state.Revision()}, proof, startTime))
		}
		// isProven asks a member that has just started, long after the token's expiry.
		isProven := func(token, name, password string) bool {
			restarted, current := require.Value(NewTokens(options, 0)), store.Load()
			mergeProofKeys(t, restarted, issuer)
			restarted.RecognizeUser(current, token, name, startTime.Add(time.Hour))
			return restarted.IsProven(current, current.GetUser(name), password)
		}
		proof := issuer.ComputeProof(state, state.GetUser("agent"), "right")
		token := issue("agent", proof)
		if !isProven(token, "agent", "right") || !isAccepted(issuer, state, token, 0) || !isAccepted(issuer, state, RemoveProof(token), 0) {
			t.Errorf("%s: rejected a token or its proof", options)
		}
		if !issuer.IsProven(state, state.GetUser("agent"), "right") {
			t.Errorf("%s: Verify did not remember the proof", options)
		}
		for description, isWronglyAccepted := range map[string]bool{
			"a wrong password":         isProven(token, "agent", "wrong"),
			"a token without a proof":  isProven(issue("agent", ""), "agent", "right"),
			"another user's proof":     isProven(issue("other", proof), "other", "right"),
			"an unknown user":          isProven(token, "unknown", "right"),
			"a damaged token":          isProven("x"+token[1:], "agent", "right"),
			"a proof with another key": isProven(issue("agent", computePasswordDigest(nil, state.GetUser("agent"), "wrong")), "agent", "wrong"),
			"an expired token":         isAccepted(issuer, state, token, time.Hour),
		} {
			if isWronglyAccepted {
				t.Errorf("%s: accepted %s", options, description)
			}
		}
		applyChanges(t, store, Change{Kind: ChangePassword, User: "agent", Secret: []byte("new hash")})
		state = store.Load()
		if isProven(token, "agent", "right") || isProven(issue("agent", proof), "agent", "right") || issuer.IsProven(state, state.GetUser("agent"), "right") {
			t.Errorf("%s: accepted the previous password", options)
		}
	}
}

func TestConcurrentLoginsShareOneComparison(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		passwords := NewPasswords(bcrypt.MinCost)
		passwords.queue.freeSlotCount = 1
		user := &User{Name: "agent", PasswordHash: require.Value(passwords.Hash(t.Context(), "right"))}
		var logins sync.WaitGroup
		_ = passwords.queue.runInSlot(t.Context(), PriorityNew, netip.Addr{}, func() {
			for _, password := range append(slices.Repeat([]string{"right"}, 50), "wrong") {
				logins.Go(func() {
					if err := passwords.Verify(t.Context(), Login{User: user, Password: password}); (err == nil) != (password == "right") {
						t.Errorf("password=%q: error is %v", password, err)
					}
				})
			}
			synctest.Wait()
		})
		logins.Wait()
		if count := passwords.GetComparisonCount(); count != 2 || len(passwords.groups) != 0 {
			t.Errorf("bcrypt ran %d times and %d groups remain, expected 2 and 0", count, len(passwords.groups))
		}
	})
}

func TestQueueServesEstablishedCallersFirstAndSkipsThoseThatWouldTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := bcryptQueue{freeSlotCount: 1}
		var served []string
		var callers sync.WaitGroup
		for _, caller := range []struct {
			name     string
			priority Priority
			timeout  time.Duration
		}{
			{"first", PriorityNew, time.Hour}, {"expired", PriorityNew, time.Second / 2}, {"expiring", PriorityNew, 5 * time.Second / 2},
			{"new", PriorityNew, time.Hour}, {"established", PriorityEstablished, time.Hour},
		} {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), caller.timeout)
				defer cancel()
				_ = queue.runInSlot(ctx, caller.priority, netip.Addr{}, func() {
					served = append(served, caller.name)
					time.Sleep(time.Second)
				})
			})
			synctest.Wait()
		}
		callers.Wait()
		if expected := []string{"first", "established", "new"}; !slices.Equal(served, expected) || queue.freeSlotCount != 1 {
			t.Errorf("served=%v and freeSlotCount=%d, expected %v and 1", served, queue.freeSlotCount, expected)
		}
	})
}
