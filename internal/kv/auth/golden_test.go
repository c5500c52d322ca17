package auth

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testgolden"
)

func TestReleasedFormats(t *testing.T) {
	token := require.Value(require.Value(NewTokens("simple", time.Minute)).Issue(&State{tokenKey: []byte("key")}, Identity{Name: "user", Revision: 7}, "", time.Unix(1e9, 0)))
	testgolden.Compare(t, "0.2.0/simple_token", []byte(token))
}
