package failover_test

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/credentials"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/failover"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestStreamsMoveAfterTheirTokenHasExpired(t *testing.T) {
	t.Parallel()
	for name, flag := range map[string]string{"simple": "--auth-token-ttl=2", "JWT": formatJWTFlag(t, "2s")} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{MemberCount: 3, Arguments: []string{flag}})
			ctx := harness.NewContext(t)
			harness.EnableAuth(ctx, cluster.NewClient())
			login := clientv3.Config{Username: "agent", Password: "agent"}
			client, writer := newClient(t, cluster, login), newClient(t, cluster, login)
			responses, created := startWatch(ctx, client, "agent/")
			lease := require.Value(client.Grant(ctx, 12))
			renewals := require.Value(client.KeepAlive(ctx, lease.ID))
			var faultTarget *harness.Member
			for _, member := range cluster.Members {
				if cluster.ReadStatus(member).ID == created.MemberId {
					faultTarget = member
				}
			}
			time.Sleep(3500 * time.Millisecond)
			faultTarget.Kill()
			last := require.Value(writer.Put(ctx, "agent/key", ""))
			requireRevisions(t, responses, created.Revision+1, last.Header.Revision)
			for renewal := range renewals {
				if renewal.MemberId != created.MemberId {
					return
				}
			}
			t.Error("the keepalive channel was closed")
		})
	}
}

type secureCredentials struct {
	grpccredentials.PerRPCCredentials
}

func (secureCredentials) RequireTransportSecurity() bool { return true }

func TestCallsActAsTheConfiguredUser(t *testing.T) {
	cluster := startCluster(t, harness.Options{Arguments: []string{formatJWTFlag(t, "1h")}})
	ctx := harness.NewContext(t)
	early := newClient(t, cluster, clientv3.Config{Username: "agent", Password: "agent"})
	harness.EnableAuth(ctx, cluster.NewClient())
	anonymous := newClient(t, cluster, clientv3.Config{})
	token := require.Value(anonymous.Authenticate(ctx, "agent", "agent")).Token
	bundle := credentials.NewPerRPCCredentialBundle()
	bundle.UpdateAuthToken(token)
	for name, caller := range map[string]struct {
		client *clientv3.Client
		ctx    context.Context
	}{
		"a password from before auth was enabled": {early, ctx},
		"Config.Token":         {newClient(t, cluster, clientv3.Config{Token: token}), ctx},
		"a token in a context": {anonymous, metadata.AppendToOutgoingContext(ctx, "token", token)},
		"a call option": {newClient(t, cluster, clientv3.Config{
			DialOptions: []grpc.DialOption{grpc.WithDefaultCallOptions(grpc.PerRPCCredentials(bundle.PerRPCCredentials()))},
		}), ctx},
	} {
		require.Value(caller.client.Authenticate(ctx, "root", "root"))
		_, permittedErr := caller.client.Put(caller.ctx, "agent/key", "")
		if _, err := caller.client.Put(caller.ctx, "other", ""); permittedErr != nil || !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("%s: the writes returned %v and %v, expected nil and %v", name, permittedErr, err, rpctypes.ErrPermissionDenied)
		}
	}
	if _, err := anonymous.Get(ctx, "agent/key"); !errors.Is(err, rpctypes.ErrUserEmpty) {
		t.Errorf("a client without a user got %v, expected %v", err, rpctypes.ErrUserEmpty)
	}
	secureOnly := grpc.PerRPCCredentials(secureCredentials{bundle.PerRPCCredentials()})
	if _, err := pb.NewKVClient(anonymous.ActiveConnection()).Put(ctx, &pb.PutRequest{Key: []byte("agent/key")}, secureOnly); status.Code(err) != codes.Unauthenticated {
		t.Errorf("a call without TLS, whose credentials require it, returned %v", err)
	}
	if _, err := failover.New(clientv3.Config{Endpoints: cluster.Endpoints(), Username: "agent", Password: "wrong"}); !errors.Is(err, rpctypes.ErrAuthFailed) {
		t.Errorf("New with a wrong password returned %v, expected %v", err, rpctypes.ErrAuthFailed)
	}
	if _, err := failover.New(clientv3.Config{Endpoints: cluster.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithPerRPCCredentials(bundle.PerRPCCredentials())}}); err == nil {
		t.Error("New accepted grpc.WithPerRPCCredentials, which it cannot apply")
	}
}
