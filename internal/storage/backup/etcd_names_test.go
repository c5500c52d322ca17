package backup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/require"
)

// writeEtcdUsers returns a database in which each of names is a role, and a user with that role.
func writeEtcdUsers(t *testing.T, names ...string) Source {
	path := filepath.Join(t.TempDir(), "db")
	require.NoError(t, os.WriteFile(path, encodeEtcdDatabase(t), 0o600))
	database := require.Value(bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true}))
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		users, roles := require.Value(transaction.CreateBucket([]byte("authUsers"))), require.Value(transaction.CreateBucket([]byte("authRoles")))
		for _, name := range names {
			user := require.Value(proto.Marshal(&authpb.User{Name: []byte(name), Password: []byte("hash")}))
			require.NoError(t, users.Put([]byte(name), protowire.AppendString(protowire.AppendTag(user, userRolesField, protowire.BytesType), name)))
			require.NoError(t, roles.Put([]byte(name), require.Value(proto.Marshal(&authpb.Role{Name: []byte(name)}))))
		}
		return nil
	}))
	require.NoError(t, database.Close())
	source := writeSource(t, require.Value(os.ReadFile(path)))
	source.SkipHashCheck = true
	return source
}

func TestImportEscapesNamesThatAreNotUTF8(t *testing.T) {
	imported := restoreAndOpen(t, RestoreOptions{Source: writeEtcdUsers(t, "j\xfcrgen", "jürgen")}).Auth()
	expected := []string{"j%FCrgen", "jürgen"}
	if !slices.Equal(imported.ListUsers(), expected) || !slices.Equal(imported.ListRoles(), expected) {
		t.Fatalf("users=%q and roles=%q, expected %q", imported.ListUsers(), imported.ListRoles(), expected)
	}
	for _, name := range expected {
		if user := imported.GetUser(name); !slices.Equal(user.Roles, []string{name}) || string(user.PasswordHash) != "hash" {
			t.Errorf("user=%+v, expected its role and its password", user)
		}
	}
	if _, err := Inspect(t.Context(), writeEtcdUsers(t, "j\xfcrgen", "j%FCrgen")); err == nil || !strings.Contains(err.Error(), "j%FCrgen") {
		t.Errorf("err=%v, expected one that names the collision", err)
	}
}

func FuzzDecodeEtcdUser(f *testing.F) {
	f.Add([]byte("\x0a\x01a\x1a\x01b\x1a\x01\xfc"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var actual, expected authpb.User
		err := decodeEtcdUser(encoded, &actual)
		if proto.Unmarshal(encoded, &expected) == nil && (err != nil || !proto.Equal(&actual, &expected)) || !utf8.Valid(escapeName(encoded)) {
			t.Errorf("user=%v and err=%v, expected %v and a valid escaped name", &actual, err, &expected)
		}
	})
}
