package auth

import (
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"steadykv.example/steadykv/internal/base/keyrange"
)

func TestStoredPermissionWithEmptyKeyGrantsNothing(t *testing.T) {
	state, user, keys := new(State), &User{Roles: []string{"imported"}}, keyrange.Range{Key: []byte("a")}
	state.putRole(Role{Name: "imported", Permissions: []Permission{newPermission(authpb.Permission_READWRITE, "", "z")}})
	if state.CanRead(user, keys) || state.CanWrite(user, keys) || !state.CanWriteAsStored(user, keys) {
		t.Errorf("CanRead=%t, CanWrite=%t and CanWriteAsStored=%t, expected only the last",
			state.CanRead(user, keys), state.CanWrite(user, keys), state.CanWriteAsStored(user, keys))
	}
}

func TestGrantDoesNotAllocateForEachPermission(t *testing.T) {
	const permissionCount = 2000
	store, grantCount := newEnabledStore(t), 0
	applyChanges(t, store, Change{Kind: AddRole, Role: "large"})
	grant := func() {
		grantCount++
		applyChanges(t, store, Change{Kind: GrantPermission, Role: "large", Permission: newPermission(authpb.Permission_READWRITE, fmt.Sprint("key", grantCount), "")})
	}
	for range permissionCount {
		grant()
	}
	if allocationCount := testing.AllocsPerRun(10, grant); allocationCount > permissionCount/10 {
		t.Errorf("a grant beside %d permissions makes %v allocations", permissionCount, allocationCount)
	}
}
