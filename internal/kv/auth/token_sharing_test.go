package auth

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
)

func exchangeExtensions(source, destination *Tokens, cursor *ExtensionCursor, elapsed time.Duration) (responseBytes int) {
	response := require.Value(source.ListExtensions(cursor.EncodeRequest(), startTime.Add(elapsed)))
	*cursor = require.Value(destination.ImportExtensions(response, startTime.Add(elapsed)))
	return len(response) - len(cursor.EncodeRequest())
}

func TestTokenExpiresOnEveryMemberOneTTLAfterItsLastUse(t *testing.T) {
	const ttl, exchangeInterval = 100 * time.Second, time.Second
	state := newEnabledStore(t).Load()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		members := [2]*Tokens{require.Value(NewTokens("", ttl)), require.Value(NewTokens("", ttl))}
		var cursors [2]ExtensionCursor
		var elapsed time.Duration
		advanceClock := func(duration time.Duration) {
			for range duration / exchangeInterval {
				for index, source := range members {
					if elapsed%source.GetPublicationInterval() == 0 {
						source.PublishExtensions(startTime.Add(elapsed))
					}
					exchangeExtensions(source, members[1-index], &cursors[index], elapsed)
				}
				elapsed += exchangeInterval
			}
		}
		token := issueToken(members[0], state)
		for range 20 {
			advanceClock(time.Duration(random.Int64N(int64(ttl))))
			if index := random.IntN(2); !isAccepted(members[index], state, token, elapsed) {
				t.Fatalf("seed %d: member %d refused the token after %v", seed, index, elapsed)
			}
		}
		advanceClock(ttl + 2*exchangeInterval)
		if isAccepted(members[0], state, token, elapsed) || isAccepted(members[1], state, token, elapsed) {
			t.Fatalf("seed %d: the token outlived its TTL", seed)
		}
	}
}

func TestBusyTokenIsSharedOncePerPublication(t *testing.T) {
	state, source, restarted := newEnabledStore(t).Load(), require.Value(NewTokens("", 0)), require.Value(NewTokens("", 0))
	token, cursor := issueToken(source, state), ExtensionCursor{incarnation: 2, index: 1000}
	for elapsed := range time.Duration(60) {
		isAccepted(source, state, token, elapsed*time.Second)
	}
	source.PublishExtensions(startTime.Add(time.Minute))
	first, second := exchangeExtensions(source, restarted, &cursor, time.Minute), exchangeExtensions(source, restarted, &cursor, time.Minute)
	if first/len(token) != 1 || second != 0 {
		t.Errorf("two exchanges had %d and %d bytes, expected one token of %d and nothing", first, second, len(token))
	}
}

func TestSavedExtensionEndsOneTTLAfterTheLastUse(t *testing.T) {
	const ttl, useTime = 100 * time.Second, 90 * time.Second
	state, source := newEnabledStore(t).Load(), require.Value(NewTokens("", ttl))
	token := issueToken(source, state)
	isAccepted(source, state, token, useTime)
	saved := source.SaveExtensions(startTime.Add(useTime + time.Second))
	for elapsed, expected := range map[time.Duration]bool{useTime + ttl - time.Second: true, useTime + ttl: false} {
		restarted := require.Value(NewTokens("", ttl))
		if err := restarted.LoadExtensions(saved, startTime.Add(useTime+ttl/2)); err != nil || isAccepted(restarted, state, token, elapsed) != expected {
			t.Errorf("after %v: err=%v, expected acceptance=%t", elapsed, err, expected)
		}
	}
}

// Bug 403.
func TestAppendedExtensionEndsOneTTLAfterTheLastUse(t *testing.T) {
	const ttl, saveTime, useTime = 100 * time.Second, 70 * time.Second, 90 * time.Second
	state, source := newEnabledStore(t).Load(), require.Value(NewTokens("", ttl))
	token := issueToken(source, state)
	isAccepted(source, state, token, saveTime)
	saved := source.SaveExtensions(startTime.Add(saveTime))
	isAccepted(source, state, token, useTime)
	saved = append(saved, source.TakeUnsavedExtensions(startTime.Add(saveTime))...)
	for elapsed, expected := range map[time.Duration]bool{useTime + ttl - time.Second: true, useTime + ttl: false} {
		restarted := require.Value(NewTokens("", ttl))
		if err := restarted.LoadExtensions(saved, startTime.Add(elapsed)); err != nil || isAccepted(restarted, state, token, elapsed) != expected {
			t.Errorf("after %v: err=%v, expected acceptance=%t", elapsed, err, expected)
		}
	}
}

func FuzzExtensionsValidateNoToken(f *testing.F) {
	state := newEnabledStore(f).Load()
	f.Add([]byte("\x01\x01\x00\x06forged\xff\x7f"))
	f.Add(ExtensionCursor{}.EncodeRequest())
	f.Add(append(binary.AppendVarint(nil, startTime.UnixMilli()), "\x01\x01\x00\x06forged\xff\x7f"...))
	f.Fuzz(func(t *testing.T, message []byte) {
		tokens := require.Value(NewTokens("", 0))
		_, _ = tokens.ListExtensions(message, startTime)
		_, _ = tokens.ImportExtensions(message, startTime)
		_ = tokens.LoadExtensions(message, startTime)
		for token := range tokens.current {
			for _, current := range []*State{state, {}} {
				if _, err := tokens.Verify(current, token, startTime); err == nil {
					t.Errorf("token %q is valid without a signature", token)
				}
			}
		}
	})
}
