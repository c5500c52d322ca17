package auth

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"pgregory.net/rapid"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wire"
)

func applyChanges(t testing.TB, store *Store, changes ...Change) {
	t.Helper()
	for _, change := range changes {
		if err := store.Apply(change); err != nil {
			t.Fatalf("Apply(%+v): %v", change, err)
		}
	}
}

func newPermission(access authpb.Permission_Type, key, end string) Permission {
	return Permission{Type: access, Range: keyrange.Range{Key: []byte(key), End: []byte(end)}}
}

// newEnabledStore has root, and the user "agent" that may use the prefix "a".
func newEnabledStore(t testing.TB) *Store {
	store := NewStore()
	applyChanges(t, store,
		Change{Kind: AddUser, User: Root}, Change{Kind: GrantRole, User: Root, Role: Root},
		Change{Kind: AddUser, User: "agent"}, Change{Kind: AddRole, Role: "agent"}, Change{Kind: GrantRole, User: "agent", Role: "agent"},
		Change{Kind: GrantPermission, Role: "agent", Permission: newPermission(authpb.Permission_READWRITE, "a", "b")},
		Change{Kind: Enable}, Change{Kind: SetTokenKey, Secret: GenerateKey()})
	return store
}

func TestRejectedChangesHaveEtcdErrorsAndNoEffect(t *testing.T) {
	store := newEnabledStore(t)
	before := store.Load()
	for _, test := range []struct {
		change   Change
		expected error
	}{
		{Change{Kind: AddUser}, rpctypes.ErrGRPCUserEmpty},
		{Change{Kind: AddUser, User: "agent"}, rpctypes.ErrGRPCUserAlreadyExist},
		{Change{Kind: DeleteUser, User: Root}, rpctypes.ErrGRPCInvalidAuthMgmt},
		{Change{Kind: DeleteUser, User: "other"}, rpctypes.ErrGRPCUserNotFound},
		{Change{Kind: ChangePassword, User: "other"}, rpctypes.ErrGRPCUserNotFound},
		{Change{Kind: GrantRole, User: "agent", Role: "other"}, rpctypes.ErrGRPCRoleNotFound},
		{Change{Kind: RevokeRole, User: Root, Role: Root}, rpctypes.ErrGRPCInvalidAuthMgmt},
		{Change{Kind: RevokeRole, User: Root, Role: "agent"}, rpctypes.ErrGRPCRoleNotGranted},
		{Change{Kind: AddRole}, rpctypes.ErrGRPCRoleEmpty},
		{Change{Kind: AddRole, Role: "agent"}, rpctypes.ErrGRPCRoleAlreadyExist},
		{Change{Kind: DeleteRole, Role: Root}, rpctypes.ErrGRPCInvalidAuthMgmt},
		{Change{Kind: GrantPermission, Role: "agent", Permission: newPermission(0, "b", "a")}, rpctypes.ErrGRPCInvalidAuthMgmt},
		{Change{Kind: GrantPermission, Role: "agent", Permission: newPermission(0, "", "a")}, rpctypes.ErrGRPCInvalidAuthMgmt},
		{Change{Kind: RevokePermission, Role: "agent", Permission: newPermission(0, "a", "")}, rpctypes.ErrGRPCPermissionNotGranted},
	} {
		if err := store.Apply(test.change); !errors.Is(err, test.expected) || store.Load() != before {
			t.Errorf("Apply(%+v) = %v, expected %v and no change", test.change, err, test.expected)
		}
	}
	store = NewStore()
	if err := store.Apply(Change{Kind: Enable}); !errors.Is(err, rpctypes.ErrGRPCRootUserNotExist) {
		t.Errorf("Enable without a root user: %v", err)
	}
	applyChanges(t, store, Change{Kind: AddUser, User: Root})
	if err := store.Apply(Change{Kind: Enable}); !errors.Is(err, rpctypes.ErrGRPCRootRoleNotExist) {
		t.Errorf("Enable without the root role: %v", err)
	}
}

// Range bounds have at most two bytes from 0 to 2, so any gap between ranges
// contains one of these keys.
func listWitnessKeys(prefix []byte) [][]byte {
	var keys [][]byte
	for last := byte(0); last < 4 && len(prefix) < 3; last++ {
		key := append(bytes.Clone(prefix), last)
		keys = append(append(keys, key), listWitnessKeys(key)...)
	}
	return keys
}

func drawRange(t *rapid.T) keyrange.Range {
	return keyrange.Range{
		Key: rapid.SliceOfN(rapid.ByteRange(0, 2), 1, 2).Draw(t, "key"),
		End: rapid.SliceOfN(rapid.ByteRange(0, 2), 0, 2).Draw(t, "end"),
	}
}

