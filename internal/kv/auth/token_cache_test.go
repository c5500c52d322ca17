package auth

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"
	"weak"

	"steadykv.example/steadykv/internal/testing/require"
)

// The proof of a simple token is not signed, so its holder can vary it at will.
func TestVariantsOfOneTokenShareACacheEntry(t *testing.T) {
	tokens, state := require.Value(NewTokens("simple", time.Minute)), &State{tokenKey: []byte("key")}
	token := issueToken(tokens, state)
	// Each use extends the token for all variants, such as the one that a member forwards.
	for i := range 100 {
		variant := fmt.Sprintf("%s%s%0*d", token, proofSeparator, digestLength, i)
		if _, err := tokens.Verify(state, variant, startTime.Add(time.Duration(i)*time.Second)); err != nil || len(tokens.current) != 1 {
			t.Fatalf("variant %d: error %v with %d cached tokens, expected nil with 1", i, err, len(tokens.current))
		}
	}
}

// A token is a substring of all metadata of its call.
func TestCachedTokenDoesNotRetainItsMetadata(t *testing.T) {
	tokens, state := require.Value(NewTokens("simple", time.Minute)), &State{tokenKey: []byte("key")}
	token := issueToken(tokens, state) + proofSeparator + strings.Repeat("0", digestLength)
	// The last use follows a rotation of the cache.
	for _, age := range []time.Duration{0, 40 * time.Second, 80 * time.Second} {
		metadata := token + strings.Repeat("x", 60_000)
		reference := weak.Make(unsafe.StringData(metadata))
		require.Value(tokens.Verify(state, metadata[:len(token)], startTime.Add(age)))
		runtime.GC()
		if reference.Value() != nil {
			t.Errorf("age=%v: the metadata is still reachable", age)
		}
	}
	runtime.KeepAlive(tokens)
}
