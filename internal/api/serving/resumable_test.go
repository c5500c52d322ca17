package serving

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

func TestLoginBeyondTheMemoryShareIsRepeatedByClientV3(t *testing.T) {
	var account admission.Account
	account.Initialize(admission.NewClients(admission.Limits{ConnectionBytes: 1}, &admission.Descriptors{Clients: admission.NewBudget(1)}, 1), nil)
	codec := encoding.GetCodecV2(grpcproto.Name)
	settings := NewGRPCConfig(&config.Config{}, codec, true)
	settings.GetAccount = func(context.Context, string) (*admission.Account, admission.CallClass) {
		return &account, admission.CallWorking
	}
	pipe := Pipe{Server: grpcserver.New(settings)}
	pb.RegisterAuthServer(pipe.Server, pb.UnimplementedAuthServer{})
	if err := pipe.Open(codec); err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	for key, expected := range map[string]error{rpctypes.MetadataClientAPIVersionKey: apierror.ErrRedirect, "other-client": rpctypes.ErrGRPCRequestTooManyRequests} {
		if _, err := pb.NewAuthClient(pipe.Client).Authenticate(metadata.AppendToOutgoingContext(t.Context(), key, "3.7"), &pb.AuthenticateRequest{}); !errors.Is(err, expected) {
			t.Errorf("with the header %s, error = %v, expected %v", key, err, expected)
		}
	}
}
