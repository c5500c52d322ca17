package auth

import (
	"encoding/base64"
	"os"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestClaimsOfAnotherIssuer(t *testing.T) {
	keyFile := writeKeyFile(t, "KEY", []byte("secret"))
	state, tokens := newEnabledStore(t).Load(), require.Value(NewTokens("jwt,sign-method=HS256,priv-key="+keyFile, 0))
	for claims, isValid := range map[string]bool{
		`{"username":"agent","revision":1000}`:                             true,
		`{"username":"agent","revision":1000.0,"exp":9e9}`:                 true,
		`{"username":"agent","revision":1000,"sub":7,"iss":{},"aud":1}`:    true,
		`{"username":"agent","revision":1000,"Username":"root","EXP":1}`:   true,
		`{"username":"agent","revision":1000,"exp":0}`:                     false,
		`{"username":"agent","revision":1000,"exp":-1}`:                    false,
		`{"username":"agent","revision":1000,"exp":"never"}`:               false,
		`{"username":"agent","revision":1000,"nbf":9e9}`:                   false,
		`{"username":"agent","revision":1000,"credential_id":"not an ID"}`: false,
		`{"username":"agent","revision":-1}`:                               false,
		`{"username":"agent"}`:                                             false,
		`{"revision":1000}`:                                                false,
	} {
		encode := base64.RawURLEncoding.EncodeToString
		body := encode([]byte(`{"alg":"HS256"}`)) + "." + encode([]byte(claims))
		token := body + "." + encode(require.Value(jwt.SigningMethodHS256.Sign(body, require.Value(os.ReadFile(keyFile)))))
		identity, err := tokens.Verify(state, token, startTime)
		if (err == nil) != isValid || isValid && identity != (Identity{Name: "agent", Revision: 1000}) {
			t.Errorf("claims=%s gave identity=%+v and err=%v, expected validity=%t", claims, identity, err, isValid)
		}
	}
}