func isReadableByScan(state *State, user *User, key []byte) bool {
	for _, name := range user.Roles {
		for _, permission := range state.GetRole(name).Permissions {
			if permission.Type != authpb.Permission_WRITE && permission.Contains(key) {
				return true
			}
		}
	}
	return false
}

func TestRandomChangesKeepInvariants(t *testing.T) {
	witnessKeys := listWitnessKeys(nil)
	kinds := []ChangeKind{GrantPermission, GrantPermission, GrantPermission, GrantRole, AddRole, AddUser, RevokePermission, RevokeRole, DeleteRole, DeleteUser}
	rapid.Check(t, func(t *rapid.T) {
		store := NewStore()
		for range 100 {
			before := store.Load()
			encodedBefore := AppendState(nil, before)
			err := store.Apply(ReadChange(wire.NewReader(AppendChange(nil, Change{
				Kind: rapid.SampledFrom(kinds).Draw(t, "kind"), User: "user", Role: rapid.SampledFrom([]string{"x", "y", "z"}).Draw(t, "role"),
				Permission: Permission{Type: authpb.Permission_Type(rapid.IntRange(0, 2).Draw(t, "type")), Range: drawRange(t)},
			}))))
			state, user := store.Load(), store.Load().GetUser("user")
			if !bytes.Equal(AppendState(nil, before), encodedBefore) {
				t.Fatal("a change modified a published State")
			}
			if decoded := ReadState(wire.NewReader(AppendState(nil, state))); decoded.Hash() != state.Hash() {
				t.Fatalf("the rolling hash is %x, and the hash after decoding is %x", state.Hash(), decoded.Hash())
			}
			if err != nil || user == nil {
				continue
			}
			_, staleErr := state.CheckRevision("user", before.Revision())
			requested, expected := drawRange(t), true
			for _, key := range witnessKeys {
				isReadable := isReadableByScan(state, user, key)
				expected = expected && (isReadable || !requested.Contains(key))
				if staleErr == nil && !isReadable && isReadableByScan(before, before.GetUser("user"), key) {
					t.Fatalf("CheckRevision accepts the previous revision, but key %q is no longer readable", key)
				}
			}
			if actual := state.CanRead(user, requested); !requested.IsEmpty() && actual != expected {
				t.Fatalf("CanRead(%q) = %t, expected %t", requested, actual, expected)
			}
		}
	})
}

func TestChangesToOtherUsersDoNotInvalidateChecks(t *testing.T) {
	store := newEnabledStore(t)
	revision := store.Load().Revision()
	applyChanges(t, store, Change{Kind: AddUser, User: "other"}, Change{Kind: AddRole, Role: "other"},
		Change{Kind: DeleteRole, Role: "other"}, Change{Kind: DeleteUser, User: "other"})
	if _, err := store.Load().CheckRevision("agent", revision); err != nil {
		t.Fatal(err)
	}
}

func FuzzReadState(f *testing.F) {
	f.Add(AppendState(nil, newEnabledStore(f).Load()))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		state := ReadState(reader)
		if reader.Finish() != nil {
			return
		}
		for _, name := range state.ListUsers() {
			state.CanWrite(state.GetUser(name), keyrange.Range{Key: []byte("a"), End: []byte{0}})
		}
		if decoded := ReadState(wire.NewReader(AppendState(nil, state))); decoded.Hash() != state.Hash() {
			t.Fatal("the hash changed in a round trip")
		}
	})
}

func BenchmarkWith40000Users(b *testing.B) {
	store := newEnabledStore(b)
	addAgent := func(name string) {
		applyChanges(b, store, Change{Kind: AddUser, User: name}, Change{Kind: AddRole, Role: name}, Change{Kind: GrantRole, User: name, Role: name},
			Change{Kind: GrantPermission, Role: name, Permission: newPermission(authpb.Permission_READWRITE, name+"/", name+"0")})
	}
	for index := range 40_000 {
		addAgent(fmt.Sprint("agent", index))
	}
	b.Run("CanRead", func(b *testing.B) {
		keys := keyrange.Range{Key: []byte("agent12345/secret")}
		for b.Loop() {
			if state := store.Load(); !state.CanRead(state.GetUser("agent12345"), keys) {
				b.Fatal("permission denied")
			}
		}
	})
	b.Run("AddAgent", func(b *testing.B) {
		for b.Loop() {
			addAgent(fmt.Sprint("added", store.Load().Revision()))
		}
	})
}
