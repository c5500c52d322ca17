package auth_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/test/harness"
)

const importedUserCount = 24

// permissionBounds gives ranges that overlap, touch, are inverted, or have no start or no end.
var permissionBounds = []string{"", "\x00", "a", "a\x00", "b", "c"}

// addRandomUsers adds users with up to two roles. Releases differ in the permissions that they accept.
func addRandomUsers(t *testing.T, conn *grpc.ClientConn) {
	ctx, random := harness.NewContext(t), rand.New(rand.NewPCG(1, 2))
	drawBound := func() []byte { return []byte(permissionBounds[random.IntN(len(permissionBounds))]) }
	const undefinedType = 3
	permissions := [][]*authpb.Permission{
		{{PermType: authpb.Permission_READWRITE, RangeEnd: []byte{0}}},
		{{PermType: authpb.Permission_READWRITE, RangeEnd: []byte("b")}},
		// etcd updates only the first permission with a key, and so stores one range twice.
		{{Key: []byte("a")}, {Key: []byte("a"), RangeEnd: []byte("c")}, {PermType: authpb.Permission_WRITE, Key: []byte("a"), RangeEnd: []byte("c")}},
		{{Key: []byte("a")}, {Key: []byte("a"), RangeEnd: []byte("c")}, {PermType: undefinedType, Key: []byte("a"), RangeEnd: []byte("c")}},
	}
	for index := range importedUserCount {
		name := fmt.Sprint("user", index)
		roles := []string{name}
		if index == len(permissions) {
			roles, permissions = append(roles, fmt.Sprint("user", random.IntN(index+1))), append(permissions, nil)
			for range 1 + random.IntN(4) {
				permissions[index] = append(permissions[index], &authpb.Permission{PermType: authpb.Permission_Type(random.IntN(undefinedType + 1)), Key: drawBound(), RangeEnd: drawBound()})
			}
		}
		expectError(t, nil, invoke(ctx, conn, "Auth/UserAdd", &pb.AuthUserAddRequest{Name: name, Password: password}))
		expectError(t, nil, invoke(ctx, conn, "Auth/RoleAdd", &pb.AuthRoleAddRequest{Name: name}))
		for _, role := range roles {
			expectError(t, nil, invoke(ctx, conn, "Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: name, Role: role}))
		}
		for _, permission := range permissions[index] {
			_ = invoke(ctx, conn, "Auth/RoleGrantPermission", &pb.AuthRoleGrantPermissionRequest{Name: name, Perm: permission})
		}
	}
}

// listAccessRequests returns a read and a write, which is not executed, of each range that has keys.
func listAccessRequests() (requests []*pb.TxnRequest) {
	for _, key := range permissionBounds[1:] {
		for _, end := range permissionBounds {
			if end <= "\x00" || end > key {
				requests = append(requests, nestOperation(&pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end)}),
					nestOperation(&pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}))
			}
		}
	}
	for index, request := range requests {
		requests[index] = request.Success[0].GetRequestTxn() // etcd 3.4 does not check a nested Txn.
	}
	return requests
}

func TestImportedUsersHaveTheAccessThatEtcdGave(t *testing.T) {
	t.Parallel()
	for _, release := range []harness.EtcdRelease{harness.Etcd34, harness.Etcd35, harness.Etcd36, harness.Etcd37} {
		t.Run("etcd="+string(release), func(t *testing.T) {
			t.Parallel()
			etcd, ctx := harness.StartEtcd(t, release, "--bcrypt-cost=4"), harness.NewContext(t)
			reference := connect(t, etcd, 0)
			addRandomUsers(t, reference)
			for _, sent := range []request{
				{"Auth/UserAdd", &pb.AuthUserAddRequest{Name: "certificate", Options: &authpb.UserAddOptions{NoPassword: true}}},
				{"Auth/UserChangePassword", &pb.AuthUserChangePasswordRequest{Name: "certificate", Password: password}},
				{"Auth/UserAdd", &pb.AuthUserAddRequest{Name: "empty"}},
				{"Auth/UserAdd", &pb.AuthUserAddRequest{Name: "emptied", Password: password}},
				{"Auth/UserChangePassword", &pb.AuthUserChangePasswordRequest{Name: "emptied"}},
			} {
				expectError(t, nil, invoke(ctx, reference, sent.method, sent.message))
			}
			expectError(t, nil, invoke(ctx, reference, "Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: "empty", Role: "root"}))
			imported := enableAuth(t, etcd).ImportSnapshot("--user=root:" + password)
			actual := connect(t, imported, 0)
			if served := listServedPaths(t, imported.Members[0], "empty:"); len(served) > 0 {
				t.Errorf("the empty password got %q", served)
			}

			for _, name := range []string{"certificate", "empty", "emptied", "agent", "missing"} {
				for _, attempt := range []string{"", "\x00", strings.Repeat("\x00", 72) + "a", password} {
					login := &pb.AuthenticateRequest{Name: name, Password: attempt}
					if attempt != password { // Unlike in etcd, the empty password never works. bcrypt takes the others for it.
						expectError(t, rpctypes.ErrGRPCAuthFailed, invoke(ctx, actual, "Auth/Authenticate", login))
					} else if expected, err := invoke(ctx, reference, "Auth/Authenticate", login), invoke(ctx, actual, "Auth/Authenticate", login); (err == nil) != (expected == nil) {
						t.Errorf("login {%v}: error %v, but etcd returns %v", login, err, expected)
					}
				}
			}
			for index := range importedUserCount {
				name := fmt.Sprint("user", index)
				referenceContext, actualContext := logIn(t, reference, name), logIn(t, actual, name)
				for _, sent := range listAccessRequests() {
					if expected, err := invoke(referenceContext, reference, "KV/Txn", sent), invoke(actualContext, actual, "KV/Txn", sent); fmt.Sprint(err) != fmt.Sprint(expected) {
						t.Errorf("%s: {%v}: error %v, but etcd returns %v", name, sent, err, expected)
					}
				}
			}
			referenceContext, actualContext := logIn(t, reference, "root"), logIn(t, actual, "root")
			for _, sent := range []request{
				{"Auth/UserList", &pb.AuthUserListRequest{}}, {"Auth/RoleList", &pb.AuthRoleListRequest{}},
				{"Auth/UserGet", &pb.AuthUserGetRequest{Name: "user9"}}, {"Auth/RoleGet", &pb.AuthRoleGetRequest{Role: "agent"}},
			} {
				expected, expectedErr := call(referenceContext, reference, sent.method, sent.message)
				response, err := call(actualContext, actual, sent.method, sent.message)
				if err != nil || expectedErr != nil || !areEqualWithoutHeader(response, expected) {
					t.Errorf("%s: {%v} and error %v, but etcd returns {%v} and error %v", sent.method, response, err, expected, expectedErr)
				}
			}
		})
	}
}

// areEqualWithoutHeader removes the headers of two responses and compares the rest.
func areEqualWithoutHeader(left, right proto.Message) bool {
	for _, response := range []proto.Message{left, right} {
		reflect.ValueOf(response).Elem().FieldByName("Header").SetZero()
	}
	return proto.Equal(left, right)
}
