package server

import (
	"encoding/base64"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestHashOfTheEmptyPasswordPermitsNoLogin(t *testing.T) {
	t.Parallel()
	client, ctx := newClient(startCluster(t, 1)[0]), newContext(t)
	hash := base64.StdEncoding.EncodeToString(require.Value(bcrypt.GenerateFromPassword(nil, bcrypt.MinCost)))
	require.Value(pb.NewAuthClient(client.ActiveConnection()).UserAdd(ctx, &pb.AuthUserAddRequest{Name: "root", HashedPassword: hash}))
	require.Value(client.RoleAdd(ctx, "root"))
	require.Value(client.UserGrantRole(ctx, "root", "root"))
	require.Value(client.AuthEnable(ctx))
	_, err := client.Authenticate(ctx, "root", "")
	assertError(t, "result of Authenticate", err, rpctypes.ErrAuthFailed)
}
