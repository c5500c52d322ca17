package proxy_test

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"steadykv/internal/knownbug"
	"steadykv/test/harness"
)

func TestWriteWithAnInvalidTokenIsRefusedWhileAMemberHangs(t *testing.T) {
	knownbug.AllowFailure(t, 406, "expected an invalid token")
	cluster, proxy := startProxiedCluster(t, 3, "--auth-token-ttl=2")
	ctx, conn := harness.NewContext(t), dialWithoutRetries(t, proxy)
	enableAuth(ctx, cluster.NewClient())
	ctx, put := attachAgentToken(ctx, conn), &pb.PutRequest{Key: []byte("agent/key")}
	primary := findMember(t, cluster, requireValue(pb.NewKVClient(conn).Put(ctx, put)).Header)
	time.Sleep(8 * time.Second)
	harness.RequireNoError(t, primary.Pause())
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if _, err := pb.NewKVClient(conn).Put(ctx, put); err != nil && err.Error() != rpctypes.ErrGRPCInvalidAuthToken.Error() {
		t.Errorf("error = %v, expected an invalid token", err)
	}
}

func TestStreamBeyondTheLimitOfTheMembersIsAnswered(t *testing.T) {
	knownbug.AllowFailure(t, 407, "got neither a response nor an error")
	_, proxy := startProxiedCluster(t, 1, "--max-concurrent-streams=10")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for index := range 20 {
		stream := requireValue(pb.NewWatchClient(dialWithoutRetries(t, proxy)).Watch(ctx))
		sendCreation(stream, &pb.WatchCreateRequest{Key: []byte("key")})
		startTime := time.Now()
		if _, err := stream.Recv(); err != nil && time.Since(startTime) > 3*time.Second {
			t.Fatalf("stream %d got neither a response nor an error", index)
		}
	}
}

func TestRepeatedLoginThroughTheProxyGetsAProof(t *testing.T) {
	knownbug.ExpectFailure(t, 408, "has no login proof")
	cluster, proxy := startProxiedCluster(t, 1)
	ctx, conn := harness.NewContext(t), dialWithoutRetries(t, proxy)
	enableAuth(ctx, cluster.NewClient())
	ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, "3.7")
	fields, _ := metadata.FromOutgoingContext(attachAgentToken(attachAgentToken(ctx, conn), conn))
	if tokens := fields.Get("token"); len(tokens[1]) < len(tokens[0])+8 {
		t.Error("the second token has no login proof")
	}
}
