package api

import (
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

func TestDelegatedTokenHasNoLoginProof(t *testing.T) {
	s := &backend{config: &config.Config{}}
	ctx := grpcserver.WithMetadata(t.Context(), grpcserver.NewMetadata(rpctypes.TokenFieldNameGRPC, "signed~proof"))
	outgoing, _ := metadata.FromOutgoingContext(s.delegateCredentials(ctx))
	if tokens := outgoing.Get(rpctypes.TokenFieldNameGRPC); !slices.Equal(tokens, []string{"signed"}) {
		t.Errorf("tokens=%q, expected only the signed part", tokens)
	}
}
