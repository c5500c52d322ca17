// Package proxy_test runs `steadykv proxy` between clients and real members.
package proxy_test

import (
	"context"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// startProxiedCluster makes t parallel, and calls startClusterAndProxy.
func startProxiedCluster(t *testing.T, memberCount int, memberFlags ...string) (*harness.Cluster, *harness.Member) {
	t.Parallel()
	return startClusterAndProxy(t, memberCount, memberFlags...)
}

// startClusterAndProxy returns a cluster and its proxy.
func startClusterAndProxy(t *testing.T, memberCount int, memberFlags ...string) (*harness.Cluster, *harness.Member) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: memberCount, Arguments: append(memberFlags, "--bcrypt-cost=4")})
	return cluster, cluster.StartProxy()
}

// dialWithoutRetries returns a connection that neither repeats a call nor resumes a stream, and has a small window.
func dialWithoutRetries(t *testing.T, server *harness.Member) *grpc.ClientConn {
	conn := require.Value(grpc.NewClient(strings.TrimPrefix(server.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32))))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// findMember returns the member that has sent header.
func findMember(t *testing.T, cluster *harness.Cluster, header *pb.ResponseHeader) *harness.Member {
	for _, member := range cluster.Members {
		if member.IsRunning() && cluster.ReadStatus(member).ID == header.MemberId {
			return member
		}
	}
	t.Fatalf("no member has sent the header %v", header)
	return nil
}

// openWatch returns a new stream with one watch, and its "created" response.
func openWatch(ctx context.Context, conn *grpc.ClientConn, request *pb.WatchCreateRequest) (pb.Watch_WatchClient, *pb.WatchResponse) {
	stream := require.Value(pb.NewWatchClient(conn).Watch(ctx))
	sendCreation(stream, request)
	return stream, require.Value(stream.Recv())
}

// sendCreation and sendProgressRequest ignore a failure, which Recv reports.
func sendCreation(stream pb.Watch_WatchClient, request *pb.WatchCreateRequest) {
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
}

func sendProgressRequest(stream pb.Watch_WatchClient) {
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

// sendHTTP posts body, or sends a GET if it is empty. headers alternates names and values. The code of a failed connection is 0.
func sendHTTP(t *testing.T, client *http.Client, url, body string, headers ...string) (statusCode int, response string) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request := require.Value(http.NewRequestWithContext(harness.NewContext(t), method, url, strings.NewReader(body)))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
		if headers[i] == "Host" {
			request.Host = headers[i+1]
		}
	}
	received, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer received.Body.Close()
	return received.StatusCode, string(require.Value(io.ReadAll(received.Body)))
}

// attachAgentToken logs in as "agent" on conn.
func attachAgentToken(ctx context.Context, conn *grpc.ClientConn) context.Context {
	response := require.Value(pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: "agent", Password: "agent"}))
	return metadata.AppendToOutgoingContext(ctx, "token", response.Token)
}
