package auth

import (
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"steadykv.example/steadykv/internal/base/keyrange"
)

func TestOnlyAdditionsUpholdEarlierChecks(t *testing.T) {
	newGrant := func(key string, access authpb.Permission_Type) Change {
		return Change{Kind: GrantPermission, Role: "stamped", Permission: Permission{Type: access, Range: keyrange.Range{Key: []byte(key)}}}
	}
	for name, test := range map[string]struct {
		changes  []Change
		isUpheld bool
	}{
		"no change":          {nil, true},
		"additions":          {[]Change{{Kind: AddUser, User: "new"}, {Kind: AddRole, Role: "new"}, {Kind: GrantRole, User: "new", Role: "new"}, newGrant("b", authpb.Permission_READ)}, true},
		"auth disable":       {[]Change{{Kind: Disable}}, true},
		"disable and enable": {[]Change{{Kind: Disable}, {Kind: Enable}}, false},
		"narrowed grant":     {[]Change{newGrant("a", authpb.Permission_READ)}, false},
		"revoked permission": {[]Change{{Kind: RevokePermission, Role: "stamped", Permission: newGrant("a", 0).Permission}}, false},
		"revoked role":       {[]Change{{Kind: RevokeRole, User: "agent", Role: "stamped"}, {Kind: AddUser, User: "new"}}, false},
		"deleted role":       {[]Change{{Kind: DeleteRole, Role: "stamped"}}, false},
		"deleted user":       {[]Change{{Kind: DeleteUser, User: "agent"}}, false},
		"new password":       {[]Change{{Kind: ChangePassword, User: "agent"}}, false},
	} {
		store := newEnabledStore(t)
		applyChanges(t, store, Change{Kind: AddRole, Role: "stamped"}, newGrant("a", authpb.Permission_READWRITE), Change{Kind: GrantRole, User: "agent", Role: "stamped"})
		stamp := store.Load().GetStamp()
		applyChanges(t, store, test.changes...)
		if isUpheld := store.Load().UpholdsChecks(stamp); isUpheld != test.isUpheld {
			t.Errorf("%s: isUpheld=%t, expected %t", name, isUpheld, test.isUpheld)
		}
	}
}

func TestEnablingAndRecoveryVoidEarlierChecks(t *testing.T) {
	store := newEnabledStore(t)
	if state := store.Load(); state.WithBumpedRevision(1).UpholdsChecks(state.GetStamp()) || state.UpholdsChecks(state.WithBumpedRevision(1).GetStamp()) {
		t.Error("a check from another history is upheld")
	}
	applyChanges(t, store, Change{Kind: Disable})
	stamp := store.Load().GetStamp()
	applyChanges(t, store, Change{Kind: Enable})
	if store.Load().UpholdsChecks(stamp) {
		t.Error("a check from before auth enable is upheld")
	}
}
