package server

import (
	"encoding/base64"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
)

func TestHashOfTheEmptyPasswordPermitsNoLogin(t *testing.T) {
	t.Parallel()
	client, ctx := newClient(startCluster(t, 1)[0]), newContext(t)
	hash := base64.StdEncoding.EncodeToString(requireValue(bcrypt.GenerateFromPassword(nil, bcrypt.MinCost)))
	requireValue(pb.NewAuthClient(client.ActiveConnection()).UserAdd(ctx, &pb.AuthUserAddRequest{Name: "root", HashedPassword: hash}))
	requireValue(client.RoleAdd(ctx, "root"))
	requireValue(client.UserGrantRole(ctx, "root", "root"))
	requireValue(client.AuthEnable(ctx))
	_, err := client.Authenticate(ctx, "root", "")
	assertError(t, "result of Authenticate", err, rpctypes.ErrAuthFailed)
}
