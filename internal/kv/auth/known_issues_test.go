package auth

import (
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// No checksum covers the auth state in memory.
func TestInvertedBitInPermissionGrantsNothing(t *testing.T) {
	knownbug.ExpectFailure(t, 129, "permits a key outside its range")
	state, user := new(State), &User{Roles: []string{"reader"}}
	state.putRole(Role{Name: "reader", Permissions: []Permission{newPermission(authpb.Permission_READ, "a", "b")}})
	state.GetRole("reader").getIntervals()[accessRead][0].end[0] ^= 1 << 4
	if state.CanRead(user, keyrange.Range{Key: []byte("c")}) {
		t.Error("the role permits a key outside its range")
	}
}
