package server

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestOnlyClientV3GetsALoginProof(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1, "--bcrypt-cost=4")[0]
	anonymous, client := newClient(m), pb.NewAuthClient(m.dial())
	require.Value(anonymous.UserAdd(t.Context(), "root", "secret"))
	require.Value(anonymous.UserGrantRole(t.Context(), "root", "root"))
	require.Value(anonymous.AuthEnable(t.Context()))
	for _, isClientV3 := range []bool{false, true} {
		ctx, login := newContext(t), &pb.AuthenticateRequest{Name: "root", Password: "secret"}
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, require.Value(client.Authenticate(ctx, login)).Token)
		if isClientV3 {
			ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, "3.7")
		}
		token := require.Value(client.Authenticate(ctx, login)).Token
		if hasProof := token != auth.RemoveProof(token); hasProof != isClientV3 {
			t.Errorf("hasProof=%t with isClientV3=%t", hasProof, isClientV3)
		}
	}
}
