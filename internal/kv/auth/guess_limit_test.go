package auth

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"steadykv.example/steadykv/internal/testing/require"
)

// rememberPassword returns a right login that passwords has verified.
func rememberPassword(t *testing.T) (*Passwords, Login) {
	passwords := NewPasswords(bcrypt.MinCost)
	user := &User{Name: "agent", PasswordHash: require.Value(passwords.Hash(t.Context(), "right"))}
	login := Login{User: user, Password: "right", Priority: PriorityNew, Source: netip.MustParseAddrPort("[2001:db8::1]:1")}
	if err := passwords.Verify(t.Context(), login); err != nil {
		t.Fatal(err)
	}
	return passwords, login
}

func presentGuesses(passwords *Passwords, login Login, count int) {
	for i := range count {
		guess := login
		guess.Password = fmt.Sprint(i)
		passwords.AcceptRemembered(&guess)
	}
}

func TestGuessesThrottleOnlyTheirUserAndSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		passwords, right := rememberPassword(t)
		for range 100 {
			presentGuesses(passwords, right, maxGuessCount-1)
		}
		if !passwords.AcceptRemembered(new(right)) {
			t.Error("repeated guesses count as different ones")
		}
		presentGuesses(passwords, right, maxGuessCount)
		for name, test := range map[string]struct {
			modify     func(*Login)
			isAccepted bool
		}{
			"same caller":     {func(*Login) {}, false},
			"another's proof": {func(l *Login) { l.IsProven = true }, false},
			"same host":       {func(l *Login) { l.Source = netip.MustParseAddrPort("[2001:db8::2]:2") }, false},
			"other host":      {func(l *Login) { l.Source = netip.MustParseAddrPort("192.0.2.1:1") }, true},
			"earlier token":   {func(l *Login) { l.Priority = PriorityEstablished }, true},
			"other user":      {func(l *Login) { l.User, l.IsProven = &User{Name: "other", PasswordHash: l.User.PasswordHash}, true }, true},
		} {
			login := right
			test.modify(&login)
			if isAccepted := passwords.AcceptRemembered(&login); isAccepted != test.isAccepted || (login.Priority == PriorityThrottled) == isAccepted {
				t.Errorf("%s: isAccepted=%t with priority %d", name, isAccepted, login.Priority)
			}
		}
		time.Sleep(guessWindow)
		if !passwords.AcceptRemembered(&right) {
			t.Error("the caller is still throttled in the next window")
		}
	})
}

func TestThrottledLoginsShareOneComparisonAndPassAnotherConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		passwords, right := rememberPassword(t)
		passwords.queue.freeSlotCount, right.Priority = 1, PriorityThrottled
		guess := right
		guess.Source = netip.AddrPortFrom(right.Source.Addr(), 2)
		var guesses, logins sync.WaitGroup
		var rejectedCount atomic.Int64
		// The guesser's connection has no turn until the others have logged in.
		key := groupKey{connection: guess.Source}
		group, _ := passwords.joinGroup(key)
		_ = group.runInTurn(t.Context(), func() error {
			defer logins.Wait()
			return passwords.queue.runInSlot(t.Context(), PriorityNew, netip.Addr{}, func() {
				for i := range maxThrottledLogins {
					guess := guess
					guess.Password = fmt.Sprint(i % 20)
					guesses.Go(func() {
						if err := passwords.Verify(t.Context(), guess); errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
							rejectedCount.Add(1)
						} else if !errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
							t.Errorf("a guess returned %v", err)
						}
					})
				}
				for range 50 {
					logins.Go(func() {
						if err := passwords.Verify(t.Context(), right); err != nil {
							t.Error(err)
						}
					})
				}
				synctest.Wait()
			})
		})
		guesses.Wait()
		passwords.leaveGroup(key, group)
		if count := passwords.GetComparisonCount(); count != 22 || rejectedCount.Load() != 1 || len(passwords.groups) != 0 {
			t.Errorf("%d comparisons, %d refusals and %d groups, expected 22, 1 and 0", count, rejectedCount.Load(), len(passwords.groups))
		}
	})
}

func TestFullGuessTableAdmitsOnlyEstablishedCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table guessTable
		for i := range maxGuessKeys {
			table.admitGuess(guessKey{name: fmt.Sprint(i)}, "", false)
		}
		if table.admitGuess(guessKey{priority: PriorityNew}, "", true) || !table.admitGuess(guessKey{priority: PriorityEstablished}, "", false) || len(table.guesses) != maxGuessKeys {
			t.Errorf("a table with %d keys has admitted a new caller, refused an established one, or grown", len(table.guesses))
		}
	})
}
